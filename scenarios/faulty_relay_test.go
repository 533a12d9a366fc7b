package scenarios

import (
	"context"
	"io"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/relay"
)

// faultyRelay is a BGP peer that claims a direct path to both federation caches, and the highest position.
type faultyRelay struct {
	// serveStream gets each stream that the router opens. The mutex is held during both functions.
	serveStream func(*faultyRelay, *relay.Stream)
	// floodRouter, if set, is called before each write.
	floodRouter func(*faultyRelay)

	mutex         sync.Mutex
	multiplexer   relay.Multiplexer
	acceptedCount atomic.Int32
	sessionCount  atomic.Int32
}

const faultyRelayID, faultyRelayASN = 7, 64510

func createCachePath(asn uint32, name string) relay.Path {
	return relay.Path{Cache: identity.Identity{ASN: asn, Role: identity.RoleCache, Name: name}, Hops: []relay.NodeID{faultyRelayID}}
}

func (*faultyRelay) LocalCapabilities() bgp.Capabilities {
	return bgp.Capabilities{Families: [bgp.FamilyCount]bool{bgp.IPv4: true}, Features: bgp.FeatureRelay}
}

func (f *faultyRelay) Serve(session *bgp.Session) error {
	f.sessionCount.Add(1)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		announcement := relay.AppendAnnouncement(nil, relay.Announcement{
			Sender: faultyRelayID, Position: model.Position{Epoch: math.MaxUint64},
			Paths: []relay.Path{createCachePath(0, "backup-0"), createCachePath(0, "backup-1")},
		})
		for output := announcement; session.Write(output) == nil; time.Sleep(time.Millisecond) {
			f.mutex.Lock()
			if output = f.multiplexer.AppendOutput(nil); f.floodRouter != nil {
				f.floodRouter(f)
				output = append(output, announcement...)
			}
			f.mutex.Unlock()
		}
	})
	for {
		messages, err := session.ReadMessages()
		if err != nil {
			return err
		}
		f.mutex.Lock()
		for _, message := range messages {
			if message.IsRelayExtension() && message.Subtype != relay.SubtypePaths {
				if stream, _ := f.multiplexer.ReceiveMessage(message.Subtype, message.Body); stream != nil {
					f.acceptedCount.Add(1)
					f.serveStream(f, stream)
				}
			}
		}
		f.mutex.Unlock()
	}
}

func (f *faultyRelay) connectToRouter(s *starLab, name string) {
	node := s.FindNode("router:" + name)
	editSettings(s.testLab, node, func(settings *router.Config) {
		settings.Peers = append(settings.Peers, router.PeerConfig{SessionConfig: router.SessionConfig{
			Name: "faulty", Address: "127.0.0.1:0", ASN: faultyRelayASN, Role: router.RolePeer, Passive: true, SkipRoleCheck: true,
		}})
	})
	s.runJSON(nil, "config", "reload", "router", name)
	speaker := testutil.Must(bgp.NewSpeaker(bgp.SpeakerConfig{
		ASN: faultyRelayASN, RouterID: netip.MustParseAddr("192.0.2.7"), Listen: "127.0.0.1:0",
	}))
	s.t.Cleanup(speaker.Close)
	testutil.Must(speaker.AddPeer(bgp.PeerConfig{Address: node.ProtocolAddress, ASN: node.ASN, HoldTime: starTimeout}, f))
	testutil.WaitUntil(s.t, starTimeout, "the faulty relay has a session", func() bool { return f.sessionCount.Load() > 0 })
}

// spliceToAddress connects a stream with a TCP server until ctx ends.
func (f *faultyRelay) spliceToAddress(ctx context.Context, stream *relay.Stream, address string) {
	connection, err := host.Dial(ctx, new(net.Dialer), address)
	if err != nil {
		return
	}
	defer func() { _ = connection.Close() }()
	buffer := make([]byte, 4096)
	for ctx.Err() == nil {
		_ = connection.SetReadDeadline(time.Now().Add(5 * time.Millisecond))
		length, _ := connection.Read(buffer)
		f.mutex.Lock()
		_, _ = stream.Write(buffer[:length])
		length, err = stream.Read(buffer)
		f.mutex.Unlock()
		if _, _ = connection.Write(buffer[:length]); err == io.EOF {
			return
		}
	}
}

// The faulty relay is c's peer with the shortest path, and e has no other peer than c. The honest path is through b and a.
func TestFaultyRelayCostsOnlyTime(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for name, formatFlag := range map[string]string{"stalls": "packed", "garbles": "bgpsec", "redirects": "packed", "floods": "bgpsec"} {
		t.Run(name, func(t *testing.T) {
			star := startStar(t, true, "--signature-format="+formatFlag)
			listener := testutil.Must(host.Listen(t.Context(), "127.0.0.1:0"))
			defer func() { _ = listener.Close() }()
			go func() {
				if _, err := listener.Accept(); err == nil {
					t.Error("a router has connected to an address that its peer named")
				}
			}()
			faulty := &faultyRelay{serveStream: func(*faultyRelay, *relay.Stream) {}}
			openedCount := 0
			switch name {
			case "garbles":
				faulty.serveStream = func(_ *faultyRelay, stream *relay.Stream) { _, _ = stream.Write(make([]byte, 100_000)) }
			case "redirects": // c's own cache is not the one that it has asked for.
				faulty.serveStream = func(f *faultyRelay, stream *relay.Stream) {
					go f.spliceToAddress(t.Context(), stream, star.FindNode("cache:64502").ProtocolAddress)
				}
			case "floods":
				paths := []relay.Path{
					createCachePath(0, listener.Addr().String()), createCachePath(64502, "cache-64502"), createCachePath(0, "backup-0"),
				}
				faulty.floodRouter = func(f *faultyRelay) {
					for ; f.multiplexer.CountFreeStreams() > 0; openedCount++ {
						f.multiplexer.OpenStream(paths[openedCount%len(paths)])
					}
				}
			}
			faulty.connectToRouter(star, "c")
			star.watchRoutes("b", "c", "e")
			// While b and e have their caches, their paths are as short as the faulty one, and c might never try that.
			healPeers := star.blockCaches("b", "e")
			testutil.WaitUntil(t, starTimeout, "b uses the relay", func() bool { return len(star.listRelayPeers("b")) == 3 })
			star.waitForRelayPeers("e", "c", "c")
			heal := star.blockCaches("c")
			star.waitForRelayPeers("c", "b", "b")
			star.waitForRelayPeers("e", "c", "c")
			star.waitForBest(starValid, "c", "e")
			star.watchValidRoutes("c", "e")
			for range 2 {
				assert.Equal(t, api.DrainComplete, star.rollKey("a").DrainResult)
			}
			assert.Positive(t, faulty.acceptedCount.Load())
			assert.EqualValues(t, 1, faulty.sessionCount.Load())
			heal()
			healPeers()
			star.checkRecovery()
			faulty.mutex.Lock()
			defer faulty.mutex.Unlock()
			require.Equal(t, name == "floods", openedCount > 2*relay.MaxStreamCount, "%d streams were opened", openedCount)
		})
	}
}
