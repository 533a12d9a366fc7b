package bgp

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp/bfd"
)

func TestSimultaneousConnectionsConvergeOnOneSession(t *testing.T) {
	t.Parallel()
	for range 100 {
		first, second := startSpeaker(t, 64500, 1), startSpeaker(t, 64501, 2)
		_, firstSessions := addTestPeer(t, first, second, PeerConfig{})
		_, secondSessions := addTestPeer(t, second, first, PeerConfig{})
		var ends [2]*Session
		testutil.WaitUntil(t, testTimeout, "both ends use one connection", func() bool {
			for index, sessions := range []testHandler{firstSessions, secondSessions} {
				if len(sessions) > 0 {
					ends[index] = <-sessions
					discardMessages(ends[index])
				}
			}
			return ends[0] != nil && ends[1] != nil && ends[0].Err() == nil && ends[1].Err() == nil &&
				ends[0].connection.LocalAddr().String() == ends[1].connection.RemoteAddr().String()
		})
		first.Close()
		second.Close()
	}
}

func TestPeersAtOneAddressAreMatchedByOpen(t *testing.T) {
	t.Parallel()
	hub := startSpeaker(t, 64500, 1)
	remotes := []*Speaker{startSpeaker(t, 64501, 2), startSpeaker(t, 64501, 3), startSpeaker(t, 64500, 4)}
	var handlers []testHandler
	for _, remote := range remotes {
		_, handler := addTestPeer(t, hub, remote, PeerConfig{Passive: true, RouterID: remote.config.RouterID})
		handlers = append(handlers, handler)
	}
	for _, index := range []int{1, 2, 0} {
		addTestPeer(t, remotes[index], hub, PeerConfig{})
		session := testutil.ReceiveValue(t, testTimeout, handlers[index])
		if session.RemoteID != remotes[index].config.RouterID || session.Encoding.Internal != (index == 2) {
			t.Fatalf("peer %d has router ID %v and encoding %+v", index, session.RemoteID, session.Encoding)
		}
	}
	unknown, _ := addTestPeer(t, startSpeaker(t, 64999, 9), hub, PeerConfig{})
	waitForLastError(t, unknown, "NOTIFICATION 2/2")
}

func TestPassivePeerResolvesHostName(t *testing.T) {
	t.Parallel()
	first, second := startSpeaker(t, 64500, 1), startSpeaker(t, 64501, 2)
	peer, _ := addTestPeer(t, first, second, PeerConfig{Address: "localhost:0", Passive: true})
	addTestPeer(t, second, first, PeerConfig{})
	testutil.WaitUntil(t, testTimeout, "the session is established", func() bool { return peer.Status().State == StateEstablished })
}

func TestWrongASNAppearsInStatus(t *testing.T) {
	t.Parallel()
	raw := newRawPeer(t, PeerConfig{}, Capabilities{})
	raw.open.asn = 64999
	requireNotification(t, raw.dialSpeaker(t).exchangeOpens(), CodeOpen, subcodeBadPeerAS)
	waitForLastError(t, raw.peer, "64999, expected 64501")
}

func TestNewConnectionReplacesSessionOnlyWithGracefulRestart(t *testing.T) {
	t.Parallel()
	raw := newRawPeer(t, PeerConfig{}, fullCapabilities)
	_, previous := raw.establishSession(t)
	require.NoError(t, raw.dialSpeaker(t).exchangeOpens())
	require.NoError(t, previous.Err())
	raw.establishSession(t)
	if err := previous.Err(); err == nil || !AllowsGracefulRestart(err) {
		t.Fatalf("replaced session ended with %v", err)
	}

	raw = newRawPeer(t, PeerConfig{}, Capabilities{})
	_, previous = raw.establishSession(t)
	requireNotification(t, raw.dialSpeaker(t).exchangeOpens(), CodeCease, CeaseConnectionCollision)
	require.NoError(t, previous.Err())
}

func TestPeerCloseSendsCeaseAndSpeakerCloseDoesNot(t *testing.T) {
	t.Parallel()
	first, second := startSpeaker(t, 64500, 1), startSpeaker(t, 64501, 2)
	_, sessions := addTestPeer(t, first, second, PeerConfig{Passive: true})
	peer, remoteSessions := addTestPeer(t, second, first, PeerConfig{})
	testutil.ReceiveValue(t, testTimeout, remoteSessions)
	result := discardMessages(testutil.ReceiveValue(t, testTimeout, sessions))
	peer.Close()
	err := testutil.ReceiveValue(t, testTimeout, result)
	requireNotification(t, err, CodeCease, CeasePeerDeconfigured)
	if AllowsGracefulRestart(err) || peer.Status().State != StateIdle {
		t.Fatalf("after Peer.Close: error %v, status %+v", err, peer.Status())
	}

	addTestPeer(t, second, first, PeerConfig{})
	result = discardMessages(testutil.ReceiveValue(t, testTimeout, sessions))
	second.Close()
	if err := testutil.ReceiveValue(t, testTimeout, result); !AllowsGracefulRestart(err) {
		t.Fatalf("Speaker.Close ended the session with %v", err)
	}
}

