package bgp

import (
	"testing"
	"time"
)

func TestRoundTripTimeIsKnownOnceEstablished(t *testing.T) {
	active, passive := connectSessions(t, PeerConfig{})
	for _, session := range []*Session{active, passive} {
		if actual := session.GetRoundTripTime(); actual <= 0 || actual > time.Minute {
			t.Errorf("GetRoundTripTime() = %v, expected a positive time below one minute", actual)
		}
	}
}
