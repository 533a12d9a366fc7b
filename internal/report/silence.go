package report

import (
	"sync"
	"time"
)

// maxSilentRouterCount bounds a silenceSummary. The silence of further routers restarts at an election.
const maxSilentRouterCount = 4096

// silenceSummary carries the silence of routers from one leader to the next. Reports stay out of the
// Raft log, so each CA keeps the summary of its last response and sends it with its next request.
// It affects only that CA's own gates.
type silenceSummary struct {
	// Generation identifies the aggregator, and MeasuredAt is a time on its service clock.
	Generation uint64         `json:"generation"`
	MeasuredAt time.Time      `json:"measured_at"`
	Routers    []silentRouter `json:"routers,omitempty"`
}

type silentRouter struct {
	ASN     uint32        `json:"asn"`
	Name    string        `json:"name"`
	Silence time.Duration `json:"silence_ns"`
}

// summarizeSilence lists the enrolled routers that have not reported or have missed heartbeats.
func (a *Aggregator) summarizeSilence(caller requester, generation uint64, now time.Time) silenceSummary {
	summary := silenceSummary{Generation: generation, MeasuredAt: now}
	for _, record := range a.required {
		silence := now.Sub(caller.getSilenceStart(record))
		if (!record.reported || a.isHeartbeatOverdue(silence)) && len(summary.Routers) < maxSilentRouterCount {
			summary.Routers = append(summary.Routers, silentRouter{record.id.asn, record.id.name, silence})
		}
	}
	return summary
}

// resolveSilence returns when the silence of each listed router began, unless it has reported to this
// aggregator. The time between two leaders does not count, since no report could be delivered then.
func (a *Aggregator) resolveSilence(summary silenceSummary, generation uint64) map[*routerRecord]time.Time {
	silentSince := make(map[*routerRecord]time.Time, len(summary.Routers))
	for _, router := range summary.Routers {
		record := a.routers[routerID{router.ASN, router.Name}]
		switch {
		case record == nil || record.reported:
		case summary.Generation == generation:
			silentSince[record] = summary.MeasuredAt.Add(-router.Silence)
		default:
			silentSince[record] = record.lastReportAt.Add(-router.Silence)
		}
	}
	return silentSince
}

// silenceMemory is a CA's latest silenceSummary. It is discarded after maxAge, because a router may
// have reported to a leader that the CA never reached.
type silenceMemory struct {
	maxAge time.Duration

	mutex    sync.Mutex
	summary  silenceSummary
	storedAt time.Time
}

func (m *silenceMemory) storeSummary(summary silenceSummary) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.summary = summary
	m.storedAt = time.Now()
}

func (m *silenceMemory) loadSummary() silenceSummary {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.storedAt) > m.maxAge {
		return silenceSummary{}
	}
	return m.summary
}
