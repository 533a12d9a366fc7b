package ageing

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestFewChangesOfOneRoundShareASet(t *testing.T) {
	const prefixCount = 1 << 16
	var originations []api.Origination
	for index := range prefixCount {
		address := netip.AddrFrom4([4]byte{1, byte(index >> 8), byte(index)})
		originations = append(originations, api.Origination{Prefix: netip.PrefixFrom(address, 24)})
	}
	plan := drawPlan(rand.New(rand.NewPCG(1, 0)), originations, ChangedPathShare)
	changeCount, attestationCount := 0, 0
	for _, rounds := range plan.pathChanges {
		for _, prefixes := range rounds {
			sets := map[byte]bool{}
			for _, prefix := range prefixes {
				sets[prefix.Addr().As4()[1]] = true
			}
			changeCount += len(prefixes)
			attestationCount += len(sets)
		}
	}
	require.InEpsilon(t, ChangedPathShare*prefixCount, changeCount, 0.05)
	require.InEpsilon(t, SingleOriginShare*prefixCount, len(plan.singleOrigins), 0.05)
	require.InEpsilon(t, changeCount, attestationCount, 0.05)
}
