package router

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki/roa"
)

func (h *harness) getRoutes(number int) []api.Route {
	return getJSON[api.RouteDetail](h, api.PathRoutes+"?prefix="+makePrefix(number).String()).Routes
}

func TestRevalidatesInBothDirections(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, legacy := h.startFabric()
	lateKey := newTestKey(t, originASN)
	upstream.announceRoutes(0, 30, h.originKey, h.upstreamKey)
	upstream.announceRoutes(30, 50, lateKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 30, Pending: 20})
	legacy.waitForRoutes(30, nil)

	upstream.announceRoutes(50, 5000, h.originKey, h.upstreamKey) // Still being verified at the revocation.
	h.publishKeys(lateKey, h.upstreamKey, h.key)
	if valid := h.getStatus().Routes.Received.Valid; valid != 20 {
		t.Errorf("%d routes are valid once the view is reported, expected 20", valid)
	}
	h.waitForReceived(api.ReceivedCounts{Valid: 20, Invalid: 4980})
	signed.waitForRoutes(20, h.key)
	legacy.waitForRoutes(20, nil)
	if hops := h.getRoutes(0)[0].Hops; hops[0].Result != "verified" || hops[1].Result != "withdrawn-key" {
		t.Errorf("hops = %+v", hops)
	}
}

func TestKeyChangesVerifyOnlyDependentHops(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, legacy := h.startFabric()
	paths := signPaths(0, 100, h.originKey, h.upstreamKey)
	newKey := newTestKey(t, upstreamASN)
	paths[99].Signatures[1][0] ^= 1
	upstream.send(upstream.encodePaths(0, paths))
	signed.waitForRoutes(99, h.key)
	legacy.waitForRoutes(99, nil)
	before := h.getStatus().Counters
	legacyUpdateCount := readField(legacy, &legacy.updateCount)

	h.publishKeys(h.originKey, h.upstreamKey, h.key, newTestKey(t, originASN))
	resigned := signPaths(0, 99, h.originKey, newKey)
	for index, path := range resigned {
		var d bgpsec.Digester
		path.Signatures[1] = paths[index].Signatures[1]
		d.AddInputs(path, 1, routerASN, makePrefix(index))
		newKey.privateKey.SignBatch(d.ComputeDigests(), path.Signatures[:1])
	}
	upstream.send(upstream.encodePaths(0, resigned))
	h.waitForReceived(api.ReceivedCounts{Valid: 99, Pending: 99, Invalid: 1})
	h.publishKeys(h.originKey, h.upstreamKey, h.key, newKey)
	waitForValue(t, "UPDATEs at the signing peer", 198, func() int { return readField(signed, &signed.updateCount) })

	after := h.getStatus().Counters
	if after.Verifications != before.Verifications+99 || after.BestChanges != before.BestChanges {
		t.Errorf("counters went from %+v to %+v, expected 99 verifications and no selection", before, after)
	}
	if readField(legacy, &legacy.updateCount) != legacyUpdateCount || readField(upstream, &upstream.refreshCount) != 0 {
		t.Error("the key change sent an UPDATE to the legacy peer or a ROUTE-REFRESH")
	}
}

func TestViewThatReplacesKeyDropsNoResignedRoute(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, legacy := h.startFabric()
	newKey := newTestKey(t, upstreamASN)
	upstream.announceRoutes(0, 100, h.upstreamKey)
	upstream.announceRoutes(0, 100, newKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 100, Pending: 100})
	h.publishKeys(newKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 100})
	legacy.waitForRoutes(100, nil)
	if count := h.getStatus().Counters.BestChanges; count != 100 {
		t.Errorf("%d selection changes, expected only the first 100", count)
	}
}

func TestRouterWithoutViewRunsAsLegacyAndUpgrades(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.ViewWait = config.Duration(time.Millisecond)
	h.startRouter()
	upstream, legacy := h.connectPeer(upstreamASN, true), h.connectPeer(legacyASN, false)
	if readField(upstream, &upstream.session).Remote.BGPsecReceive != (familySet{}) {
		t.Fatal("the router offered BGPsec without a view")
	}
	upstream.announceUnsigned(0, 10)
	legacy.waitForRoutes(10, nil)

	h.publishKeys(h.upstreamKey)
	upstream.waitForSession(2)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 10})
	upstream.announceRoutes(0, 9, h.upstreamKey)
	upstream.send(bgp.AppendEndOfRIB(nil, bgp.IPv4))
	h.waitForReceived(api.ReceivedCounts{Valid: 9})
	legacy.waitForRoutes(9, nil)
}

