package dashboard

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// nodeTimeout limits how long one daemon can delay a snapshot.
const nodeTimeout = 5 * time.Second

// Node is what one daemon reported.
type Node struct {
	identity.Identity
	// Error is why the report is missing or incomplete.
	Error        string         `json:"error,omitempty"`
	CycleSeconds float64        `json:"cycle_seconds,omitempty"`
	Alarms       []daemon.Alarm `json:"alarms,omitempty"`
	// Router and Peers come from a router, and Keys from a member's CA.
	Router *api.RouterStatus    `json:"router,omitempty"`
	Peers  []api.Peer           `json:"-"`
	Keys   []api.RolloverStatus `json:"keys,omitempty"`
}

type snapshot struct {
	Time     time.Time `json:"time"`
	Nodes    []Node    `json:"nodes"`
	Topology topology  `json:"topology"`
}

// Source supplies the dashboard's data.
type Source interface {
	// CollectNodes returns one Node per daemon, reachable or not.
	CollectNodes(ctx context.Context) []Node
	// FetchRoutes returns the routes of one router to a prefix or an address.
	FetchRoutes(ctx context.Context, router, prefixOrAddress string) (api.RouteDetail, error)
}

// FleetSource is the Source that queries running daemons.
type FleetSource struct{ Fleet *fleet.Fleet }

// CollectNodes implements Source.
func (s FleetSource) CollectNodes(ctx context.Context) []Node {
	nodes := make([]Node, len(s.Fleet.Endpoints))
	s.Fleet.VisitEndpoints(func(index int, endpoint *fleet.Endpoint) {
		node := &nodes[index]
		if err := fetchNode(ctx, endpoint, node); err != nil {
			node.Error = err.Error()
		}
		if node.Identity = endpoint.GetIdentity(); node.Name == "" {
			node.Name = endpoint.Address
		}
	})
	return nodes
}

func fetchNode(ctx context.Context, endpoint *fleet.Endpoint, node *Node) error {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	health, err := endpoint.FetchHealth(ctx)
	if err != nil {
		return err
	}
	node.Alarms, node.CycleSeconds = health.Alarms, health.CycleSeconds
	if fleet.IsMemberCA(health.Identity) {
		return endpoint.Get(ctx, api.PathRollovers, &node.Keys)
	}
	if health.Identity.Role != identity.RoleRouter {
		return nil
	}
	if err := endpoint.Get(ctx, api.PathRouterStatus, &node.Router); err != nil {
		return err
	}
	return endpoint.Get(ctx, api.PathPeers, &node.Peers)
}

// FetchRoutes implements Source.
func (s FleetSource) FetchRoutes(ctx context.Context, router, prefixOrAddress string) (api.RouteDetail, error) {
	endpoint, err := s.Fleet.FindRouter(ctx, router)
	if err != nil {
		return api.RouteDetail{}, err
	}
	return endpoint.FetchRoutes(ctx, prefixOrAddress)
}
