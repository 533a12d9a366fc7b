package tunnel

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/relay"
)

const testTimeout = 30 * time.Second

var testCache = identity.Identity{Role: identity.RoleCache, Name: "backup"}

// connectServices returns the link at first, and the function that ends the session.
func connectServices(t *testing.T, first, second *Service) (atFirst *Link, disconnect func()) {
	ctx, cancel := context.WithCancel(t.Context())
	logger := slog.New(slog.DiscardHandler)
	links := []*Link{first.AddLink("second", false, logger), second.AddLink("first", false, logger)}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	for side, link := range links {
		group.Go(func() {
			link.Run(ctx, func(output []byte) error {
				for len(output) > 0 {
					message, length, _ := bgp.SplitMessage(output)
					links[1-side].ReceiveMessage(bgp.Message{Subtype: bgp.ExtensionSubtype(message.Body[2]), Body: message.Body[4:]})
					output = output[length:]
				}
				return nil
			})
		})
	}
	return links[0], cancel
}

// testChain is a client whose peer's peer has a cache.
type testChain struct {
	client, middle, last *Service
	clientLink           *Link
	disconnectLast       func()
	listener             net.Listener
}

func startChain(t *testing.T) *testChain {
	c := &testChain{client: NewService(1), middle: NewService(2), last: NewService(3)}
	c.listener = testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = c.listener.Close() })
	c.clientLink, _ = connectServices(t, c.client, c.middle)
	_, c.disconnectLast = connectServices(t, c.middle, c.last)
	c.last.SetState([]relay.Cache{{Identity: testCache, Address: c.listener.Addr().String()}}, model.Position{}, 0)
	testutil.WaitUntil(t, testTimeout, "the client has a path", func() bool { return c.client.HasPath(testCache) })
	return c
}

func (c *testChain) openConnection(t *testing.T) (atClient, atCache net.Conn) {
	atClient, _, err := c.client.DialCache(testCache)
	require.NoError(t, err)
	atCache = testutil.Must(c.listener.Accept())
	for _, connection := range []net.Conn{atClient, atCache} {
		require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		t.Cleanup(func() { _ = connection.Close() })
	}
	return atClient, atCache
}

func TestSnapshotCrossesTwoRelaysBesideAStreamThatNobodyReads(t *testing.T) {
	c := startChain(t)
	snapshot := make([]byte, 4<<20)
	_, _ = rand.Read(snapshot)
	_, stalled := c.openConnection(t)
	go func() { _, _ = stalled.Write(snapshot) }()
	atClient, atCache := c.openConnection(t)
	go func() { _, _ = io.Copy(atCache, atCache) }()
	go func() { _, _ = atClient.Write(snapshot) }()
	echo := make([]byte, len(snapshot))
	_, err := io.ReadFull(atClient, echo)
	require.NoError(t, err)
	require.True(t, bytes.Equal(snapshot, echo))
}

func TestBothEndsSeeTheEndOfARelay(t *testing.T) {
	c := startChain(t)
	atClient, atCache := c.openConnection(t)
	c.disconnectLast()
	for _, connection := range []net.Conn{atClient, atCache} {
		_, err := io.ReadAll(connection)
		require.NoError(t, err)
	}
	testutil.WaitUntil(t, testTimeout, "the path is withdrawn", func() bool { return !c.client.HasPath(testCache) })
}

func TestOverdueCacheEndsOnlyTheStreamsThatItHasNotAnswered(t *testing.T) {
	c := startChain(t)
	unanswered, _ := c.openConnection(t)
	answered, atCache := c.openConnection(t)
	exchangeByte := func() {
		testutil.Must(atCache.Write([]byte{1}))
		_, err := answered.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	exchangeByte()
	c.last.SetState([]relay.Cache{{Identity: testCache}}, model.Position{}, 0)
	_, err := io.ReadAll(unanswered)
	require.NoError(t, err)
	exchangeByte()
}

func TestPeerThatBreaksTheProtocolLosesItsPaths(t *testing.T) {
	c := startChain(t)
	atClient, _ := c.openConnection(t)
	c.clientLink.ReceiveMessage(bgp.Message{Subtype: relay.SubtypeData, Body: []byte{0, 0, 0, 9}})
	_, err := io.ReadAll(atClient)
	require.NoError(t, err)
	require.False(t, c.client.HasPath(testCache))
}
