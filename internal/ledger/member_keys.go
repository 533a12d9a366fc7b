package ledger

import (
	"iter"

	"pathseal.example/pathseal/internal/model"
)

// keyNode is an element of an immutable list of one member's keys, the latest first.
type keyNode struct {
	ski      model.SKI
	previous *keyNode
}

// iterateMemberKeys yields the keys of member, the latest first. It visits no other member's.
func (s *State) iterateMemberKeys(member uint32) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		for node := s.memberKeys.getValue(member); node != nil; node = node.previous {
			if key, _ := s.GetKey(member, node.ski); !yield(key) {
				return
			}
		}
	}
}
