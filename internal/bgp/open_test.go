package bgp

import (
	"bytes"
	"testing"
	"time"

	gobgp "github.com/osrg/gobgp/v3/pkg/packet/bgp"

	"github.com/stretchr/testify/require"
)

var fullOpen = openMessage{
	asn: 4200000000, holdTime: 90 * time.Second, routerID: makeRouterID(1), fourByteASN: true, capabilities: fullCapabilities,
	hasRouteRefresh: true,
}

func TestOpenAgreesWithGoBGP(t *testing.T) {
	reference, err := gobgp.ParseBGPMessage(fullOpen.appendMessage(nil))
	require.NoError(t, err)
	restarting := fullOpen
	restarting.hasRouteRefresh = false
	onlyIPv6 := [FamilyCount]bool{IPv6: true}
	restarting.capabilities = Capabilities{
		Families: onlyIPv6, GracefulRestart: true, Restarting: true, RestartTime: 300 * time.Second,
		RestartFamilies: onlyIPv6, ForwardingPreserved: onlyIPv6,
	}
	for expected, message := range map[openMessage]*gobgp.BGPMessage{
		fullOpen: reference,
		restarting: gobgp.NewBGPOpenMessage(asTrans, 90, "192.0.2.1", []gobgp.OptionParameterInterface{
			gobgp.NewOptionParameterCapability([]gobgp.ParameterCapabilityInterface{gobgp.NewCapMultiProtocol(gobgp.RF_IPv6_UC)}),
			gobgp.NewOptionParameterCapability([]gobgp.ParameterCapabilityInterface{
				gobgp.NewCapFourOctetASNumber(4200000000), gobgp.NewCapEnhancedRouteRefresh(),
				gobgp.NewCapGracefulRestart(true, false, 300,
					[]*gobgp.CapGracefulRestartTuple{gobgp.NewCapGracefulRestartTuple(gobgp.RF_IPv6_UC, true)}),
			}),
		}),
	} {
		body, err := message.Body.Serialize()
		require.NoError(t, err)
		if actual, err := parseOpen(body); err != nil || actual != expected {
			t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

func TestOpenWithExtendedParametersDefaultsToIPv4(t *testing.T) {
	open, err := parseOpen(decodeHex(t, "04 5ba0 005a c0000201 ffff 0009 02 0006 4104fa56ea00"))
	if err != nil || open.asn != 4200000000 || open.capabilities.Families != [FamilyCount]bool{IPv4: true} {
		t.Fatalf("decoded %+v, %v", open, err)
	}
}

func TestInvalidOpenIsRefused(t *testing.T) {
	for body, subcode := range map[string]uint8{
		"03 fbf4 005a c0000201 00":          subcodeUnsupportedVersion,
		"04 fbf4 0002 c0000201 00":          subcodeUnacceptableHoldTime,
		"04 fbf4 005a 00000000 00":          subcodeBadIdentifier,
		"04 fbf4 005a c0000201 02 0100":     subcodeUnsupportedParameter,
		"04 fbf4 005a c0000201 04 02024104": 0,
		"04 fbf4 005a c0000201 05":          0,
	} {
		_, err := parseOpen(decodeHex(t, body))
		requireNotification(t, err, CodeOpen, subcode)
	}
}

func TestParseRouteRefresh(t *testing.T) {
	if family, ok := ParseRouteRefresh(decodeHex(t, "00020001")); !ok || family != IPv6 {
		t.Errorf("decoded %v, %v; expected IPv6", family, ok)
	}
	for _, body := range []string{"", "00030001", "00010101", "000100f1"} {
		if _, ok := ParseRouteRefresh(decodeHex(t, body)); ok {
			t.Errorf("body %q was not ignored", body)
		}
	}
}

// FuzzSplitMessage covers framing, OPEN, NOTIFICATION and ROUTE-REFRESH.
func FuzzSplitMessage(f *testing.F) {
	f.Add(fullOpen.appendMessage(nil))
	f.Add(newNotification(CodeCease, CeaseAdministrativeReset, "").AppendMessage(nil))
	f.Add(appendMarkerMessage(nil, safiMarker))
	extended := fullOpen
	extended.capabilities.Role, extended.capabilities.ExtendedMessage = RolePeer, true
	f.Add(extended.appendMessage(nil))
	f.Add(newAdministrativeCease(CeaseAdministrativeShutdown, "text").AppendMessage(nil))
	f.Add(AppendExtension(nil, SubtypeMissingKeys, []byte{1}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		message, length, _ := SplitMessage(stream)
		if _, err := ReadMessage(bytes.NewReader(stream)); (err == nil) != (length > 0) {
			t.Fatalf("ReadMessage returned %v, but SplitMessage returned length %d", err, length)
		}
		ParseRouteRefresh(message.Body)
		if message.Type == TypeRouteRefresh {
			extension := parseExtension(message.Body)
			require.Equal(t, extension, parseExtension(AppendExtension(nil, extension.Subtype, extension.Body)[HeaderLength:]))
		}
		if message.Type == TypeNotification {
			// The encoder truncates the data of an extended message.
			expected := AppendMessage(nil, TypeNotification, message.Body[:min(len(message.Body), maxBodyLength)])
			notification := parseNotification(message.Body)
			if notification.Error() == "" || !bytes.Equal(notification.AppendMessage(nil), expected) {
				t.Fatalf("%v does not encode to its input", notification)
			}
		}
		if expected, err := parseOpen(message.Body); err == nil && expected.capabilities.Families != [FamilyCount]bool{} {
			if actual, err := parseOpen(expected.appendMessage(nil)[HeaderLength:]); err != nil || actual != expected {
				t.Fatalf("decoded %+v, %v; expected %+v", actual, err, expected)
			}
		}
	})
}
