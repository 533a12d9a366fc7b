package view

import (
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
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
	// Revoked means that the key cannot return.
	Revoked WithdrawalCause = "revoked"
	// PossiblyRevoked means that a standard cache has withdrawn all keys of the network. That is how
	// a quarantine looks, and also an expired manifest.
	PossiblyRevoked WithdrawalCause = "possibly_revoked"
	// Unavailable means that the key has expired, or was lost with its publication point, with the
	// whole view or in a repository recovery. It can return.
	Unavailable WithdrawalCause = "unavailable"
)

type withdrawal struct {
	model.KeyID
	Cause       WithdrawalCause `json:"cause"`
	WithdrawnAt time.Time       `json:"withdrawn_at"`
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

// classifyWithdrawal returns why next lacks a key of v.
func (v *View) classifyWithdrawal(next *View, id model.KeyID, cycle model.Cycle, now Instant) WithdrawalCause {
	isExpiring := func(key Key) bool { return v.IsExpiring(&key, cycle, now) }
	switch {
	case next.IsRetired(id):
		return Revoked
	case next.Expired || next.Position.Epoch != v.Position.Epoch || slices.Contains(next.DegradedASNs, id.ASN):
		return Unavailable
	case !v.Attested && !next.hasKeysOf(id.ASN):
		return PossiblyRevoked
	case v.Attested && (len(next.Keys) == 0 || slices.ContainsFunc(v.FindKeys(id), isExpiring)):
		return Unavailable
	default:
		return Revoked
	}
}

// deriveNext returns the withdrawals of the view next, which follows previous.
func (s withdrawalSet) deriveNext(previous, next *View, cycle model.Cycle, now Instant) withdrawalSet {
	derived := make(withdrawalSet, len(s))
	maps.Copy(derived, s)
	for change := range sortedset.Diff(previous.Keys, next.Keys, func(x, y Key) int { return x.Compare(y.KeyID) }) {
		if id := change.Item.KeyID; change.Withdraw {
			derived[id] = withdrawal{id, previous.classifyWithdrawal(next, id, cycle, now), now.Wall}
		}
	}
	maps.DeleteFunc(derived, func(id model.KeyID, entry withdrawal) bool {
		return len(next.FindKeys(id)) > 0 || now.Wall.Sub(entry.WithdrawnAt) > withdrawalLifetime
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
