package storm

import (
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func runBenchmark(t *testing.T, arguments ...string) (result Result) {
	// The default rate alone overloads two cores.
	churnRate := strconv.Itoa(min(1000, 100*runtime.GOMAXPROCS(0)))
	labtest.RunJSON(t, &result, append([]string{"bench", "storm", "--seed", "1", "--churn-rate", churnRate}, arguments...)...)
	require.True(t, result.Passed)
	require.GreaterOrEqual(t, result.UpdateCount, uint64(4*result.PrefixCount))
	require.GreaterOrEqual(t, result.SegmentCount, 3*result.UpdateCount)
	require.NotZero(t, min(result.VerifyCount, result.SignCount))
	require.Positive(t, min(result.ResignSeconds, result.CPUSeconds, result.ChurnP99MS, result.IdleChurnP99MS, float64(result.RSSBytes)))
	return result
}

func TestBenchmarkMeasuresAStormWithAKilledRouter(t *testing.T) {
	result := runBenchmark(t, "--prefixes", "500", "--signature-format", "bgpsec", "--fresh", "--kill-router")
	require.NotEmpty(t, result.KilledRouter)
	require.Zero(t, result.Tables.PrefixSetCount)
}

func TestAgeingSplitsSetsByPathAndLeavesMergedAttestations(t *testing.T) {
	result := runBenchmark(t, "--prefixes", "5000", "--signature-format", "packed", "--rollovers", "2")
	require.Len(t, result.Storms, 2)
	// A fresh table has under one signature for ten routes. An aged one has two, and over six if none are merged.
	require.Greater(t, result.Tables.StoredSignatureCount, result.Tables.SignedRouteCount/7)
	require.Less(t, result.Tables.StoredSignatureCount, result.Tables.SignedRouteCount/3)
	require.Less(t, result.Tables.PrefixSetCount, result.Tables.SignedRouteCount/10)
}

func TestEmergencyBenchmarkTimesEachRollover(t *testing.T) {
	m := labtest.Start(t, "--topology", "../../../../scenarios/topology")
	var result EmergencyResult
	labtest.RunJSON(t, &result, "bench", "emergency", m.Directory, "--fresh")
	require.Len(t, result.Audit.Rollovers, result.KeyCount+2)
	for _, measurement := range []Measurement{result.Worst, result.Minor, result.AllKeys, result.Meanwhile} {
		require.Positive(t, measurement.Seconds)
		require.Zero(t, measurement.IncompleteCount)
	}
}

func newObservedChurn() (*churn, *observer) {
	c := &churn{}
	o := &observer{churn: c, edge: &inventory.Node{Name: "edge", ASN: 2}}
	c.observers = []*observer{o}
	for index := range c.origins {
		c.origins[index] = []*inventory.Node{{Name: "origin", ASN: 1}}
	}
	return c, o
}

func TestMoreCoalescedUpdatesThanPrependCounts(t *testing.T) {
	c, o := newObservedChurn()
	const versionCount = 2*prependModulus + 5
	c.scheduledTimes[7] = slices.Repeat([]time.Time{time.Unix(1, 0)}, versionCount)
	o.recordArrival(7, getPrependCount(versionCount), time.Unix(10, 0))
	actual, err := c.listDelays("", interval{time.Unix(0, 0), time.Unix(3, 0)})
	if expected := slices.Repeat([]time.Duration{9 * time.Second}, versionCount); !slices.Equal(actual, expected) {
		t.Errorf("the delays are %v, %v; expected %d of 9s", actual, err, versionCount)
	}
}

func TestCoalescedUpdatesCountFromTheirOwnDueTimes(t *testing.T) {
	c, o := newObservedChurn()
	c.scheduledTimes[7] = []time.Time{time.Unix(1, 0), time.Unix(2, 0), time.Unix(3, 0)}
	o.recordArrival(7, getPrependCount(2), time.Unix(10, 0))
	o.recordArrival(7, getPrependCount(1), time.Unix(11, 0)) // An older version over another path.
	if _, err := c.listDelays("", interval{time.Unix(0, 0), time.Unix(3, 0)}); err == nil {
		t.Error("an update that never arrived gave no error")
	}
	o.recordArrival(7, getPrependCount(3), time.Unix(20, 0))
	expected := []time.Duration{8 * time.Second, 9 * time.Second, 17 * time.Second}
	actual, err := c.listDelays("", interval{time.Unix(0, 0), time.Unix(3, 0)})
	if !slices.Equal(actual, expected) || getPercentileMS(actual, 50) != 9000 || getPercentileMS(actual, 99) != 17000 {
		t.Errorf("the delays are %v, %v; expected %v", actual, err, expected)
	}
}
