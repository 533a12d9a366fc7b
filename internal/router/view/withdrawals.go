package view

import (
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

const (
	// withdrawalLifetime is the lifetime of a router certificate: no peer's view can hold the key for longer.
	withdrawalLifetime = revocation.CertificateLifetime
	maxWithdrawalCount = 1 << 16
)

// WithdrawalCause says why a key has left the view.
type WithdrawalCause string

// The values of WithdrawalCause.
const (
	// NotWithdrawn means that the key is in the view, or that the router has never held it.
	NotWithdrawn WithdrawalCause = ""
	// Revoked means that the key has a revocation record, which is final, or that a standard cache has withdrawn it.
	Revoked WithdrawalCause = "revoked"
	// PossiblyRevoked means that a standard cache has withdrawn all keys of the network, as after a quarantine
	// or an expired manifest, or that it lacked the key when it became the view.
	PossiblyRevoked WithdrawalCause = "possibly_revoked"
	// Unavailable means that the key has expired, was lost with the whole view, or has left an attested view
	// without a record. It can return.
	Unavailable WithdrawalCause = "unavailable"
)

// withdrawal describes a key that has left the view without a record.
type withdrawal struct {
	model.KeyID
	Cause       WithdrawalCause `json:"cause"`
	WithdrawnAt time.Time       `json:"withdrawn_at"`
	// Epoch is the repository's epoch at the withdrawal, or 0 if no cache had attested one.
	Epoch uint64 `json:"epoch,omitempty"`
	// Source is the address of the standard cache that has withdrawn the key, if one has.
	Source string `json:"source,omitempty"`
	// ResetSessionID is set if the key was missing at the start of that RTR session of Source, which may have loaded old data.
	ResetSessionID *uint16 `json:"reset_session_id,omitempty"`
	// PublicKeys holds the key's concatenated uncompressed points in hexadecimal, or nothing if they are unknown.
	PublicKeys string `json:"public_keys,omitempty"`
	// observedAt is WithdrawnAt on clock.Now, or the router's start for a withdrawal that an earlier process saved.
	observedAt time.Duration
}

// withdrawalSet holds the keys that have left the view. It is immutable.
type withdrawalSet map[model.KeyID]withdrawal

// GetWithdrawalCause returns why the key is missing from the view, if that is known. A nil view has no withdrawals.
func (v *View) GetWithdrawalCause(id model.KeyID) WithdrawalCause {
	if v == nil {
		return NotWithdrawn
	}
	if v.records.FindRecord(id) != nil {
		return Revoked
	}
	return v.withdrawals[id].Cause
}

// ListWithdrawnPoints returns the public keys of a revoked or withdrawn key, if they are recorded.
func (v *View) ListWithdrawnPoints(id model.KeyID) [][65]byte {
	if v == nil {
		return nil
	}
	if record := v.records.FindRecord(id); record != nil && record.HasPublicKey() {
		return [][65]byte{record.PublicKey}
	}
	return v.withdrawals[id].listPoints()
}

func (w withdrawal) listPoints() (points [][65]byte) {
	const pointSize = len(Key{}.PublicKey)
	decoded, _ := hex.DecodeString(w.PublicKeys) // A damaged value yields only the points before the damage.
	for ; len(decoded) >= pointSize; decoded = decoded[pointSize:] {
		points = append(points, [pointSize]byte(decoded))
	}
	return points
}

// classifyWithdrawal returns why next, which derives from s.adopted, lacks a key of the last view.
// Only a standard cache, which has no records, can revoke a key by withdrawing it.
func (s *selector) classifyWithdrawal(next *View, id model.KeyID, now Instant) withdrawal {
	isExpiring := func(key Key) bool { return isCertificateExpiring(&key, s.cycle, now) }
	entry := withdrawal{KeyID: id, Cause: Unavailable}
	switch own, isOwn := s.selected.withdrawn[id]; {
	case next.Expired || next.Attested:
	case isOwn:
		entry = own
	case !slices.ContainsFunc(s.getLastView().FindKeys(id), isExpiring):
		entry.Cause = PossiblyRevoked
	}
	entry.WithdrawnAt, entry.observedAt, entry.Epoch = now.Wall, now.Boot, next.Position.Epoch
	if confirmation := s.selected.confirmation; confirmation != nil {
		entry.Epoch = max(entry.Epoch, confirmation.Attestation.Position.Epoch)
	}
	return entry
}

// mayRestore reports whether candidate, which lists a withdrawn key, shows that the key is not revoked.
func (s *selector) mayRestore(candidate *source, entry withdrawal) bool {
	update := candidate.update
	switch {
	case entry.Cause == Unavailable || entry.Cause == PossiblyRevoked && entry.Source == "" || candidate.isConfirmed(entry):
		return true
	case update.Extended:
		// A recovery can lose a record that this router has not received.
		isComplete := update.HasRevocations && (entry.Epoch == 0 || entry.Epoch == update.Attestation.Position.Epoch)
		return update.ReadAt >= entry.observedAt && !slices.Contains(update.DegradedASNs, entry.ASN) &&
			(isComplete || entry.Cause == PossiblyRevoked)
	case entry.Cause == Revoked:
		return entry.Source == candidate.address && entry.ResetSessionID != nil &&
			(*entry.ResetSessionID == update.GetSessionID() || candidate.restoredAt[entry.KeyID] > entry.observedAt)
	default:
		// End of Data does not show that a validator still reads the repository, but a change of its keys does.
		return entry.Source == candidate.address || candidate.restoredAt[entry.KeyID] > entry.observedAt ||
			candidate.hasChanged && candidate.keysSince >= entry.observedAt+s.cycle.FreshnessLimit()
	}
}

// removeWithdrawnKeys returns the keys of candidate without those that must stay withdrawn.
func (s *selector) removeWithdrawnKeys(candidate *source) []Key {
	isRevoked := func(key Key) bool {
		entry, isWithdrawn := s.withdrawals[key.KeyID]
		return isWithdrawn && !s.mayRestore(candidate, entry)
	}
	keys := candidate.update.Keys
	if slices.ContainsFunc(keys, isRevoked) {
		return slices.DeleteFunc(slices.Clone(keys), isRevoked)
	}
	return keys
}

// deriveWithdrawals returns the withdrawals of the view next.
func (s *selector) deriveWithdrawals(next *View, now Instant) withdrawalSet {
	derived := make(withdrawalSet, len(s.withdrawals))
	listed := &View{Keys: s.adopted.Keys}
	for id, entry := range s.withdrawals {
		if entry.Cause == PossiblyRevoked && !listed.hasKey(id) && s.adopted.ReadAt >= entry.observedAt {
			current := s.classifyWithdrawal(next, id, now)
			if current.Cause == Revoked || entry.Source == "" && current.Source != "" {
				current.PublicKeys = entry.PublicKeys
				entry = current
			}
		}
		derived[id] = entry
	}
	for change := range sortedset.Diff(s.getLastView().Keys, next.Keys, compareKeyIDs) {
		if id := change.Item.KeyID; change.Withdraw {
			entry := s.classifyWithdrawal(next, id, now)
			for _, key := range s.getLastView().FindKeys(id) {
				if key.PublicKey != [65]byte{} {
					entry.PublicKeys += hex.EncodeToString(key.PublicKey[:])
				}
			}
			derived[id] = entry
		}
	}
	maps.DeleteFunc(derived, func(id model.KeyID, entry withdrawal) bool {
		record := next.records.FindRecord(id)
		return next.hasKey(id) || record != nil && record.HasPublicKey() || now.Wall.Sub(entry.WithdrawnAt) > withdrawalLifetime
	})
	if excessCount := len(derived) - maxWithdrawalCount; excessCount > 0 {
		for _, entry := range derived.listOldestFirst()[:excessCount] {
			delete(derived, entry.KeyID)
		}
	}
	return derived
}

func (s withdrawalSet) listOldestFirst() []withdrawal {
	return slices.SortedFunc(maps.Values(s), func(x, y withdrawal) int { return x.WithdrawnAt.Compare(y.WithdrawnAt) })
}
