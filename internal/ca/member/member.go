// Package member owns a member's CA, which publishes its routers' keys and drives their rollovers.
package member

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/history"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/reverse"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/revocation"
)

// maxQueuedInputs bounds the inputs that wait for the event loop, and so those of one commit.
const maxQueuedInputs = 256

const day = 24 * time.Hour

// removedRouterRetention is how long the state of a removed router is kept. The ledger keeps its keys and its quarantine.
const removedRouterRetention = 30 * day

// member drives the state machines of one network's routers. Its event loop applies a batch of
// inputs, persists the result, and only then passes the machines' outputs to the goroutines
// that do network I/O: the publisher, the committer, the gate watcher and one link per router.
// An emergency does not wait for the disk.
type member struct {
	*ca.Node
	saver       *saver
	stamp       undeliveredStamp
	log         *committer
	revocations *latestValue[[]revocation.Request]
	// admittedSKIs holds the keys of revocations whose record a majority of the replicas has stored.
	admittedSKIs sync.Map
	startedAt    time.Time
	gates        *gateWatcher
	// replicaClient is for requests to one replica.
	replicaClient *httpapi.Client
	events        *eventLog
	inputs        chan memberInput
	links         sync.WaitGroup
	connections   *reverse.Registry
	eventCounter  *prometheus.CounterVec

	// mutex lets API handlers read the remaining fields, which only the event loop writes.
	mutex  sync.Mutex
	loaded *ca.LoadedConfig
	// view is the ledger as of the current commit, and ledger its part about this member.
	view   follower.View
	ledger *rollover.Ledger
	// state is the fold of the log as of the current commit.
	state          memberlog.State
	releasedFreeze releasedFreeze
	// roas is the last argument of SetROAs, or nil.
	roas *memberlog.ROAs
	// history may be nil at a hosted CA; see getHistory.
	history *history.Index
	routers map[string]*managedRouter
	// record is the latest member record. recordCount counts the records that this process has built,
	// and acknowledgedRecordCount is its value for the latest one that the repository has stored.
	record                               *memberState
	encodedRecord                        *publisher.Record
	recordCount, acknowledgedRecordCount int
	// awaitedRecordCounts has an element for each operator's request in the current batch, which receives that batch's recordCount.
	awaitedRecordCounts []*int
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
	// isConfigured means that the configuration lists the router, which need not be enrolled.
	isConfigured bool
}

type memberInput struct {
	apply func(now time.Time)
	// committed receives the save of the input's effect, which may still be in progress.
	committed chan *save
}

// Role runs a member's CA.
var Role = ca.Role{
	Run: runMember, OpenStandby: openStandby, RunStandby: eraseStoredKeys,
	IsCertificateSerial: func(serial string) bool { return extractSerialTag(serial) != "" },
}

