package scenarios

import (
	"fmt"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/lab/forge"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestInvalidRouteUnderTheOldKeyHoldsNoGate(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	announcement := forge.Announcement{
		Prefix: bgp.PrefixFrom(netip.MustParsePrefix("198.51.100.0/24")), IsSigned: true, NextHop: netip.MustParseAddr("192.0.2.1"),
	}
	for _, name := range []string{"c", "a"} {
		status := testutil.Must(star.fetchStatus(name))
		announcement.Path.Hops = append(announcement.Path.Hops, bgpsec.Hop{ASN: status.ASN, PCount: 1, SKI: status.SigningSKI})
	}
	announcement.Path.Signatures = make([]p256.Signature, 2)
	testutil.Must(forge.GenerateKey()).PrivateKey.SignBatch(make([][32]byte, 2), announcement.Path.Signatures)
	require.NoError(t, star.supervisor.InjectMessage(t.Context(), "c", "b", testutil.Must(announcement.EncodeMessage())))
	star.waitForRouter("b", "one invalid route", func(status api.RouterStatus) bool { return status.Routes.Received.Invalid == 1 })
	assert.Equal(t, api.DrainComplete, star.rollKey("a").DrainResult)
	star.waitForBest(api.BestCounts{Valid: starPrefixCount}, "b", "c")
}

// stalledPeer is a BGPsec speaker that never reads.
type stalledPeer struct{}

func (stalledPeer) LocalCapabilities() bgp.Capabilities {
	families := [bgp.FamilyCount]bool{true, true}
	return bgp.Capabilities{Families: families, BGPsecSend: families, BGPsecReceive: families, Markers: true}
}

func (stalledPeer) Serve(session *bgp.Session) error {
	<-session.Done()
	return session.Err()
}

func TestStalledPeerHoldsNoGateOfAKeyThatItWasNeverSent(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := initStar(t, false, "--hold-time", "90s", "--signature-format", "bgpsec")
	star.editConfig("router:c", "[[peer]]", "[[peer]]\naddress = '127.0.0.1:1'\nasn = 64999\nrole = 'provider'\npassive = true\n\n[[peer]]")
	speaker, err := bgp.NewSpeaker(bgp.SpeakerConfig{
		ASN: 64999, RouterID: netip.MustParseAddr("192.0.2.9"), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(speaker.Close)
	_, err = speaker.AddPeer(bgp.PeerConfig{
		Address: star.FindNode("router:c").ProtocolAddress, ASN: 64502, HoldTime: 90 * time.Second, ConnectRetry: time.Second,
	}, stalledPeer{})
	require.NoError(t, err)
	labtest.UpLab(t, star.Inventory)
	result := star.rollKey("a")
	assert.Equal(t, api.DrainUnconfirmed, result.DrainResult, "the peer is foreign")
	assert.Zero(t, result.SkippedCount)
}

// c's only cache forwards its reports but validates nothing, because it has the TAL of another lab.
func TestRouterWithoutViewDoesNotHoldTheStageGate(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	other := initLab(t, true)
	restartRouter, restartCache := star.crashNode("router:c"), star.crashNode("cache:64502")
	star.crashNode(star.FindNode("router:c").Caches[1])
	star.crashNode(star.FindNode("router:c").Caches[2])
	star.editConfig("cache:64502", "tal_file = ", fmt.Sprintf("tal_file = %q # ", other.ResolvePath(other.TALFile)))
	restartCache()
	restartRouter()
	star.waitForBest(starUnsigned, "c")
	star.watchRoutes("b", "c", "l")
	for range 2 {
		assert.False(t, star.rollKey("a").Overridden)
	}
}

func TestSilentRouterIsSkippedInSpiteOfRepeatedElections(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	star.cutOffRouters("router:c")
	finished := make(chan struct{})
	stopped := make(chan struct{})
	defer func() {
		close(finished)
		<-stopped
	}()
	go func() {
		defer close(stopped)
		for {
			select {
			case <-finished:
				return
			case <-time.After(3 * starCycle / 2):
			}
			star.restartLeader()
		}
	}()
	rollover := star.rollKey("a")
	assert.False(t, rollover.Overridden)
	require.NotEmpty(t, rollover.Skipped)
	assert.Equal(t, "c", rollover.Skipped[len(rollover.Skipped)-1].Router)
}

func (s *starLab) restartLeader() {
	for _, node := range s.ListNodes(identity.RoleRepo) {
		var status api.RepoStatus
		if s.Get(s.t.Context(), node, api.PathRepoStatus, &status) == nil && status.Leader == status.Name {
			assert.NoError(s.t, s.supervisor.KillNodes(s.t.Context(), node))
			assert.NoError(s.t, s.supervisor.StartNodes(s.t.Context(), node))
			return
		}
	}
}
