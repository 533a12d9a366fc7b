package daemon

import (
	"fmt"
	"time"
)

const (
	// alarmClockWrong (warning) means that the node's clock is over 5 minutes from the median of the replicas' clocks. A router learns that
	// time from its CA. Action: Correct the clock.
	alarmClockWrong = "clock_wrong"
	// maxClockError exceeds the duration of a request whose response has a time.
	maxClockError = 5 * time.Minute
)

// CheckClock compares the local clock with repositoryTime. It ignores the zero time.
func (a *Alarms) CheckClock(repositoryTime time.Time) {
	if repositoryTime.IsZero() {
		return
	}
	lead, direction := time.Now().Round(0).Sub(repositoryTime), "ahead of"
	if lead < 0 {
		direction = "behind"
	}
	a.Set(lead.Abs() > maxClockError, alarmClockWrong, SeverityWarning,
		fmt.Sprintf("this node's clock is %s %s that of most replicas", lead.Abs().Round(time.Minute), direction))
}
