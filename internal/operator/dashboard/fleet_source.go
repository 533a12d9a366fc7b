package dashboard

import (
	"cmp"
	"context"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/health"
)

const (
	// A snapshot waits collectionTimeout for the daemons, and up to maxCollectionTime while each progressInterval
	// brings an answer. A query continues until nodeTimeout.
	collectionTimeout    = time.Second
	progressInterval     = 250 * time.Millisecond
	maxCollectionTime    = 4 * time.Second
	nodeTimeout          = 5 * time.Second
	maxConcurrentQueries = 256
	// A router's report is reused for this long per daemon, which bounds the load on a large fabric.
	routerReportLifetimePerNode = 2 * time.Millisecond
)

// FleetSource is the Source that queries running daemons. Each is queried in the background,
// so one that does not answer delays no other.
type FleetSource struct {
	*fleet.Fleet
	queries *semaphore.Weighted
	mutex   sync.Mutex
	reports []nodeReport // by endpoint index
	ledger  ledgerReader
}

type nodeReport struct {
	node       Node
	receivedAt time.Time
	// refreshed is nil unless a query is running, and closes when it ends.
	refreshed chan struct{}
}

// NewFleetSource returns the Source of daemons.
func NewFleetSource(daemons *fleet.Fleet) *FleetSource {
	return &FleetSource{
		Fleet: daemons, queries: semaphore.NewWeighted(maxConcurrentQueries), reports: make([]nodeReport, len(daemons.Endpoints)),
	}
}

// CollectNodes implements Source.
func (s *FleetSource) CollectNodes(ctx context.Context) []Node {
	s.RefreshTrust(ctx)
	routerReportLifetime := time.Duration(len(s.reports)) * routerReportLifetimePerNode
	waitForQueries(ctx, s.startQueries(context.WithoutCancel(ctx), routerReportLifetime))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nodes := make([]Node, len(s.reports))
	for index, endpoint := range s.Endpoints {
		node := s.reports[index].node
		if time.Since(s.reports[index].receivedAt) > routerReportLifetime+nodeTimeout {
			node = Node{Report: health.Report{Error: cmp.Or(node.Error, "no answer yet")}}
		}
		node.Identity = endpoint.GetIdentity()
		node.Name = cmp.Or(node.Name, endpoint.Address)
		nodes[index] = node
	}
	return nodes
}

// waitForQueries gives a large fabric time for its first answers, which need a TLS handshake each.
// Otherwise the daemons that are yet to be asked would be reported as unreachable.
func waitForQueries(ctx context.Context, running []chan struct{}) {
	startTime := time.Now()
	for len(running) > 0 && ctx.Err() == nil {
		previousCount := len(running)
		interval, cancel := context.WithTimeout(ctx, progressInterval)
		running = slices.DeleteFunc(running, func(refreshed chan struct{}) bool {
			select {
			case <-refreshed:
				return true
			case <-interval.Done():
			}
			select {
			case <-refreshed:
				return true
			default:
				return false
			}
		})
		cancel()
		if elapsed := time.Since(startTime); elapsed >= maxCollectionTime || elapsed >= collectionTimeout && len(running) == previousCount {
			return
		}
	}
}

// CollectLedger implements Source.
func (s *FleetSource) CollectLedger(ctx context.Context) health.LedgerReport {
	return s.ledger.collectReport(ctx, s.Fleet)
}

// startQueries returns a channel for each query that it starts.
func (s *FleetSource) startQueries(ctx context.Context, routerReportLifetime time.Duration) (started []chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, endpoint := range s.Endpoints {
		report := &s.reports[index]
		if report.refreshed != nil || report.node.Router != nil && time.Since(report.receivedAt) < routerReportLifetime {
			continue
		}
		report.refreshed = make(chan struct{})
		started = append(started, report.refreshed)
		go s.refreshReport(ctx, endpoint, report, report.node)
	}
	return started
}

func (s *FleetSource) refreshReport(ctx context.Context, endpoint *fleet.Endpoint, report *nodeReport, previous Node) {
	// Daemons that failed last time are not counted, or those of a partitioned site would use up the limit.
	if previous.Error == "" && s.queries.Acquire(ctx, 1) == nil {
		defer s.queries.Release(1)
	}
	node := s.fetchNode(ctx, endpoint, previous)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(report.refreshed)
	*report = nodeReport{node: node, receivedAt: time.Now()}
}