func TestMalformedPathWithdrawsAndKeepsSession(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, legacy := h.startFabric()
	upstream.announceRoutes(0, 4, h.originKey, h.upstreamKey)
	legacy.waitForRoutes(4, nil)
	zeroCount := signPaths(1, 2, h.upstreamKey)
	zeroCount[0].Hops[0].PCount = 0
	upstream.send(upstream.encodeAnnouncements(nil, bgp.Attributes{BGPsecPath: []byte{0, 9, 1}}, makePrefix(0)))
	upstream.send(upstream.encodePaths(1, zeroCount))
	upstream.announceRoutes(2, 3, h.originKey)
	legacy.waitForRoutes(1, nil)
	if count := readField(upstream, &upstream.sessionCount); count != 1 {
		t.Fatalf("%d sessions, expected 1", count)
	}
	upstream.send(bgp.AppendMessage(nil, bgp.TypeUpdate, []byte{0, 0, 0, 9, 1}))
	upstream.waitForSession(2)
	legacy.waitForRoutes(0, nil)
}

func TestRolloversLeaveNothingBehind(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, _ := h.startFabric()
	key := h.upstreamKey
	for range 1000 {
		previous := key
		key = newTestKey(t, upstreamASN)
		h.publishKeys(previous, key, h.key)
		upstream.announceRoutes(0, 3, key)
	}
	h.publishKeys(key, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 3})
	h.requireMetrics("view_keys 2", "indexed_keys 1", "attribute_sets 1", "stored_signatures 3")
}

func (h *harness) getMetrics() string {
	h.t.Helper()
	body, err := h.operator.Stream(h.t.Context(), http.MethodGet, h.config.APIListen+"/metrics", nil)
	require.NoError(h.t, err)
	metrics, err := io.ReadAll(body)
	require.NoError(h.t, err)
	require.NoError(h.t, body.Close())
	return string(metrics)
}

// requireMetrics takes names without their prefix, each with its value.
func (h *harness) requireMetrics(expected ...string) {
	h.t.Helper()
	lines := strings.Split(h.getMetrics(), "\n")
	for _, line := range expected {
		require.Contains(h.t, lines, "pathseal_router_"+line)
	}
}

func TestKeyOfAnotherASIsInvalid(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, _ := h.startFabric()
	upstream.announceRoutes(0, 1, &testKey{signingKey: h.upstreamKey.signingKey, asn: originASN}, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Pending: 1})
	waitForValue(t, "routes after later views", api.ReceivedCounts{Invalid: 1}, func() api.ReceivedCounts {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
		return h.getStatus().Routes.Received
	})
}

func TestOriginValidationFollowsROAs(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.roas = []roa.Payload{{Prefix: makePrefix(0).Netip(), MaxLength: 24, ASN: originASN}}
	upstream, signed, _ := h.startFabric()
	paths := signPaths(0, 3, h.upstreamKey)
	upstream.send(upstream.encodePaths(0, paths))
	h.waitForReceived(api.ReceivedCounts{Valid: 2, Invalid: 1})

	h.roas = []roa.Payload{{Prefix: makePrefix(0).Netip(), MaxLength: 24, ASN: upstreamASN},
		{Prefix: bgp.Prefix{High: 10 << 56, Bits: 8}.Netip(), MaxLength: 23, ASN: upstreamASN}}
	h.publishKeys(h.upstreamKey, h.key)
	signed.waitForRoutes(1, h.key)
	first, second := h.getRoutes(0)[0], h.getRoutes(1)[0]
	if !first.Best || first.OriginState != "valid" || second.Best || second.OriginState != "invalid" {
		t.Errorf("routes = %+v and %+v", first, second)
	}
}

