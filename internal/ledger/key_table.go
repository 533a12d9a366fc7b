package ledger

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// keyTable holds every key. Nearly all keys of an old ledger are archived: they have one holder, which has withdrawn them in a
// scheduled rollover. Those are packed and kept apart, so that they cost little memory and recurring work never visits them.
type keyTable struct {
	// unarchived has one element per member that has certified the SKI, in order of position.
	unarchived table[model.SKI, []Key]
	archived   table[model.SKI, string]
	// archivedUntil is no earlier than the end of any archived key's validity.
	archivedUntil time.Time
}

// isArchivable reports whether k is archived unless it has a second holder.
func (k *Key) isArchivable() bool { return k.Cause == CauseScheduled && !k.WithdrawnAt.IsZero() }

func unpackKey(ski model.SKI, packed string) (key Key) {
	source := newUnpacker(packed)
	source.openRecord()
	source.codeKey(&key)
	key.SKI = ski
	return key
}

func (t *keyTable) listHolders(ski model.SKI) []Key {
	if holders := t.unarchived.getValue(ski); holders != nil {
		return holders
	}
	if packed := t.archived.getValue(ski); packed != "" {
		return []Key{unpackKey(ski, packed)}
	}
	return nil
}

// storeKey adds or replaces the key of key.Member.
func (e *editor) storeKey(key Key) {
	keys, ski := &e.keys, key.SKI
	holders := keys.listHolders(ski)
	wasArchived := len(holders) == 1 && holders[0].isArchivable()
	index := slices.IndexFunc(holders, func(holder Key) bool { return holder.Member == key.Member })
	if index < 0 || key.estimateExpiry().After(holders[index].estimateExpiry()) {
		e.prependMemberKey(&key)
	}
	if index < 0 {
		index = len(holders)
	}
	if index == 0 && len(holders) <= 1 && key.isArchivable() {
		e.keyPacker.addRecord(func(codec *recordCodec) { codec.codeKey(&key) })
		keys.archived.setValue(e.token, ski, e.keyPacker.takeString())
		keys.unarchived.deleteValue(e.token, ski)
		keys.archivedUntil = clock.SelectLater(keys.archivedUntil, key.GetEndOfValidity())
		return
	}
	next := make([]Key, max(len(holders), index+1))
	copy(next, holders)
	next[index] = key
	keys.unarchived.setValue(e.token, ski, next)
	if wasArchived {
		keys.archived.deleteValue(e.token, ski)
	}
}

// visitKeys calls visitKey for each key, in no defined order. The pointer is valid during the call.
func (t *keyTable) visitKeys(includesArchived bool, visitKey func(*Key)) {
	for _, holders := range t.unarchived.iterateItems() {
		for index := range holders {
			visitKey(&holders[index])
		}
	}
	if !includesArchived {
		return
	}
	var key Key
	for ski, packed := range t.archived.iterateItems() {
		key = unpackKey(ski, packed)
		visitKey(&key)
	}
}

// ListKeys returns, in order of position, the keys that isSelected, which runs concurrently, accepts.
// Its cost grows with the ledger's age.
func (s *State) ListKeys(isSelected func(*Key) bool) []Key { return s.selectKeys(true, isSelected) }

// ListUnarchivedKeys is a quick ListKeys for an isSelected that accepts no key which is withdrawn and has CauseScheduled.
func (s *State) ListUnarchivedKeys(isSelected func(*Key) bool) []Key {
	return s.selectKeys(false, isSelected)
}

// ListKeysBySKI is a quick ListKeys for a condition on the SKI, which unpacks no other key.
func (s *State) ListKeysBySKI(isSelected func(model.SKI) bool) []Key {
	var archived []Key
	for ski, packed := range s.keys.archived.iterateItems() {
		if isSelected(ski) {
			archived = append(archived, unpackKey(ski, packed))
		}
	}
	return sortKeys(archived, s.ListUnarchivedKeys(func(key *Key) bool { return isSelected(key.SKI) }))
}

// selectKeys calls isSelected concurrently for archived keys.
func (s *State) selectKeys(includesArchived bool, isSelected func(*Key) bool) []Key {
	var unarchived []Key
	s.keys.visitKeys(false, func(key *Key) {
		if isSelected(key) {
			unarchived = append(unarchived, *key)
		}
	})
	var parts [][]Key
	if shards := s.keys.archived.shards; includesArchived && shards != nil {
		parts, _ = mapInParallel(shards[:], func(part shard[model.SKI, string]) ([]Key, error) {
			keys := make([]Key, 0, len(part.values))
			for ski, packed := range part.values {
				if keys = append(keys, unpackKey(ski, packed)); !isSelected(&keys[len(keys)-1]) {
					keys = keys[:len(keys)-1]
				}
			}
			return keys, nil
		})
	}
	return sortKeys(append(parts, unarchived)...)
}

// sortKeys joins parts in order of position. It moves each key once, and compares without reading it.
func sortKeys(parts ...[]Key) []Key {
	type reference struct {
		position uint64
		key      *Key
	}
	var references []reference
	for _, part := range parts {
		for index := range part {
			references = append(references, reference{part[index].Position, &part[index]})
		}
	}
	slices.SortFunc(references, func(left, right reference) int { return cmp.Compare(left.position, right.position) })
	keys := make([]Key, len(references))
	for index, found := range references {
		keys[index] = *found.key
	}
	return keys
}
