package bgp

import (
	"bytes"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
)

// offeringHandler is a testHandler with other capabilities.
type offeringHandler struct {
	testHandler
	capabilities Capabilities
}

func (h offeringHandler) LocalCapabilities() Capabilities { return h.capabilities }

func connectWithCapabilities(t *testing.T, capabilities [2]Capabilities) (first, second *Session) {
	t.Helper()
	speakers := [2]*Speaker{startSpeaker(t, 64500, 1), startSpeaker(t, 64501, 2)}
	handlers := [2]testHandler{}
	for index, speaker := range speakers {
		handlers[index] = make(testHandler, 64)
		remote := speakers[1-index]
		config := PeerConfig{Address: remote.Addr().String(), ASN: remote.config.ASN, Passive: index == 0}
		_, err := speaker.AddPeer(config, offeringHandler{handlers[index], capabilities[index]})
		require.NoError(t, err)
	}
	return testutil.ReceiveValue(t, testTimeout, handlers[0]), testutil.ReceiveValue(t, testTimeout, handlers[1])
}

func waitForStatus(t *testing.T, peer *Peer, isExpected func(PeerStatus) bool) {
	t.Helper()
	testutil.WaitUntil(t, testTimeout, "the peer's status changes", func() bool { return isExpected(peer.Status()) })
}

func waitForLastError(t *testing.T, peer *Peer, expected string) {
	t.Helper()
	waitForStatus(t, peer, func(status PeerStatus) bool { return strings.Contains(status.LastError, expected) })
}

func TestExtendedAndExtensionMessagesArriveInOrder(t *testing.T) {
	sender, receiver := connectWithCapabilities(t, [2]Capabilities{
		{ExtendedMessage: true, Features: FeatureCompactResign | FeatureMissingKeys},
		{ExtendedMessage: true, Features: FeatureCompactResign | 1<<31},
	})
	require.Equal(t, FeatureCompactResign, sender.Features)
	var stream []byte
	var expected, actual []Message
	for _, length := range []int{4, maxBodyLength, maxBodyLength + 1, sender.Encoding.GetMaxExtensionLength()} {
		body := bytes.Repeat([]byte{byte(length)}, length)
		stream = AppendExtension(AppendMessage(stream, TypeUpdate, body), SubtypeCompactResign+1, body)
		expected = append(expected, Message{Type: TypeUpdate, Body: body},
			Message{Type: TypeExtension, Subtype: SubtypeCompactResign + 1, Body: body})
	}
	go func() {
		// The pauses make the receiver block in the middle of long messages.
		for segment := range slices.Chunk(stream, 2048) {
			_, _ = sender.connection.Write(segment)
			time.Sleep(time.Millisecond)
		}
	}()
	for len(actual) < len(expected) {
		messages, err := receiver.ReadMessages()
		require.NoError(t, err)
		for _, message := range messages {
			message.Body = bytes.Clone(message.Body)
			actual = append(actual, message)
		}
	}
	require.Equal(t, expected, actual)
}

func TestExtendedMessageIsRefusedUnlessOffered(t *testing.T) {
	sender, receiver := connectWithCapabilities(t, [2]Capabilities{{ExtendedMessage: true}, {}})
	require.Equal(t, MaxMessageLength, sender.Encoding.GetMaxMessageLength())
	require.NoError(t, sender.Write(AppendMessage(nil, TypeUpdate, make([]byte, maxBodyLength+1))))
	_, err := receiver.ReadMessages()
	requireNotification(t, err, CodeHeader, subcodeBadLength)
}

func TestOnlyMatchingRolesAreAccepted(t *testing.T) {
	for _, test := range []struct {
		config       PeerConfig
		capabilities string
		isAccepted   bool
	}{
		{PeerConfig{Role: RoleProvider}, "090103", true},
		{PeerConfig{Role: RoleCustomer}, "090100", true},
		{PeerConfig{Role: RoleRouteServerClient}, "090101", true},
		{PeerConfig{Role: RoleRouteServer}, "090102", true},
		{PeerConfig{Role: RolePeer}, "090104 090104", true},
		{PeerConfig{Role: RolePeer}, "", true},
		{PeerConfig{}, "090100", true},
		{PeerConfig{Role: RolePeer, RequireRole: true}, "", false},
		{PeerConfig{Role: RolePeer}, "090104 090100 090104", false},
		{PeerConfig{Role: RolePeer}, "0901ff", false},
		{PeerConfig{Role: RoleProvider}, "090100", false},
	} {
		raw := newRawPeer(t, test.config, Capabilities{})
		capabilities := decodeHex(t, test.capabilities)
		h := raw.dialSpeaker(t)
		body := append(decodeHex(t, "04 fbf5 0000 c0000202"), byte(2+len(capabilities)), parameterCapabilities, byte(len(capabilities)))
		_, err := h.connection.Write(AppendMessage(nil, TypeOpen, append(body, capabilities...)))
		require.NoError(t, err)
		if test.isAccepted {
			require.NoError(t, h.readOpen(), test)
			require.Equal(t, test.config.Role, h.remote.capabilities.Role)
		} else {
			requireNotification(t, h.readOpen(), CodeOpen, subcodeRoleMismatch)
		}
	}
}

