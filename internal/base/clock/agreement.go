package clock

import (
	"slices"
	"sync"
	"time"
)

// agreementTolerance is how far the local clock may be from the majority's and still be used as it is.
const agreementTolerance = 5 * time.Second

// Agreement derives a wall clock that a minority of wrong clocks cannot falsify. The zero value is ready for concurrent use.
type Agreement struct {
	mutex sync.Mutex
	// bootTimes holds, for each other clock, its time when Now was 0. A step of the local clock does not change that.
	bootTimes map[uint64]time.Time
}

// AddSample records the current time of the clock with id.
func (a *Agreement) AddSample(id uint64, sample time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.bootTimes == nil {
		a.bootTimes = map[uint64]time.Time{}
	}
	a.bootTimes[id] = sample.Round(0).Add(-Now())
}

// GetTime returns the local time if that is near the median of all clocks, and otherwise the median.
func (a *Agreement) GetTime() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	local, elapsed := time.Now(), Now()
	times := []time.Time{local.Round(0)}
	for _, bootTime := range a.bootTimes {
		times = append(times, bootTime.Add(elapsed))
	}
	slices.SortFunc(times, time.Time.Compare)
	switch lower, upper := times[(len(times)-1)/2], times[len(times)/2]; {
	case lower.Sub(local) > agreementTolerance:
		return lower
	case local.Sub(upper) > agreementTolerance:
		return upper
	}
	return local
}
