package roa

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnionAgreesWithMergedTable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	createPayload := func() Payload {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(random.IntN(16))}), 13+random.IntN(4))
		if random.IntN(4) == 0 {
			prefix = netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, byte(random.IntN(16))}), prefix.Bits())
		}
		return Payload{Prefix: prefix.Masked(), MaxLength: uint8(prefix.Bits() + random.IntN(2)), ASN: random.Uint32N(3)}
	}
	var payloads [3][]Payload
	tables := Union{{}, {}, {}}
	before := Union{}
	mergedBefore := &Table{}
	for range 300 {
		index := random.IntN(len(tables))
		payloads[index] = append(payloads[index][random.IntN(len(payloads[index])/3+1):], createPayload(), createPayload())
		tables[index] = NewTable(slices.Values(payloads[index]))
		first := random.IntN(len(tables) + 1)
		after := slices.Clone(tables[first:])
		mergedAfter := NewTable(slices.Values(slices.Concat(payloads[first:]...)))
		route := createPayload()
		require.Equal(t, mergedAfter.Validate(route.Prefix, route.ASN), after.Validate(route.Prefix, route.ASN))
		expected, actual := map[netip.Prefix]bool{}, map[netip.Prefix]bool{}
		for change := range IterateChanges(mergedBefore, mergedAfter) {
			expected[change.Item.Prefix] = true
		}
		for prefix := range IterateChangedPrefixes(before, after) {
			actual[prefix] = true
		}
		require.Equal(t, expected, actual)
		before = after
		mergedBefore = mergedAfter
	}
}
