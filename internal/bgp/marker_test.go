package bgp

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

// A drain gate would open early if a barrier passed input that is still in verification.
func TestBarriersWaitForEveryEarlierDeferral(t *testing.T) {
	t.Parallel()
	sender, receiver := connectSessions(t, PeerConfig{})
	discardMessages(sender)
	for _, isDeferred := range []bool{true, true, false} {
		require.NoError(t, sender.WriteMarked(AppendEndOfRIB(nil, IPv4)))
		require.Len(t, testutil.Must(receiver.ReadMessages()), 1)
		if isDeferred {
			receiver.BeginDeferral()
		}
	}
	discardMessages(receiver)
	for _, expectedCount := range []int{3, 2} {
		requireBlocked(t, receiver.WaitInputConsumed)
		requireBlocked(t, sender.WaitOutputConsumed)
		require.GreaterOrEqual(t, sender.UnacknowledgedMarkers(), expectedCount)
		receiver.EndDeferral()
	}
	require.NoError(t, receiver.WaitInputConsumed(t.Context()))
	require.NoError(t, sender.WaitOutputConsumed(t.Context()))
}

func TestEarlyAcknowledgementCountsForNoLaterMarker(t *testing.T) {
	t.Parallel()
	connection, session := newRawPeer(t, PeerConfig{}, fullCapabilities).establishSession(t)
	testutil.Must(connection.Write(AppendEndOfRIB(bytes.Repeat(appendMarkerMessage(nil, safiAcknowledgement), 100), IPv4)))
	testutil.Must(session.ReadMessages())
	freeWindow := session.GetFreeWindow()
	require.NoError(t, session.WriteMarked(AppendEndOfRIB(nil, IPv4)))
	requireBlocked(t, session.WaitOutputConsumed)
	require.Equal(t, freeWindow-1, session.GetFreeWindow())
}

func TestProbeOfAnIdleSessionWaitsForThePeer(t *testing.T) {
	t.Parallel()
	sender, receiver := connectSessions(t, PeerConfig{})
	discardMessages(sender)
	require.NoError(t, sender.WaitOutputConsumed(t.Context()))
	requireBlocked(t, sender.ProbePeer)
	discardMessages(receiver)
	require.NoError(t, sender.ProbePeer(t.Context()))
}

func TestProbesOfAStandardPeerSendOneKeepaliveASecond(t *testing.T) {
	t.Parallel()
	connection, session := newRawPeer(t, PeerConfig{HoldTime: time.Minute}, Capabilities{}).establishSession(t)
	time.Sleep(minKeepaliveInterval)
	start := time.Now()
	for range 3 {
		require.NoError(t, session.ProbePeer(t.Context()))
	}
	maxCount := 1 + int(time.Since(start)/minKeepaliveInterval)
	session.Close(nil)
	received, _ := io.ReadAll(connection)
	count := bytes.Count(received, AppendMessage(nil, TypeKeepalive, nil))
	require.True(t, count >= 1 && count <= maxCount, "the peer received %d keepalives, expected 1 to %d", count, maxCount)
}

// FuzzDeliveryWindow checks that no timing of a peer's acknowledgements closes the window or lifts its limit.
// Each four bytes are an event: its kind, and the logarithms of its delay and of TCP's round-trip times.
func FuzzDeliveryWindow(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 0, 20, 0, 0, 1, 40, 10, 40})
	f.Fuzz(func(t *testing.T, events []byte) {
		decodeDuration := func(exponent byte) time.Duration { return 1<<(exponent%44) - 1 }
		window := newDeliveryWindow(0, targetQueueDelay)
		now := time.Unix(0, 0)
		markerCount := 0
		for event := range slices.Chunk(events[:len(events)&^3], 4) {
			now = now.Add(decodeDuration(event[1]))
			if event[0]%2 == 0 {
				window.recordWrite(now)
				markerCount++
			} else {
				require.Equal(t, markerCount > 0, window.recordAcknowledgement(now, roundTripTimes{decodeDuration(event[2]), decodeDuration(event[3])}))
				markerCount = max(markerCount-1, 0)
			}
			require.True(t, window.getSize() >= minWindow && window.getSize() <= MaxWindow, "size = %v", window.size)
		}
	})
}
