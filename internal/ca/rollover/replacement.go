package rollover

import "time"

// MaxReplacements is how many keys in succession a router gets because it reports the loss of the previous one.
const MaxReplacements = 5

// Replacements limits the keys that a faulty or compromised router can obtain without a request.
type Replacements struct {
	// Count is the length of the current series of replacements, of which the last began at LastAt.
	Count  int       `json:"count"`
	LastAt time.Time `json:"last_at"`
	// IsSuspended means that the router gets no key until an operator starts a rollover.
	IsSuspended bool `json:"is_suspended,omitempty"`
}

// computeReplacementTime returns the earliest time of the next replacement. The delay doubles from 0.1 cycle.
func (m *Machine) computeReplacementTime() time.Time {
	return m.Replacements.LastAt.Add(m.Policy.Cycle.PollInterval() << max(m.Replacements.Count-1, 0))
}

// countRecentReplacements returns the length of the current series, which ends once the router has kept a key for three cycles.
func (m *Machine) countRecentReplacements(now time.Time) int {
	if key := m.findSigningKey(); key != nil && now.Sub(key.ActivatedAt) >= m.Policy.Cycle.GateAlarmDelay() &&
		!key.ActivatedAt.Before(m.Replacements.LastAt) {
		return 0
	}
	return m.Replacements.Count
}

// IsLosingKeys reports whether the router has repeatedly reported the loss of its key.
func (m *Machine) IsLosingKeys(now time.Time) bool { return m.countRecentReplacements(now) > 1 }

// replaceLostKey handles a router that does not hold the active key, and reports whether it changed the state.
func (m *Machine) replaceLostKey(now time.Time) bool {
	switch count := m.countRecentReplacements(now); {
	case count >= MaxReplacements:
		m.Replacements.IsSuspended = true
	case now.Before(m.computeReplacementTime()):
		return false
	default:
		m.Replacements = Replacements{Count: count + 1, LastAt: now}
		m.startRollover(m.queueRollover(ActorRecovery, now), now)
	}
	return true
}
