package dashboard

import (
	"context"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/health"
)

// maxHistoryCount is the number of finished rollovers in a snapshot.
const maxHistoryCount = 100

// Node is what one daemon reported.
type Node struct {
	health.Report
	// QueriedAt is when the report was requested.
	QueriedAt    time.Time `json:"-"`
	CycleSeconds float64   `json:"cycle_seconds,omitempty"`
	// Router, Peers and EstablishedCount come from a router, and Keys and History from a member's active CA.
	Router           *api.RouterStatus    `json:"router,omitempty"`
	Peers            []api.Peer           `json:"-"`
	EstablishedCount int                  `json:"established_count,omitempty"`
	Keys             []api.RolloverStatus `json:"keys,omitzero"`
	History          []api.Rollover       `json:"-"`
	// Lease comes from a member's CA.
	Lease api.LeaseStatus `json:"-"`
	// ViewReadAt is when the last view that the router has reported was read from the repository, or zero if it has reported none.
	ViewReadAt time.Time `json:"view_read_at,omitzero"`
	// HasMissedRevocation means that the router's view has a compromised key, or is stale and older than the revocation of one.
	HasMissedRevocation bool `json:"missed_revocation,omitempty"`
	// SignsWithRevokedKey means that the ledger had revoked the router's signing key before the report.
	SignsWithRevokedKey bool `json:"signs_with_revoked_key,omitempty"`
}

// computeViewReadTime returns zero unless the node is a router that has answered and has a view.
func (n *Node) computeViewReadTime() time.Time {
	if n.Router == nil || n.Router.View.State == "expired" && n.Router.View.AgeSeconds == 0 {
		return time.Time{}
	}
	return n.QueriedAt.Add(-time.Duration(n.Router.View.AgeSeconds * float64(time.Second)))
}

type snapshot struct {
	Time     time.Time           `json:"time"`
	Verdict  health.Verdict      `json:"verdict"`
	Nodes    []Node              `json:"nodes"`
	Topology topology            `json:"topology"`
	Ledger   health.LedgerReport `json:"ledger"`
	// Orders is from the last read of the ledger that succeeded.
	Orders []api.OrderProgress `json:"orders,omitempty"`
	// History holds the latest finished rollovers of all networks, the latest first.
	History []finishedRollover `json:"history"`
	// UnreportedMembers lists the members for which no CA gives rollovers.
	UnreportedMembers []unreportedMember `json:"unreported_members,omitempty"`
}

type finishedRollover struct {
	api.Rollover
	// Member is the network of the rollover's CA. It is 0 in the history of one router.
	Member uint32 `json:"member,omitempty"`
}

type unreportedMember struct {
	ASN uint32 `json:"asn"`
	// IsListed means that a CA of the member is among the daemons.
	IsListed bool `json:"listed"`
}

func buildSnapshot(nodes []Node, ledgerReport health.LedgerReport) *snapshot {
	nodes = removeOutdatedKeys(nodes, ledgerReport)
	result := &snapshot{
		Time: time.Now(), Topology: buildTopology(nodes), Ledger: ledgerReport, Nodes: nodes, Orders: ledgerReport.Orders,
		UnreportedMembers: listUnreportedMembers(nodes, ledgerReport),
	}
	var reports []health.Report
	var rollovers []finishedRollover
	for index, node := range nodes {
		reports = append(reports, node.Report)
		rollovers = appendFinishedRollovers(rollovers, node.ASN, node.History)
		if node.Router != nil {
			revokedAt, isRevoked := ledgerReport.RevocationTimes[node.Router.SigningSKI]
			result.Nodes[index].SignsWithRevokedKey = isRevoked && revokedAt.Before(node.QueriedAt)
			view := node.Router.View
			result.Nodes[index].ViewReadAt = node.computeViewReadTime()
			result.Nodes[index].HasMissedRevocation = node.HasMissedRevocation || node.Router.BGPsec && view.State != "fresh" &&
				view.AgeSeconds > max(0, node.QueriedAt.Sub(ledgerReport.LatestCompromiseAt).Seconds())
		}
	}
	for _, member := range result.UnreportedMembers {
		rollovers = appendFinishedRollovers(rollovers, member.ASN, ledgerReport.FinishedEmergencies[member.ASN])
	}
	rollovers = sortFinishedRollovers(rollovers)
	result.History = rollovers[:min(len(rollovers), maxHistoryCount)]
	result.Verdict = health.ComputeVerdict(reports, ledgerReport)
	return result
}

