package rollover

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

// Revision orders the records of one router. A record is the copy of a State that the repository
// keeps. It has no key material.
type Revision struct {
	Lease    api.LeaseID `json:"lease"`
	Sequence uint64      `json:"sequence"`
}

func (r Revision) isAfter(other Revision) bool {
	return cmp.Or(r.Lease.Compare(other.Lease), cmp.Compare(r.Sequence, other.Sequence)) > 0
}

// cloneState copies s. The copies share slices and progress values, which are replaced and never modified.
func (s *State) cloneState() *State {
	clone := *s
	clone.Keys, clone.Rollovers = cloneItems(s.Keys), cloneItems(s.Rollovers)
	return &clone
}

func cloneItems[T any](items []*T) []*T {
	clones := make([]*T, len(items))
	for index, item := range items {
		clones[index] = new(*item)
	}
	return clones
}

// UpdateRecord returns the record that the driver must write under lease, with at most historyLimit
// finished rollovers and revoked keys. The result is immutable, and is the same pointer until its content changes.
// The driver calls it after Recover, and persists the State before it writes the record.
func (m *Machine) UpdateRecord(lease api.LeaseID, historyLimit int) *State {
	previous := cmp.Or(m.record, &State{})
	record := new(m.State)
	record.Keys, record.Rollovers = slices.Clone(m.Keys), slices.Clone(m.Rollovers)
	record.trimHistory(historyLimit, (*Rollover).IsFinished)
	for index, key := range record.Keys {
		record.Keys[index] = previous.copyKeyForRecord(key)
	}
	for index, r := range record.Rollovers {
		record.Rollovers[index] = previous.copyRolloverForRecord(r)
	}
	if !reflect.DeepEqual(record, m.record) {
		m.Revision = Revision{lease, m.Revision.Sequence + 1}
		m.record, record.Revision = record, m.Revision
	}
	return m.record
}

// copyKeyForRecord returns key without its material. Like copyRolloverForRecord, it reuses an entry
// of s that is final, which keeps the cost of UpdateRecord independent of the history.
// An acknowledged revocation does not make KeyTimeline final: the router can report the activation later.
func (s *State) copyKeyForRecord(key *Key) *Key {
	if recorded := s.FindKey(key.SKI); recorded != nil && recorded.isRevocationAcknowledged() && recorded.KeyTimeline == key.KeyTimeline {
		return recorded
	}
	key = new(*key)
	key.PrivateKey, key.PublicKey, key.Certificate = nil, nil, nil
	key.historyKnown, key.isUsedUnderNewName, key.isOfRenamedRouter = false, false, false
	key.isUndelivered = false
	key.stage, key.drain = stageGate{}, drainGate{}
	return key
}

func (s *State) copyRolloverForRecord(r *Rollover) *Rollover {
	if recorded := s.findRollover(r.ID); recorded != nil && recorded.IsFinished() && r.IsFinished() {
		return recorded
	}
	r = new(*r)
	r.Durable = true
	r.observations = observations{}
	if r.Phase == api.PhaseDrain {
		r.Drain = nil // It changes with every report.
	}
	return r
}

// AcknowledgeRecord records that the repository has stored record.
func (m *Machine) AcknowledgeRecord(record *State) {
	for _, r := range m.Rollovers {
		r.Durable = r.Durable || record.findRollover(r.ID) != nil
	}
}

// adoptRecord replaces the state with a record that is newer than the disk.
func (m *Machine) adoptRecord(record *State, now time.Time) {
	disk := m.State
	m.State = *record.cloneState()
	for _, key := range m.Keys {
		known := disk.FindKey(key.SKI)
		if known != nil && !known.ActivatedAt.IsZero() && !key.ActivatedAt.IsZero() {
			key.ActivatedAt = clock.SelectEarlier(key.ActivatedAt, known.ActivatedAt)
		}
		if known == nil || !known.isRevocationAcknowledged() {
			m.recordKeyEvent(api.EventKeyRecovered, key, now)
		}
		if known != nil {
			key.tightenRetirement(known.Retirement)
		}
		if known != nil && known.RevokedBy.Emergency {
			m.RevokeKey(key, known.RevokedBy, now)
		}
	}
	for _, r := range m.Rollovers {
		r.loaded = true
		if known := disk.findRollover(r.ID); r.IsFinished() && (known == nil || !known.IsFinished()) {
			m.recordRolloverEvent(api.EventRolloverRecovered, r, r.NewSKI, now)
		}
	}
	if disk.Revision.Lease.Epoch < record.Revision.Lease.Epoch {
		m.repeatLostQuarantine(&disk, now)
	}
	m.requeueRequests(disk.Rollovers, now)
}

// repeatLostQuarantine queues the quarantine of disk if a recovery of the repository lost it: the adopted
// record has neither that request nor a later one of an operator, which would have ended it.
func (m *Machine) repeatLostQuarantine(disk *State, now time.Time) {
	for _, request := range disk.Rollovers {
		isAccountedFor := slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool {
			isAutomatic := slices.Contains([]string{ActorSchedule, ActorRecovery, ActorDecommission}, r.Actor)
			return r.ID == request.ID || !isAutomatic && r.RequestedAt.After(request.RequestedAt)
		})
		if disk.Quarantined && !m.Quarantined && request.Quarantine && !isAccountedFor {
			r := m.queueRollover(request.Actor, now)
			r.Emergency, r.Quarantine = true, true
		}
	}
}

// requeueRequests queues the requests that this process accepted before it read the record, and the
// emergencies from the disk that the repository never received and that are still needed.
func (m *Machine) requeueRequests(requests []*Rollover, now time.Time) {
	isQuarantined := m.Quarantined || m.hasQueuedQuarantine()
	for _, request := range requests {
		if request.IsFinished() || m.findRollover(request.ID) != nil || request.loaded && !m.hasUnrevokedKey(request.CompromisedSKIs) {
			continue
		}
		if request.isOrdered() { // ApplyLedger queues it again.
			continue
		}
		r := m.queueRollover(request.Actor, request.RequestedAt)
		r.ID, r.CompromisedSKIs = request.ID, request.CompromisedSKIs
		r.Emergency, r.AllKeys, r.Quarantine = request.Emergency, request.AllKeys, request.Quarantine
		r.AllowFallback = request.AllowFallback
		r.Basis = request.Basis
		r.FirstRequestedAt = request.FirstRequestedAt
		r.Justification = request.Justification
		if isQuarantined && !r.Quarantine {
			// The request may be older than the quarantine, so it must not lift it.
			m.finishRollover(r, api.PhasePreempted, now)
		}
	}
}
