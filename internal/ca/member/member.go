// Package member owns a member's CA, which publishes its routers' keys and drives their rollovers.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/history"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
)

// maxQueuedInputs bounds the inputs that wait for the event loop, and so those of one commit.
const maxQueuedInputs = 256

// reloadRecordTimeout is how long a reload waits until the ledger has the routers that it adds and removes.
const reloadRecordTimeout = 3 * time.Second

const day = 24 * time.Hour

// removedRouterRetention is how long the state of a removed router is kept. The ledger keeps its keys and its quarantine.
const removedRouterRetention = 30 * day

// member drives the state machines of one network's routers. Its event loop applies a batch of
// inputs, persists the result, and only then passes the machines' outputs to the goroutines
// that do network I/O: the publisher, the gate watcher and one link per router. Ledger entries do not wait
// for the disk, because every process applies them.
type member struct {
	*ca.Node
	file         *ca.StateFile[memberState]
	stamp        undeliveredStamp
	entries      *entryWriter
	startedAt    time.Time
	gates        *gateWatcher
	events       *eventLog
	inputs       chan memberInput
	links        sync.WaitGroup
	eventCounter *prometheus.CounterVec

	// mutex lets API handlers read the remaining fields, which only the event loop writes.
	mutex  sync.Mutex
	loaded *ca.LoadedConfig
	// view is the ledger as of the current commit, and ledger its part about this member.
	view    follower.View
	ledger  *rollover.Ledger
	freeze  freezeState
	history *history.Index
	routers map[string]*managedRouter
	// configEpoch, configuredFreezeAt and isFreezePending are the fields of memberState.
	configEpoch        uint64
	configuredFreezeAt time.Time
	isFreezePending    bool
	// cancelledRemovalIDs is memberState.CancelledRemovalIDs. The slice is immutable.
	cancelledRemovalIDs []string
	// inheritedASNs holds the previous holder's ASN of each router, from a takeover until the next reload.
	inheritedASNs map[string]uint32
	// inheritedAddresses holds, for the same period, the address at which the previous holder has called each router.
	inheritedAddresses map[string]string
	// isFreezeIgnored means, for the same period, that the ledger has ended a freeze that the configuration still sets.
	isFreezeIgnored bool
	// record is the latest member record. recordCount counts the records that this process has built,
	// and acknowledgedRecordCount is its value for the latest one that the repository has stored.
	record                               *memberState
	recordCount, acknowledgedRecordCount int
	// committed closes after each commit.
	committed chan struct{}
	// recovered means that the publication point has been read back.
	recovered    bool
	lastOverride api.KeyEvent
	// clockError is set while the clock is ahead of the repository's.
	clockError error
}

// managedRouter is an enrolled router, or a decommissioned one that still has keys.
type managedRouter struct {
	name      string
	settings  ca.RouterConfig // zero while decommissioned
	machine   *rollover.Machine
	link      *routerLink // nil before the first read-back and while decommissioned
	lastError string
	// isConfigured means that the configuration lists the router, which the ledger may have decommissioned.
	isConfigured bool
	// awaitsConfiguration means that only an earlier enrolment of the member lists the router. It gets no key, but keeps its state.
	awaitsConfiguration bool
	// removalID is the ID of the last ledger.KindDecommissioned entry that this process has built, unless a reload has undone it.
	removalID string
}

type memberInput struct {
	apply func(now time.Time)
	// saved receives the result of persisting the input's effect.
	saved chan error
}

// Role runs a member's CA.
var Role = ca.Role{Run: runMember, IsCertificateSerial: func(serial string) bool { return extractSerialTag(serial) != "" }}

