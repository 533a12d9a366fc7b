package policy

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/rpki/roa"
)

func drawNestedPrefix(random *rand.Rand) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(random.Uint32())}), 26+random.IntN(7)).Masked()
}

// drawEditedLists returns two lists that differ in up to two entries. Either can be nil.
func drawEditedLists(random *rand.Rand) (lists [2]*PrefixList) {
	entries := make([]prefixEntry, 8)
	for index := range entries {
		prefix := drawNestedPrefix(random)
		entries[index] = prefixEntry{prefix, prefix.Bits(), prefix.Bits() + random.IntN(33-prefix.Bits())}
	}
	for side := range lists {
		if random.IntN(20) > 0 {
			lists[side] = newPrefixList(slices.Clone(entries[random.IntN(2) : len(entries)-random.IntN(2)]))
		}
	}
	return lists
}

func TestChangeMatcherCoversEveryPrefixWhoseImportDecisionChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	skippedCount := 0
	for range 1000 {
		named, allow, deny, ruleLists := drawEditedLists(random), drawEditedLists(random), drawEditedLists(random), drawEditedLists(random)
		var imports [2]Import
		for side := range imports {
			imports[side].settings = ImportSettings{
				Filter:               Filter{named[side], allow[side], deny[side]},
				Chain:                Chain{rules: []*rule{{prefixList: ruleLists[side], changesAttributes: true}}},
				AcceptInvalidOrigins: random.IntN(20) > 0,
			}
		}
		isChanged := imports[0].NewChangeMatcher(&imports[1])
		for range 100 {
			prefix := bgp.PrefixFrom(drawNestedPrefix(random))
			match := Match{rules: 1, isBlackhole: random.IntN(2) == 0}
			if !isChanged(prefix) {
				skippedCount++
				require.Equal(t, imports[0].Decide(match, prefix, roa.Invalid), imports[1].Decide(match, prefix, roa.Invalid))
			}
		}
	}
	assert.Greater(t, skippedCount, 20_000)
}
