package rollover

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// Bounds on a State.
const (
	maxUnfinishedRollovers = 64
	maxFinishedRollovers   = 16
	maxRevokedKeys         = 4
)

// ErrQueueFull refuses a scheduled request. An emergency is never refused.
var ErrQueueFull = fmt.Errorf("the router already has %d unfinished rollovers", maxUnfinishedRollovers)

// ErrDecommissioned refuses a request that would deliver a key to a router that is not enrolled.
var ErrDecommissioned = errors.New("the router is being decommissioned")

// Policy holds the settings of a Machine. The driver may change them between calls.
type Policy struct {
	Cycle       time.Duration
	KeyLifetime time.Duration
	// Frozen keeps the schedule from starting rollovers, except ahead of a certificate's expiry.
	Frozen bool
	// Decommissioned drains and revokes every key, and issues none.
	Decommissioned bool
}

// Machine drives the keys of one router. It is not safe for concurrent use.
type Machine struct {
	State
	Policy Policy

	asn        uint32
	routerName string
	generateID func() uint64
	events     []api.KeyEvent
	recovered  bool
	contact    routerContact
}

// NewMachine returns a machine that resumes from state, which may be empty or outdated.
// It changes nothing until Recover is called. generateID returns non-zero values that never
// repeat, across restarts and restores too; they identify waves and rollovers.
func NewMachine(asn uint32, routerName string, state State, policy Policy, generateID func() uint64) *Machine {
	for _, r := range state.Rollovers {
		r.loaded = true
	}
	return &Machine{State: state, Policy: policy, asn: asn, routerName: routerName, generateID: generateID}
}

// RequestRollover queues a rollover for the next Advance and returns its ID.
func (m *Machine) RequestRollover(request api.RolloverRequest, actor string, now time.Time) (string, error) {
	switch {
	case m.GetRollover(request.ID, now) != nil:
		return request.ID, nil
	case m.Policy.Decommissioned && !request.Emergency:
		return "", ErrDecommissioned
	case !request.Emergency && countMatches(m.Rollovers, isUnfinished) >= maxUnfinishedRollovers:
		return "", ErrQueueFull
	}
	r := m.queueRollover(actor, now)
	r.ID = cmp.Or(request.ID, r.ID)
	r.Emergency, r.AllKeys, r.Quarantine = request.Emergency, request.AllKeys, request.Quarantine
	return r.ID, nil
}

func isUnfinished(r *Rollover) bool { return !r.IsFinished() }

func (m *Machine) queueRollover(actor string, now time.Time) *Rollover {
	r := &Rollover{Actor: actor, PhaseStartedAt: now, Rollover: api.Rollover{
		ID: fmt.Sprintf("%016x", m.generateID()), Router: m.routerName, Phase: api.PhaseQueued, StartedAt: now,
	}}
	m.Rollovers = append(m.Rollovers, r)
	return r
}

// NeedsKey reports whether the driver must create a key and call AddStandby.
func (m *Machine) NeedsKey() bool {
	return m.recovered && m.mayHoldKey() && m.findKeyInState(api.KeyStandby) == nil
}

func (m *Machine) mayHoldKey() bool { return !m.Quarantined && !m.Policy.Decommissioned }

// AddStandby adds a key that the driver has just created.
func (m *Machine) AddStandby(material Material, now time.Time) {
	key := &Key{Material: material, State: api.KeyStandby, historyKnown: true}
	m.Keys = append(m.Keys, key)
	m.recordKeyEvent(api.EventPublicationRequested, key, now)
}

// RevokeKey revokes one of the machine's keys without draining it.
func (m *Machine) RevokeKey(key *Key, cause Cause, now time.Time) {
	if key.State != api.KeyRevoked {
		key.markRevoked(cause)
		m.recordKeyEvent(api.EventRevocationRequested, key, now)
	}
}

func (k *Key) markRevoked(cause Cause) {
	k.State, k.RevokedBy, k.Position = api.KeyRevoked, cause, model.Position{}
	k.PrivateKey, k.Certificate = nil, nil
}

// AcknowledgeKey records that at position the repository holds the certificate of ski or,
// if revoked is true, its revocation. A position in a new epoch restarts the key's gates.
func (m *Machine) AcknowledgeKey(ski model.SKI, revoked bool, position model.Position, now time.Time) {
	key := m.FindKey(ski)
	if key == nil || revoked != (key.State == api.KeyRevoked) || key.IsAcknowledged() && key.Position.Epoch == position.Epoch {
		return
	}
	key.Position, key.AcknowledgedAt, key.StagedAt = position, now, time.Time{}
	if !revoked {
		m.recordKeyEvent(api.EventPublicationAcknowledged, key, now)
		return
	}
	m.recordKeyEvent(api.EventRevocationAcknowledged, key, now)
	for _, r := range m.Rollovers {
		if r.Phase == api.PhasePurge && r.RevocationPosition.Epoch != position.Epoch {
			r.RevocationPosition = position
		}
	}
}

