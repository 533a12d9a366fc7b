package rollover

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	maxUnfinishedRollovers = 64
	// maxUnrecordedEmergencies bounds the finished emergencies that wait for the ledger, whose quota may refuse them for days.
	maxUnrecordedEmergencies = 1024
)

// ErrQueueFull refuses a scheduled request. An emergency is never refused.
var ErrQueueFull = fmt.Errorf("the router already has %d unfinished rollovers", maxUnfinishedRollovers)

// ErrDecommissioned refuses a request that would deliver a key to a router that is not enrolled.
var ErrDecommissioned = errors.New("the router is being decommissioned")

// Policy holds the settings of a Machine. The driver may change them between calls.
type Policy struct {
	// ASN is the AS number for which the router signs.
	ASN         uint32
	Cycle       model.Cycle
	KeyLifetime time.Duration
	// ManifestLifetime is the validity of the CA's manifests.
	ManifestLifetime time.Duration
	// SilenceTimeout is the federation's longest BGP hold time plus restart time.
	SilenceTimeout time.Duration
	// HistoryLimit is how many finished rollovers, and how many revoked keys, the State keeps.
	HistoryLimit int
	// External means that the router generates its keys, and that ConfirmSwitch replaces ObserveRouter.
	External bool
	// HasStandardView means that the router has only standard caches, so no gate can tell that it has stopped.
	HasStandardView bool
	// HasStopCommand means that the driver calls ObserveStopCommand for the result of ListStoppedKeys.
	HasStopCommand bool
	// Frozen keeps the schedule from starting rollovers, except ahead of a certificate's expiry.
	Frozen bool
	// Decommissioned drains and revokes every key, and issues none.
	Decommissioned bool
}

// Machine drives the keys of one router. It is not safe for concurrent use.
type Machine struct {
	State
	Policy Policy

	routerName  string
	generateID  func() uint64
	events      []api.KeyEvent
	recovered   bool
	recoveredAt time.Time
	contact     routerContact
	// republicationEndsAt is set if the state is from a record that precedes a recovery of the repository.
	republicationEndsAt time.Time
	// startedAt is the time of the first Advance, and previousStartAt the UnrecoveredStartAt of the loaded state.
	startedAt, previousStartAt time.Time
	// hasIssueFailed means that the last attempt to create a standby failed.
	hasIssueFailed    bool
	stopAttemptedSKIs []model.SKI
	// formerKeys holds the keys of FormerSKIs, which belong to other machines.
	formerKeys []*Key
	// revokedFormerKey is the key with the latest revocation that has left formerKeys, or nil.
	revokedFormerKey *Key
	// lostEmergencyDeadline is when repeatLostEmergency stops waiting for another rollover to revoke a suspected key, or zero.
	lostEmergencyDeadline time.Time
	// isQuarantineBinding means that the ledger has not lifted the router's quarantine.
	isQuarantineBinding bool
	// trimmedRevokedSKI is DeliveredSKI if the state lacks that key and the ledger has its revocation.
	trimmedRevokedSKI model.SKI
	// record is the result of the last UpdateRecord.
	record *State
}

// NewMachine returns a machine that resumes from state, which may be empty or outdated.
// It changes nothing until Recover is called. generateID returns non-zero values that never
// repeat, across restarts and restores too; they identify probe rounds and rollovers.
func NewMachine(routerName string, state State, policy Policy, generateID func() uint64) *Machine {
	for _, r := range state.Rollovers {
		r.loaded = true
	}
	return &Machine{State: state, Policy: policy, routerName: routerName, generateID: generateID, previousStartAt: state.UnrecoveredStartAt}
}

// RequestRollover queues a rollover for the next Advance and returns its ID.
func (m *Machine) RequestRollover(request api.RolloverRequest, actor string, now time.Time) (string, error) {
	switch {
	case m.findRollover(request.ID) != nil:
		return request.ID, nil
	case m.Policy.Decommissioned && !request.Emergency:
		return "", ErrDecommissioned
	case !request.Emergency && countMatches(m.Rollovers, isUnfinished) >= maxUnfinishedRollovers:
		return "", ErrQueueFull
	}
	r := m.queueRollover(actor, now)
	r.ID = cmp.Or(request.ID, r.ID)
	r.Emergency, r.AllKeys, r.Quarantine = request.Emergency, request.AllKeys, request.Quarantine
	r.AllowFallback = request.AllowFallback
	r.Justification = request.ResolveAge(now)
	if request.AgeSeconds > 0 {
		r.FirstRequestedAt = now.Add(-convertSeconds(request.AgeSeconds))
	}
	if request.Position != nil {
		r.Basis = *request.Position
	}
	if r.Emergency {
		r.CompromisedSKIs = m.listCompromisedKeys()
	}
	return r.ID, nil
}

