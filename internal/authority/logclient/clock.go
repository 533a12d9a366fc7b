package logclient

import "time"

// Timestamp is a time on the repository's clock, or on the host's if the process had not read the repository.
type Timestamp struct {
	Time       time.Time `json:"time"`
	IsHostTime bool      `json:"is_host_time,omitempty"`
}

// GetTimestamp returns the current time.
func (l *Log[State]) GetTimestamp() Timestamp {
	known := l.copy.getSnapshot()
	return Timestamp{known.clock.getTime(), !known.view.IsRead}
}

// repositoryClock estimates the repository's time with the monotonic clock. Its zero value is the host's clock.
type repositoryClock struct {
	// repositoryTime, which has no monotonic reading, was the repository's at localTime.
	repositoryTime, localTime time.Time
}

func (c repositoryClock) convertTime(local time.Time) time.Time {
	if c.localTime.IsZero() {
		return local.Round(0)
	}
	return c.repositoryTime.Add(local.Sub(c.localTime))
}

func (c repositoryClock) getTime() time.Time { return c.convertTime(time.Now()) }

// observeAnswer keeps the estimate unless an answer with answeredAt, to a request at sentAt, contradicts it. A late answer does not.
func (c repositoryClock) observeAnswer(sentAt, answeredAt time.Time) repositoryClock {
	now := time.Now()
	if estimate := c.convertTime(now); !answeredAt.Before(c.convertTime(sentAt)) && !answeredAt.After(estimate) {
		return repositoryClock{estimate, now}
	}
	return repositoryClock{answeredAt.Round(0), now}
}
