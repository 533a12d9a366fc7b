package timeline

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// Phase says when the routers finished one step. Times are seconds from the job's first request.
type Phase struct {
	Name string `json:"name"`
	Percentiles
	// Usage covers the time from the latest P90 of the earlier phases to this one's. It is absent if that is none.
	Usage *Usage `json:"usage,omitempty"`
	Last  Last   `json:"last"`
}

// Percentiles summarizes Count values in seconds.
type Percentiles struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Last describes the router that finished a phase last.
type Last struct {
	Node string `json:"node"`
	Host string `json:"host"`
	// CPURatio is its CPU time in the job over that of the phase's median router.
	CPURatio float64 `json:"cpu_ratio"`
	// HostSlowdown is its host's time for a fixed computation over that of the median host.
	HostSlowdown float64 `json:"host_slowdown"`
	// Shares is that of its host, from the start of the phase's Usage until it finished.
	Shares Shares `json:"shares"`
}

// Usage describes the hosts during one interval.
type Usage struct {
	// Fabric covers the hosts with routers, and Federation the busiest of the others, if there is one.
	Fabric     Shares `json:"fabric"`
	Federation Shares `json:"federation,omitzero"`
}

// Shares divides the time of all cores. Routers, Caches, CAs, Replicas, Sending, Disk, Steal and Idle add up to about 1.
type Shares struct {
	// The first four are the CPU time of the daemons, including their system calls.
	Routers  float64 `json:"routers"`
	Caches   float64 `json:"caches"`
	CAs      float64 `json:"cas"`
	Replicas float64 `json:"replicas"`
	// Sending is all other CPU time, which on a dedicated host is that of the lab's proxies and of the network stack.
	Sending float64 `json:"sending"`
	// Disk is idle time with a request to a disk outstanding, and Steal time that the hypervisor gave to others.
	Disk  float64 `json:"disk"`
	Steal float64 `json:"steal"`
	Idle  float64 `json:"idle"`
	// CPUPressure is the share of the wall time in which a runnable thread waited for a core.
	CPUPressure float64 `json:"cpu_pressure"`
	CoreSeconds float64 `json:"core_seconds"`
	SentBytes   float64 `json:"sent_bytes"`
}

// completion is the end of one router's phase, on this machine's clock.
type completion struct {
	nodeID string
	host   *remoteHost
	time   time.Time
}

// The phases, in the order of a rollover. The CA's times count for the router whose key it replaces.
const (
	phasePublish    = "publish"
	phaseRouterKey  = "routers have the key"
	phaseStageGate  = "stage gate"
	phaseSwitch     = "switch"
	phaseResign     = "re-sign"
	phaseFirstRound = "probe round without routes"
	phaseDrainGate  = "drain gate"
	phaseRevoke     = "revoke"
	phasePurge      = "purge"
	phasePurgeGate  = "purge gate"
)

