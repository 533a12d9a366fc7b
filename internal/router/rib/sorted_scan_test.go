package rib

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

func TestSortedScanVisitsSeveralPagesInOrderWithoutHoldingTheTable(t *testing.T) {
	table, tx, _ := newTestTable(t)
	route := &modelRoute{state: model.RouteUnsigned, source: tx.AddSource("peer", false)}
	random := rand.New(rand.NewPCG(1, 2))
	var expected, actual []netip.Prefix
	for range 3 * sampleInterval * samplesPerPage {
		drawn := bgp.Prefix{High: random.Uint64(), Bits: uint8(8 + random.IntN(25))}
		if random.IntN(5) == 0 {
			drawn = bgp.Prefix{High: random.Uint64() >> 60, Low: random.Uint64(), Bits: uint8(random.IntN(129)), Family: bgp.IPv6}
		}
		prefix := drawn.Netip().Masked()
		route.announce(tx, bgp.PrefixFrom(prefix), 0)
		if prefix.Bits() != 24 {
			expected = append(expected, prefix)
		}
	}
	slices.SortFunc(expected, netip.Prefix.Compare)
	expected = slices.Compact(expected)
	isSelected := func(tx *ReadTx, index Index) bool { return tx.GetBest(index).IsBest && tx.GetPrefix(index).Bits != 24 }
	ends, err := table.findPageEnds(isSelected)
	require.NoError(t, err)
	require.Len(t, ends, 3)
	writtenCount := 0
	require.NoError(t, table.ScanSorted(isSelected, func(tx *ReadTx, index Index) {
		actual = append(actual, tx.GetPrefix(index).Netip())
	}, func() error {
		require.LessOrEqual(t, len(actual)-writtenCount, sortedChunkSize)
		writtenCount = len(actual)
		table.Update(transition.CauseUpdate, func(*Tx) {})
		return nil
	}))
	require.True(t, slices.Equal(expected, actual))
}
