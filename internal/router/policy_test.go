package router

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestExportIsValleyFreeAndPassesCommunities(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].Role = RoleProvider
	h.config.Peers[1].Role = RolePeer
	h.config.PrependCount = 1
	provider, peer, customer := h.startFabric()
	provider.announceUnsigned(0, 1, 0xc0, 8, 4, 0xff, 0xff, 0xff, 0x01)
	provider.announceUnsigned(1, 2, 0xc0, 8, 4, 0, 1, 0, 2)
	customer.waitForRoutes(1, nil)
	route := customer.getRoute(1)
	if !slices.Equal(route.communities, []string{"1:2"}) || !slices.Equal(route.asPath, []uint32{routerASN, routerASN, upstreamASN}) {
		t.Errorf("route at the customer = %+v", route)
	}
	require.NoError(t, h.postRequest(h.operator, api.PathOriginate, []api.Origination{{Prefix: makePrefix(9).Netip(), PrependCount: 2}}))
	peer.waitForRoutes(1, h.key)
	if route := peer.getRoute(9); len(route.asPath) != 4 {
		t.Errorf("originated route at the peer = %+v", route)
	}
}

func TestReloadAppliesAllOrNothingAndKeepsSessions(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, legacy := h.startFabric()
	upstream.announceRoutes(0, 4, h.upstreamKey)
	upstream.announceUnsigned(4, 6)
	legacy.waitForRoutes(6, nil)

	h.config.Peers[0].RequireBGPsec = true
	h.config.Peers[0].ImportDeny = []string{"10.0.0.0/24"}
	h.config.Peers[2].ExportAllow = []string{"10.0.0.0/23 le 99"}
	h.config.Originate = []netip.Prefix{makePrefix(9).Netip()}
	if err := h.reloadConfig(); err == nil || !strings.Contains(err.Error(), "le 99") || h.getStatus().Routes.Best.Sum() != 6 {
		t.Fatalf("reload of a bad filter: error %v, routes %+v", err, h.getStatus().Routes)
	}
	h.config.Peers[2].ExportAllow = []string{"10.0.0.0/23 le 24"}
	require.NoError(t, h.reloadConfig())
	h.waitForReceived(api.ReceivedCounts{Valid: 3, Filtered: 3})
	signed.waitForRoutes(4, h.key)
	legacy.waitForRoutes(1, nil)

	h.config.Peers = []PeerConfig{{SessionConfig: h.config.Peers[0].SessionConfig}, {SessionConfig: h.config.Peers[2].SessionConfig}}
	h.config.Originate = nil
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(6, nil)
	if peers := getJSON[[]api.Peer](h, api.PathPeers); len(peers) != 2 || peers[0].EstablishedCount != 1 || peers[1].EstablishedCount != 1 {
		t.Errorf("peers = %+v", peers)
	}
	h.config.ASN = 64999
	if err := h.reloadConfig(); err == nil || !strings.Contains(err.Error(), "asn requires a restart") {
		t.Errorf("reload of another ASN: %v", err)
	}
}

func TestPrefixLimitClosesSessionUntilReload(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].MaxPrefixes = 5
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, 5)
	legacy.waitForRoutes(5, nil)
	upstream.announceUnsigned(5, 6)
	legacy.waitForRoutes(0, nil)
	upstream.waitForSession(3)
	getSessionCount := func() int { return getJSON[[]api.Peer](h, api.PathPeers)[0].EstablishedCount }
	if count := getSessionCount(); count != 1 {
		t.Fatalf("the router accepted %d sessions, expected 1", count)
	}
	require.NoError(t, h.reloadConfig())
	waitForValue(t, "accepted sessions", 2, getSessionCount)
}

func FuzzOrigination(f *testing.F) {
	f.Add("10.0.0.0/8", "3")
	f.Fuzz(func(t *testing.T, prefix, count string) {
		parsed, err := parseOrigination([]string{prefix, count})
		if err == nil && (!parsed.Prefix.IsValid() || parsed.PrependCount > MaxPrependCount) {
			t.Fatalf("accepted %+v", parsed)
		}
	})
}

func TestMRTImportReplacesEarlierImportAndRanksLast(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	body, err := h.operator.Stream(t.Context(), http.MethodGet, h.config.APIListen+api.PathTableMRT, nil)
	require.NoError(t, err)
	dump, err := io.ReadAll(body)
	require.NoError(t, errors.Join(err, body.Close()))

	require.NoError(t, h.postRequest(h.operator, api.PathTableMRT, bytes.NewReader(dump)))
	if routes := h.getRoutes(0); len(routes) != 2 || routes[1].Peer != importerName || !slices.Equal(routes[1].ASPath, routes[0].ASPath) {
		t.Errorf("routes = %+v", routes)
	}
	if err := h.postRequest(h.operator, api.PathTableMRT, bytes.NewReader(dump[:len(dump)-1])); err == nil {
		t.Error("a truncated dump was accepted")
	}
	h.waitForReceived(api.ReceivedCounts{Valid: 5, Unsigned: 5})
	require.NoError(t, h.postRequest(h.operator, api.PathTableMRT, nil))
	h.waitForReceived(api.ReceivedCounts{Valid: 5})
}
