package timeline

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/transition"
)

// The endpoints on a lab supervisor. Each covers the supervisor's whole host.
const (
	pathClock = "/v1/timeline/clock"
	pathStart = "/v1/timeline/start"
	pathStop  = "/v1/timeline/stop"
	pathScan  = "/v1/timeline/scan"

	maxRequestBytes = 64 << 20
)

// hostResult is the response of pathStop. Its times are on the host's clock.
type hostResult struct {
	recording
	KeyEvents []api.KeyEvent
}

// scanRequest selects the records of the transition logs from Since, on the host's clock.
type scanRequest struct {
	Since time.Time
	// OldKeys were revoked and NewKeys activated in the job.
	OldKeys, NewKeys []model.SKI
	Prefixes         []netip.Prefix
}

// routerTimes holds a router's last record of each kind, or the zero time.
type routerTimes struct {
	// NewKeyAt is when a new key entered the view.
	NewKeyAt time.Time
	// ResignedAt is when the last route under an old key was replaced, and PurgedAt when such a key left the view.
	ResignedAt, PurgedAt time.Time
	// SelectedAt is when the router first selected a route to each prefix.
	SelectedAt map[netip.Prefix]time.Time
}

// localHost serves one benchmark at a time.
type localHost struct {
	inventory *inventory.Inventory
	nodes     []*inventory.Node
	mutex     sync.Mutex
	// stopRecording is nil unless a job is being recorded.
	stopRecording func() *recording
}

// RegisterRoutes lets a supervisor of lab m measure the host that localNodes run on.
func RegisterRoutes(mux *httpapi.Mux, m *inventory.Inventory, localNodes []*inventory.Node) {
	h := &localHost{inventory: m}
	h.nodes = m.FilterNodes(func(node *inventory.Node) bool { return len(localNodes) > 0 && node.Host == localNodes[0].Host })
	rule := httpapi.AllowFederation(identity.RoleOperator)
	httpapi.HandleQuery(mux, "POST "+pathClock, rule, func(*http.Request) (time.Time, error) { return time.Now(), nil })
	httpapi.HandleJSON(mux, "POST "+pathStart, rule, h.startJob)
	httpapi.HandleQuery(mux, "POST "+pathStop, rule, h.stopJob)
	httpapi.HandleQuery(mux, "POST "+pathScan, rule, h.scanLogs)
}

func (h *localHost) startJob(_ *http.Request, processes []sampledProcess) (struct{}, error) {
	for _, process := range processes {
		if index := process.CounterIndex; index < 0 || index > counterReplicas {
			return struct{}{}, httpapi.Errorf(http.StatusBadRequest, "CounterIndex %d is not between 0 and %d", index, counterReplicas)
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.stopRecording != nil {
		h.stopRecording()
	}
	ctx, cancel := context.WithTimeout(context.Background(), jobTimeout)
	started, results := make(chan struct{}), make(chan *recording, 1)
	go func() { results <- recordHost(ctx, processes, started) }()
	<-started
	h.stopRecording = func() *recording { cancel(); return <-results }
	return struct{}{}, nil
}

func (h *localHost) stopJob(*http.Request) (*hostResult, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.stopRecording == nil {
		return nil, errors.New("no job is being recorded: another benchmark may be using the lab")
	}
	result := &hostResult{recording: *h.stopRecording()}
	h.stopRecording = nil
	for _, node := range h.nodes {
		if node.EventLog == "" {
			continue
		}
		events, err := h.inventory.ReadKeyEvents(node)
		if err != nil {
			return nil, err
		}
		for _, event := range events {
			if event.Time.After(result.Samples[0].Time) {
				result.KeyEvents = append(result.KeyEvents, event)
			}
		}
	}
	return result, nil
}

// scanLogs returns the times by node ID.
func (h *localHost) scanLogs(httpRequest *http.Request) (map[string]*routerTimes, error) {
	var request scanRequest
	if err := httpapi.ReadJSON(httpRequest, maxRequestBytes, &request); err != nil {
		return nil, err
	}
	filter := recordFilter{request.Since, buildSet(request.OldKeys), buildSet(request.NewKeys), buildSet(request.Prefixes)}
	results := map[string]*routerTimes{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, node := range h.nodes {
		if node.Role != identity.RoleRouter || node.Lightweight || !node.Signing && len(request.Prefixes) == 0 {
			continue
		}
		times := &routerTimes{SelectedAt: map[netip.Prefix]time.Time{}}
		results[node.ID] = times
		group.Go(func() error {
			return audit.ReadTransitionLog(h.inventory.ResolvePath(node.TransitionLog), time.Time{}, func(record *transition.Record) {
				filter.applyRecord(times, record)
			})
		})
	}
	return results, group.Wait()
}

func buildSet[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}

// recordFilter is a scanRequest with sets.
type recordFilter struct {
	since              time.Time
	isOldKey, isNewKey map[model.SKI]bool
	isPrefix           map[netip.Prefix]bool
}

func (f recordFilter) applyRecord(times *routerTimes, record *transition.Record) {
	if record.Time.Before(f.since) {
		return
	}
	switch event := &record.Event; record.Kind {
	case transition.KindView:
		for _, key := range event.AddedKeys {
			if f.isNewKey[key.SKI] {
				times.NewKeyAt = record.Time
			}
		}
		for _, key := range event.RemovedKeys {
			if f.isOldKey[key.SKI] {
				times.PurgedAt = record.Time
			}
		}
	case transition.KindKeyUsage:
		if !event.InUse && f.isOldKey[event.Key.SKI] {
			times.ResignedAt = record.Time
		}
	case transition.KindBest:
		if prefix := record.Route.Prefix; f.isPrefix[prefix] && record.Route.State != model.RouteAbsent && times.SelectedAt[prefix].IsZero() {
			times.SelectedAt[prefix] = record.Time
		}
	}
}
