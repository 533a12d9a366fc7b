package ledger

import (
	"slices"
	"time"
)

// KeyUse is the key with which a router signs, as far as the ledger can tell.
type KeyUse struct {
	// Key is the router's standby if the ledger has no activation, because the CA is of an earlier release or omits
	// them. A standby is published when its predecessor is activated, so its age is that of the key in use.
	Key   Key
	Since time.Time
}

// ListKeyUses returns, the oldest first, one element for each router that has a key in the views at the time now.
func (s *State) ListKeyUses(now time.Time) []KeyUse {
	keys := s.ListUnarchivedKeys(func(key *Key) bool { return key.IsInViews() && key.ExpiresAt.After(now) })
	var uses []KeyUse
	indexes := map[memberName]int{}
	for _, key := range keys {
		name := memberName{key.Member, key.Router}
		index, isListed := indexes[name]
		if !isListed {
			index, indexes[name] = len(uses), len(uses)
			uses = append(uses, KeyUse{})
		}
		// A key that is still in the views may be in use until a later one that is in the views is activated.
		switch known := uses[index]; {
		case key.ActivatedAt.After(known.Key.ActivatedAt):
			uses[index] = KeyUse{key, key.ActivatedAt}
		case known.Key.ActivatedAt.IsZero() && key.PublishedAt.After(known.Since):
			uses[index] = KeyUse{key, key.PublishedAt}
		}
	}
	slices.SortStableFunc(uses, func(left, right KeyUse) int { return left.Since.Compare(right.Since) })
	return uses
}