// Advance makes every transition that the inputs so far and the time allow.
func (m *Machine) Advance(now time.Time) {
	if !m.recovered || !m.contact.attempted && !m.Policy.Decommissioned {
		return
	}
	m.revokeExpiringKeys(now)
	for changed := true; changed; {
		changed = false
		for _, r := range m.Rollovers {
			phase := r.Phase
			m.advanceRollover(r, now)
			changed = changed || r.Phase != phase
		}
		changed = changed || m.startAutomaticRollover(now)
	}
	m.Rollovers = trimOldest(m.Rollovers, maxFinishedRollovers, (*Rollover).IsFinished)
	m.Keys = trimOldest(m.Keys, maxRevokedKeys, func(key *Key) bool {
		return key.State == api.KeyRevoked && key.IsAcknowledged() &&
			m.findRetiringRollover(key, api.PhaseSwitch, api.PhaseDrain, api.PhaseRevoke) == nil
	})
}

// IsRemovable reports whether a decommissioned router has no key or rollover left.
func (m *Machine) IsRemovable() bool {
	return m.recovered && m.Policy.Decommissioned && findFirst(m.Rollovers, isUnfinished) == nil &&
		findFirst(m.Keys, func(key *Key) bool { return key.State != api.KeyRevoked || !key.IsAcknowledged() }) == nil
}

// TakeEvents returns the events since the previous call.
func (m *Machine) TakeEvents() []api.KeyEvent {
	events := m.events
	m.events = nil
	return events
}

func (m *Machine) buildEvent(eventType string, ski model.SKI, cause Cause, now time.Time) api.KeyEvent {
	event := api.KeyEvent{
		Version: api.KeyEventVersion, Time: now, Type: eventType, KeyID: model.KeyID{ASN: m.asn, SKI: ski},
		Router: m.routerName, Actor: cause.Actor, Emergency: cause.Emergency,
	}
	if key := m.FindKey(ski); key != nil {
		event.PublicKey, event.CertificateSerial = key.PublicKey, key.Serial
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
	event.Rollover = r.buildStatus(now)
	m.events = append(m.events, event)
}

// GetRollover returns the rollover with the given ID, or nil.
func (m *Machine) GetRollover(id string, now time.Time) *api.Rollover {
	if r := findFirst(m.Rollovers, func(r *Rollover) bool { return r.ID == id }); r != nil {
		return r.buildStatus(now)
	}
	return nil
}

// GetStatus returns the router's key state. Its current rollover is the one that started last.
func (m *Machine) GetStatus(now time.Time) api.RolloverStatus {
	status := api.RolloverStatus{ASN: m.asn, Router: m.routerName, Quarantined: m.Quarantined, Frozen: m.Policy.Frozen}
	if key := m.findSigningKey(); key != nil {
		status.ActiveSKI, status.ActivatedAt, status.DueAt = key.SKI, key.ActivatedAt, m.computeDueTime(key)
		status.OverdueAt = key.ActivatedAt.Add(m.Policy.KeyLifetime)
		status.Overdue = !now.Before(status.OverdueAt)
	}
	if key := m.findKeyInState(api.KeyStandby); key != nil {
		status.StandbySKI, status.StandbyStaged = key.SKI, !key.StagedAt.IsZero()
	}
	var current, last *Rollover
	for _, r := range m.Rollovers {
		switch {
		case r.IsFinished():
			last = r
		case current == nil || r.Phase != api.PhaseQueued:
			current = r
		}
	}
	if current != nil {
		status.Current = current.buildStatus(now)
	}
	if last != nil {
		status.Last = last.buildStatus(now)
	}
	return status
}

// findSigningKey returns the unrevoked key that the router most recently switched to, or nil.
// It differs from the active key while a switch is incomplete.
func (m *Machine) findSigningKey() *Key {
	var latest *Key
	for _, key := range m.Keys {
		if key.State == api.KeyRevoked || key.ActivatedAt.IsZero() {
			continue
		}
		if key.State == api.KeyActive {
			return key
		}
		if latest == nil || key.ActivatedAt.After(latest.ActivatedAt) {
			latest = key
		}
	}
	return latest
}
