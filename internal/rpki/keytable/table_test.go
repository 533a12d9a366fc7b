package keytable

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

type testItem struct {
	model.KeyID
	value int
}

// testVersion is a table and the content that it must have.
type testVersion struct {
	table    Table[testItem]
	expected map[model.KeyID][]testItem
}

// listTestIDs returns sorted IDs of networks that share a bucket, that share a branch, and that share neither.
func listTestIDs() (ids []model.KeyID) {
	for _, asn := range []uint32{0, 1, 2, 64, 4095, 4096, 4097, 8193, math.MaxUint32} {
		for ski := range byte(3) {
			ids = append(ids, model.KeyID{ASN: asn, SKI: model.SKI{ski}})
		}
	}
	return ids
}

func (v testVersion) checkContent(t *testing.T) {
	var all []testItem
	byNetwork := map[uint32][]testItem{}
	for _, id := range listTestIDs() {
		require.True(t, slices.Equal(v.expected[id], v.table.FindItems(id)))
		all, byNetwork[id.ASN] = append(all, v.expected[id]...), append(byNetwork[id.ASN], v.expected[id]...)
	}
	for asn, items := range byNetwork {
		require.True(t, slices.Equal(items, v.table.FindNetwork(asn)))
	}
	require.True(t, slices.Equal(all, v.table.ListItems()))
	require.Len(t, all, v.table.Len())
	require.True(t, v.table.Equal(New(all...)))
}

func TestRandomVersionsEqualMaps(t *testing.T) {
	ids := listTestIDs()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		versions := []testVersion{{expected: map[model.KeyID][]testItem{}}}
		for range 100 {
			base, other := versions[max(len(versions)-1-random.IntN(3), 0)], versions[random.IntN(len(versions))]
			next := testVersion{expected: maps.Clone(base.expected)}
			var replacedIDs []model.KeyID
			for range random.IntN(6) {
				id := ids[random.IntN(len(ids))]
				replacedIDs, next.expected[id] = append(replacedIDs, id), nil
				for range random.IntN(3) {
					next.expected[id] = append(next.expected[id], testItem{id, random.IntN(2)})
				}
			}
			next.table = base.table.ReplaceItems(replacedIDs, func(id model.KeyID, _ []testItem) []testItem { return next.expected[id] })
			require.Equal(t, next.table.Equal(base.table), next.table == base.table, "seed %d", seed)
			changedIDs := slices.DeleteFunc(slices.Clone(ids), func(id model.KeyID) bool {
				return slices.Equal(next.expected[id], other.expected[id])
			})
			require.True(t, slices.Equal(changedIDs, next.table.ListChangedIDs(other.table)), "seed %d", seed)
			require.Equal(t, len(changedIDs) == 0, next.table.Equal(other.table), "seed %d", seed)
			versions = append(versions, testVersion{next.table.ShareMemory(other.table), next.expected}, next)
		}
		for _, version := range versions {
			version.checkContent(t)
		}
	}
}

func TestTablesOfDifferentHistoriesShareAllButTheChangedBucket(t *testing.T) {
	var items []testItem
	for asn := range uint32(3000) {
		items = append(items, testItem{KeyID: model.KeyID{ASN: asn}})
	}
	first, second := New(items...), New(items[:1000]...).SetItems(items[1001:])
	require.Len(t, slices.Collect(second.iterateUnsharedBuckets(first)), len(items))
	require.Equal(t, []int{1000}, slices.Collect(second.ShareMemory(first).iterateUnsharedBuckets(first)))
}