func runMember(ctx context.Context, n *ca.Node) error {
	m, err := newMember(n, n.GetLoadedConfig())
	if err != nil {
		return err
	}
	client := httpapi.NewClient(n.Daemon.Credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	defer client.Close()
	m.gates = newGateWatcher(n, report.NewClient(client.HTTP, n.Settings.Repository, n.Settings.Cycle.Duration()))
	m.registerHandlers()
	m.registerRouterMetrics()
	n.Publisher.SetROAChangeObserver(func(ctx context.Context) { m.queueInput(ctx, func(time.Time) { m.updateConfigEpoch() }) })
	n.SetReloadHook(func(reloaded *ca.LoadedConfig) error {
		ctx, cancel := context.WithTimeout(ctx, ca.AcknowledgementTimeout)
		defer cancel()
		err := m.replaceConfig(ctx, reloaded)
		// A reload also succeeds without the repository.
		m.waitUntil(ctx, reloadRecordTimeout, func() bool { return len(m.listEnrolmentEntries()) == 0 })
		return err
	})
	watchGates := func(ctx context.Context) error {
		n.Lease.WaitForLease(ctx) // A query replaces the probes of the lease's holder.
		return m.gates.runQueries(ctx, m.applyEvidence)
	}
	err = n.RunTasks(ctx, m.recoverRouters, m.runEventLoop, m.watchLedger, m.entries.runAppends, m.importHistory, watchGates)
	return errors.Join(err, m.events.file.Close())
}

// replaceConfig returns an error only if reloaded never takes effect.
func (m *member) replaceConfig(ctx context.Context, reloaded *ca.LoadedConfig) (err error) {
	var outcome sync.Once
	// The settings are not part of the saved state.
	_ = m.submitInput(ctx, func(time.Time) {
		outcome.Do(func() {
			previousRouters := m.listEnrolledRouters()
			m.applyReload(reloaded)
			if !slices.Equal(previousRouters, m.listEnrolledRouters()) {
				m.updateConfigEpoch()
			}
		})
	})
	outcome.Do(func() { err = ctx.Err() })
	return err
}

func (m *member) updateConfigEpoch() { m.configEpoch = max(m.configEpoch, m.Lease.GetStatus().Epoch) }

func newMember(shared *ca.Node, loaded *ca.LoadedConfig) (*member, error) {
	m := &member{
		Node: shared, loaded: loaded, entries: newEntryWriter(shared), startedAt: time.Now(),
		file:    ca.NewStateFile[memberState](loaded.Config, routersFileName, shared.Daemon.Alarms, alarmRouterStateNotSaved),
		inputs:  make(chan memberInput, maxQueuedInputs),
		routers: map[string]*managedRouter{}, committed: make(chan struct{}),
	}
	state, err := m.file.LoadState()
	if err != nil {
		return nil, err
	}
	if err := normalizeState(&state, loaded.ASN, m.GetEnrolmentSKI()); err != nil {
		return nil, fmt.Errorf("%s %w", m.file.Path, err)
	}
	m.freeze = state.freezeState
	m.configuredFreezeAt, m.isFreezePending = state.ConfiguredFreezeAt, state.IsFreezePending
	m.cancelledRemovalIDs = state.CancelledRemovalIDs
	m.stamp.path = filepath.Join(loaded.DataDirectory.String(), stampFileName)
	m.stamp.restoreKeys(state.Undelivered)
	for name, routerState := range state.Routers {
		m.addRouter(name, *routerState).machine.ConfirmUndeliveredKeys(m.stamp.keys.SKIs)
	}
	m.readLedger()
	m.reconcileMachines(time.Now())
	m.events, err = openEventLog(loaded.EventLogFile.String())
	if err != nil {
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
		if router := m.routers[name]; !router.isRemoved() {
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

// commitBatch applies inputs, advances and persists every machine, and passes on their
// outputs. It returns when the loop must run again without input.
//
// If the state cannot be saved, the outputs take effect regardless: a full or hung disk must not delay an
// emergency, and after a crash the outdated file is recovered like any restored disk.
func (m *member) commitBatch(ctx context.Context, batch []memberInput) (time.Time, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.readLedger()
	m.reconcileMachines(now) // A request can share its batch with the ledger entry that recommissions its router.
	for _, input := range batch {
		input.apply(now)
	}
	m.completeProvisionalRevocations()
	m.reconcileMachines(now)
	m.reconcileLinks(ctx)
	m.reconcileFormerKeys(now)
	deadline := now.Add(min(m.loaded.Cycle.Duration(), time.Minute))
	state := m.createEmptyState()
	var events []api.KeyEvent
	var issueErr error
	m.clockError = m.Publisher.CheckClock()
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
	ca.SetErrorAlarm(m.Daemon.Alarms, alarmKeyNotIssued, daemon.SeverityCritical, issueErr)
	m.assignRemovalIDs()
	m.reconcileLedger()
	state.ConfiguredFreezeAt, state.IsFreezePending = m.configuredFreezeAt, m.isFreezePending
	state.Undelivered = m.stamp.updateKeys(m.listUndeliveredKeys())
	record := m.updateRecord()
	var logging sync.WaitGroup
	logging.Go(func() { m.logEvents(events) })
	if m.hasDurableEmergencyRevocation(events) {
		m.reconcilePublication(m.listRouters())
	}
	err := m.file.SaveState(state)
	logging.Wait()
	m.reconcileOutputs(now)
	if record != nil {
		err = errors.Join(err, m.writeRecord(record))
	}
	m.updateFreezeAlarm()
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
		if slices.ContainsFunc(m.routers[event.Router].machine.Rollovers, func(r *rollover.Rollover) bool {
			return !r.Durable && !r.IsFinished()
		}) {
			return false
		}
		isFound = m.recovered
	}
	return isFound
}

func (m *member) reconcileFormerKeys(now time.Time) {
	machines := make([]*rollover.Machine, 0, len(m.routers))
	for _, router := range m.routers {
		machines = append(machines, router.machine)
	}
	rollover.ReconcileFormerKeys(machines, now)
}

func (m *member) advanceRouter(router *managedRouter, now time.Time) error {
	router.machine.ApplyLedger(m.ledger, now)
	if m.clockError != nil && !router.machine.HasEmergency() {
		return nil // The schedule and the expiry of keys would act on the wrong time.
	}
	router.machine.Advance(now)
	if m.revokeUndrainableKeys(router, now) {
		router.machine.Advance(now)
	}
	if !router.machine.NeedsKey() || router.machine.Policy.External {
		return nil
	}
	material, err := createRouterKey(m.GetIssuer(), router.machine.Policy.ASN, router.name, now)
	err = cmp.Or(err, m.clockError)
	if err != nil {
		router.machine.ObserveIssueFailure()
		return err
	}
	router.machine.AddStandby(material, now)
	return nil
}

// revokeUndrainableKeys revokes the retired keys of ASNs that the member has lost, and reports whether there were any.
// No validator accepts them, and the repository refuses every gate of a request that probes one.
func (m *member) revokeUndrainableKeys(router *managedRouter, now time.Time) (isFound bool) {
	for _, key := range router.machine.Keys {
		if (key.State == api.KeyDraining || key.State == api.KeyExposed) && m.Publisher.LacksASN(key.ASN) {
			router.machine.RevokeKey(key, rollover.Cause{Actor: rollover.ActorDecommission}, now)
			isFound = true
		}
	}
	return isFound
}

func (r *managedRouter) isRemoved() bool { return !r.isConfigured && r.machine.IsRemovable() }

// isObsolete reports whether a removed router's state has been kept for removedRouterRetention.
func (r *managedRouter) isObsolete(now time.Time) bool {
	return r.isRemoved() && !r.awaitsConfiguration &&
		!slices.ContainsFunc(r.machine.Keys, func(key *rollover.Key) bool { return now.Sub(key.AcknowledgedAt) < removedRouterRetention })
}

func (m *member) logEvents(events []api.KeyEvent) {
	ca.SetErrorAlarm(m.Daemon.Alarms, alarmEventLogFailed, daemon.SeverityWarning, m.events.appendEvents(events))
	for _, event := range events {
		m.history.AddEvent(event)
		m.eventCounter.WithLabelValues(event.Type).Inc()
		m.Daemon.Logger.Info("key event", "type", event.Type, "router", event.Router, "ski", event.SKI, "actor", event.Actor, "emergency",
			event.Emergency)
		if event.Type == api.EventGateOverridden {
			m.lastOverride = event
		}
	}
}
