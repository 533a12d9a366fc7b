package view

import (
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/rtr"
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

// withdrawalSet holds the keys that have left the view. No key of the view is among them.
type withdrawalSet = keytable.Table[withdrawal]

// GetWithdrawalCause returns why the key is missing from the view, if that is known. A nil view has no withdrawals.
func (v *View) GetWithdrawalCause(id model.KeyID) WithdrawalCause {
	if v == nil {
		return NotWithdrawn
	}
	if v.records.HasID(id) {
		return Revoked
	}
	return v.withdrawals.FindItem(id).Cause
}

// ListWithdrawnPoints returns the public keys of a revoked or withdrawn key, if they are recorded.
func (v *View) ListWithdrawnPoints(id model.KeyID) [][65]byte {
	if v == nil {
		return nil
	}
	if record := v.records.FindItem(id); record != nil && record.HasPublicKey() {
		return [][65]byte{record.PublicKey}
	}
	return v.withdrawals.FindItem(id).listPoints()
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
func (s *selector) removeWithdrawnKeys(candidate *source) rtr.KeyTable {
	keys := candidate.update.Keys
	if s.withdrawals.Len() == 0 {
		return keys
	}
	return keys.DeleteIDs(slices.DeleteFunc(keys.ListChangedIDs(cmp.Or(s.view, &View{}).Keys), func(id model.KeyID) bool {
		return !s.withdrawals.HasID(id) || s.mayRestore(candidate, s.withdrawals.FindItem(id))
	}))
}

// deriveWithdrawals returns the withdrawals of the view next. changedIDs has at least those whose record has changed.
func (s *selector) deriveWithdrawals(next *View, changedIDs []model.KeyID, now Instant) withdrawalSet {
	last := s.getLastView()
	isExpired := func(entry withdrawal) bool { return now.Wall.Sub(entry.WithdrawnAt) > withdrawalLifetime }
	dueIDs := s.withdrawals.ListMatchingIDs(func(entry withdrawal) bool { return entry.Cause == PossiblyRevoked || isExpired(entry) })
	ids := slices.Concat(changedIDs, dueIDs, next.Keys.ListChangedIDs(last.Keys))
	derived := s.withdrawals.ReplaceItems(ids, func(id model.KeyID, _ []withdrawal) []withdrawal {
		if record := next.records.FindItem(id); next.hasKey(id) || record != nil && record.HasPublicKey() {
			return nil
		}
		if entry := s.deriveWithdrawal(next, id, now); entry.Cause != NotWithdrawn && !isExpired(entry) {
			return []withdrawal{entry}
		}
		return nil
	})
	if excessCount := derived.Len() - maxWithdrawalCount; excessCount > 0 {
		oldestFirst := slices.SortedFunc(derived.All(), func(x, y withdrawal) int { return x.WithdrawnAt.Compare(y.WithdrawnAt) })
		derived = keytable.New(oldestFirst[excessCount:]...).ShareMemory(derived)
	}
	return derived
}

// deriveWithdrawal returns the withdrawal of a key that next lacks, which is zero if no view has had the key.
func (s *selector) deriveWithdrawal(next *View, id model.KeyID, now Instant) withdrawal {
	if keys := s.getLastView().FindKeys(id); len(keys) > 0 {
		entry := s.classifyWithdrawal(next, id, now)
		for _, key := range keys {
			if key.PublicKey != [65]byte{} {
				entry.PublicKeys += hex.EncodeToString(key.PublicKey[:])
			}
		}
		return entry
	}
	entry := s.withdrawals.FindItem(id)
	if entry.Cause == PossiblyRevoked && !s.adopted.Keys.HasID(id) && s.adopted.ReadAt >= entry.observedAt {
		if current := s.classifyWithdrawal(next, id, now); current.Cause == Revoked || entry.Source == "" && current.Source != "" {
			current.PublicKeys = entry.PublicKeys
			return current
		}
	}
	return entry
}
