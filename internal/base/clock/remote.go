package clock

import "time"

// Remote is another host's wall clock, continued on Now from one reading. The zero value is the local wall clock.
type Remote struct {
	// These bound the other clock's time when Now was 0.
	earliestBootTime, latestBootTime time.Time
}

// NewRemote returns the clock that has shown reading between requestedAt and receivedAt, which are values of Now.
func NewRemote(reading time.Time, requestedAt, receivedAt time.Duration) Remote {
	return Remote{reading.Round(0).Add(-receivedAt), reading.Round(0).Add(-requestedAt)}
}

// IsSet reports whether the clock has a reading.
func (r Remote) IsSet() bool { return !r.earliestBootTime.IsZero() }

// GetTime returns the clock's time when Now is elapsed and the local wall clock shows local. That is the time nearest to local
// which the reading allows. So a delayed reading does not falsify a correct local clock, and a wrong one errs by one round trip at most.
func (r Remote) GetTime(elapsed time.Duration, local time.Time) time.Time {
	if !r.IsSet() {
		return local
	}
	return SelectEarlier(SelectLater(local.Round(0), r.earliestBootTime.Add(elapsed)), r.latestBootTime.Add(elapsed))
}
