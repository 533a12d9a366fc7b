package bgp

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

const testTimeout = 60 * time.Second

var (
	bothFamilies     = [FamilyCount]bool{true, true}
	fullCapabilities = Capabilities{
		Families: bothFamilies, BGPsecSend: bothFamilies, BGPsecReceive: bothFamilies, Markers: true,
		Features:        FeatureExportClass | FeatureMissingKeys,
		GracefulRestart: true, RestartTime: 120 * time.Second, RestartFamilies: bothFamilies,
	}
)

// testHandler passes each session to the test and keeps it open.
type testHandler chan *Session

func (testHandler) LocalCapabilities() Capabilities { return fullCapabilities }

func (h testHandler) Serve(session *Session) error {
	h <- session
	<-session.Done()
	return nil
}

func requireBlocked(t *testing.T, wait func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := wait(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("wait returned %v, expected it to block", err)
	}
}

func requireNotification(t *testing.T, err error, code, subcode uint8) {
	t.Helper()
	if actual, ok := errors.AsType[*Notification](err); !ok || actual.Code != code || actual.Subcode != subcode {
		t.Fatalf("error is %v, expected NOTIFICATION %d/%d", err, code, subcode)
	}
}

func makeRouterID(index byte) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, index}) }

func startSpeaker(t *testing.T, asn uint32, index byte) *Speaker {
	t.Helper()
	speaker, err := NewSpeaker(SpeakerConfig{ASN: asn, RouterID: makeRouterID(index), Listen: "127.0.0.1:0"})
	require.NoError(t, err)
	t.Cleanup(speaker.Close)
	return speaker
}

// addTestPeer configures remote as a peer of local.
func addTestPeer(t *testing.T, local, remote *Speaker, config PeerConfig) (*Peer, testHandler) {
	t.Helper()
	if config.Address == "" {
		config.Address = remote.Addr().String()
	}
	if config.ASN == 0 {
		config.ASN = remote.config.ASN
	}
	config.ConnectRetry = 200 * time.Millisecond
	handler := make(testHandler, 64)
	peer, err := local.AddPeer(config, handler)
	require.NoError(t, err)
	return peer, handler
}

func connectSessions(t *testing.T, config PeerConfig) (active, passive *Session) {
	t.Helper()
	first, second := startSpeaker(t, 64500, 1), startSpeaker(t, 4200000000, 2)
	passiveConfig := config
	passiveConfig.Passive = true
	_, passiveSessions := addTestPeer(t, second, first, passiveConfig)
	_, activeSessions := addTestPeer(t, first, second, config)
	return testutil.ReceiveValue(t, testTimeout, activeSessions), testutil.ReceiveValue(t, testTimeout, passiveSessions)
}

// rawPeer drives the remote end of a speaker's sessions byte by byte.
type rawPeer struct {
	speaker  *Speaker
	peer     *Peer
	sessions testHandler
	open     openMessage
}

func newRawPeer(t *testing.T, config PeerConfig, capabilities Capabilities) *rawPeer {
	t.Helper()
	config.Address = "127.0.0.1:0"
	config.ASN = 64501
	config.Passive = true
	raw := &rawPeer{speaker: startSpeaker(t, 64500, 1)}
	raw.open = openMessage{asn: 64501, routerID: makeRouterID(2), holdTime: config.HoldTime, fourByteASN: true, capabilities: capabilities}
	raw.peer, raw.sessions = addTestPeer(t, raw.speaker, nil, config)
	return raw
}