func TestPendingConnectionsAreBounded(t *testing.T) {
	t.Parallel()
	raw := newRawPeer(t, PeerConfig{}, Capabilities{})
	admitted := raw.dialSpeaker(t)
	for range pendingConnectionsPerPeer - 1 {
		raw.dialSpeaker(t)
	}
	if raw.dialSpeaker(t).exchangeOpens() == nil {
		t.Fatal("a connection above the limit was accepted")
	}
	require.NoError(t, admitted.exchangeOpens())
}

func TestMD5PasswordMustMatch(t *testing.T) {
	t.Parallel()
	first, second := startSpeaker(t, 64500, 1), startSpeaker(t, 64501, 2)
	if err := setListenerPassword(first.listener, getHostAddress(first.Addr()), "probe"); errors.Is(err, syscall.ENOPROTOOPT) {
		t.Skip("the kernel does not support TCP-MD5")
	}
	_, sessions := addTestPeer(t, first, second, PeerConfig{Passive: true, MD5Password: "correct"})
	peer, _ := addTestPeer(t, second, first, PeerConfig{MD5Password: "incorrect"})
	waitForLastError(t, peer, "timeout")
	peer.Close()
	if len(sessions) > 0 {
		t.Fatal("a session was established with an incorrect password")
	}
	addTestPeer(t, second, first, PeerConfig{MD5Password: "correct"})
	testutil.ReceiveValue(t, testTimeout, sessions)
	if _, err := first.AddPeer(PeerConfig{Address: "127.0.0.1:0", ASN: 64502, Passive: true}, sessions); err == nil {
		t.Fatal("AddPeer accepted a second password for one address")
	}
}

func TestLocalAddressIsTheSourceAndTheRequiredDestination(t *testing.T) {
	t.Parallel()
	first, second := startSpeaker(t, 64500, 1), startSpeaker(t, 64501, 2)
	source := netip.MustParseAddr("127.0.0.9")
	_, sessions := addTestPeer(t, second, first, PeerConfig{Address: "127.0.0.9:1", Passive: true})
	addTestPeer(t, first, second, PeerConfig{LocalAddress: source})
	require.Equal(t, source, testutil.ReceiveValue(t, testTimeout, sessions).RemoteAddress)

	raw := newRawPeer(t, PeerConfig{LocalAddress: source}, Capabilities{})
	require.Error(t, raw.dialSpeaker(t).exchangeOpens())
	waitForLastError(t, raw.peer, "connected to 127.0.0.1, expected the local address 127.0.0.9")
}

func TestPassivePeerIsDialledAfterARestartUntilItsFirstSession(t *testing.T) {
	t.Parallel()
	restarted, expired, remote := startSpeaker(t, 64500, 1), startSpeaker(t, 64501, 2), startSpeaker(t, 64502, 3)
	addTestPeer(t, remote, restarted, PeerConfig{Passive: true})
	addTestPeer(t, remote, expired, PeerConfig{Passive: true})
	_, sessions := addTestPeer(t, restarted, remote, PeerConfig{Passive: true, RestartDeadline: time.Now().Add(time.Hour)})
	_, expiredSessions := addTestPeer(t, expired, remote, PeerConfig{Passive: true, RestartDeadline: time.Now().Add(-time.Second)})
	testutil.ReceiveValue(t, testTimeout, sessions).Close(nil)
	require.Never(t, func() bool { return len(sessions)+len(expiredSessions) > 0 }, 600*time.Millisecond, 10*time.Millisecond)
}

func TestPassivePeerIsNotDialledAgainAfterAnotherSpeakersOpen(t *testing.T) {
	t.Parallel()
	restarted, remote := startSpeaker(t, 64500, 1), startSpeaker(t, 64502, 3)
	addTestPeer(t, remote, restarted, PeerConfig{Passive: true})
	config := PeerConfig{Passive: true, RouterID: makeRouterID(4), RestartDeadline: time.Now().Add(time.Hour)}
	peer, _ := addTestPeer(t, restarted, remote, config)
	waitForLastError(t, peer, "peer router ID is")
	require.True(t, peer.isPassive())
}