func isUnfinished(r *Rollover) bool { return !r.IsFinished() }

func newRollover(id, routerName, actor string, now time.Time) *Rollover {
	return &Rollover{PhaseStartedAt: now, Rollover: api.Rollover{
		ID: id, Router: routerName, Actor: actor, Phase: api.PhaseQueued, RequestedAt: now, StartedAt: now,
	}}
}

func (m *Machine) queueRollover(actor string, now time.Time) *Rollover {
	r := newRollover(fmt.Sprintf("%016x", m.generateID()), m.routerName, actor, now)
	m.Rollovers = append(m.Rollovers, r)
	return r
}

// NeedsKey reports whether the driver must create a key, or obtain one from an external router, and call AddStandby.
func (m *Machine) NeedsKey() bool {
	return m.recovered && m.mayHoldKey() && m.findKeyInState(api.KeyStandby) == nil
}

// IsKeyCreationDue is NeedsKey for a driver that creates the key itself.
func (m *Machine) IsKeyCreationDue(now time.Time) bool {
	return m.NeedsKey() && !m.Policy.External && !now.Before(m.computeStandbyTime())
}

// Each of these exceeds a drain without faults. See journal/bugs/long-emergency-leaves-no-standby.md.
const (
	maxStandbyDelay        = 10 * time.Second
	maxOrderedStandbyDelay = 2 * time.Minute
)

// computeStandbyTime returns until when the next standby waits for the commit of an emergency's revocation, or zero. Every cache
// and router would otherwise process its publication during the re-sign. See journal/where-the-time-goes.md.
func (m *Machine) computeStandbyTime() time.Time {
	r := findFirst(m.Rollovers, func(r *Rollover) bool {
		return r.Emergency && (r.Phase == api.PhaseSwitch || r.Phase == api.PhaseDrain)
	})
	if r == nil || m.findRolloverInPhase(api.PhaseQueued, api.PhasePublish) != nil {
		return time.Time{}
	}
	delay := maxStandbyDelay
	if r.isOrdered() && !m.HasExpeditedEmergency() {
		delay = maxOrderedStandbyDelay
	}
	return r.StartedAt.Add(convertSeconds(r.StageSeconds) + delay)
}

func (m *Machine) mayHoldKey() bool { return !m.Quarantined && !m.Policy.Decommissioned }

// AddStandby adds a key that the driver has just certified. It replaces an existing standby, which is
// drained before its revocation because an external router may already sign with it.
func (m *Machine) AddStandby(material Material, now time.Time) {
	if previous := m.findKeyInState(api.KeyStandby); previous != nil {
		previous.enterState(api.KeyExposed)
	}
	key := &Key{Material: material, State: api.KeyStandby, historyKnown: true}
	m.Keys = append(m.Keys, key)
	m.hasIssueFailed = false
	m.recordKeyEvent(api.EventPublicationRequested, key, now)
}

// RevokeKey revokes one of the machine's keys without draining it.
func (m *Machine) RevokeKey(key *Key, cause Cause, now time.Time) {
	if key.State != api.KeyRevoked {
		key.HasRevocationDecision = key.Certificate != nil
		key.markRevoked(cause, now)
		m.recordKeyEvent(api.EventRevocationRequested, key, now)
	}
}

// RequestRevocation is RevokeKey for an operator's emergency cause. It also adds cause to a revocation that is not yet published.
func (m *Machine) RequestRevocation(key *Key, cause Cause, now time.Time) {
	switch pending := &key.RevokedBy; {
	case key.State != api.KeyRevoked:
		m.RevokeKey(key, cause, now)
	case key.IsAcknowledged() || !key.RevokedAt.IsZero():
	case !pending.isKnownEmergency():
		key.markRevoked(cause, now)
	default:
		pending.Reason = cmp.Or(pending.Reason, cause.Reason)
		if cause.SuspectedAt.Before(key.RevocationRequestedAt) {
			pending.SuspectedAt = clock.SelectEarliestSet(pending.SuspectedAt, cause.SuspectedAt)
		}
	}
}

func (k *Key) markRevoked(cause Cause, now time.Time) {
	k.enterState(api.KeyRevoked)
	k.RevokedBy = cause
	k.RevocationRequestedAt = now
	k.Position = model.Position{}
	k.Certificate = nil
}

