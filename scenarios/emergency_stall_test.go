package scenarios

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

// initPair creates a lab in which a originates prefixCount prefixes and is a customer of b.
func initPair(t *testing.T, prefixCount int, initArguments ...string) *testLab {
	t.Parallel()
	skipIfShort(t)
	var prefixes strings.Builder
	for index := range prefixCount {
		fmt.Fprintf(&prefixes, "10.%d.%d.0\t24\t64500\n", index/256, index%256)
	}
	directory := t.TempDir()
	for name, content := range map[string]string{
		"as-rel.txt": "64501|64500|-1\n", "pfx2as.txt": prefixes.String(),
		"routers.csv": "name,asn,signing\na,64500,true\nb,64501,true\n", "links.csv": "router_a,router_b\na,b\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return newTestLab(t, labtest.InitLab(t, append(initArguments, "--topology", directory)...))
}

// slowPeer is a BGPsec speaker that takes messageDelay for each message.
type slowPeer struct {
	stalledPeer
	messageCount, messageDelay atomic.Int64
}

func (p *slowPeer) Serve(session *bgp.Session) error {
	for {
		messages, err := session.ReadMessages()
		if err != nil {
			return err
		}
		p.messageCount.Add(int64(len(messages)))
		time.Sleep(time.Duration(p.messageDelay.Load() * int64(len(messages))))
	}
}

// The drain may last 8 s and stalls after 3 s. The peer, which sends no reports, would need 30 s.
func TestEmergencyContinuesWhileResignsAreSentToASlowPeer(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	const prefixCount = 30_000
	lab := initPair(t, prefixCount, "--cycle", "16s", "--hold-time", "3s", "--signature-format", "bgpsec")
	lab.editConfig("router:b", "[[peer]]",
		"[[peer]]\nname = 'slow'\naddress = '127.0.0.1:1'\nasn = 64999\nrole = 'customer'\npassive = true\n\n[[peer]]")
	speaker := testutil.Must(bgp.NewSpeaker(bgp.SpeakerConfig{
		ASN: 64999, RouterID: netip.MustParseAddr("192.0.2.9"), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(speaker.Close)
	var peer slowPeer
	settings := bgp.PeerConfig{Address: lab.FindNode("router:b").ProtocolAddress, ASN: 64501, HoldTime: 3 * time.Second,
		ConnectRetry: time.Second}
	testutil.Must(speaker.AddPeer(settings, &peer))
	labtest.UpLab(t, lab.Inventory)
	testutil.WaitUntil(t, labTimeout, "the peer has the table", func() bool { return peer.messageCount.Load() >= prefixCount })

	peer.messageDelay.Store(int64(time.Millisecond))
	defer peer.messageDelay.Store(0)
	id := lab.startRollover("--emergency")
	reason := ""
	result := lab.waitForRollover(id, "the drain has ended", func(rollover api.Rollover) bool {
		if len(rollover.BlockingRouters) == 1 && rollover.BlockingRouters[0].Cause == api.CauseSlowSession {
			reason = rollover.BlockingRouters[0].Reason
		}
		return rollover.DrainResult != ""
	})
	assert.Equal(t, api.DrainTimeout, result.DrainResult)
	assert.Contains(t, reason, "queued for peer slow")
}

// The partition lasts twice 0.1 cycle, but less than the hold time.
func TestEmergencyOutlastsAPartitionThatTheSessionSurvives(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	const cycle = 20 * time.Second
	lab := initPair(t, 100, "--cycle", cycle.String(), "--hold-time", "9s")
	labtest.UpLab(t, lab.Inventory)
	heal := lab.blockConnections(func(connection inventory.Connection) bool { return connection.Kind == inventory.KindBGP })
	id := lab.startRollover("--emergency")
	time.Sleep(cycle / 5)
	heal()
	assert.Equal(t, api.DrainComplete, lab.waitForResult(id).DrainResult)
}
