package bgp

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestWriteErrorDoesNotHideThePeersLastMessages(t *testing.T) {
	t.Parallel()
	connection, session := newRawPeer(t, PeerConfig{}, fullCapabilities).establishSession(t)
	cease := &Notification{Code: CodeCease, Subcode: CeaseAdministrativeShutdown}
	input := cease.AppendMessage(AppendWithdrawals(nil, makePrefixes(IPv4, 1)))
	testutil.Must(connection.Write(input))
	testutil.WaitUntil(t, testTimeout, "the input has arrived", func() bool { return session.getInputEnd() == uint64(len(input)) })
	require.NoError(t, connection.SetLinger(0))
	require.NoError(t, connection.Close())
	testutil.WaitUntil(t, testTimeout, "a write fails", func() bool { return session.Write(keepaliveMessage) != nil })

	messages, err := session.ReadMessages()
	require.NoError(t, err)
	require.Len(t, messages, 1)
	_, err = session.ReadMessages()
	requireNotification(t, err, CodeCease, CeaseAdministrativeShutdown)
}

func TestResetWithoutANotificationEndsTheSessionGracefully(t *testing.T) {
	t.Parallel()
	connection, session := newRawPeer(t, PeerConfig{}, fullCapabilities).establishSession(t)
	require.NoError(t, connection.SetLinger(0))
	require.NoError(t, connection.Close())
	testutil.WaitUntil(t, testTimeout, "a write fails", func() bool { return session.Write(keepaliveMessage) != nil })
	require.True(t, IsConnectionLoss(testutil.ReceiveValue(t, testTimeout, discardMessages(session))))
}

func TestCloseInterruptsABlockedWriteAndStillCompletesItsMessages(t *testing.T) {
	t.Parallel()
	connection, session := newRawPeer(t, PeerConfig{}, fullCapabilities).establishSession(t)
	output := bytes.Repeat(AppendWithdrawals(nil, makePrefixes(IPv4, 1000)), 4000)
	result := make(chan error, 1)
	go func() { result <- session.Write(output) }()
	testutil.Must(connection.Read(make([]byte, 1)))
	cease := &Notification{Code: CodeCease, Subcode: CeaseBFDDown}
	session.Close(cease)
	requireNotification(t, testutil.ReceiveValue(t, testTimeout, result), CodeCease, CeaseBFDDown)
	received := testutil.Must(io.ReadAll(connection))
	require.True(t, bytes.Equal(cease.AppendMessage(output)[1:], received))
}

func TestStalledPeerGetsTheCeaseAfterItsRemoval(t *testing.T) {
	t.Parallel()
	raw := newRawPeer(t, PeerConfig{}, fullCapabilities)
	connection, session := raw.establishSession(t)
	output := bytes.Repeat(AppendWithdrawals(nil, makePrefixes(IPv4, 1000)), 4000)
	go func() { _ = session.Write(output) }()
	testutil.Must(connection.Read(make([]byte, 1)))
	raw.peer.Close() // It returns after notificationTimeout.
	time.Sleep(notificationTimeout)
	testutil.Must(connection.Write(keepaliveMessage))
	received := testutil.Must(io.ReadAll(connection))
	require.True(t, bytes.Equal(findOutgoingNotification(session.Err()).AppendMessage(output)[1:], received))
}

func TestUnreadCeaseKeepsTheConnectionOnlyUntilALimit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sendHoldTime time.Duration
		reachLimit   func(*testing.T, *rawPeer)
	}{
		"send hold time": {time.Second, func(*testing.T, *rawPeer) {}},
		"next session":   {time.Hour, func(t *testing.T, raw *rawPeer) { raw.establishSession(t) }},
		"speaker closed": {time.Hour, func(_ *testing.T, raw *rawPeer) { raw.speaker.Close() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			raw := newRawPeer(t, PeerConfig{SendHoldTime: test.sendHoldTime}, fullCapabilities)
			_, session := raw.establishSession(t)
			session.Close(&Notification{Code: CodeCease, Subcode: CeaseAdministrativeShutdown})
			test.reachLimit(t, raw)
			testutil.WaitUntil(t, testTimeout, "the socket is closed", func() bool { return session.socket.Control(func(uintptr) {}) != nil })
		})
	}
}

func TestFailureAfterAConnectionLossReplacesTheCloseReason(t *testing.T) {
	t.Parallel()
	raw := newRawPeer(t, PeerConfig{}, fullCapabilities)
	_, session := raw.establishSession(t)
	session.Close(errors.New("connection lost"))
	session.CloseWithoutRestart(&Notification{Code: CodeCease, Subcode: CeaseBFDDown})
	session.CloseWithoutRestart(&Notification{Code: CodeCease, Subcode: CeaseMaximumPrefixes})
	requireNotification(t, session.Err(), CodeCease, CeaseBFDDown)
}
