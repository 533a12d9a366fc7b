package aspa

import "slices"

// ChangeFilter is a Bloom filter, with one hash function, of the customers whose records differ between two tables.
type ChangeFilter [1 << 10]uint64

// NewChangeFilter returns the filter for the change from previous to next.
func NewChangeFilter(previous, next *Table) *ChangeFilter {
	filter := &ChangeFilter{}
	for _, change := range previous.ListChanges(next) {
		filter[uint16(change.Customer)/64] |= 1 << (change.Customer % 64)
	}
	return filter
}

// MayAffectPath is false only if VerifyPath gives the same state under both tables.
func (f *ChangeFilter) MayAffectPath(path []uint32) bool {
	return slices.ContainsFunc(path, func(asn uint32) bool { return f[uint16(asn)/64]>>(asn%64)&1 != 0 })
}