func TestShutdownLastsUntilEnableAndItsTextIsLogged(t *testing.T) {
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	second, err := NewSpeaker(SpeakerConfig{ASN: 64501, RouterID: makeRouterID(2), Listen: "127.0.0.1:0", Logger: logger})
	require.NoError(t, err)
	t.Cleanup(second.Close)
	first := startSpeaker(t, 64500, 1)
	peer, _ := addTestPeer(t, first, second, PeerConfig{Passive: true, IsShutDown: true, ShutdownText: "not yet"})
	remotePeer, remoteSessions := addTestPeer(t, second, first, PeerConfig{Name: "umea-1"})
	waitForLastError(t, remotePeer, `administrative shutdown): "not yet"`)
	receiveCloseReason := func(endSession func(string) error, text string) error {
		session := testutil.ReceiveValue(t, testTimeout, remoteSessions)
		waitForStatus(t, peer, func(status PeerStatus) bool { return status.State == StateEstablished })
		require.Error(t, endSession(strings.Repeat("å", 128)))
		require.Error(t, endSession("\xff"))
		require.NoError(t, endSession(text))
		return testutil.ReceiveValue(t, testTimeout, discardMessages(session))
	}

	peer.Enable()
	require.ErrorContains(t, receiveCloseReason(peer.Reset, "å\n\u202e"), `administrative reset): "å\n\u202e"`)
	require.ErrorContains(t, receiveCloseReason(peer.Shutdown, "change 4711"), `administrative shutdown): "change 4711"`)
	require.NoError(t, peer.Shutdown("still closed"))
	require.NoError(t, peer.Reset(""))
	require.True(t, peer.Status().IsShutDown)
	require.Equal(t, StateIdle, peer.Status().State)
	waitForLastError(t, remotePeer, "still closed")
	require.Contains(t, remotePeer.Status().LastSessionError, "change 4711")
	require.Empty(t, remoteSessions)
	second.Close()
	require.Regexp(t, `WARN msg="BGP session lost" peer=umea-1 .*change 4711`, log.String())
}

func TestMalformedShutdownTextIsNotPrintedRaw(t *testing.T) {
	require.Equal(t, "received NOTIFICATION 6/2 (cease, administrative shutdown)", parseNotification([]byte{6, 2, 9, 'a'}).Error())
	require.Contains(t, parseNotification([]byte{6, 2, 1, 0xff}).Error(), `"\xff"`)
}

func TestGTSMRefusesAPeerThatSendsWithTheDefaultTTL(t *testing.T) {
	active, passive := connectSessions(t, PeerConfig{GTSMHops: 1})
	for _, session := range []*Session{active, passive} {
		require.NoError(t, controlSocket(session.socket, func(descriptor int) error {
			minTTL, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MINTTL)
			require.Equal(t, 255, minTTL)
			return err
		}))
	}
	raw := newRawPeer(t, PeerConfig{GTSMHops: 2}, Capabilities{})
	require.Error(t, raw.dialSpeaker(t).exchangeOpens())
	waitForLastError(t, raw.peer, "GTSM requires at least 254")
}

func TestLinkLocalPeerConnectsOnlyThroughItsInterface(t *testing.T) {
	for host, expected := range map[string]bool{
		"fe80::1%lo": true, "fe80::1%1": true, "fe80::1": true, "fe80::1%eth7": false, "fe80::1%2": false,
	} {
		require.Equal(t, expected, (&Peer{host: host, speaker: &Speaker{}}).checkEndpoint(netip.Addr{}, 1) == nil, host)
	}
}
