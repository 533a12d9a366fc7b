package bgp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

// runRefusingPeer answers the OPENs of a speaker with remote, or with a NOTIFICATION while isRefused
// is true for them. It returns the session that results.
func runRefusingPeer(t *testing.T, isPassive bool, subcode uint8, remote Capabilities, isRefused func(Capabilities) bool) *Session {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	raw := &rawPeer{speaker: startSpeaker(t, 64500, 1)}
	raw.open = openMessage{asn: 64501, routerID: makeRouterID(2), fourByteASN: true, capabilities: remote}
	config := PeerConfig{Address: listener.Addr().String(), ASN: 64501, Passive: isPassive, Role: RolePeer}
	peer, sessions := addTestPeer(t, raw.speaker, nil, config)
	for range 8 {
		var h *handshake
		if isPassive {
			h = raw.dialSpeaker(t)
			require.NoError(t, h.exchangeOpens())
		} else {
			h = newHandshake(testutil.Must(listener.AcceptTCP()), true)
			h.local = raw.open
			t.Cleanup(func() { h.closeConnection(nil) })
			require.NoError(t, h.readOpen())
		}
		if isRefused(h.remote.capabilities) {
			h.closeConnection(newNotification(CodeOpen, subcode, ""))
			if isPassive {
				waitForStatus(t, peer, func(status PeerStatus) bool { return status.State != StateOpenConfirm })
			}
		} else if h.exchangeKeepalives() == nil {
			return testutil.ReceiveValue(t, testTimeout, sessions)
		}
	}
	require.FailNow(t, "no session was established in 8 attempts")
	return nil
}

func TestRefusedExperimentalCapabilityIsOmittedAndOthersAreKept(t *testing.T) {
	t.Parallel()
	expected := fullCapabilities
	expected.Markers = false
	expected.Features = 0
	expected.Role = RolePeer
	for _, isPassive := range []bool{false, true} {
		for _, subcode := range []uint8{OpenUnsupportedCapability, subcodeUnsupportedParameter} {
			session := runRefusingPeer(t, isPassive, subcode, Capabilities{Families: bothFamilies}, func(offered Capabilities) bool {
				return offered.Markers || offered.Features != 0
			})
			require.Equal(t, expected, session.Local)
		}
	}
}

func TestPeerThatRefusesEveryUnknownCapabilityIsOfferedItsOwn(t *testing.T) {
	t.Parallel()
	for _, isPassive := range []bool{false, true} {
		remote := Capabilities{Families: [FamilyCount]bool{IPv4: true}, GracefulRestart: true}
		session := runRefusingPeer(t, isPassive, OpenUnsupportedCapability, remote, func(offered Capabilities) bool {
			return offered.Markers || offered.Role != RoleNone || offered.BGPsecSend[IPv4]
		})
		require.Equal(t, remote.Families, session.Local.Families)
		require.True(t, session.Local.GracefulRestart)
	}
}

func TestTemporaryRefusalLosesNoCapability(t *testing.T) {
	t.Parallel()
	for expectedRefusals := 1; expectedRefusals <= 3; expectedRefusals++ {
		refusalCount := 0
		session := runRefusingPeer(t, false, OpenUnsupportedCapability, fullCapabilities, func(Capabilities) bool {
			refusalCount++
			return refusalCount <= expectedRefusals
		})
		require.Equal(t, fullCapabilities.Features, session.Features)
		require.Equal(t, bothFamilies, session.Encoding.BGPsec)
	}
}