var phaseNames = []string{
	phasePublish, phaseRouterKey, phaseStageGate, phaseSwitch, phaseResign, phaseFirstRound, phaseDrainGate,
	phaseRevoke, phasePurge, phasePurgeGate,
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// listCompletions returns the completions by phase.
func listCompletions(hosts []*remoteHost) map[string][]completion {
	completions := map[string][]completion{}
	for _, h := range hosts {
		addCompletion := func(phase, nodeID string, hostTime time.Time) {
			if !hostTime.IsZero() {
				completions[phase] = append(completions[phase], completion{nodeID, h, hostTime.Add(-h.clockOffset)})
			}
		}
		drainEnds := map[string]time.Time{} // by router
		for _, event := range h.KeyEvents {
			if event.Type == api.EventRevocationRequested {
				drainEnds[event.Router] = event.Time
			}
			if r, id := event.Rollover, "router:"+event.Router; event.Type == api.EventRolloverFinished && !r.SigningSwitchedAt.IsZero() {
				addCompletion(phasePublish, id, r.PublicationAcknowledgedAt)
				addCompletion(phaseStageGate, id, r.StartedAt.Add(convertSeconds(r.StageSeconds)))
				addCompletion(phaseSwitch, id, r.SigningSwitchedAt)
				addCompletion(phaseFirstRound, id, r.SigningSwitchedAt.Add(convertSeconds(r.ResignSeconds)))
				addCompletion(phaseDrainGate, id, drainEnds[event.Router])
				addCompletion(phaseRevoke, id, r.RevocationAcknowledgedAt)
				addCompletion(phasePurgeGate, id, r.FinishedAt)
			}
		}
		for id, times := range h.routers {
			addCompletion(phaseRouterKey, id, times.NewKeyAt)
			addCompletion(phaseResign, id, times.ResignedAt)
			addCompletion(phasePurge, id, times.PurgedAt)
		}
	}
	return completions
}

// summarizePhases also returns the latest P90.
func summarizePhases(hosts []*remoteHost, startedAt time.Time) (phases []Phase, end time.Time) {
	completions := listCompletions(hosts)
	hashSeconds := computePercentiles(hosts, func(h *remoteHost) float64 { return h.HashSeconds }).P50
	end = startedAt
	for _, name := range phaseNames {
		items := completions[name]
		if len(items) == 0 {
			continue
		}
		getCPUSeconds := func(c completion) float64 { return c.host.CPUSeconds[c.nodeID] }
		last := slices.MaxFunc(items, func(x, y completion) int { return x.time.Compare(y.time) })
		phase := Phase{Name: name, Percentiles: computePercentiles(items, func(c completion) float64 { return c.time.Sub(startedAt).Seconds() })}
		phase.Last = Last{
			Node: last.nodeID, Host: last.host.name, CPURatio: divideOrZero(getCPUSeconds(last), computePercentiles(items, getCPUSeconds).P50),
			HostSlowdown: divideOrZero(last.host.HashSeconds, hashSeconds), Shares: computeShares([]*remoteHost{last.host}, end, last.time),
		}
		if phaseEnd := startedAt.Add(convertSeconds(phase.P90)); phaseEnd.Sub(end) >= sampleInterval {
			phase.Usage, end = new(computeUsage(hosts, end, phaseEnd)), phaseEnd
		}
		phases = append(phases, phase)
	}
	return phases, end
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor <= 0 {
		return 0
	}
	return dividend / divisor
}

func computePercentiles[T any](items []T, getValue func(T) float64) Percentiles {
	if len(items) == 0 {
		return Percentiles{}
	}
	values := make([]float64, len(items))
	for index, item := range items {
		values[index] = getValue(item)
	}
	slices.Sort(values)
	getPercentile := func(percent int) float64 { return values[(len(values)*percent+99)/100-1] }
	return Percentiles{len(values), getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100)}
}

func computeUsage(hosts []*remoteHost, start, end time.Time) (usage Usage) {
	var fabric []*remoteHost
	var others []Shares
	for _, h := range hosts {
		if h.hasRouters {
			fabric = append(fabric, h)
		} else {
			others = append(others, computeShares([]*remoteHost{h}, start, end))
		}
	}
	usage.Fabric = computeShares(fabric, start, end)
	if len(others) > 0 {
		usage.Federation = slices.MinFunc(others, func(x, y Shares) int { return cmp.Compare(x.Idle, y.Idle) })
	}
	return usage
}

func computeShares(hosts []*remoteHost, start, end time.Time) Shares {
	var sums counters
	seconds, coreCount := end.Sub(start).Seconds(), 0
	if seconds <= 0 {
		return Shares{}
	}
	for _, h := range hosts {
		first, last := h.getCounters(start), h.getCounters(end)
		for index := range sums {
			sums[index] += last[index] - first[index]
		}
		coreCount += h.CoreCount
	}
	coreSeconds := seconds * float64(coreCount)
	getShare := func(index int) float64 { return divideOrZero(sums[index], coreSeconds) }
	s := Shares{
		Routers: getShare(counterRouters), Caches: getShare(counterCaches), CAs: getShare(counterCAs), Replicas: getShare(counterReplicas),
		Disk: getShare(counterIOWait), Steal: getShare(counterSteal), Idle: getShare(counterIdle),
		CPUPressure: divideOrZero(sums[counterCPUPressure], seconds*float64(len(hosts))), CoreSeconds: coreSeconds,
		SentBytes: sums[counterSentBytes],
	}
	s.Sending = max(1-s.Routers-s.Caches-s.CAs-s.Replicas-s.Disk-s.Steal-s.Idle, 0)
	return s
}

// summarizeUpdates returns the delays from the first router that selected a route to a prefix, its origin, to each router.
func summarizeUpdates(hosts []*remoteHost) Percentiles {
	timesByPrefix := map[string][]time.Time{}
	for _, h := range hosts {
		for _, times := range h.routers {
			for prefix, selectedAt := range times.SelectedAt {
				timesByPrefix[prefix.String()] = append(timesByPrefix[prefix.String()], selectedAt.Add(-h.clockOffset))
			}
		}
	}
	var delays []time.Duration
	for _, times := range timesByPrefix {
		slices.SortFunc(times, time.Time.Compare)
		for _, selectedAt := range times[1:] {
			delays = append(delays, selectedAt.Sub(times[0]))
		}
	}
	return computePercentiles(delays, time.Duration.Seconds)
}