// fetchNode leaves out the details that a daemon does not give. The page says which are missing.
func (s *FleetSource) fetchNode(ctx context.Context, endpoint *fleet.Endpoint, previous Node) Node {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	node := Node{QueriedAt: time.Now()}
	answer, err := endpoint.FetchHealth(ctx)
	node.Report = health.NewReport(s.Fleet, endpoint, answer, err)
	node.CycleSeconds = answer.CycleSeconds
	if fleet.IsMemberCA(answer.Identity) && endpoint.Get(ctx, api.PathLease, &node.Lease) == nil {
		node.Keys, node.History = fetchKeys(ctx, endpoint, previous)
	} else if answer.Identity.Role == identity.RoleRouter {
		node.Router, node.Peers, _ = fetchRouter(ctx, endpoint)
	}
	// A view that is older than a revocation can be fresh, and can have got the revocation separately.
	if viewReadAt := node.computeViewReadTime(); !viewReadAt.IsZero() && node.Router.BGPsec {
		node.HasMissedRevocation = slices.ContainsFunc(s.ledger.listRevokedSince(viewReadAt), func(key ledger.Key) bool {
			usage, _ := endpoint.FetchKeyUsage(ctx, key.SKI) // The next report repeats a failed query.
			return slices.Contains(usage.ASNs, key.ASN)
		})
	}
	for _, peer := range node.Peers {
		if isEstablished(peer) {
			node.EstablishedCount++
		}
	}
	return node
}

func fetchRouter(ctx context.Context, endpoint *fleet.Endpoint) (status *api.RouterStatus, peers []api.Peer, err error) {
	err = endpoint.Get(ctx, api.PathPeers, &peers)
	if err == nil {
		err = endpoint.Get(ctx, api.PathRouterStatus, &status)
	}
	return status, peers, err
}

// fetchKeys returns a nil history unless the CA has given both results. A standby gives neither.
func fetchKeys(ctx context.Context, endpoint *fleet.Endpoint, previous Node) (keys []api.RolloverStatus, finished []api.Rollover) {
	if endpoint.Get(ctx, api.PathRollovers, &keys) != nil {
		return nil, nil
	}
	hasSameLast := func(first, second api.RolloverStatus) bool { return reflect.DeepEqual(first.Last, second.Last) }
	if previous.History != nil && slices.EqualFunc(keys, previous.Keys, hasSameLast) {
		return keys, previous.History
	}
	var history api.KeyHistory
	if endpoint.Get(ctx, api.PathKeyHistory+"?limit="+strconv.Itoa(maxHistoryCount), &history) != nil {
		return keys, nil
	}
	return keys, append([]api.Rollover{}, history.Rollovers...)
}

// FetchRoutes implements Source.
func (s *FleetSource) FetchRoutes(ctx context.Context, router, prefixOrAddress string) (report RouteReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	endpoint, err := s.FindRouter(ctx, router)
	if err != nil {
		return report, err
	}
	report.RouteDetail, err = endpoint.FetchRoutes(ctx, prefixOrAddress)
	if err != nil {
		return report, err
	}
	status, peers, err := fetchRouter(ctx, endpoint)
	if err != nil {
		return report, err
	}
	var view api.ViewStatus
	err = endpoint.Get(ctx, api.PathView, &view)
	if err != nil {
		return report, err
	}
	report.BGPsec = status.BGPsec
	report.Fallbacks = view.Fallbacks
	for _, peer := range peers {
		if peer.BGPsec {
			report.BGPsecPeers = append(report.BGPsecPeers, peer.Name)
		}
	}
	return report, nil
}

// FetchRollovers implements Source.
func (s *FleetSource) FetchRollovers(ctx context.Context, router string) ([]api.Rollover, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	endpoint, err := s.FindRouterCA(ctx, router)
	if err != nil {
		return nil, err
	}
	name, _ := fleet.SplitRouterName(router)
	var history api.KeyHistory
	err = endpoint.Get(ctx, api.PathKeyHistory+"?router="+url.QueryEscape(name), &history)
	return history.Rollovers, err
}
