package policy

import (
	"maps"
	"reflect"
	"slices"

	"github.com/gaissmai/bart"

	"pathseal.example/pathseal/internal/bgp"
)

// listDifference holds the entries in which pairs of prefix lists differ.
type listDifference struct{ entries bart.Lite }

// addLists returns false if only one of the lists exists, which can change the result for any prefix.
func (d *listDifference) addLists(left, right *PrefixList) bool {
	if left == nil || right == nil || left.equal(right) {
		return left.equal(right)
	}
	d.addEntries(left, right)
	d.addEntries(right, left)
	return true
}

// addEntries adds the entries of list that other lacks, or has with other lengths.
func (d *listDifference) addEntries(list, other *PrefixList) {
	for prefix, lengths := range list.lengths.All() {
		if otherLengths, isFound := other.lengths.Get(prefix); !isFound || otherLengths != lengths {
			d.entries.Insert(prefix)
		}
	}
}

// NewChangeMatcher returns a test that is true for at least the prefixes for which next can give another result than i.
func (i *Import) NewChangeMatcher(next *Import) func(bgp.Prefix) bool {
	difference := &listDifference{}
	before := i.settings.Filter
	after := next.settings.Filter
	differsOnlyInLists := i.isEqualExceptFilters(next) &&
		difference.addLists(before.named, after.named) &&
		difference.addLists(before.allow, after.allow) &&
		difference.addLists(before.deny, after.deny) &&
		slices.EqualFunc(i.settings.Chain.rules, next.settings.Chain.rules, func(left, right *rule) bool {
			return left.definition == right.definition && difference.addLists(left.prefixList, right.prefixList)
		})
	// Only an entry that contains the first address of a prefix affects a list's result for it.
	return func(prefix bgp.Prefix) bool {
		return !differsOnlyInLists || difference.entries.Contains(prefix.Netip().Addr())
	}
}

// NewNextHopMatcher returns a test for the received next hops for which next gives another result than i,
// or nil if the two differ in more than the router's own addresses.
func (i *Import) NewNextHopMatcher(next *Import) func(*Header) bool {
	adjusted := *i
	adjusted.session.OwnAddresses = next.session.OwnAddresses
	if !adjusted.Equal(next) {
		return nil
	}
	return func(received *Header) bool { return i.checkNextHops(received) != next.checkNextHops(received) }
}

func (i *Import) isEqualExceptFilters(other *Import) bool {
	adjusted := *i
	adjusted.settings.Filter = other.settings.Filter
	adjusted.settings.Chain = other.settings.Chain
	adjusted.settings.ClientAddresses = other.settings.ClientAddresses // A reload compares them for each client, too often for reflection.
	return reflect.DeepEqual(adjusted, *other) && maps.EqualFunc(i.settings.ClientAddresses, other.settings.ClientAddresses, slices.Equal)
}
