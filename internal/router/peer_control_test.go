package router

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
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
	for _, name := range []string{"legacy", ""} {
		h := newAdditionalHarness(t, time.Minute)
		h.config.Peers[2].Name, h.config.Peers[2].Address = name, "127.0.0.1:2"
		h.storeShutdownWithoutAddress(cmp.Or(name, "127.0.0.1:2"))
		h.startSigningRouter(nil)
		h.connectPeer(signedASN, true)
		h.config.Peers[2].Name = "renamed"
		require.NoError(t, h.reloadConfig())
		assert.Equal(t, []uint32{legacyASN}, h.listShutDownASNs(), name)
	}
}

func (h *harness) storeShutdownWithoutAddress(name string) {
	directory := h.config.DataDirectory.String()
	require.NoError(h.t, os.MkdirAll(directory, 0o700))
	content := `{"version":1,"peers":{"` + name + `":{"shut_down":true}}}`
	require.NoError(h.t, os.WriteFile(filepath.Join(directory, peerStatesFileName), []byte(content), 0o600))
}

func TestOrphanedRecordOfAnEarlierReleaseDoesNotShutDownAPeer(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[2].Address = "127.0.0.1:2"
	h.storeShutdownWithoutAddress("127.0.0.1:2")
	h.startSigningRouter(nil)
	h.connectPeer(signedASN, true)
	require.Empty(t, h.listShutDownASNs())
	h.config.Peers[2].Name = ""
	require.NoError(t, h.reloadConfig())
	require.Empty(t, h.listShutDownASNs(), "after a return to the default name")
}

func TestPeerStatesDoNotWaitForAHungWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var states peerStates
		require.NoError(t, states.loadFile(t.TempDir()))
		session := SessionConfig{Name: "first", Address: "192.0.2.1:179"}
		require.NoError(t, states.storeState(&session, peerState{IsShutDown: true}))
		resumed := make(chan error)
		defer close(resumed)
		require.Error(t, states.writer.RunWrite(states.path, func() error { return <-resumed }))
		require.ErrorIs(t, states.storeState(&session, peerState{}), os.ErrDeadlineExceeded)
		session.Name = "second"
		require.ErrorIs(t, states.followRenames([]PeerConfig{{SessionConfig: session}}), os.ErrDeadlineExceeded)
		require.True(t, states.getState("second").IsShutDown)
	})
}
