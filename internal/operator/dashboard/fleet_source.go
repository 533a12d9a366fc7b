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

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

const (
	// A snapshot waits collectionTimeout for the daemons. A query continues until nodeTimeout.
	collectionTimeout    = time.Second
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
	return &FleetSource{Fleet: daemons, queries: semaphore.NewWeighted(maxConcurrentQueries), reports: make([]nodeReport, len(daemons.Endpoints))}
}

// CollectNodes implements Source.
func (s *FleetSource) CollectNodes(ctx context.Context) []Node {
	routerReportLifetime := time.Duration(len(s.reports)) * routerReportLifetimePerNode
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	for _, refreshed := range s.startQueries(context.WithoutCancel(ctx), routerReportLifetime) {
		select {
		case <-refreshed:
		case <-ctx.Done():
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nodes := make([]Node, len(s.reports))
	for index, endpoint := range s.Endpoints {
		node := s.reports[index].node
		if time.Since(s.reports[index].receivedAt) > routerReportLifetime+nodeTimeout {
			node = Node{Error: cmp.Or(node.Error, "no answer yet")}
		}
		node.Identity = endpoint.GetIdentity()
		node.Name = cmp.Or(node.Name, endpoint.Address)
		nodes[index] = node
	}
	return nodes
}

// CollectLedger implements Source.
func (s *FleetSource) CollectLedger(ctx context.Context) LedgerReport {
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
	node, err := fetchNode(ctx, endpoint, previous)
	if err != nil {
		node.Error = err.Error()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(report.refreshed)
	*report = nodeReport{node: node, receivedAt: time.Now()}
}

func fetchNode(ctx context.Context, endpoint *fleet.Endpoint, previous Node) (Node, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	health, err := endpoint.FetchHealth(ctx)
	node := Node{Ready: health.Ready, Alarms: health.Alarms, CycleSeconds: health.CycleSeconds}
	if fleet.IsMemberCA(health.Identity) {
		err = fetchCA(ctx, endpoint, &node, previous)
	} else if health.Identity.Role == identity.RoleRouter {
		err = fetchRouter(ctx, endpoint, &node)
	}
	return node, err
}

func fetchRouter(ctx context.Context, endpoint *fleet.Endpoint, node *Node) error {
	if err := endpoint.Get(ctx, api.PathPeers, &node.Peers); err != nil {
		return err
	}
	for _, peer := range node.Peers {
		if isEstablished(peer) {
			node.EstablishedCount++
		}
	}
	return endpoint.Get(ctx, api.PathRouterStatus, &node.Router)
}

func fetchCA(ctx context.Context, endpoint *fleet.Endpoint, node *Node, previous Node) error {
	if err := endpoint.Get(ctx, api.PathRollovers, &node.Keys); err != nil {
		var lease api.LeaseStatus
		if endpoint.Get(ctx, api.PathLease, &lease) == nil && lease.State == api.LeaseStandby {
			return nil
		}
		return err
	}
	hasSameLast := func(first, second api.RolloverStatus) bool { return reflect.DeepEqual(first.Last, second.Last) }
	if previous.History != nil && slices.EqualFunc(node.Keys, previous.Keys, hasSameLast) {
		node.History = previous.History
		return nil
	}
	var history api.KeyHistory
	err := endpoint.Get(ctx, api.PathKeyHistory+"?limit="+strconv.Itoa(maxHistoryCount), &history)
	node.History = history.Rollovers
	return err
}

// FetchRoutes implements Source.
func (s *FleetSource) FetchRoutes(ctx context.Context, router, prefixOrAddress string) (api.RouteDetail, error) {
	endpoint, err := s.FindRouter(ctx, router)
	if err != nil {
		return api.RouteDetail{}, err
	}
	return endpoint.FetchRoutes(ctx, prefixOrAddress)
}

// FetchRollovers implements Source.
func (s *FleetSource) FetchRollovers(ctx context.Context, router string) ([]api.Rollover, error) {
	endpoint, err := s.FindRouterCA(ctx, router)
	if err != nil {
		return nil, err
	}
	var history api.KeyHistory
	err = endpoint.Get(ctx, api.PathKeyHistory+"?router="+url.QueryEscape(router), &history)
	return history.Rollovers, err
}
