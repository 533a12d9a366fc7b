package ca

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathseal.example/pathseal/internal/ca/history"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// maxQueuedInputs bounds the inputs that wait for the event loop, and so those of one commit.
const maxQueuedInputs = 256

// removedRouterRetention is how long the state of a removed router, and so its quarantine, is kept.
const removedRouterRetention = 400 * day

// member drives the state machines of one network's routers. Its event loop applies a batch of
// inputs, persists the result, and only then passes the machines' outputs to the goroutines
// that do network I/O: the publisher, the gate watcher and one link per router.
type member struct {
	*node
	file         *stateFile[memberState]
	events       *eventLog
	inputs       chan memberInput
	links        sync.WaitGroup
	eventCounter *prometheus.CounterVec

	// mutex lets API handlers read the remaining fields, which only the event loop writes.
	mutex   sync.Mutex
	loaded  *memberSettings
	freeze  freezeState
	history *history.Index
	routers map[string]*managedRouter
	// record is the latest member record. recordCount counts the records that this process has built,
	// and acknowledgedRecordCount is its value for the latest one that the repository has stored.
	record                               *memberState
	recordCount, acknowledgedRecordCount int
	// committed closes after each commit.
	committed chan struct{}
	// recovered means that the publication point has been read back.
	recovered    bool
	lastOverride api.KeyEvent
}

// memberSettings is everything that a reload replaces. It is immutable.
type memberSettings struct {
	*Config
	// reloadRemovals holds, by router name, when a reload of this process removed its table.
	reloadRemovals map[string]time.Time
}

// managedRouter is an enrolled router, or a decommissioned one that still has keys.
type managedRouter struct {
	name      string
	settings  RouterConfig // zero while decommissioned
	machine   *rollover.Machine
	link      *routerLink // nil before the first read-back and while decommissioned
	lastError string
}

type memberInput struct {
	apply func(now time.Time)
	// saved receives the result of persisting the input's effect.
	saved chan error
}

func (n *node) runMember(ctx context.Context, loaded *memberSettings) error {
	m, err := newMember(n, loaded)
	if err != nil {
		return err
	}
	m.registerHandlers()
	m.registerRouterMetrics()
	n.setReloadHook(func(reloaded *memberSettings) error {
		ctx, cancel := context.WithTimeout(ctx, acknowledgementTimeout)
		defer cancel()
		_ = m.submitInput(ctx, func(time.Time) { m.loaded = reloaded }) // The settings are not part of the saved state.
		return ctx.Err()
	})
	err = n.runTasks(ctx, m.runEventLoop, m.recoverRouters, m.applyEvidence)
	return errors.Join(err, m.events.file.Close())
}

func newMember(shared *node, loaded *memberSettings) (*member, error) {
	m := &member{
		node: shared, loaded: loaded,
		file:    newStateFile[memberState](loaded.Config, routersFileName, shared.daemon.Alarms, alarmRouterStateNotSaved),
		inputs:  make(chan memberInput, maxQueuedInputs),
		routers: map[string]*managedRouter{}, committed: make(chan struct{}),
	}
	state, err := m.file.loadState()
	if err != nil {
		return nil, err
	}
	if err := normalizeState(&state, loaded.ASN, m.getEnrolmentSKI()); err != nil {
		return nil, fmt.Errorf("%s %w", m.file.path, err)
	}
	m.freeze = state.freezeState
	for name, routerState := range state.Routers {
		m.addRouter(name, *routerState)
	}
	m.reconcileMachines(time.Now())
	if m.events, err = openEventLog(loaded.EventLogFile.String()); err != nil {
		return nil, err
	}
	m.history = m.events.buildIndex()
	return m, nil
}

func (m *member) addRouter(name string, state rollover.State) *managedRouter {
	generateID := func() uint64 { return rand.Uint64() | 1 }
	router := &managedRouter{name: name, machine: rollover.NewMachine(name, state, rollover.Policy{}, generateID)}
	m.routers[name] = router
	return router
}

// listRouters returns the routers sorted by name, without the removed ones that have no key left.
func (m *member) listRouters() []*managedRouter {
	routers := make([]*managedRouter, 0, len(m.routers))
	for _, name := range slices.Sorted(maps.Keys(m.routers)) {
		if router := m.routers[name]; !router.machine.IsRemovable() {
			routers = append(routers, router)
		}
	}
	return routers
}

// queueInput passes apply to the event loop without waiting for the disk, and returns memberInput.saved.
func (m *member) queueInput(ctx context.Context, apply func(now time.Time)) <-chan error {
	input := memberInput{apply, make(chan error, 1)}
	select {
	case m.inputs <- input:
	case <-ctx.Done():
	}
	return input.saved
}

