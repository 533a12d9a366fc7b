package storm

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/api"
)

// cpuSampleInterval bounds the error of the CPU time. The start and end of the storm are known
// only afterwards, so the meter interpolates between samples.
const cpuSampleInterval = 10 * time.Millisecond

// meter tracks the counters and CPU time of every router, across a restart.
type meter struct {
	mutex   sync.Mutex
	routers []*routerMeter // by node index; nil for other roles
}

type routerMeter struct {
	pid int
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
	m := &meter{routers: make([]*routerMeter, len(status))}
	for index, node := range status {
		if node.Router != nil {
			m.routers[index] = &routerMeter{pid: node.PID, baseline: node.Router.Counters}
		}
	}
	return m
}

// sampleCPU records samples until finished closes, and one more after that.
func (m *meter) sampleCPU(finished <-chan struct{}) {
	for isFinished := false; !isFinished; m.addSamples() {
		select {
		case <-time.After(cpuSampleInterval):
		case <-finished:
			isFinished = true
		}
	}
}

func (m *meter) addSamples() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, router := range m.routers {
		if router == nil {
			continue
		}
		if cpuTime, err := usage.ReadCPUTime(router.pid); err == nil {
			router.samples = append(router.samples, cpuSample{time.Now(), router.previousCPUTime + cpuTime})
		}
	}
}

// replaceProcess continues the totals of a killed router with the new process pid.
func (m *meter) replaceProcess(nodeIndex int, finalCounters api.RouterCounters, pid int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	router := m.routers[nodeIndex]
	router.pid, router.baseline = pid, subtractCounters(router.baseline, finalCounters)
	router.previousCPUTime = interpolateCPUTime(router.samples, time.Now())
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
