package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRemoteClockIsTheLocalOneWithinTheRoundTrip(t *testing.T) {
	reading := time.Unix(1e9, 0)
	remote := NewRemote(reading, 10*time.Second, 14*time.Second)
	for localOffset, expectedOffset := range map[time.Duration]time.Duration{
		-time.Hour: 6 * time.Second, 7 * time.Second: 7 * time.Second, time.Hour: 10 * time.Second,
	} {
		local := reading.Add(localOffset)
		assert.Equal(t, expectedOffset, remote.GetTime(20*time.Second, local).Sub(reading), localOffset)
		assert.Equal(t, local, Remote{}.GetTime(20*time.Second, local))
	}
}
