package aspa

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createTable(providers map[uint32][]uint32) *Table {
	var records []Record
	for customer, asns := range providers {
		records = append(records, Record{customer, slices.Sorted(slices.Values(asns))})
	}
	return NewTable(records)
}

// TestVerifyPathMatchesDraftExamples has the data of the reference examples of draft-ietf-sidrops-aspa-verification.
// Paths list the origin first.
func TestVerifyPathMatchesDraftExamples(t *testing.T) {
	table := createTable(map[uint32][]uint32{
		3356: {6695}, 2914: {0}, 174: {6695}, 6695: {0}, 13238: {6762, 174, 9002, 6939, 208722, 1299, 3356}, 43247: {13238},
		12389: {1273, 1299, 3257, 3356, 3491, 5511}, 8342: {12389, 8359}, 3: {4}, 4: {3},
	})
	for _, group := range []struct {
		direction Direction
		expected  State
		paths     [][]uint32
	}{
		{Upstream, Valid, [][]uint32{{3356}, {1}, {13238, 3356}, {43247, 13238, 3356}, {3356, 6695}}},
		{Upstream, Invalid, [][]uint32{{}, {3356, 2914}, {SetHop, 3356, 2914}, {3356, 2914, SetHop}, {3356, 12389, 2914}, {2914, 3356},
			{2914, 3356, 6695}, {3356, 4635}, {3356, 1, 4635}}},
		{Upstream, Unknown, [][]uint32{{1, 13238, 3356}, {13238, 9002, 3356}, {13238, 9002, 1, 3356}, {8342, 8359, 3, 4}, {1, 2}, {1, 2, 6695}}},
		{Downstream, Valid, [][]uint32{{3356}, {12389}, {12389, 3356}, {12389, 3356, 2914}, {12389, 3356, 174, 13238},
			{12389, 3356, 208722, 13238}, {12389, 3356, 6695, 174, 13238}}},
		{Downstream, Invalid, [][]uint32{{3356, 2914, 174}, {3356, 12389, 174}, {13238, 20485, 174}, {13238, 20485, 174, 3356},
			{12389, 3356, 174, SetHop, 13238}, {13238, SetHop, 174}}},
		{Downstream, Unknown, [][]uint32{{1, 2, 174}, {1, 12389, 3356, 174, 13238}, {12389, 3356, 174, 1, 2},
			{8342, 12389, 1, 2, 208722, 13238}, {12389, 3356, 174, 13238, 1}}},
	} {
		for _, path := range group.paths {
			slices.Reverse(path)
			assert.Equal(t, group.expected, table.VerifyPath(path, group.direction), "direction %d, path %v", group.direction, path)
		}
	}
}

func TestAggregateOfNetworkWithoutASPAIsNotInvalid(t *testing.T) {
	table := createTable(map[uint32][]uint32{2: {3}, 9: {0}})
	assert.Equal(t, Unknown, table.VerifyPath([]uint32{3, 2, 1, SetHop}, Upstream))
	assert.Equal(t, Invalid, table.VerifyPath([]uint32{3, SetHop, 9}, Upstream))
}

func createRandomTable(random *rand.Rand) *Table {
	providers := map[uint32][]uint32{}
	for range random.IntN(12) {
		customer := 1 + random.Uint32N(6)
		if provider := 1 + random.Uint32N(6); provider != customer && !slices.Contains(providers[customer], provider) {
			providers[customer] = append(providers[customer], provider)
		}
	}
	return createTable(providers)
}

// hasValleyFreeSplit tries each position of the apex, which is the definition that the ramps abbreviate.
func hasValleyFreeSplit(path []uint32, direction Direction, isProvider func(customer, provider uint32) bool) bool {
	for split := range len(path) + 1 {
		isValid := direction == Downstream || split == 0
		for index := 1; index < len(path); index++ {
			isValid = isValid && (index == split || index < split && isProvider(path[index-1], path[index]) ||
				index > split && isProvider(path[index], path[index-1]))
		}
		if isValid {
			return true
		}
	}
	return false
}

func TestVerifyPathMatchesValleyFreeDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		table, direction := createRandomTable(random), Direction(random.IntN(2))
		var path []uint32
		for _, index := range random.Perm(6)[:1+random.IntN(6)] {
			path = append(path, uint32(index+1))
		}
		hasSplit := func(acceptsUnattested bool) bool {
			return hasValleyFreeSplit(path, direction, func(customer, provider uint32) bool {
				record, isFound := table.FindRecord(customer)
				return record.HasProvider(provider) || !isFound && acceptsUnattested
			})
		}
		expected := Invalid
		if hasSplit(false) {
			expected = Valid
		} else if hasSplit(true) {
			expected = Unknown
		}
		require.Equal(t, expected, table.VerifyPath(path, direction), "direction %d, path %v, %v", direction, path, table.GetRecords())
	}
}

func TestApplyChangesInvertsListChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		first, second, third := createRandomTable(random), createRandomTable(random), createRandomTable(random)
		require.Equal(t, third, first.ApplyChanges(slices.Concat(first.ListChanges(second), second.ListChanges(third))))
	}
}

func TestLimitsOmitWholeCustomers(t *testing.T) {
	var many []uint32
	for index := range uint32(MaxProviderCount) {
		many = append(many, 100+index)
	}
	small := Record{3, []uint32{4}}
	table := NewTable([]Record{{1, many}, small, {2, many}, {1, []uint32{5}}})
	require.Equal(t, []Record{{2, many}, small}, table.GetRecords())
	require.Equal(t, []Record{small}, table.LimitSize(MaxProviderCount).GetRecords())
}
