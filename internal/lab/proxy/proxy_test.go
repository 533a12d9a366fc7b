package proxy

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/inventory"
)

const (
	testTimeout = 30 * time.Second
	// silencePeriod is how long a test watches for data that must not arrive.
	silencePeriod = 100 * time.Millisecond
)

type fixture struct {
	*Set
	t      *testing.T
	listen string
	target net.Listener
}

func startProxy(t *testing.T, kind inventory.ConnectionKind) *fixture {
	target, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(target.Addr().String())
	f := &fixture{t: t, listen: "127.0.77.1:" + port, target: target}
	f.Set, err = Listen([]inventory.Connection{{Source: "a", Destination: "b", Kind: kind, Listen: f.listen, Target: target.Addr().String()}})
	require.NoError(t, err)
	t.Cleanup(func() { f.Close(); _ = target.Close() })
	return f
}

func (f *fixture) adoptConnection(connection net.Conn, err error) net.Conn {
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f *fixture) setBlocked(blockID string, isBlocked bool) {
	require.NoError(f.t, f.SetBlocked(blockID, []string{f.listen}, isBlocked))
}

func sendData(t *testing.T, connection net.Conn, data []byte) {
	t.Helper()
	_, err := connection.Write(data)
	require.NoError(t, err)
}

func expectData(t *testing.T, connection net.Conn, expected []byte) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %.60q, %v; expected %.60q", actual, err, expected)
	}
}

func expectReadError(t *testing.T, connection net.Conn, timeout time.Duration, expected error) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, expected) {
		t.Fatalf("the read returned %v, expected %v", err, expected)
	}
}

func TestDataAndCloseAreHeldUntilTheLastBlockIsRemoved(t *testing.T) {
	f := startProxy(t, inventory.KindRTR)
	client := f.adoptConnection(net.Dial("tcp", f.listen))
	server := f.adoptConnection(f.target.Accept())
	f.setBlocked("first", true)
	f.setBlocked("second", true)
	sendData(t, client, []byte("query"))
	sendData(t, server, []byte("notify"))
	require.NoError(t, client.(*net.TCPConn).CloseWrite())
	f.setBlocked("first", false)
	expectReadError(t, server, silencePeriod, os.ErrDeadlineExceeded)
	expectReadError(t, client, silencePeriod, os.ErrDeadlineExceeded)
	f.setBlocked("second", false)
	expectData(t, server, []byte("query"))
	expectReadError(t, server, testTimeout, io.EOF)
	expectData(t, client, []byte("notify"))
}

func TestConnectionAbandonedDuringABlockNeverArrives(t *testing.T) {
	f := startProxy(t, inventory.KindRTR)
	f.setBlocked("partition", true)
	abandoned := f.adoptConnection(net.Dial("tcp", f.listen))
	sendData(t, abandoned, []byte("old"))
	require.NoError(t, abandoned.(*net.TCPConn).CloseWrite())
	require.NoError(t, abandoned.SetReadDeadline(time.Now().Add(testTimeout)))
	if _, err := io.ReadAll(abandoned); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the proxy kept the abandoned connection")
	}
	sendData(t, f.adoptConnection(net.Dial("tcp", f.listen)), []byte("new"))
	f.setBlocked("partition", false)
	expectData(t, f.adoptConnection(f.target.Accept()), []byte("new"))
}

func TestInjectionNeverSplitsAMessage(t *testing.T) {
	f := startProxy(t, inventory.KindBGP)
	keepalive := bgp.AppendMessage(nil, bgp.TypeKeepalive, nil)
	update := bgp.AppendMessage(nil, bgp.TypeUpdate, make([]byte, bgp.MaxMessageLength-bgp.HeaderLength))
	injected := bgp.AppendEndOfRIB(nil, bgp.IPv6)
	if f.InjectMessage("a", "b", injected) == nil {
		t.Fatal("InjectMessage succeeded without a session")
	}
	ends := map[string]net.Conn{"a": f.adoptConnection(net.Dial("tcp", f.listen))}
	ends["b"] = f.adoptConnection(f.target.Accept())
	for sender, receiver := range map[string]string{"a": "b", "b": "a"} {
		for range 2 {
			sendData(t, ends[sender], keepalive)
			expectData(t, ends[receiver], keepalive)
		}
		sendData(t, ends[sender], update[:3000])
		expectReadError(t, ends[receiver], silencePeriod, os.ErrDeadlineExceeded)
		require.NoError(t, f.InjectMessage(sender, receiver, injected))
		sendData(t, ends[sender], update[3000:])
		expectData(t, ends[receiver], slices.Concat(injected, update))
	}
}

func TestBlockedRelayHoldsOnlyRelayMessages(t *testing.T) {
	f := startProxy(t, inventory.KindBGP)
	relayListen := []string{inventory.Connection{Listen: f.listen}.GetRelay().Listen}
	first, second := bgp.AppendExtension(nil, bgp.SubtypeRelay, []byte{1}), bgp.AppendExtension(nil, bgp.SubtypeRelay+15, []byte{2})
	other := bgp.AppendExtension(nil, bgp.SubtypePacked, []byte{3})
	client := f.adoptConnection(net.Dial("tcp", f.listen))
	server := f.adoptConnection(f.target.Accept())
	for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
		require.NoError(t, f.SetBlocked("relay", relayListen, true))
		sendData(t, ends[0], slices.Concat(first, other, second))
		expectData(t, ends[1], other)
		expectReadError(t, ends[1], silencePeriod, os.ErrDeadlineExceeded)
		require.NoError(t, f.SetBlocked("relay", relayListen, false))
		sendData(t, ends[0], first)
		expectData(t, ends[1], slices.Concat(first, second, first))
	}
}