// submitInput runs apply on the event loop and returns once its effect has been committed.
// If ctx ends first, apply may still run.
func (m *member) submitInput(ctx context.Context, apply func(now time.Time)) error {
	select {
	case err := <-m.queueInput(ctx, apply):
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *member) runEventLoop(ctx context.Context) error {
	defer m.links.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		var batch []memberInput
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case input := <-m.inputs:
			batch = append(batch, input)
		}
		for range len(m.inputs) {
			batch = append(batch, <-m.inputs)
		}
		deadline, err := m.commitBatch(ctx, batch)
		for _, input := range batch {
			input.saved <- err
		}
		timer.Reset(time.Until(deadline))
	}
}

// commitBatch applies inputs, advances and persists every machine, and issues the orders that
// follow. It returns when the loop must run again without input.
//
// If the state cannot be saved, the orders are issued regardless: a full disk must not delay an
// emergency, and after a crash the outdated file is recovered like any restored disk.
func (m *member) commitBatch(ctx context.Context, batch []memberInput) (time.Time, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	for _, input := range batch {
		input.apply(now)
	}
	m.reconcileMachines(now)
	m.reconcileLinks(ctx)
	deadline := now.Add(min(m.loaded.Cycle.Duration(), time.Minute))
	state := m.createEmptyState()
	var events []api.KeyEvent
	var issueErr error
	for _, name := range slices.Sorted(maps.Keys(m.routers)) {
		router := m.routers[name]
		issueErr = errors.Join(issueErr, m.advanceRouter(router, now))
		events = append(events, router.machine.TakeEvents()...)
		deadline = router.machine.ComputeDeadline(now, deadline)
		if router.isObsolete(now) {
			delete(m.routers, router.name)
		} else {
			state.Routers[router.name] = &router.machine.State
		}
	}
	setErrorAlarm(m.daemon.Alarms, alarmKeyNotIssued, daemon.SeverityCritical, issueErr)
	record := m.updateRecord()
	var logging sync.WaitGroup
	logging.Go(func() { m.logEvents(events) })
	if m.hasDurableEmergencyRevocation(events) {
		m.issuePublicationOrder(m.listRouters())
	}
	err := m.file.saveState(state)
	logging.Wait()
	m.issueOrders(now)
	if record != nil {
		err = errors.Join(err, m.writeRecord(record))
	}
	deadline = m.updateRouterAlarms(now, deadline)
	close(m.committed)
	m.committed = make(chan struct{})
	return deadline, err
}

// hasDurableEmergencyRevocation reports whether events revoke keys in emergencies that the repository has all
// recorded. Such revocations need not wait for the disk, because a restarted CA would make the same.
func (m *member) hasDurableEmergencyRevocation(events []api.KeyEvent) (isFound bool) {
	for _, event := range events {
		if event.Type != api.EventRevocationRequested || !event.Emergency {
			continue
		}
		if slices.ContainsFunc(m.routers[event.Router].machine.Rollovers, func(r *rollover.Rollover) bool { return !r.Durable && !r.IsFinished() }) {
			return false
		}
		isFound = m.recovered
	}
	return isFound
}

func (m *member) advanceRouter(router *managedRouter, now time.Time) error {
	router.machine.Advance(now)
	if !router.machine.NeedsKey() || router.machine.Policy.External {
		return nil
	}
	material, err := createRouterKey(m.getIssuer(), router.machine.Policy.ASN, router.name, now)
	if err != nil {
		router.machine.ObserveIssueFailure()
		return err
	}
	router.machine.AddStandby(material, now)
	return nil
}

// isObsolete reports whether a removed router's state has been kept for removedRouterRetention.
func (r *managedRouter) isObsolete(now time.Time) bool {
	return r.machine.IsRemovable() &&
		!slices.ContainsFunc(r.machine.Keys, func(key *rollover.Key) bool { return now.Sub(key.AcknowledgedAt) < removedRouterRetention })
}

func (m *member) logEvents(events []api.KeyEvent) {
	if len(events) == 0 {
		return
	}
	setErrorAlarm(m.daemon.Alarms, alarmEventLogFailed, daemon.SeverityWarning, m.events.appendEvents(events))
	for _, event := range events {
		m.history.AddEvent(event)
		m.eventCounter.WithLabelValues(event.Type).Inc()
		m.daemon.Logger.Info("key event", "type", event.Type, "router", event.Router, "ski", event.SKI, "actor", event.Actor, "emergency", event.Emergency)
		if event.Type == api.EventGateOverridden {
			m.lastOverride = event
		}
	}
}
