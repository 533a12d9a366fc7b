package publication

import (
	"net/http"
	"time"
)

// clockSample is a replica's time, and the local monotonic time at which it arrived.
type clockSample struct{ replicaTime, receivedAt time.Time }

func (c *Client) sampleClock(header http.Header) {
	if replicaTime, err := http.ParseTime(header.Get("Date")); err == nil {
		c.clock.Store(&clockSample{replicaTime, time.Now()})
	}
}

// EstimateTime returns, to a few seconds, the time of the replica that answered last, or the local time
// before the first answer. A step of the local clock does not change it.
func (c *Client) EstimateTime() time.Time {
	if sample := c.clock.Load(); sample != nil {
		return sample.replicaTime.Add(time.Since(sample.receivedAt))
	}
	return time.Now().Round(0)
}
