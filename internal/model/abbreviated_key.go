package model

import "slices"

// AbbreviatedSKILength is the number of an SKI's leading bytes that an abbreviated KeyID keeps. Its other bytes are zero.
const AbbreviatedSKILength = 4

// Abbreviate returns the form in which a community names the key. It precedes, in the order of Compare, each ID that it abbreviates.
func (id KeyID) Abbreviate() KeyID {
	clear(id.SKI[AbbreviatedSKILength:])
	return id
}

// IsAbbreviated reports whether id is a result of Abbreviate.
func (id KeyID) IsAbbreviated() bool { return id == id.Abbreviate() }

// FindAbbreviated returns the first of sorted whose ID has the given abbreviation.
func FindAbbreviated[T any](sorted []T, abbreviation KeyID, getID func(T) KeyID) (item T, isFound bool) {
	index, _ := slices.BinarySearchFunc(sorted, abbreviation, func(item T, id KeyID) int { return getID(item).Compare(id) })
	if index == len(sorted) || getID(sorted[index]).Abbreviate() != abbreviation {
		return item, false
	}
	return sorted[index], true
}
