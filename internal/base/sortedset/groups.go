package sortedset

import (
	"slices"
	"sort"
)

// FindGroup returns the items of set for which getGroup returns group. The order of set must start with that value.
func FindGroup[T any](set []T, group uint32, getGroup func(*T) uint32) []T {
	start, end := findGroupBounds(set, group, getGroup)
	return set[start:end:end]
}

func findGroupBounds[T any](set []T, group uint32, getGroup func(*T) uint32) (start, end int) {
	start = sort.Search(len(set), func(index int) bool { return getGroup(&set[index]) >= group })
	return start, start + sort.Search(len(set)-start, func(offset int) bool { return getGroup(&set[start+offset]) > group })
}

// ReplaceGroups returns set with the result of buildGroup for each of groups, which are sorted and distinct, and the groups
// whose items have changed. It compares only those groups, never modifies set, and returns set itself if none has changed.
func ReplaceGroups[T any](
	set []T, groups []uint32, getGroup func(*T) uint32, buildGroup func(group uint32) []T, isEqual func(T, T) bool,
) (result []T, changedGroups []uint32) {
	var parts [][]T
	for _, group := range groups {
		start, end := findGroupBounds(set, group, getGroup)
		if items := buildGroup(group); !slices.EqualFunc(items, set[start:end], isEqual) {
			parts, set, changedGroups = append(parts, set[:start], items), set[end:], append(changedGroups, group)
		}
	}
	if len(parts) == 0 {
		return set, nil
	}
	return slices.Concat(append(parts, set)...), changedGroups
}
