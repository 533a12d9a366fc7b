package supervisor

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	pathCPUSamples = "/v1/lab/cpu-samples"
	// A supervisor samples every minSampleInterval, or every sampleIntervalPerNode for each of its nodes if that is longer.
	minSampleInterval     = 2 * time.Millisecond
	sampleIntervalPerNode = 50 * time.Microsecond
	// samplingTimeout ends the sampling, and drops its samples, when nobody fetches them.
	samplingTimeout = 10 * time.Second
)

// CPUSamples holds the samples that a supervisor has taken since the previous request.
type CPUSamples struct {
	// Routers is indexed by node ID.
	Routers   map[string][]CPUSample `json:"routers"`
	CoreCount int                    `json:"core_count"`
}

// CPUSample is the user plus system time of one process at an instant on its host's clock.
type CPUSample struct {
	UnixNanoseconds int64         `json:"time"`
	PID             int           `json:"pid"`
	CPUTime         time.Duration `json:"cpu"`
}

type cpuSampler struct {
	mutex sync.Mutex
	// samples is nil unless a goroutine is sampling.
	samples   map[string][]CPUSample
	fetchTime time.Time
}

// FetchCPUSamples returns the samples of the supervisor at index, whose first call starts the sampling.
// Unlike GetStatus it costs the routers no CPU time, and its resolution does not depend on the round trip.
func (c *Client) FetchCPUSamples(ctx context.Context, index int) (samples CPUSamples, err error) {
	err = c.sendRequest(ctx, index, pathCPUSamples, operation{}, &samples)
	return samples, err
}

func (s *supervisor) takeCPUSamples(*http.Request, operation) (CPUSamples, error) {
	s.cpu.mutex.Lock()
	defer s.cpu.mutex.Unlock()
	if s.cpu.samples == nil {
		s.cpu.samples = map[string][]CPUSample{}
		go s.sampleUntilTimeout()
	}
	s.addCPUSamples()
	result := CPUSamples{Routers: s.cpu.samples, CoreCount: runtime.GOMAXPROCS(0)}
	s.cpu.samples = map[string][]CPUSample{}
	s.cpu.fetchTime = time.Now()
	return result, nil
}

func (s *supervisor) sampleUntilTimeout() {
	for isActive := true; isActive; {
		time.Sleep(max(minSampleInterval, time.Duration(len(s.nodes))*sampleIntervalPerNode))
		s.cpu.mutex.Lock()
		s.addCPUSamples()
		isActive = time.Since(s.cpu.fetchTime) < samplingTimeout
		if !isActive {
			s.cpu.samples = nil
		}
		s.cpu.mutex.Unlock()
	}
}

func (s *supervisor) addCPUSamples() {
	for _, node := range s.nodes {
		if pid := s.processes.getProcess(node.ID).PID; pid != 0 && node.Role == identity.RoleRouter {
			if cpuTime, err := usage.ReadCPUTime(pid); err == nil {
				s.cpu.samples[node.ID] = append(s.cpu.samples[node.ID], CPUSample{time.Now().UnixNano(), pid, cpuTime})
			}
		}
	}
}
