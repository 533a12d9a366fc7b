package bgp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

// startCollision returns a peer's ends of two connections: the speaker's, in OpenConfirm, and its own, which has the higher router ID.
func startCollision(t *testing.T) (raw *rawPeer, accepted, dialled *handshake) {
	listener := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = listener.Close() })
	raw = &rawPeer{speaker: startSpeaker(t, 64500, 1)}
	raw.open = openMessage{asn: 64501, routerID: makeRouterID(2), fourByteASN: true, capabilities: fullCapabilities}
	raw.peer, raw.sessions = addTestPeer(t, raw.speaker, nil, PeerConfig{Address: listener.Addr().String(), ASN: 64501})
	accepted = newHandshake(testutil.Must(listener.AcceptTCP()), false)
	t.Cleanup(func() { accepted.closeConnection(nil) })
	accepted.local = raw.open
	require.NoError(t, accepted.exchangeOpens())
	_, err := accepted.readBody(TypeKeepalive, subcodeUnexpectedInOpenConfirm)
	require.NoError(t, err)
	dialled = raw.dialSpeaker(t)
	testutil.Must(dialled.connection.Write(raw.open.appendMessage(nil)))
	return raw, accepted, dialled
}

func TestCollisionKeepsTheOutboundConnectionThatThePeerHasEstablished(t *testing.T) {
	t.Parallel()
	raw, accepted, dialled := startCollision(t)
	time.Sleep(collisionTimeout / 20) // The OPEN arrives before the KEEPALIVE.
	testutil.Must(accepted.connection.Write(AppendMessage(nil, TypeKeepalive, nil)))
	requireNotification(t, dialled.readOpen(), CodeCease, CeaseConnectionCollision)
	require.NoError(t, testutil.ReceiveValue(t, testTimeout, raw.sessions).Err())
}

func TestCollisionFollowsTheRouterIDIfTheOutboundConnectionIsNotConfirmed(t *testing.T) {
	t.Parallel()
	for _, isClosed := range []bool{true, false} {
		startedAt := time.Now()
		raw, accepted, dialled := startCollision(t)
		if isClosed {
			accepted.closeConnection(newCollisionError())
		}
		require.NoError(t, dialled.readOpen())
		if !isClosed {
			require.GreaterOrEqual(t, time.Since(startedAt), collisionTimeout)
		}
		require.NoError(t, dialled.exchangeKeepalives())
		require.NoError(t, testutil.ReceiveValue(t, testTimeout, raw.sessions).Err())
	}
}
