package storm

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
)

// cpuSampleInterval bounds the error of the CPU time. The start and end of the storm are known
// only afterwards, so the meter interpolates between samples.
const cpuSampleInterval = 10 * time.Millisecond

// meter tracks the counters and CPU time of every router, across a restart.
type meter struct {
	mutex      sync.Mutex
	routers    []*routerMeter // by node index; nil for other roles
	coreCounts map[string]int // by host
}

type routerMeter struct {
	nodeID string
	pid    int
	// baseline is subtracted from the counters of the current process, modulo 2^64.
	baseline api.RouterCounters
	// previousCPUTime is the CPU time of a killed predecessor.
	previousCPUTime time.Duration
	samples         []cpuSample
}

type cpuSample struct {
	time    time.Time
	cpuTime time.Duration
}

func newMeter(status supervisor.Status) *meter {
	m := &meter{routers: make([]*routerMeter, len(status)), coreCounts: map[string]int{}}
	for index, node := range status {
		if node.Router != nil {
			m.routers[index] = &routerMeter{nodeID: node.ID, pid: node.PID, baseline: node.Router.Counters}
		}
	}
	return m
}

// sampleCPU records samples of one supervisor's routers until finished closes, and one more after that.
func (m *meter) sampleCPU(host string, readTimes func() (supervisor.CPUTimes, error), finished <-chan struct{}) error {
	for isFinished := false; !isFinished; {
		select {
		case <-time.After(cpuSampleInterval):
		case <-finished:
			isFinished = true
		}
		times, err := readTimes()
		if err != nil {
			return err
		}
		m.addSamples(host, times)
	}
	return nil
}

func (m *meter) addSamples(host string, times supervisor.CPUTimes) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.coreCounts[host] = times.CoreCount
	for _, router := range m.routers {
		if router == nil {
			continue
		}
		process, isRunning := times.Processes[router.nodeID]
		if !isRunning {
			continue
		}
		if process.PID != router.pid && len(router.samples) > 0 {
			router.pid, router.previousCPUTime = process.PID, interpolateCPUTime(router.samples, times.Time)
		}
		router.samples = append(router.samples, cpuSample{times.Time, router.previousCPUTime + process.CPUTime})
	}
}

// carryCounters continues the counters of a killed router in its next process.
func (m *meter) carryCounters(nodeIndex int, finalCounters api.RouterCounters) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.routers[nodeIndex].baseline = subtractCounters(m.routers[nodeIndex].baseline, finalCounters)
}

func subtractCounters(counters, baseline api.RouterCounters) api.RouterCounters {
	return api.RouterCounters{
		ResignsReceived: counters.ResignsReceived - baseline.ResignsReceived,
		ResignSegments:  counters.ResignSegments - baseline.ResignSegments,
		Verifications:   counters.Verifications - baseline.Verifications,
		Signatures:      counters.Signatures - baseline.Signatures,
	}
}

// countResigns returns the re-signed UPDATEs that the routers have received since newMeter.
func (m *meter) countResigns(status supervisor.Status) (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, node := range status {
		if node.Router != nil {
			count += int(subtractCounters(node.Router.Counters, m.routers[index].baseline).ResignsReceived)
		}
	}
	return count
}

func interpolateCPUTime(samples []cpuSample, instant time.Time) time.Duration {
	index, _ := slices.BinarySearchFunc(samples, instant, func(sample cpuSample, instant time.Time) int { return sample.time.Compare(instant) })
	if index == 0 || index == len(samples) {
		return samples[max(index-1, 0)].cpuTime
	}
	before, after := samples[index-1], samples[index]
	fraction := float64(instant.Sub(before.time)) / float64(after.time.Sub(before.time))
	return before.cpuTime + time.Duration(fraction*float64(after.cpuTime-before.cpuTime))
}

// recordStorm fills in result from the status after the rollover, and returns the end of the storm.
func (m *meter) recordStorm(result *Result, switchTime time.Time, after supervisor.Status) (endTime time.Time, err error) {
	for index, node := range after {
		if m.routers[index] != nil && node.Router == nil {
			return endTime, fmt.Errorf("%s after the rollover: %s", node.ID, node.DescribeUnavailability())
		} else if node.Router != nil && node.Router.LastResignAt.After(endTime) {
			endTime = node.Router.LastResignAt
		}
	}
	if !endTime.After(switchTime) {
		return endTime, errors.New("no router received a re-signed route")
	}
	for _, coreCount := range m.coreCounts {
		result.CoreCount += coreCount
	}
	result.ResignSeconds = endTime.Sub(switchTime).Seconds()
	for index, router := range m.routers {
		if router == nil {
			continue
		}
		node := after[index]
		counters := subtractCounters(node.Router.Counters, router.baseline)
		cpuSeconds := (interpolateCPUTime(router.samples, endTime) - interpolateCPUTime(router.samples, switchTime)).Seconds()
		result.Routers = append(result.Routers, RouterResult{
			Name: node.Router.Name, UpdateCount: counters.ResignsReceived, VerifyCount: counters.Verifications,
			SignCount: counters.Signatures, CPUSeconds: cpuSeconds, RSSBytes: node.RSSBytes,
		})
		result.UpdateCount += counters.ResignsReceived
		result.SegmentCount += counters.ResignSegments
		result.VerifyCount += counters.Verifications
		result.SignCount += counters.Signatures
		result.CPUSeconds += cpuSeconds
		result.RSSBytes += node.RSSBytes
	}
	return endTime, nil
}
