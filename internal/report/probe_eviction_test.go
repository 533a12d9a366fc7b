package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestEmergencyDoesNotWaitForProbeCapacity(t *testing.T) {
	const networkCount = MaxProbeCount / maxProbesPerNetwork
	for name, test := range map[string]struct {
		asn                  uint32
		areOthersEmergencies bool
	}{
		"beside other networks' rollovers":   {testASN, false},
		"beside other networks' emergencies": {testASN, true},
		"in a network at its limit":          {1, false},
	} {
		t.Run(name, func(t *testing.T) {
			aggregator, expiresAt := NewAggregator(testCycle), testStart.Add(time.Hour)
			aggregator.SetRouterList(testRouterList, testStart)
			otherGates := buildDrainGates(maxProbesPerNetwork)
			for index := range otherGates {
				otherGates[index].Probe.Emergency = test.areOthersEmergencies
			}
			renewOtherProbes := func() {
				for asn := uint32(1); asn <= networkCount; asn++ {
					if asn != test.asn || aggregator.drainProbes[asn] == nil {
						aggregator.SetProbes(asn, otherGates, testStart, expiresAt)
					}
				}
			}
			renewOtherProbes()
			emergency := api.GateQuery{Probe: api.Probe{Key: testProbe.Key, ProbeRound: 1 << 20, Emergency: true}}
			aggregator.SetProbes(test.asn, append([]api.GateQuery{emergency}, otherGates[:maxProbesPerNetwork/2]...), testStart, expiresAt)
			if test.asn != testASN {
				aggregator.SetProbes(test.asn, append([]api.GateQuery{emergency}, otherGates...), testStart, expiresAt)
			}
			version := aggregator.probeVersion
			renewOtherProbes()
			require.Equal(t, version, aggregator.probeVersion, "a renewal has replaced a probe")
			require.NotNil(t, aggregator.findProbe(test.asn, emergency))
			require.Len(t, aggregator.ListProbes(64501, "r1", testStart), MaxProbeCount)
			require.Equal(t, MaxProbeCount, aggregator.probeCount)
			if test.asn == testASN && !test.areOthersEmergencies {
				require.Len(t, aggregator.drainProbes[testASN], 1, "a scheduled probe has evicted another")
			}

			aggregator.SetProbes(test.asn, nil, testStart, expiresAt)
			renewOtherProbes()
			require.Len(t, aggregator.drainProbes, networkCount)
			require.Equal(t, MaxProbeCount, aggregator.probeCount)
		})
	}
}

func TestEmergenciesShareTheProbeCapacityEqually(t *testing.T) {
	const networkCount = 2 * MaxProbeCount / maxProbesPerNetwork
	aggregator, gates := NewAggregator(testCycle), buildDrainGates(maxProbesPerNetwork)
	for index := range gates {
		gates[index].Probe.Emergency = true
	}
	for asn := range uint32(networkCount) {
		aggregator.SetProbes(asn, gates, testStart, testStart)
	}
	version := aggregator.probeVersion
	for asn := range uint32(networkCount) {
		aggregator.SetProbes(asn, gates, testStart, testStart)
		require.Len(t, aggregator.drainProbes[asn], MaxProbeCount/networkCount)
	}
	require.Equal(t, version, aggregator.probeVersion)
}
