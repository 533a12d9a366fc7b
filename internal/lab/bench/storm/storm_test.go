package storm

import (
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestBenchmarkMeasuresAStorm(t *testing.T) {
	// The default rate alone overloads two cores.
	churnRate := min(1000, 100*runtime.GOMAXPROCS(0))
	var result Result
	labtest.RunJSON(t, &result, "bench", "storm", "--prefixes", "500", "--seed", "1", "--churn-rate", strconv.Itoa(churnRate))
	if !result.Passed || result.UpdateCount < 4*500 || result.SegmentCount < 3*result.UpdateCount || result.VerifyCount == 0 || result.SignCount == 0 {
		t.Errorf("the counts are implausible in %+v", result)
	}
	if min(result.ResignSeconds, result.CPUSeconds, result.ChurnP99MS, result.IdleChurnP99MS, float64(result.RSSBytes)) <= 0 {
		t.Errorf("a measurement is missing in %+v", result)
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