func TestBFDOutlastsTheSessionsOfAClosedSpeaker(t *testing.T) {
	t.Parallel()
	var speakers [2]*Speaker
	for index := range byte(len(speakers)) {
		// BFD has a fixed port, so concurrent tests need different addresses.
		address := fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), 1+index)
		speaker, err := NewSpeaker(SpeakerConfig{ASN: 64500 + uint32(index), RouterID: makeRouterID(1 + index), Listen: address})
		require.NoError(t, err)
		t.Cleanup(speaker.Close)
		speakers[index] = speaker
	}
	config := PeerConfig{BFDInterval: 100 * time.Millisecond, BFDMultiplier: 255}
	addTestPeer(t, speakers[0], speakers[1], config)
	observer, _ := addTestPeer(t, speakers[1], speakers[0], config)
	isUp := func() bool { return observer.Status().BFDState == bfd.StateUp.String() }
	require.Eventually(t, isUp, testTimeout, time.Millisecond)
	closedAt := time.Now()
	go speakers[0].Close()
	require.Eventually(t, func() bool { return !isUp() }, testTimeout, time.Millisecond)
	require.GreaterOrEqual(t, time.Since(closedAt), bfd.ShutdownDelay)
}

func TestBFDFailureThatIsReadLateBelongsToThePeersRestart(t *testing.T) {
	t.Parallel()
	connection, session := newRawPeer(t, PeerConfig{HoldTime: time.Hour}, fullCapabilities).establishSession(t)
	monitor := bfdMonitor{peer: &Peer{session: session}}
	time.Sleep(time.Millisecond)
	failure := bfd.Change{LastUpAt: clock.Now()}
	require.False(t, monitor.isCausedByRestart(failure))

	require.NoError(t, connection.Close())
	require.Eventually(t, func() bool { return monitor.isCausedByRestart(failure) }, testTimeout, time.Millisecond, "before the reader's EOF")
	session.Close(errClosedByPeer)
	time.Sleep(2 * maxBFDShutdownLag)
	require.True(t, monitor.isCausedByRestart(failure))
	require.False(t, monitor.isCausedByRestart(bfd.Change{LastUpAt: clock.Now()}))
}

// acceptDial adds a peer of AS 64501 with config, and returns a function that answers the speaker's next connection with open.
func acceptDial(t *testing.T, config PeerConfig, handler Handler) func(open openMessage) *handshake {
	listener := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = listener.Close() })
	require.NoError(t, listener.SetDeadline(time.Now().Add(testTimeout)))
	config.Address, config.ASN, config.ConnectRetry = listener.Addr().String(), 64501, 10*time.Millisecond
	testutil.Must(startSpeaker(t, 64500, 1).AddPeer(config, handler))
	return func(open openMessage) *handshake {
		h := newHandshake(testutil.Must(listener.AcceptTCP()), false)
		h.local = open
		t.Cleanup(func() { h.closeConnection(nil) })
		require.NoError(t, h.exchangeOpens())
		return h
	}
}

func TestDialOfAPassivePeerSendsAnotherSpeakerNoNotification(t *testing.T) {
	t.Parallel()
	for _, isPassive := range []bool{false, true} {
		answerDial := acceptDial(t, PeerConfig{Passive: isPassive, RestartDeadline: time.Now().Add(time.Hour)}, testHandler(nil))
		err := answerDial(openMessage{asn: 64502, routerID: makeRouterID(2), fourByteASN: true}).readOpen()
		require.Error(t, err)
		require.Equal(t, isPassive, AllowsGracefulRestart(err), "the handshake ended with %v", err)
	}
}

func TestInboundOpenCancelsAnUnfinishedDial(t *testing.T) {
	t.Parallel()
	// One connection fills a backlog of 0, after which the kernel drops each SYN.
	listener := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = listener.Close() })
	require.NoError(t, testutil.Must(listener.SyscallConn()).Control(func(descriptor uintptr) {
		require.NoError(t, syscall.Listen(int(descriptor), 0))
	}))
	require.NoError(t, testutil.Must(net.Dial("tcp", listener.Addr().String())).Close())
	raw := &rawPeer{speaker: startSpeaker(t, 64500, 1), open: openMessage{asn: 64501, routerID: makeRouterID(2), fourByteASN: true}}
	raw.peer, raw.sessions = addTestPeer(t, raw.speaker, nil, PeerConfig{Address: listener.Addr().String(), ASN: 64501})
	testutil.WaitUntil(t, testTimeout, "the speaker dials", func() bool { return raw.peer.Status().State == StateConnect })
	raw.establishSession(t)
	require.NoError(t, testutil.Must(listener.Accept()).Close())
	require.NoError(t, listener.SetDeadline(time.Now().Add(1500*time.Millisecond))) // TCP repeats a SYN after 1 s.
	_, err := listener.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
