package router

import (
	"bytes"
	"io"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/mrt"
	"pathseal.example/pathseal/internal/node/api"
)

// importPaths imports a dump that has one entry to prefix 0 for each of paths.
func (h *harness) importPaths(paths ...[]uint32) error {
	var encoder mrt.Encoder
	address := netip.MustParseAddr("192.0.2.9")
	encoder.AppendPeerIndex(address, []mrt.Peer{{RouterID: address, Address: address}})
	for _, path := range paths {
		var attributes bgp.Attributes
		var sequence bgp.SequenceEncoder
		for _, asn := range path {
			attributes.ASPath = sequence.AppendASN(attributes.ASPath, asn, 1)
		}
		encoder.BeginPrefix(makePrefix(0))
		encoder.AppendRoute(0, &attributes, address.As16())
	}
	return h.postRequest(h.operator, api.PathTableMRT, bytes.NewReader(encoder.Buffer))
}

func TestDumpWithoutUsableRouteChangesNothing(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.startSigningRouter(nil)
	require.NoError(t, h.importPaths([]uint32{originASN}))
	assert.ErrorContains(t, h.importPaths(), "has no route")
	assert.ErrorContains(t, h.importPaths([]uint32{routerASN, originASN}), "own ASN (1)")
	assert.Equal(t, api.ReceivedCounts{Unsigned: 1}, h.getReceived())
}

func TestImportPrefersALongerPathToALoopedOne(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.startSigningRouter(nil)
	expected := []uint32{legacyASN, upstreamASN, originASN}
	require.NoError(t, h.importPaths([]uint32{routerASN, originASN}, expected))
	require.Equal(t, api.ReceivedCounts{Unsigned: 1}, h.getReceived())
	assert.Equal(t, expected, h.getRoutes(0)[0].ASPath)
}

func TestExportedBlackholeRouteCanBeImported(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].AcceptBlackhole = true
	h.config.Peers[0].ImportAllow = []string{"10.0.0.0/8 le 32"}
	upstream, _, _ := h.startFabric()
	blackholeCommunity := []byte{0xc0, 8, 4, 0xff, 0xff, 0x02, 0x9a}
	upstream.announceUnsigned(0, 1, blackholeCommunity...)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 1})
	body, err := h.operator.Stream(t.Context(), http.MethodGet, h.config.APIListen+api.PathTableMRT, nil)
	require.NoError(t, err)
	dump, err := io.ReadAll(body)
	require.NoError(t, err)
	require.NoError(t, body.Close())
	require.NoError(t, h.postRequest(h.operator, api.PathTableMRT, bytes.NewReader(dump)))
	assert.Equal(t, api.ReceivedCounts{Unsigned: 2}, h.getReceived())
}
