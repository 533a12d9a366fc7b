package router

import (
	"cmp"
	"slices"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
)

// This file selects the latest keys under which the router accepts no route. Compromised ones come first.

// The indexes of rankedKeyLists.
const (
	classRevoked = iota
	classRetired
	classCount
)

type rankedKey struct {
	model.KeyID
	revokedAtMilliseconds int64
}

// compareRanks orders the latest key last.
func compareRanks(x, y rankedKey) int {
	return cmp.Or(cmp.Compare(x.revokedAtMilliseconds, y.revokedAtMilliseconds), y.Compare(x.KeyID))
}

// rankedKeyLists has a list in the order of compareRanks for each class.
type rankedKeyLists [classCount][]rankedKey

func (l rankedKeyLists) selectLatest(maxRevokedCount, maxCount int) rankedKeyLists {
	revoked, retired := l[classRevoked], l[classRetired]
	revoked = revoked[max(len(revoked)-maxRevokedCount, 0):]
	return rankedKeyLists{revoked, retired[max(len(retired)+len(revoked)-maxCount, 0):]}
}

// rankMissingKey reports whether id is revoked, may be so, or is retired and past its period.
func (s *validationSnapshot) rankMissingKey(id model.KeyID) (class int, entry rankedKey, isMissing bool) {
	if revokedAt, isRevoked := s.view.FindRevokedKey(id); isRevoked {
		return classRevoked, rankedKey{id, revokedAt.UnixMilli()}, true
	}
	revokedAt, isRetired := s.view.FindRetiredKey(id)
	return classRetired, rankedKey{id, revokedAt.UnixMilli()}, isRetired && len(s.view.FindKeys(id)) == 0 && !s.isRetired(id)
}

// missingKeyRanking holds all missing keys of one snapshot. The zero value belongs to a snapshot without a view.
type missingKeyRanking struct {
	all rankedKeyLists
	// announced is a copy of the end of each list, whose keys are the snapshot's missingKeys.
	announced rankedKeyLists
}

// updateRanks moves r from previous to next, which differ only in changedIDs. It returns the field missingKeys of next.
func (r *missingKeyRanking) updateRanks(previous, next *validationSnapshot, changedIDs []model.KeyID) keyIDTable {
	var changes [classCount][]sortedset.Change[rankedKey]
	for _, id := range changedIDs {
		if class, entry, isMissing := previous.rankMissingKey(id); isMissing {
			changes[class] = append(changes[class], sortedset.Change[rankedKey]{Item: entry, Withdraw: true})
		}
		if class, entry, isMissing := next.rankMissingKey(id); isMissing {
			changes[class] = append(changes[class], sortedset.Change[rankedKey]{Item: entry})
		}
	}
	for class, entries := range r.all {
		minimal := sortedset.Minimize(changes[class], compareRanks)
		if len(minimal) == 0 {
			continue
		}
		// A new revocation is among the latest, so few entries move.
		start, _ := slices.BinarySearchFunc(entries, minimal[0].Item, compareRanks)
		end, _ := sortedset.Apply(entries[start:], minimal, compareRanks) // entries has exactly the ranks of previous.
		r.all[class] = append(entries[:start], end...)
	}
	var removed, added []model.KeyID
	for class, latest := range r.all.selectLatest(maxAnnouncedKeyCount/2, maxAnnouncedKeyCount) {
		for change := range sortedset.Diff(r.announced[class], latest, compareRanks) {
			if change.Withdraw {
				removed = append(removed, change.Item.KeyID)
			} else {
				added = append(added, change.Item.KeyID)
			}
		}
		r.announced[class] = append(r.announced[class][:0], latest...)
	}
	return previous.missingKeys.DeleteIDs(removed).SetItems(added)
}