func runMember(ctx context.Context, n *ca.Node) error {
	m, err := newMember(n, n.GetLoadedConfig())
	if err != nil {
		return err
	}
	client := httpapi.NewClient(n.Daemon.Credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	defer client.Close()
	n.Repository.Watch.LimitConnections(client)
	m.replicaClient = client
	m.gates = newGateWatcher(n, report.NewClient(client.HTTP, n.Settings.Repository, n.Settings.Cycle.Duration()))
	m.connections = acceptRouterConnections(n, m.wakeLink)
	m.log.connections = m.connections
	m.registerHandlers()
	m.registerRouterMetrics()
	n.Publisher.SetPublishFunc(m.log.publishObjects)
	n.SetReloadHook(func(reloaded *ca.LoadedConfig) error {
		if err := m.log.applyReload(ctx, reloaded); err != nil {
			return err
		}
		m.mutex.Lock()
		m.loaded = reloaded
		m.mutex.Unlock()
		ctx, cancel := context.WithTimeout(ctx, ca.AcknowledgementTimeout)
		defer cancel()
		_ = m.submitInput(ctx, func(time.Time) {}) // A later commit also has the new settings.
		return nil
	})
	watchGates := func(ctx context.Context) error {
		n.Lease.WaitForLease(ctx) // A query replaces the probes of the lease's holder.
		return m.gates.runQueries(ctx, m.applyEvidence)
	}
	tasks := append(m.log.listTasks(), m.runEventLoop, m.watchDecisions, m.log.runCommits, m.runRevocations, m.importHistory, watchGates)
	err = n.RunTasks(ctx, m.recoverRouters, append(tasks, m.connections.Run, m.openTLSService().Run)...)
	m.saver.waitForSaves()
	return errors.Join(err, m.events.closeFile())
}

func newMember(shared *ca.Node, loaded *ca.LoadedConfig) (*member, error) {
	m := &member{
		Node: shared, loaded: loaded, startedAt: time.Now(), revocations: newLatestValue[[]revocation.Request](),
		inputs: make(chan memberInput, maxQueuedInputs), routers: map[string]*managedRouter{}, committed: make(chan struct{}),
	}
	alarms := shared.Daemon.Alarms
	file := ca.NewStateFile[memberState](loaded.Config, routersFileName, alarms, alarmRouterStateNotSaved)
	state, err := file.LoadState()
	if err != nil {
		return nil, err
	}
	if err := normalizeState(&state, loaded.ASN, m.GetEnrolmentSKI()); err != nil {
		return nil, fmt.Errorf("%s %w", file.Path, err)
	}
	log, err := openHostLog(shared)
	if err != nil {
		return nil, err
	}
	m.log, m.releasedFreeze = newCommitter(log), state.releasedFreeze
	m.stamp.path = filepath.Join(loaded.DataDirectory.String(), stampFileName)
	m.stamp.restoreKeys(state.Undelivered)
	for name, routerState := range state.Routers {
		m.addRouter(name, *routerState).machine.ConfirmUndeliveredKeys(m.stamp.keys.SKIs)
	}
	m.readDecisions()
	m.reconcileMachines(time.Now())
	m.events = openEventLog(loaded.EventLogFile.String())
	if !m.IsHosted() {
		m.history = m.events.buildIndex()
	}
	m.saver = &saver{
		file:   ca.NewStateFile[json.RawMessage](loaded.Config, routersFileName, alarms, alarmRouterStateNotSaved),
		events: m.events, alarms: alarms,
	}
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

// queueInput passes apply to the event loop without waiting for it, and returns memberInput.committed.
func (m *member) queueInput(ctx context.Context, apply func(now time.Time)) <-chan *save {
	input := memberInput{apply, make(chan *save, 1)}
	select {
	case m.inputs <- input:
	case <-ctx.Done():
	}
	return input.committed
}

// submitInput runs apply on the event loop and returns once its effect has been committed.
// If ctx ends first, apply may still run.
func (m *member) submitInput(ctx context.Context, apply func(now time.Time)) error {
	select {
	case <-m.queueInput(ctx, apply):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// saveInput is submitInput that also waits for the disk.
func (m *member) saveInput(ctx context.Context, apply func(now time.Time)) error {
	select {
	case saved := <-m.queueInput(ctx, apply):
		<-saved.done
		return saved.err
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
			m.releaseHistory()
		case input := <-m.inputs:
			batch = append(batch, input)
		}
		for range len(m.inputs) {
			batch = append(batch, <-m.inputs)
		}
		deadline, saved := m.commitBatch(ctx, batch)
		for _, input := range batch {
			input.committed <- saved
		}
		timer.Reset(time.Until(deadline))
	}
}

// commitBatch applies inputs, advances and persists every machine, and passes on their
// outputs. It returns when the loop must run again without input.
//
// In an emergency, and if the state cannot be saved, the outputs take effect regardless: after a crash
// the outdated file is recovered like any restored disk.
func (m *member) commitBatch(ctx context.Context, batch []memberInput) (time.Time, *save) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.readDecisions()
	m.reconcileMachines(now) // A request can share its batch with the commit that recommissions its router.
	for _, input := range batch {
		input.apply(now)
	}
	m.reconcileMachines(now)
	m.adoptCertificates(now)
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
	state.Undelivered = m.stamp.updateKeys(m.listUndeliveredKeys())
	m.Repository.Watch.SetUrgent(m.hasOwnEmergency())
	m.updateRecord()
	for _, awaited := range m.awaitedRecordCounts {
		*awaited = m.recordCount
	}
	m.logEvents(events)
	content, err := json.Marshal(state)
	saved := &save{done: make(chan struct{}), err: err}
	if err == nil {
		saved = m.saver.startSave(content, events)
	} else {
		ca.SetErrorAlarm(m.Daemon.Alarms, alarmRouterStateNotSaved, daemon.SeverityCritical, err)
		close(saved.done)
	}
	if !m.hasUrgentRevocation() {
		<-saved.done
	} else if len(events) > 0 {
		m.saver.waitForAppend()
	}
	m.reconcileOutputs(events, now)
	m.awaitedRecordCounts = nil
	deadline = m.updateRouterAlarms(now, deadline)
	close(m.committed)
	m.committed = make(chan struct{})
	return deadline, saved
}

// hasOwnEmergency reports whether a revocation is urgent for another cause than an order, which concerns every member at once.
func (m *member) hasOwnEmergency() bool {
	for _, router := range m.routers {
		isOwnRollover := func(r *rollover.Rollover) bool { return r.Emergency && r.Order == "" && !r.IsFinished() }
		isOwnKey := func(key *rollover.Key) bool {
			return key.RevokedBy.Emergency && !key.RevokedBy.IsOrdered && !key.IsAcknowledged()
		}
		if slices.ContainsFunc(router.machine.Rollovers, isOwnRollover) || slices.ContainsFunc(router.machine.Keys, isOwnKey) {
			return true
		}
	}
	return false
}

// hasUrgentRevocation reports whether an emergency has a key left whose revocation the repository has not acknowledged.
func (m *member) hasUrgentRevocation() bool {
	for _, router := range m.routers {
		isUrgentRollover := func(r *rollover.Rollover) bool { return r.Emergency && !r.IsFinished() && r.Phase != api.PhasePurge }
		isUrgentKey := func(key *rollover.Key) bool { return key.RevokedBy.Emergency && !key.IsAcknowledged() }
		if slices.ContainsFunc(router.machine.Rollovers, isUrgentRollover) || slices.ContainsFunc(router.machine.Keys, isUrgentKey) {
			return true
		}
	}
	return false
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
	if !router.machine.IsKeyCreationDue(now) {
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
	return r.isRemoved() && !r.machine.Replacements.IsSuspended &&
		!slices.ContainsFunc(r.machine.Keys, func(key *rollover.Key) bool { return now.Sub(key.AcknowledgedAt) < removedRouterRetention })
}

// getHistory requires the mutex. A hosted CA builds the index from the event log on first use, and again after releaseHistory.
func (m *member) getHistory() *history.Index {
	if m.history == nil {
		m.saver.waitForSaves()
		m.history = m.events.buildIndex()
	}
	return m.history
}

// releaseHistory frees the index of an idle hosted CA, which would otherwise grow for years.
func (m *member) releaseHistory() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.IsHosted() {
		m.history = nil
	}
}

func (m *member) logEvents(events []api.KeyEvent) {
	for _, event := range events {
		if m.history != nil {
			m.history.AddEvent(event)
		}
		m.eventCounter.WithLabelValues(event.Type).Inc()
		m.Daemon.Logger.Info("key event", "type", event.Type, "router", event.Router, "ski", event.SKI, "actor", event.Actor, "emergency",
			event.Emergency)
		if event.Type == api.EventGateOverridden {
			m.lastOverride = event
		}
	}
}
