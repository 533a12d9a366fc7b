package checker

import "time"

// lossMeter measures for how long one router had no route to each prefix.
type lossMeter struct {
	findings    *Findings
	prefixCount int
	// losses is indexed by prefix index. It is allocated at the first loss.
	losses []loss
}

type loss struct {
	// start is a Unix time in microseconds, or zero while the router has a route.
	start  int64
	reason Reason
	// isPresumed marks a loss by a restart, which counts only if the router reaches the prefix again.
	isPresumed bool
}

func (m *lossMeter) startLoss(prefixIndex int32, at time.Time, reason Reason) {
	if m.losses == nil {
		m.losses = make([]loss, m.prefixCount)
	}
	m.losses[prefixIndex] = loss{start: at.UnixMicro(), reason: reason}
}

// startOutage starts a loss of every prefix.
func (m *lossMeter) startOutage(at time.Time, reason Reason) {
	for index := range int32(m.prefixCount) {
		if m.losses == nil || m.losses[index].start == 0 {
			m.startLoss(index, at, reason)
			m.losses[index].isPresumed = true
		}
	}
}

func (m *lossMeter) endLoss(prefixIndex int32, at time.Time) {
	if m.losses == nil {
		return
	}
	if l := &m.losses[prefixIndex]; l.start != 0 {
		m.findings.LossSeconds[l.reason] += float64(max(at.UnixMicro()-l.start, 0)) / 1e6
		*l = loss{}
	}
}

func (m *lossMeter) endAllLosses(at time.Time) {
	for index, l := range m.losses {
		if !l.isPresumed {
			m.endLoss(int32(index), at)
		}
	}
	m.losses = nil
}