func (r *rawPeer) dialSpeaker(t *testing.T) *handshake {
	t.Helper()
	connection, err := net.DialTCP("tcp", nil, r.speaker.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	h := newHandshake(connection, false)
	h.local = r.open
	t.Cleanup(func() { h.closeConnection(nil) })
	return h
}

func (r *rawPeer) establishSession(t *testing.T) (*net.TCPConn, *Session) {
	t.Helper()
	h := r.dialSpeaker(t)
	require.NoError(t, h.exchangeOpens())
	require.NoError(t, h.exchangeKeepalives())
	return h.connection.(*net.TCPConn), testutil.ReceiveValue(t, testTimeout, r.sessions)
}

// discardMessages reads session in the background and returns its close reason.
func discardMessages(session *Session) <-chan error {
	result := make(chan error, 1)
	go func() {
		for {
			if _, err := session.ReadMessages(); err != nil {
				result <- err
				return
			}
		}
	}()
	return result
}

func makePrefixes(family Family, count int) []Prefix {
	prefixes := make([]Prefix, count)
	for index := range prefixes {
		prefixes[index] = Prefix{High: uint64(index+1) << 40, Bits: 24 + 24*uint8(family), Family: family}
	}
	return prefixes
}

func TestSessionDeliversLargeStreamInOrder(t *testing.T) {
	t.Parallel()
	sender, receiver := connectSessions(t, PeerConfig{HoldTime: 90 * time.Second})
	if receiver.Remote != fullCapabilities || receiver.Encoding != (Encoding{FourByteASN: true, BGPsec: bothFamilies, KeyCommunities: true}) ||
		receiver.RemoteID != makeRouterID(1) {
		t.Fatalf("negotiated %+v and %+v with %v", receiver.Remote, receiver.Encoding, receiver.RemoteID)
	}
	discardMessages(sender)
	prefixes := makePrefixes(IPv4, 1_000_000)
	go func() {
		for start := 0; start < len(prefixes); start += 10_000 {
			_ = sender.WriteMarked(AppendWithdrawals(nil, prefixes[start:start+10_000]))
		}
	}()
	var update Update
	for index := 0; index < len(prefixes); {
		messages, err := receiver.ReadMessages()
		require.NoError(t, err)
		for _, message := range messages {
			require.NoError(t, ParseUpdate(message.Body, receiver.Encoding, &update))
			for _, actual := range update.Withdrawn {
				if actual != prefixes[index] {
					t.Fatalf("prefix %d is %v, expected %v", index, actual, prefixes[index])
				}
				index++
			}
		}
	}
	discardMessages(receiver)
	testutil.WaitUntil(t, testTimeout, "all markers are acknowledged", func() bool { return sender.UnacknowledgedMarkers() == 0 })
}

func TestConsumptionIsReportedOnlyAfterProcessing(t *testing.T) {
	t.Parallel()
	sender, receiver := connectSessions(t, PeerConfig{})
	discardMessages(sender)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, sender.WaitOutputConsumed(expired))
	require.NoError(t, receiver.WaitInputConsumed(expired))

	require.NoError(t, sender.Write(AppendEndOfRIB(nil, IPv4)))
	requireBlocked(t, sender.WaitOutputConsumed)
	testutil.WaitUntil(t, testTimeout, "the marker is sent", func() bool {
		return sender.UnacknowledgedMarkers() == 1 && receiver.getInputEnd() > 0
	})
	requireBlocked(t, receiver.WaitInputConsumed)
	if messages, err := receiver.ReadMessages(); err != nil || len(messages) != 1 {
		t.Fatalf("read %v, %v; expected one UPDATE", messages, err)
	}
	requireBlocked(t, sender.WaitOutputConsumed)
	requireBlocked(t, receiver.WaitInputConsumed)

	discardMessages(receiver)
	testutil.ReceiveValue(t, testTimeout, sender.Acknowledged())
	require.NoError(t, sender.WaitOutputConsumed(expired))
	require.NoError(t, receiver.WaitInputConsumed(expired))
}

func TestWaitsReturnWhenSessionCloses(t *testing.T) {
	t.Parallel()
	sender, receiver := connectSessions(t, PeerConfig{})
	require.NoError(t, sender.WriteMarked(AppendEndOfRIB(nil, IPv4)))
	time.AfterFunc(50*time.Millisecond, func() { sender.Close(nil); receiver.Close(nil) })
	require.NoError(t, sender.WaitOutputConsumed(t.Context()))
	require.NoError(t, receiver.WaitInputConsumed(t.Context()))
	if sender.Err() == nil {
		t.Fatal("WaitOutputConsumed returned before the session closed")
	}
}

func TestStandardPeerReceivesNoMarkers(t *testing.T) {
	t.Parallel()
	connection, session := newRawPeer(t, PeerConfig{}, Capabilities{}).establishSession(t)
	stream := AppendWithdrawals(nil, makePrefixes(IPv4, 1_000_000))
	written := make(chan error, 1)
	go func() { written <- session.WriteMarked(stream) }()
	_, err := io.CopyN(io.Discard, connection, 1)
	require.NoError(t, err)
	requireBlocked(t, session.WaitOutputConsumed)
	_, err = io.CopyN(io.Discard, connection, int64(len(stream)-1))
	require.NoError(t, err)
	require.NoError(t, testutil.ReceiveValue(t, testTimeout, written))
	require.NoError(t, session.WaitOutputConsumed(t.Context()))
	session.Close(nil)
	if extra, _ := io.ReadAll(connection); len(extra) > 0 || session.UnacknowledgedMarkers() != 0 {
		t.Fatalf("standard peer received %x after the data", extra)
	}
}

func TestReaderDoesNotBlockOnAcknowledgements(t *testing.T) {
	t.Parallel()
	const markerCount = 200_000
	connection, session := newRawPeer(t, PeerConfig{}, fullCapabilities).establishSession(t)
	var markers []byte
	for range markerCount {
		markers = appendMarkerMessage(markers, safiMarker)
	}
	go func() { _, _ = connection.Write(AppendEndOfRIB(markers, IPv4)) }()
	// The peer reads nothing until the session has consumed all of its input.
	_, err := session.ReadMessages()
	require.NoError(t, err)
	discardMessages(session)
	for range markerCount {
		if message, err := ReadMessage(connection); err != nil || message.Body[3] != safiAcknowledgement {
			t.Fatalf("read %v, %v; expected an acknowledgement", message, err)
		}
	}
}

