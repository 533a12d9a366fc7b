package lab

import (
	"context"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// Usage is the total resource usage of a group of daemons. RSSBytes counts the pages of the
// shared executable once for each process.
type Usage struct {
	ProcessCount int `json:"process_count"`
	usage.Process
}

func (u Usage) addProcess(process usage.Process) Usage {
	u.ProcessCount++
	u.RSSBytes += process.RSSBytes
	u.CPUSeconds += process.CPUSeconds
	u.ThreadCount += process.ThreadCount
	return u
}

// Status summarizes a lab over all its hosts.
type Status struct {
	Converged bool `json:"converged"`
	Usage
	NodeCount          int `json:"node_count"`
	RouterCount        int `json:"router_count"`
	SigningRouterCount int `json:"signing_router_count"`
	PrefixCount        int `json:"prefix_count"`
	// FullTableRouterCount counts the routers that have at least PrefixCount best routes.
	FullTableRouterCount int `json:"full_table_router_count"`
	// Best sums the best routes of all routers.
	Best api.BestCounts `json:"best"`
	// Roles has the keys repo, ca, cache, signing_router and legacy_router.
	Roles           map[string]Usage `json:"roles"`
	UnmetConditions []string         `json:"unmet_conditions,omitempty"`
	// Nodes is set on request.
	Nodes supervisor.Status `json:"nodes,omitempty"`
}

// GetStatus queries every node of the lab. A lab that is not running has no processes.
func GetStatus(ctx context.Context, m *inventory.Inventory, includeNodes bool) Status {
	nodes := supervisor.NewClient(m).GetStatus(ctx)
	status := summarizeStatus(m, nodes)
	status.UnmetConditions = nodes.ListUnmetConditions()
	if status.ProcessCount == 0 {
		status.UnmetConditions = []string{"the lab is not running"}
	}
	status.Converged = len(status.UnmetConditions) == 0
	if includeNodes {
		status.Nodes = nodes
	}
	return status
}

func summarizeStatus(m *inventory.Inventory, nodes supervisor.Status) Status {
	status := Status{
		NodeCount:          len(m.Nodes),
		RouterCount:        len(m.ListNodes(identity.RoleRouter)),
		SigningRouterCount: len(ListSigningRouters(m)),
		PrefixCount:        m.PrefixCount,
		Roles:              map[string]Usage{},
	}
	for index, node := range nodes {
		if node.PID != 0 {
			group := getUsageGroup(m.Nodes[index])
			status.Usage = status.addProcess(node.Process)
			status.Roles[group] = status.Roles[group].addProcess(node.Process)
		}
		if node.Router != nil {
			best := node.Router.Routes.Best
			status.Best.Valid += best.Valid
			status.Best.Stale += best.Stale
			status.Best.Retired += best.Retired
			status.Best.Unsigned += best.Unsigned
			status.Best.Local += best.Local
			if best.Sum() >= m.PrefixCount {
				status.FullTableRouterCount++
			}
		}
	}
	return status
}

func getUsageGroup(node *inventory.Node) string {
	switch {
	case node.Signing:
		return "signing_router"
	case node.Role == identity.RoleRouter:
		return "legacy_router"
	default:
		return string(node.Role)
	}
}
