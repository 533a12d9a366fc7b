package storm

import (
	"errors"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
)

// cpuFetchInterval is how often the meter fetches the samples that a supervisor has taken.
const cpuFetchInterval = 250 * time.Millisecond

// meter tracks the counters and CPU time of every router, across a restart. The start and end
// of a storm are known only afterwards, so it interpolates between samples.
type meter struct {
	mutex      sync.Mutex
	routers    map[string]*routerMeter // by node ID
	coreCounts map[string]int          // by host
	// finalCounters holds, by node index, the last counters of a killed router.
	finalCounters map[int]api.RouterCounters
}

type routerMeter struct {
	pid int
	// previousCPUTime is the CPU time of a killed predecessor.
	previousCPUTime time.Duration
	samples         []cpuSample
}

type cpuSample struct {
	time    time.Time
	cpuTime time.Duration
}

func newMeter() *meter {
	return &meter{routers: map[string]*routerMeter{}, coreCounts: map[string]int{}, finalCounters: map[int]api.RouterCounters{}}
}

// sampleCPU records samples of one supervisor's routers until finished closes, and once more after that.
func (m *meter) sampleCPU(host string, fetchSamples func() (supervisor.CPUSamples, error), finished <-chan struct{}) error {
	for isFinished := false; ; {
		samples, err := fetchSamples()
		if err != nil {
			return err
		}
		m.addSamples(host, samples)
		if isFinished {
			return nil
		}
		select {
		case <-time.After(cpuFetchInterval):
		case <-finished:
			isFinished = true
		}
	}
}

func (m *meter) addSamples(host string, samples supervisor.CPUSamples) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.coreCounts[host] = samples.CoreCount
	for nodeID, nodeSamples := range samples.Routers {
		router := m.routers[nodeID]
		if router == nil {
			router = &routerMeter{}
			m.routers[nodeID] = router
		}
		for _, sample := range nodeSamples {
			sampleTime := time.Unix(0, sample.UnixNanoseconds)
			if sample.PID != router.pid && len(router.samples) > 0 {
				router.previousCPUTime = router.getCPUTime(sampleTime)
			}
			router.pid = sample.PID
			router.samples = append(router.samples, cpuSample{sampleTime, router.previousCPUTime + sample.CPUTime})
		}
	}
}

// carryCounters continues the counters of a killed router in its next process.
func (m *meter) carryCounters(nodeIndex int, finalCounters api.RouterCounters) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.finalCounters[nodeIndex] = finalCounters
}

func (r *routerMeter) getCPUTime(instant time.Time) time.Duration {
	index, _ := slices.BinarySearchFunc(r.samples, instant, func(sample cpuSample, instant time.Time) int {
		return sample.time.Compare(instant)
	})
	if index == 0 || index == len(r.samples) {
		return r.samples[max(index-1, 0)].cpuTime
	}
	before, after := r.samples[index-1], r.samples[index]
	fraction := float64(instant.Sub(before.time)) / float64(after.time.Sub(before.time))
	return before.cpuTime + time.Duration(fraction*float64(after.cpuTime-before.cpuTime))
}

func (r *routerMeter) getCPUSeconds(period interval) float64 {
	return (r.getCPUTime(period.end) - r.getCPUTime(period.start)).Seconds()
}

func (m *meter) sumCPUSeconds(period interval) (sum float64) {
	for _, router := range m.routers {
		sum += router.getCPUSeconds(period)
	}
	return sum
}

// interval includes both ends.
type interval struct{ start, end time.Time }

func (i interval) contains(instant time.Time) bool {
	return !instant.Before(i.start) && !instant.After(i.end)
}

// getInterval returns the time from the switch to the last re-sign.
func (r *stormRecord) getInterval() (interval, error) {
	period := interval{r.switchTime, r.switchTime}
	for _, node := range r.after {
		if node.Router != nil && node.Router.LastResignAt.After(period.end) {
			period.end = node.Router.LastResignAt
		}
	}
	if period.end.Equal(period.start) {
		return period, errors.New("no router received a re-signed route")
	}
	return period, nil
}

// recordRouters adds each router's part of the first storm to result.
func (m *meter) recordRouters(result *Result, record *stormRecord, period interval) {
	for _, coreCount := range m.coreCounts {
		result.CoreCount += coreCount
	}
	for index, node := range record.after {
		before := record.before[index]
		if node.Router == nil || before.Router == nil {
			continue
		}
		start := before.Router.Counters
		final := m.finalCounters[index]
		end := node.Router.Counters
		router := RouterResult{
			Name: node.Router.Name, CPUSeconds: m.routers[node.ID].getCPUSeconds(period), RSSBytes: node.RSSBytes,
			UpdateCount: final.ResignsReceived + end.ResignsReceived - start.ResignsReceived,
			VerifyCount: final.Verifications + end.Verifications - start.Verifications,
			SignCount:   final.Signatures + end.Signatures - start.Signatures,
		}
		result.Routers = append(result.Routers, router)
		result.UpdateCount += router.UpdateCount
		result.SegmentCount += final.ResignSegments + end.ResignSegments - start.ResignSegments
		result.VerifyCount += router.VerifyCount
		result.SignCount += router.SignCount
		result.RSSBytes += node.RSSBytes
		result.ReceivedBytes += node.ReadBytes
		if node.PID == before.PID {
			result.ReceivedBytes -= before.ReadBytes
		}
	}
}
