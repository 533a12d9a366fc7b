package scenarios

import (
	"encoding/binary"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/labtest"
)

// writingPeer passes its session to the test, and discards its input.
type writingPeer chan *bgp.Session

func (writingPeer) LocalCapabilities() bgp.Capabilities {
	return bgp.Capabilities{Families: [bgp.FamilyCount]bool{true, true}, Markers: true}
}

func (p writingPeer) Serve(session *bgp.Session) (err error) {
	select {
	case p <- session:
	case <-session.Done():
	}
	for err == nil {
		_, err = session.ReadMessages()
	}
	return err
}

func TestMemoryFollowsLiveRoutesWhileAttributeSizesVary(t *testing.T) {
	const peerASN, prefixCount = 64999, 500
	star := initStar(t, false, "--hold-time", "90s")
	sessions := make(writingPeer, 1)
	star.editConfig("router:c", "[[peer]]",
		"[[peer]]\naddress = '127.0.0.1:1'\nasn = 64999\nrole = 'provider'\npassive = true\nimport_deny = ['0.0.0.0/0 le 32']\n\n[[peer]]")
	speaker := testutil.Must(bgp.NewSpeaker(bgp.SpeakerConfig{
		ASN: peerASN, RouterID: netip.MustParseAddr("192.0.2.9"), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(speaker.Close)
	testutil.Must(speaker.AddPeer(bgp.PeerConfig{
		Address: star.FindNode("router:c").ProtocolAddress, ASN: 64502, HoldTime: 90 * time.Second, ConnectRetry: time.Second,
	}, sessions))
	labtest.UpLab(t, star.Inventory)
	readRSS := func() int64 {
		var status struct {
			RSSBytes int64 `json:"rss_bytes"`
		}
		labtest.RunJSON(t, &status, "lab", "status", star.Directory)
		return status.RSSBytes
	}
	session := <-sessions
	initialRSS := readRSS()
	var messages []byte
	for size := 16; size <= 4000; size += 16 {
		unknownAttribute := append([]byte{0xd0, 200, byte(size >> 8), byte(size)}, make([]byte, size)...)
		attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, peerASN, 1), Transitive: unknownAttribute}
		messages = messages[:0]
		for number := range uint64(prefixCount) {
			binary.BigEndian.PutUint64(unknownAttribute[4:], number)
			prefixes := []bgp.Prefix{{High: (10<<16 + number) << 40, Bits: 24}}
			messages, _ = bgp.AppendAnnouncements(messages, session.Encoding, &attributes, netip.MustParseAddr("192.0.2.9"), prefixes)
		}
		require.NoError(t, session.Write(messages))
	}
	require.NoError(t, session.WaitOutputConsumed(t.Context()))
	require.Equal(t, prefixCount, testutil.Must(star.fetchStatus("c")).Routes.Received.Filtered)
	assert.Less(t, readRSS()-initialRSS, int64(120<<20), "growth of the lab's RSS after 250 MB of attributes, of which 2 MB are live")
}
