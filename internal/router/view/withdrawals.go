package view

import (
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const (
	// withdrawalLifetime is the lifetime of a router certificate: no peer's view can hold the key for longer.
	withdrawalLifetime = 90 * 24 * time.Hour
	maxWithdrawalCount = 1 << 16
)

// WithdrawalCause says why a key has left the view.
type WithdrawalCause string

// The values of WithdrawalCause.
const (
	// NotWithdrawn means that the key is in the view, or that the router has never held it.
	NotWithdrawn WithdrawalCause = ""
	// Revoked means that the key stays out of later views, unless one disproves the revocation.
	Revoked WithdrawalCause = "revoked"
	// PossiblyRevoked means that a standard cache has withdrawn all keys of the network, as after a quarantine
	// or an expired manifest, or that it lacked the key when it became the view.
	PossiblyRevoked WithdrawalCause = "possibly_revoked"
	// Unavailable means that the key has expired, or was lost with its publication point, with the
	// whole view or in a repository recovery. It can return.
	Unavailable WithdrawalCause = "unavailable"
)

type withdrawal struct {
	model.KeyID
	Cause       WithdrawalCause `json:"cause"`
	WithdrawnAt time.Time       `json:"withdrawn_at"`
	// Epoch is the repository's epoch at the withdrawal, or 0 if no cache had attested one.
	Epoch uint64 `json:"epoch,omitempty"`
	// Serial is that of the attested view that lacked the key. A lower one in that epoch comes from disks that were rolled back.
	Serial uint64 `json:"serial,omitempty"`
	// IsRolledBack means that a later read had such a lower serial, so a higher one need not include the revocation.
	IsRolledBack bool `json:"rolled_back,omitempty"`
	// IsInObjects means that an attested cache which does not read the ledger has withdrawn the key.
	IsInObjects bool `json:"in_objects,omitempty"`
	// Source is the address of the standard cache that has withdrawn the key, if one has.
	Source string `json:"source,omitempty"`
	// ResetSessionID is set if the key was missing at the start of that RTR session of Source, which may have loaded old data.
	ResetSessionID *uint16 `json:"reset_session_id,omitempty"`
	// IsScheduled means that the key stayed retired for as long as views list retired keys, so no emergency concerned it.
	IsScheduled bool `json:"scheduled,omitempty"`
	// PublicKeys holds the key's concatenated uncompressed points in hexadecimal, or nothing if they are unknown.
	PublicKeys string `json:"public_keys,omitempty"`
	// observedAt is WithdrawnAt on clock.Now, or the router's start for a withdrawal that an earlier process saved.
	observedAt time.Duration
}

// withdrawalSet holds the keys that have left the view. It is immutable.
type withdrawalSet map[model.KeyID]withdrawal

// GetWithdrawalCause returns why the key has left this view or an earlier one. A nil view has no withdrawals.
func (v *View) GetWithdrawalCause(id model.KeyID) WithdrawalCause {
	if v == nil {
		return NotWithdrawn
	}
	return v.withdrawals[id].Cause
}

// ListWithdrawnPoints returns the public keys that id had when it left the view, if they are recorded.
func (v *View) ListWithdrawnPoints(id model.KeyID) (points [][65]byte) {
	if v == nil {
		return nil
	}
	const pointSize = len(Key{}.PublicKey)
	decoded, _ := hex.DecodeString(v.withdrawals[id].PublicKeys) // A damaged value yields only the points before the damage.
	for ; len(decoded) >= pointSize; decoded = decoded[pointSize:] {
		points = append(points, [pointSize]byte(decoded))
	}
	return points
}

// classifyWithdrawal returns why next, which derives from s.adopted, lacks a key of the last view.
func (s *selector) classifyWithdrawal(next *View, id model.KeyID, isSameSource bool, now Instant) withdrawal {
	previous := s.getLastView()
	isExpiring := func(key Key) bool { return isCertificateExpiring(&key, s.cycle, now) }
	isRecovered := next.Attested && previous.Position.Epoch != 0 && next.Position.Epoch != previous.Position.Epoch
	// A cache's last complete set of a degraded network loses single keys only by an expiry or a revocation by the federation.
	isPublicationLost := slices.Contains(next.DegradedASNs, id.ASN) && (!isSameSource || !next.hasKeysOf(id.ASN))
	entry := withdrawal{KeyID: id, Cause: Revoked, IsInObjects: next.Attested && !s.adopted.HasRetiredKeys}
	switch own, isOwn := s.selected.withdrawn[id]; {
	case next.IsRetired(id):
	case next.Expired || isRecovered || isPublicationLost:
		entry.Cause = Unavailable
	case isOwn:
		entry = own
	case next.Attested && len(next.Keys) == 0 || slices.ContainsFunc(previous.FindKeys(id), isExpiring):
		entry.Cause = Unavailable
	case s.view == nil && !slices.ContainsFunc(s.sources, (*source).isStandardCache):
		entry.Cause = Unavailable // The router has not seen the key leave, and a refresh decides on its routes at once.
	case !next.Attested:
		entry.Cause = PossiblyRevoked
	}
	entry.WithdrawnAt, entry.observedAt = now.Wall, now.Boot
	entry.Epoch, entry.Serial = next.Position.Epoch, next.Position.Serial
	return entry
}

// mayRestore reports whether candidate, which lists a withdrawn key, shows that the key is not revoked.
func (s *selector) mayRestore(candidate *source, entry withdrawal) bool {
	update := candidate.update
	switch {
	case entry.Cause == Unavailable || entry.Cause == PossiblyRevoked && entry.Source == "":
		return true
	case update.Extended:
		// A recovery can lose a revocation, and only the ledger has those by the federation.
		position := update.Attestation.Position
		isComplete := (entry.Epoch == 0 || entry.Epoch == position.Epoch && entry.Serial <= position.Serial && !entry.IsRolledBack) &&
			(update.HasRetiredKeys || entry.IsInObjects)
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

// recordRollback marks the revoked keys that update, which may be nil, lists in a later read at a lower serial.
func (s *selector) recordRollback(update *rtr.Update) {
	if update == nil || !update.Extended {
		return
	}
	var marked withdrawalSet
	position := update.Attestation.Position
	for _, key := range update.Keys {
		entry := s.withdrawals[key.KeyID]
		if entry.Cause != Revoked || entry.IsRolledBack || entry.Epoch != position.Epoch || entry.Serial <= position.Serial ||
			update.ReadAt <= entry.observedAt {
			continue
		}
		if marked == nil {
			marked = maps.Clone(s.withdrawals)
		}
		entry.IsRolledBack = true
		marked[key.KeyID] = entry
	}
	if marked == nil {
		return
	}
	s.withdrawals = marked
	if s.view != nil {
		next := *s.view
		next.withdrawals, next.KeysVersion = marked, next.KeysVersion+1
		s.view = &next
	}
}

// removeRevokedKeys returns the keys of candidate without those that must stay withdrawn.
func (s *selector) removeRevokedKeys(candidate *source) []Key {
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
func (s *selector) deriveWithdrawals(next *View, isSameSource bool, now Instant) withdrawalSet {
	derived := make(withdrawalSet, len(s.withdrawals))
	listed := &View{Keys: s.adopted.Keys}
	for id, entry := range s.withdrawals {
		if entry.Cause == PossiblyRevoked && !listed.hasKey(id) && s.adopted.ReadAt >= entry.observedAt {
			current := s.classifyWithdrawal(next, id, isSameSource, now)
			if current.Cause == Revoked || entry.Source == "" && current.Source != "" {
				current.PublicKeys = entry.PublicKeys
				entry = current
			}
		}
		if revokedAt, wasRetired := s.getLastView().FindRetiredKey(id); wasRetired && !next.IsRetired(id) {
			// One cycle allows for the skew between the clocks of the router and the repository.
			entry.IsScheduled = now.Wall.Sub(revokedAt) >= ledger.RetiredKeyRetention-time.Duration(s.cycle)
		}
		derived[id] = entry
	}
	for change := range sortedset.Diff(s.getLastView().Keys, next.Keys, compareKeyIDs) {
		if id := change.Item.KeyID; change.Withdraw {
			entry := s.classifyWithdrawal(next, id, isSameSource, now)
			for _, key := range s.getLastView().FindKeys(id) {
				if key.PublicKey != [65]byte{} {
					entry.PublicKeys += hex.EncodeToString(key.PublicKey[:])
				}
			}
			derived[id] = entry
		}
	}
	maps.DeleteFunc(derived, func(id model.KeyID, entry withdrawal) bool {
		return next.hasKey(id) || now.Wall.Sub(entry.WithdrawnAt) > withdrawalLifetime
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