// AcknowledgeKey records that at position the repository holds the certificate of ski or,
// if revoked is true, its revocation. A position in a new epoch restarts the key's gates.
func (m *Machine) AcknowledgeKey(ski model.SKI, revoked bool, position model.Position, now time.Time) {
	key := m.FindKey(ski)
	if key == nil || revoked != (key.State == api.KeyRevoked) || key.IsAcknowledged() && key.Position.Epoch == position.Epoch {
		return
	}
	key.Position = position
	key.AcknowledgedAt = now
	key.StagedAt, key.stage = time.Time{}, stageGate{}
	if !revoked {
		key.PublishedAt = cmp.Or(key.PublishedAt, now)
		for _, r := range m.Rollovers {
			if r.NewSKI == ski && !r.IsFinished() { // The switch of an emergency may have preceded this.
				r.PublicationAcknowledgedAt = cmp.Or(r.PublicationAcknowledgedAt, now)
			}
		}
		m.recordKeyEvent(api.EventPublicationAcknowledged, key, now)
		return
	}
	key.RevokedAt = cmp.Or(key.RevokedAt, now)
	key.endUse(key.RevokedAt)
	m.recordKeyEvent(api.EventRevocationAcknowledged, key, now)
	for _, r := range m.Rollovers {
		if r.Phase == api.PhasePurge && r.RevocationPosition.Epoch != position.Epoch {
			r.RevocationPosition, r.PhaseStartedAt = position, now
		}
	}
}

// Advance makes every transition that the inputs so far and the time allow.
func (m *Machine) Advance(now time.Time) {
	m.startedAt = cmp.Or(m.startedAt, now)
	if m.Policy.External {
		m.assumeExternalStatus(now)
	}
	if m.recovered {
		m.recordStageTimeout(now)
	} else {
		m.UnrecoveredStartAt = m.startedAt
	}
	// The router's answer decides which keys are exposed, unless all are revoked in any case.
	if !m.recovered || !m.contact.attempted && m.mayHoldKey() && !m.hasQueuedQuarantine() {
		return
	}
	m.discardUnusableKeys(now)
	m.repeatLostEmergency(now)
	m.applyOrderDeadlines()
	for changed := true; changed; {
		changed = false
		for _, r := range m.Rollovers {
			phase := r.Phase
			m.advanceRollover(r, now)
			changed = changed || r.Phase != phase
		}
		changed = changed || m.startAutomaticRollover(now)
	}
	m.pauseDrains(now)
	m.releaseRetiredKeys(now)
	m.Rollovers = trimOldest(m.Rollovers, maxUnrecordedEmergencies, func(r *Rollover) bool { return r.IsFinished() && r.isUnrecorded })
	m.trimHistory(m.Policy.HistoryLimit, func(r *Rollover) bool { return r.IsFinished() && !r.isUnrecorded })
}

// IsRemovable reports whether a decommissioned router has no key or rollover left.
func (m *Machine) IsRemovable() bool {
	return m.recovered && m.Policy.Decommissioned && findFirst(m.Rollovers, isUnfinished) == nil &&
		findFirst(m.Keys, func(key *Key) bool { return !key.isRevocationAcknowledged() }) == nil
}

// TakeEvents returns the events since the previous call.
func (m *Machine) TakeEvents() []api.KeyEvent {
	events := m.events
	m.events = nil
	return events
}

func (m *Machine) buildEvent(eventType string, ski model.SKI, cause Cause, now time.Time) api.KeyEvent {
	event := api.KeyEvent{
		Version: api.KeyEventVersion, Time: now, Type: eventType, KeyID: model.KeyID{ASN: m.Policy.ASN, SKI: ski},
		Router: m.routerName, Actor: cause.Actor, Emergency: cause.Emergency,
	}
	if key := m.FindKey(ski); key != nil {
		event.ASN = key.ASN
		event.PublicKey = key.PublicKey
		event.CertificateSerial = key.Serial
		event.Key = new(m.DescribeKey(key))
	}
	return event
}

func (m *Machine) recordKeyEvent(eventType string, key *Key, now time.Time) {
	event := m.buildEvent(eventType, key.SKI, key.RevokedBy, now)
	event.Position = key.Position
	m.events = append(m.events, event)
}

func (m *Machine) recordRolloverEvent(eventType string, r *Rollover, ski model.SKI, now time.Time) {
	event := m.buildEvent(eventType, ski, r.getCause(), now)
	event.Rollover = m.describeRollover(r, now)
	m.events = append(m.events, event)
}
