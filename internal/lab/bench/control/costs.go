package control

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// Group names the ordinary processes of one kind. Each figure of a group is the mean of its processes.
type Group string

// Groups lists every Group.
var Groups = []Group{groupLeader, groupFollower, groupFederationCache, groupTrustAnchor, "cache", "ca", "router"}

// HostingGroups replace the group "ca" with Options.HostedCAs.
var HostingGroups = []Group{groupHosting, groupHostingStandby}

const (
	groupLeader          Group = "leader"
	groupFollower        Group = "follower"
	groupFederationCache Group = "federation_cache"
	groupTrustAnchor     Group = "trust_anchor"
	groupHosting         Group = "hosted_cas"
	groupHostingStandby  Group = "hosted_standby"
)

// Costs holds the Cost of each Group.
type Costs map[Group]Cost

// Cost is the work of a process. The bytes are those of sockets and files.
type Cost struct {
	CPUSeconds   float64 `json:"cpu_seconds"`
	ReadBytes    float64 `json:"read_bytes"`
	WrittenBytes float64 `json:"written_bytes"`
}

// addMultiple returns c plus factor times other.
func (c Cost) addMultiple(factor float64, other Cost) Cost {
	return Cost{c.CPUSeconds + factor*other.CPUSeconds, c.ReadBytes + factor*other.ReadBytes, c.WrittenBytes + factor*other.WrittenBytes}
}

// Footprint is what a process holds.
type Footprint struct {
	RSSBytes    int64 `json:"rss_bytes"`
	SocketCount int   `json:"socket_count"`
}

// fetchRepositoryStatus returns the status of the answering replica with the highest term.
func (b *benchmark) fetchRepositoryStatus(ctx context.Context) (latest api.RepoStatus, err error) {
	for _, replica := range b.inventory.ListNodes(identity.RoleRepo) {
		var status api.RepoStatus
		err = errors.Join(err, b.inventory.Get(ctx, replica, api.PathRepoStatus, &status))
		if status.Term > latest.Term || status.Term == latest.Term && status.Leader != "" {
			latest = status
		}
	}
	if latest.Term > 0 {
		return latest, nil
	}
	return latest, err
}

func (b *benchmark) listGroups(leaderName string) map[Group][]*inventory.Node {
	groups := map[Group][]*inventory.Node{}
	for _, node := range b.inventory.FilterNodes(func(node *inventory.Node) bool { return b.pids[node] != 0 }) {
		group := Group(node.Role)
		switch {
		case node.Role == identity.RoleRepo && node.Name == leaderName:
			group = groupLeader
		case node.Role == identity.RoleRepo:
			group = groupFollower
		case node.ID == inventory.TrustAnchorID:
			group = groupTrustAnchor
		case node.Role == identity.RoleHostedCA && node.Standby:
			group = groupHostingStandby
		case node.Role == identity.RoleHostedCA:
			group = groupHosting
		case node.ASN == identity.FederationASN:
			group = groupFederationCache
		}
		groups[group] = append(groups[group], node)
	}
	return groups
}

// readCosts returns the work of each group since the start of its processes.
func (b *benchmark) readCosts(groups map[Group][]*inventory.Node) (Costs, error) {
	costs := Costs{}
	for group, nodes := range groups {
		for _, node := range nodes {
			process, err := usage.ReadProcess(b.pids[node])
			if err != nil {
				return nil, err
			}
			cost := Cost{process.CPUSeconds, float64(process.ReadBytes), float64(process.WrittenBytes)}
			costs[group] = costs[group].addMultiple(1/float64(len(nodes)), cost)
		}
	}
	return costs, nil
}

// phase is the outcome of measurePhase.
type phase struct {
	duration time.Duration
	// costs is less the idle load, once that is known. The leader is that of the start.
	costs     Costs
	termCount uint64
}

// measurePhase calls run, and meanwhile profiles one process of each group for profileDuration.
func (b *benchmark) measurePhase(ctx context.Context, name string, profileDuration time.Duration, run func() error) (p phase, err error) {
	first, err := b.fetchRepositoryStatus(ctx)
	if err != nil {
		return p, err
	}
	groups := b.listGroups(first.Leader)
	before, err := b.readCosts(groups)
	if err != nil {
		return p, err
	}
	err = b.getProfileOptions(profileDuration).ProfileCall(ctx, b.inventory, listFirstNodes(groups), name, func() (err error) {
		startTime := time.Now()
		if err := run(); err != nil {
			return err
		}
		p.duration = time.Since(startTime)
		p.costs, err = b.readCosts(groups)
		return err
	})
	if err != nil {
		return p, err
	}
	for group, cost := range p.costs {
		p.costs[group] = cost.addMultiple(-1, before[group]).addMultiple(-p.duration.Seconds(), b.result.Idle[group])
	}
	last, err := b.fetchRepositoryStatus(ctx)
	p.termCount = last.Term - first.Term
	return p, err
}

func listFirstNodes(groups map[Group][]*inventory.Node) (nodes []*inventory.Node) {
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		nodes = append(nodes, groups[group][0])
	}
	return nodes
}

func (c Costs) divideBy(divisor float64) Costs {
	quotients := Costs{}
	for group, cost := range c {
		quotients[group] = Cost{}.addMultiple(1/divisor, cost)
	}
	return quotients
}

func (b *benchmark) readFootprints(ctx context.Context) (map[Group]Footprint, error) {
	status, err := b.fetchRepositoryStatus(ctx)
	if err != nil {
		return nil, err
	}
	b.reporter.Printf("The leader is %s", status.Leader)
	groups, footprints := b.listGroups(status.Leader), map[Group]Footprint{}
	for group, nodes := range groups {
		var sum Footprint
		for _, node := range nodes {
			process, processErr := usage.ReadProcess(b.pids[node])
			socketCount, socketErr := usage.CountSockets(b.pids[node])
			if err := errors.Join(processErr, socketErr); err != nil {
				return nil, err
			}
			sum = Footprint{sum.RSSBytes + process.RSSBytes, sum.SocketCount + socketCount}
		}
		footprints[group] = Footprint{sum.RSSBytes / int64(len(nodes)), sum.SocketCount / len(nodes)}
	}
	return footprints, b.getProfileOptions(0).WriteHeapProfiles(ctx, b.inventory, listFirstNodes(groups))
}
