package ledger

import (
	"iter"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// keyNode is an element of an immutable list of one member's keys. A key is prepended whenever its estimateExpiry increases.
type keyNode struct {
	ski model.SKI
	// latestExpiryDay is no earlier than the expiry of this key and of every previous one, in days since 1970.
	latestExpiryDay int32
	previous        *keyNode
}

const secondsPerDay = 24 * 60 * 60

// estimateExpiry returns ExpiresAt or, if that is unknown, the latest expiry of a certificate that preceded the revocation.
func (k *Key) estimateExpiry() time.Time {
	if k.ExpiresAt.IsZero() && k.IsRevoked() {
		return k.Revocation.At.Add(model.RouterCertificateLifetime)
	}
	return k.ExpiresAt
}

func (e *editor) prependMemberKey(key *Key) {
	node := &keyNode{key.SKI, int32(key.estimateExpiry().Unix()/secondsPerDay + 1), e.memberKeys.getValue(key.Member)}
	if node.previous != nil {
		node.latestExpiryDay = max(node.latestExpiryDay, node.previous.latestExpiryDay)
	}
	e.memberKeys.setValue(e.token, key.Member, node)
}

// iterateMemberKeys yields, in no defined order, the keys of member whose estimateExpiry is after cutoff. It visits few others.
func (s *State) iterateMemberKeys(member uint32, cutoff time.Time) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		isVisited, cutoffDay := map[model.SKI]bool{}, cutoff.Unix()/secondsPerDay
		for node := s.memberKeys.getValue(member); node != nil && int64(node.latestExpiryDay) >= cutoffDay; node = node.previous {
			if key, _ := s.GetKey(member, node.ski); !isVisited[node.ski] && key.estimateExpiry().After(cutoff) && !yield(key) {
				return
			}
			isVisited[node.ski] = true
		}
	}
}