// Nothing verifies the hops of a path with an unsupported algorithm suite, and one with pCount 0 is not in its AS_PATH.
func TestHopWithZeroPCountIsNotTheOrigin(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.roas = []roa.Payload{{Prefix: makePrefix(0).Netip(), MaxLength: 24, ASN: originASN}}
	upstream, _, _ := h.startFabric()
	path := signPaths(0, 1, newTestKey(t, originASN), h.upstreamKey)[0]
	path.Hops[1].PCount = 0
	attribute := bgpsec.AppendPath(nil, path)
	const suiteOffset = 2 + 2*6 + 2
	attribute[suiteOffset] = 2
	upstream.send(upstream.encodeAnnouncements(nil, bgp.Attributes{BGPsecPath: attribute}, makePrefix(0)))
	waitForValue(t, "route count", 1, func() int { return len(h.getRoutes(0)) })
	if route := h.getRoutes(0)[0]; route.Best || route.OriginState != "invalid" {
		t.Errorf("route = %+v, expected an invalid origin", route)
	}
}

func TestStaleViewIsFlaggedWithoutChurn(t *testing.T) {
	h := newHarness(t, 5*time.Second)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 5, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	h.waitForReceived(api.ReceivedCounts{Stale: 5})
	if state, count := h.getRoutes(0)[0].State, readField(signed, &signed.updateCount); state != "stale" || count != 5 {
		t.Errorf("state = %s after %d UPDATEs, expected stale after 5", state, count)
	}
}

func TestEveryKeyThatSharesAnSKIVerifies(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, legacy := h.startFabric()
	second, unpublished := newTestKey(t, originASN), newTestKey(t, originASN)
	second.ski, unpublished.ski = h.originKey.ski, h.originKey.ski
	h.publishKeys(h.originKey, second, h.upstreamKey, h.key)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	upstream.announceRoutes(1, 3, second, h.upstreamKey)
	upstream.announceRoutes(3, 7, unpublished, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 3, Invalid: 4})

	h.publishKeys(second, h.upstreamKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 2, Invalid: 5})
	legacy.waitForRoutes(2, nil)
}

func TestAdditionalKeyWithTheSameSKIWithdrawsNoRoute(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, legacy := h.startFabric()
	second := newTestKey(t, originASN)
	second.ski = h.originKey.ski
	upstream.announceRoutes(0, 500, h.originKey, h.upstreamKey)
	upstream.announceRoutes(500, 501, second, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 500, Invalid: 1})
	legacy.waitForRoutes(500, nil)

	h.publishKeys(h.originKey, second, h.upstreamKey, h.key)
	legacy.waitForRoutes(501, nil)
	require.Zero(t, readField(legacy, &legacy.withdrawalCount))
	h.publishKeys(h.upstreamKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Invalid: 501})
}

func TestRemovalOfAKeyWithTheSameSKIWithdrawsOnlyItsRoutes(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, legacy := h.startFabric()
	second := newTestKey(t, originASN)
	second.ski = h.originKey.ski
	h.publishKeys(h.originKey, second, h.upstreamKey, h.key)
	upstream.announceRoutes(0, 2000, h.originKey, h.upstreamKey)
	upstream.announceRoutes(2000, 2001, second, h.upstreamKey)
	legacy.waitForRoutes(2001, nil)

	h.publishKeys(h.originKey, h.upstreamKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 2000, Invalid: 1})
	legacy.waitForRoutes(2000, nil)
	require.Equal(t, 1, readField(legacy, &legacy.withdrawalCount))
}

// A path without a supported algorithm suite needs no key, and is sent on as an AS_PATH.
func TestSecurePathThatYieldsInvalidASPathIsWithdrawn(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, _ := h.startFabric()
	neighbor := bgpsec.Hop{ASN: upstreamASN, PCount: 255}
	for name, hops := range map[string][]bgpsec.Hop{
		"AS 0":                  {neighbor, {ASN: 0, PCount: 1}},
		"longer than a message": slices.Repeat([]bgpsec.Hop{neighbor}, bgpsec.MaxHops),
	} {
		for step, hops := range [][]bgpsec.Hop{{neighbor}, hops} {
			attribute := bgpsec.AppendPath(nil, bgpsec.Path{Hops: hops, Signatures: make([]p256.Signature, len(hops))})
			attribute[2+6*len(hops)+2] = 2 // The algorithm suite.
			upstream.send(upstream.encodeAnnouncements(nil, bgp.Attributes{BGPsecPath: attribute}, makePrefix(0)))
			require.NoError(t, readField(upstream, &upstream.session).WaitOutputConsumed(t.Context()))
			if actual, expected := h.getStatus().Routes.Received, (api.ReceivedCounts{Unsigned: 1 - step}); actual != expected {
				t.Errorf("%s, step %d: received routes = %+v, expected %+v", name, step, actual, expected)
			}
		}
	}
}