func TestHoldTimerExpiresForSilentPeer(t *testing.T) {
	t.Parallel()
	start := time.Now()
	connection, session := newRawPeer(t, PeerConfig{HoldTime: minHoldTime}, Capabilities{}).establishSession(t)
	requireNotification(t, testutil.ReceiveValue(t, testTimeout, discardMessages(session)), CodeHoldTimerExpired, 0)
	if elapsed := time.Since(start); elapsed < minHoldTime {
		t.Fatalf("hold timer expired after %v", elapsed)
	}
	for {
		message, err := ReadMessage(connection)
		require.NoError(t, err)
		if message.Type != TypeKeepalive {
			requireNotification(t, parseNotification(message.Body), CodeHoldTimerExpired, 0)
			return
		}
	}
}

func TestSessionOfAStalledProcessEndsByItsHoldTimer(t *testing.T) {
	for name, resume := range map[string]func(*Session){
		"replaced": func(session *Session) { session.Close(errSessionReplaced) },
		"write":    func(session *Session) { _ = session.Write(keepaliveMessage) },
		"query":    func(session *Session) { session.HasHoldTimerExpired() },
	} {
		t.Run(name, func(t *testing.T) {
			_, session := newRawPeer(t, PeerConfig{HoldTime: time.Hour}, fullCapabilities).establishSession(t)
			require.False(t, session.HasHoldTimerExpired())
			session.activeAt.Add(-int64(time.Hour))
			resume(session)
			requireNotification(t, session.Err(), CodeHoldTimerExpired, 0)
			require.False(t, AllowsGracefulRestart(session.Err()))
		})
	}
}

func TestHoldTimerIgnoresBusyReader(t *testing.T) {
	t.Parallel()
	sender, receiver := connectSessions(t, PeerConfig{HoldTime: minHoldTime})
	time.AfterFunc(minHoldTime+time.Second, func() { _ = sender.Write(AppendEndOfRIB(nil, IPv4)) })
	time.Sleep(minHoldTime + 500*time.Millisecond)
	_, err := receiver.ReadMessages()
	require.NoError(t, err)
}

func TestHoldTimerWaitsForAPeerThatWasPausedWithTheProcess(t *testing.T) {
	t.Parallel()
	const holdTime = time.Hour
	connection, session := newRawPeer(t, PeerConfig{HoldTime: holdTime}, Capabilities{}).establishSession(t)
	require.Equal(t, holdTime, session.HoldTime)
	session.input.lastMessageAt = time.Now().Add(-holdTime - 10*time.Minute)
	session.setHoldDeadline()
	time.AfterFunc(100*time.Millisecond, func() { _, _ = connection.Write(AppendEndOfRIB(nil, IPv4)) })
	_, err := session.ReadMessages()
	require.NoError(t, err)
}

func TestPeerThatNeverReadsIsClosed(t *testing.T) {
	t.Parallel()
	const sendHoldTime = time.Second
	stream := AppendWithdrawals(nil, makePrefixes(IPv4, 10_000))
	fillWindow := func(session *Session) {
		for err := error(nil); err == nil; {
			err = session.Write(stream)
		}
	}
	for name, test := range map[string]struct {
		holdTime time.Duration
		write    func(*Session)
	}{
		"zero window":           {9 * time.Second, fillWindow},
		"hold time 0":           {0, fillWindow},
		"unacknowledged marker": {9 * time.Second, func(session *Session) { _ = session.WriteMarked(AppendEndOfRIB(nil, IPv4)) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			raw := newRawPeer(t, PeerConfig{HoldTime: test.holdTime, SendHoldTime: sendHoldTime}, fullCapabilities)
			connection, session := raw.establishSession(t)
			go func() {
				for err := error(nil); err == nil; time.Sleep(200 * time.Millisecond) {
					_, err = connection.Write(keepaliveMessage)
				}
			}()
			start := time.Now()
			go test.write(session)
			requireNotification(t, testutil.ReceiveValue(t, testTimeout, discardMessages(session)), CodeSendHoldTimerExpired, 0)
			if elapsed := time.Since(start); elapsed < sendHoldTime {
				t.Fatalf("send hold timer expired after %v", elapsed)
			}
		})
	}
}

func TestIdleSessionWithHoldTimeZeroStaysOpen(t *testing.T) {
	t.Parallel()
	sender, receiver := connectSessions(t, PeerConfig{SendHoldTime: time.Second})
	discardMessages(sender)
	for range 2 {
		require.NoError(t, sender.Write(AppendEndOfRIB(nil, IPv4)))
		_, err := receiver.ReadMessages()
		require.NoError(t, err)
		time.Sleep(1500 * time.Millisecond)
	}
	require.NoError(t, sender.Err())
}

func TestMessagesBeforeHeaderErrorAreDelivered(t *testing.T) {
	t.Parallel()
	connection, session := newRawPeer(t, PeerConfig{}, Capabilities{}).establishSession(t)
	_, err := connection.Write(append(AppendEndOfRIB(nil, IPv6), make([]byte, HeaderLength)...))
	require.NoError(t, err)
	if messages, err := session.ReadMessages(); err != nil || len(messages) != 1 {
		t.Fatalf("read %v, %v; expected one UPDATE", messages, err)
	}
	_, err = session.ReadMessages()
	requireNotification(t, err, CodeHeader, subcodeNotSynchronized)
}
