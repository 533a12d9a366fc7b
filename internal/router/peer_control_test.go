package router

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
)

func (h *harness) listShutDownASNs() (asns []uint32) {
	for _, peer := range getJSON[[]api.Peer](h, api.PathPeers) {
		if peer.State == bgp.StateIdle {
			asns = append(asns, peer.ASN)
		}
	}
	return asns
}

func TestShutdownFollowsARenamedPeer(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.startFabric()
	require.NoError(t, h.postRequest(h.operator, api.PathPeerCommand, api.PeerCommand{Peer: "legacy", Action: api.PeerActionShutdown}))
	h.config.Peers[1].Name, h.config.Peers[2].Name = "legacy", "signed"
	require.NoError(t, h.reloadConfig())
	assert.Equal(t, []uint32{legacyASN}, h.listShutDownASNs(), "after a reload")

	h.stop()
	h.config.Peers[2].Name = "renamed"
	h.startSigningRouter(nil)
	h.connectPeer(signedASN, true)
	assert.Equal(t, []uint32{legacyASN}, h.listShutDownASNs(), "after a restart")

	h.config.Peers[2].Address = "127.0.0.1:2"
	require.NoError(t, h.reloadConfig())
	assert.Equal(t, []uint32{legacyASN}, h.listShutDownASNs(), "after a change of address")
	require.NoError(t, h.postRequest(h.operator, api.PathPeerCommand, api.PeerCommand{Peer: "renamed", Action: api.PeerActionEnable}))
	h.connectPeer(legacyASN, false)
}

func TestStateStoredWithoutAnAddressFollowsARenamedPeer(t *testing.T) {
	for _, name := range []string{"legacy", "127.0.0.1:2"} {
		h := newAdditionalHarness(t, time.Minute)
		h.config.Peers[2].Address = "127.0.0.1:2"
		directory := h.config.DataDirectory.String()
		require.NoError(t, os.MkdirAll(directory, 0o700))
		content := `{"version":1,"peers":{"` + name + `":{"shut_down":true}}}`
		require.NoError(t, os.WriteFile(filepath.Join(directory, peerStatesFileName), []byte(content), 0o600))
		h.startSigningRouter(nil)
		h.connectPeer(signedASN, true)
		h.config.Peers[2].Name = "renamed"
		require.NoError(t, h.reloadConfig())
		assert.Equal(t, []uint32{legacyASN}, h.listShutDownASNs(), name)
	}
}
