package roa

import (
	"iter"
	"net/netip"
	"slices"
)

// Union is the set of the payloads of several tables. It does not copy them, so that a change in a
// small table costs nothing in a large one.
type Union []*Table

// Validate is Table.Validate on the union.
func (u Union) Validate(prefix netip.Prefix, originASN uint32) State {
	result := NotFound
	for _, table := range u {
		switch table.Validate(prefix, originASN) {
		case Valid:
			return Valid
		case Invalid:
			result = Invalid
		case NotFound:
		}
	}
	return result
}

func (u Union) containsPayload(payload Payload) bool {
	return slices.ContainsFunc(u, func(table *Table) bool {
		if payload.Prefix.Addr().Is4() {
			return table.ipv4.containsPayload(payload)
		}
		return table.ipv6.containsPayload(payload)
	})
}

func (f *family[A]) containsPayload(payload Payload) bool {
	_, found := slices.BinarySearchFunc(f.entries, newEntry[A](payload), compareEntries)
	return found
}

// IterateChangedPrefixes yields the prefix of each payload that is in exactly one of the unions.
// A prefix may be yielded more than once.
func IterateChangedPrefixes(before, after Union) iter.Seq[netip.Prefix] {
	removed := slices.DeleteFunc(slices.Clone(before), func(table *Table) bool { return slices.Contains(after, table) })
	added := slices.DeleteFunc(slices.Clone(after), func(table *Table) bool { return slices.Contains(before, table) })
	getTable := func(tables Union, index int) *Table {
		if index < len(tables) {
			return tables[index]
		}
		return &Table{}
	}
	return func(yield func(netip.Prefix) bool) {
		// Any pairing is correct. This one normally pairs a table with its next version.
		for index := range max(len(removed), len(added)) {
			for change := range IterateChanges(getTable(removed, index), getTable(added, index)) {
				other := before
				if change.Withdraw {
					other = after
				}
				if !other.containsPayload(change.Item) && !yield(change.Item.Prefix) {
					return
				}
			}
		}
	}
}