// retainPreviousValues copies from previous, which may be nil, what a failure has kept out of s.
func (s *snapshot) retainPreviousValues(previous *snapshot) {
	if previous == nil {
		return
	}
	if s.Ledger.Error != "" {
		s.Orders = previous.Orders
	}
	for index := range min(len(s.Nodes), len(previous.Nodes)) {
		if node := &s.Nodes[index]; node.ViewReadAt.IsZero() && node.Identity == previous.Nodes[index].Identity {
			node.ViewReadAt = previous.Nodes[index].ViewReadAt
		}
	}
}

// removeOutdatedKeys returns a copy of nodes without the keys of a superseded CA, and without those on which a CA
// that cannot confirm its lease contradicts the ledger.
func removeOutdatedKeys(nodes []Node, ledgerReport health.LedgerReport) []Node {
	latestLeases := map[uint32]api.LeaseID{}
	for _, node := range nodes {
		if node.Lease.Compare(latestLeases[node.ASN]) > 0 {
			latestLeases[node.ASN] = node.Lease.LeaseID
		}
	}
	nodes = slices.Clone(nodes)
	for index, node := range nodes {
		switch {
		case node.Lease.Error == "":
		case node.Lease.LeaseID != latestLeases[node.ASN]:
			nodes[index].Keys, nodes[index].History = nil, nil
		default:
			nodes[index].Keys = slices.DeleteFunc(slices.Clone(node.Keys), func(key api.RolloverStatus) bool {
				return slices.ContainsFunc(ledgerReport.Keys, func(recorded health.KeyStatus) bool {
					return recorded.Member == node.ASN && recorded.Router == key.Router &&
						(recorded.ActiveSKI != key.ActiveSKI || recorded.Frozen != key.Frozen || recorded.Quarantined != key.Quarantined)
				})
			})
		}
	}
	return nodes
}

func listUnreportedMembers(nodes []Node, ledgerReport health.LedgerReport) (members []unreportedMember) {
	isListed := map[uint32]bool{}
	for _, key := range ledgerReport.Keys {
		isListed[key.Member] = false
	}
	for _, node := range nodes {
		if fleet.IsMemberCA(node.Identity) {
			isListed[node.ASN] = true
		}
	}
	for _, node := range nodes {
		if node.History != nil {
			delete(isListed, node.ASN)
		}
	}
	for _, asn := range slices.Sorted(maps.Keys(isListed)) {
		members = append(members, unreportedMember{asn, isListed[asn]})
	}
	return members
}

func appendFinishedRollovers(finished []finishedRollover, member uint32, rollovers []api.Rollover) []finishedRollover {
	for _, r := range rollovers {
		if r.IsFinished() {
			finished = append(finished, finishedRollover{r, member})
		}
	}
	return finished
}

// sortFinishedRollovers returns a copy of finished that is not nil, the latest first.
func sortFinishedRollovers(finished []finishedRollover) []finishedRollover {
	sorted := append([]finishedRollover{}, finished...)
	slices.SortStableFunc(sorted, func(first, second finishedRollover) int { return second.StartedAt.Compare(first.StartedAt) })
	return sorted
}

// RouteReport is a router's routes to one prefix, with what explains the unsigned ones.
type RouteReport struct {
	api.RouteDetail
	// BGPsec is false for a router that neither signs nor validates paths.
	BGPsec bool `json:"bgpsec"`
	// BGPsecPeers names the peers whose sessions have BGPsec.
	BGPsecPeers []string       `json:"bgpsec_peers,omitempty"`
	Fallbacks   []api.Fallback `json:"fallbacks,omitempty"`
}

// Source supplies the dashboard's data.
type Source interface {
	// CollectNodes returns one Node per daemon, reachable or not, within about a second.
	CollectNodes(ctx context.Context) []Node
	// CollectLedger returns the ledger's report within about a second.
	CollectLedger(ctx context.Context) health.LedgerReport
	// FetchRoutes returns the routes of one router to a prefix or an address.
	FetchRoutes(ctx context.Context, router, prefixOrAddress string) (RouteReport, error)
	// FetchRollovers returns every rollover of one router.
	FetchRollovers(ctx context.Context, router string) ([]api.Rollover, error)
	// FindKey finds a key in the ledger by the first digits of its SKI. DescribeKey also asks the routers and its CA.
	FindKey(ctx context.Context, text string) (*fleet.KeyDetail, error)
	DescribeKey(ctx context.Context, text string) (*fleet.KeyDetail, error)
}
