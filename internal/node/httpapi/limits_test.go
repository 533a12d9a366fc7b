package httpapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestLongArrayIsRefusedBeforeItIsDecoded(t *testing.T) {
	for _, length := range []int{MaxArrayLength, MaxArrayLength + 1} {
		var input struct{ Nested []struct{ Entries []int } }
		body := `{"text":"[,\",", "number":1e999, "nested":[{"entries":[` + strings.Repeat("0,", length-1) + "0]}]}"
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body))
		err := ReadBoundedJSON(request, 64500, MaxRequestBytes, &input)
		if length > MaxArrayLength {
			require.ErrorContains(t, err, "an array exceeds the limit")
			require.Empty(t, input.Nested)
		} else {
			require.NoError(t, err)
			require.Len(t, input.Nested[0].Entries, length)
		}
	}
}

// channelListener accepts the connections of a channel.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error   { close(l); return nil }
func (l channelListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestConnectionWithoutItsAnnouncedBodyIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer func() { _ = client.Close() }()
		listener := make(channelListener, 1)
		listener <- server
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- Serve(ctx, listener, NewMux(nil), slog.New(slog.DiscardHandler)) }()
		defer func() { cancel(); require.NoError(t, <-result) }()
		require.NoError(t, client.SetDeadline(time.Now().Add(readBodyTimeout)))
		_, err := io.WriteString(client, "GET /unknown HTTP/1.1\r\nHost: replica\r\nContent-Length: 10\r\n\r\n")
		require.NoError(t, err)
		_, err = io.ReadAll(client)
		require.NoError(t, err)
	})
}

const descriptorCount = 128

// startLimitedServer starts a server that has descriptorCount file descriptors. dialFrom connects to it from 127.0.0.lastByte.
func startLimitedServer(t *testing.T, credentials *identity.Credentials) (dialFrom func(lastByte byte) net.Conn) {
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	// After one handshake the server has read the limit, and the clients are in the same process.
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &original)) }()
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorCount, Max: original.Max}))
	_, address := startServer(t, credentials)
	dialFrom = func(lastByte byte) net.Conn {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, lastByte)}}
		connection := testutil.Must(dialer.DialContext(t.Context(), "tcp", address))
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(readHeaderTimeout/2)))
		return connection
	}
	first := tls.Client(dialFrom(255), credentials.NewClientConfig(identity.AcceptAny))
	require.NoError(t, first.HandshakeContext(t.Context()))
	require.NoError(t, first.Close())
	return dialFrom
}

func TestAnonymousConnectionsOfManyAddressesDisplaceNoAuthenticatedOne(t *testing.T) {
	credentials := identitytest.NewFederation(t).IssueCredentials(0, identity.RoleRepo, "repo")
	dialFrom := startLimitedServer(t, credentials)
	requireResponse := func(connection net.Conn) {
		testutil.Must(io.WriteString(connection, "HEAD /unknown HTTP/1.1\r\nHost: replica\r\n\r\n"))
		response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: http.MethodHead})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	var authenticated []net.Conn
	for index := range 2 {
		authenticated = append(authenticated, tls.Client(dialFrom(1), credentials.NewClientConfig(identity.AcceptAny)))
		requireResponse(authenticated[index])
	}
	for index := range byte(descriptorCount) {
		dialFrom(index + 3)
	}
	requireResponse(tls.Client(dialFrom(2), credentials.NewClientConfig(identity.AcceptAny)))
	for _, connection := range authenticated {
		requireResponse(connection)
	}
}

func TestConnectionsOfOneAddressDisplaceOnlyItsOwn(t *testing.T) {
	credentials := identitytest.NewFederation(t).IssueCredentials(0, identity.RoleRepo, "repo")
	dialFrom := startLimitedServer(t, credentials)
	earlier := tls.Client(dialFrom(1), credentials.NewClientConfig(identity.AcceptAny))
	require.NoError(t, earlier.HandshakeContext(t.Context()))

	oldest := dialFrom(2)
	for range descriptorCount {
		dialFrom(2)
	}
	_, err := oldest.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	for _, connection := range []net.Conn{earlier, tls.Client(dialFrom(3), credentials.NewClientConfig(identity.AcceptAny))} {
		testutil.Must(io.WriteString(connection, "GET /unknown HTTP/1.0\r\n\r\n"))
		require.Contains(t, string(testutil.Must(io.ReadAll(connection))), "404")
	}
}

func TestConcurrentRequestsOfOneRoleRefuseNoOtherCaller(t *testing.T) {
	federation := identitytest.NewFederation(t)
	mux, address := startServer(t, federation.IssueCredentials(0, identity.RoleRepo, "repo"))
	mux.IsShared = true
	started, released := make(chan struct{}), make(chan struct{})
	mux.HandleFunc("POST /wait", AllowAnyNetwork(), func(http.ResponseWriter, *http.Request) { started <- struct{}{}; <-released })
	HandleJSON(mux, "POST /echo", AllowAnyNetwork(), func(_ *http.Request, input int) (int, error) { return input, nil })
	newClient := func(asn uint32, role identity.Role) *Client {
		client := NewClient(federation.IssueCredentials(asn, role, "caller"), identity.AcceptAny)
		t.Cleanup(client.Close)
		return client
	}
	postEcho := func(asn uint32, role identity.Role) error {
		return newClient(asn, role).Post(t.Context(), address+"/echo", 1, nil)
	}
	cache := newClient(64500, identity.RoleCache)
	var requests sync.WaitGroup
	releaseRequests := sync.OnceFunc(func() { close(released); requests.Wait() })
	defer releaseRequests()
	for range maxBodyBytesInProgress / maxCountedBodyBytes {
		bodyOfUnknownLength := io.MultiReader(strings.NewReader("1"))
		request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+"/wait", bodyOfUnknownLength))
		requests.Go(func() {
			if response, err := cache.HTTP.Do(request); err == nil {
				_ = response.Body.Close()
			}
		})
		<-started
	}
	require.Equal(t, http.StatusServiceUnavailable, GetStatus(postEcho(64500, identity.RoleCache)))
	require.NoError(t, postEcho(64500, identity.RoleCA))
	require.NoError(t, postEcho(64501, identity.RoleCache))
	releaseRequests()
	require.NoError(t, postEcho(64500, identity.RoleCache))
}

func TestSharedMuxAcceptsAllROAsOfAHostedMember(t *testing.T) {
	mux := NewMux(nil)
	mux.IsShared = true
	HandleJSON(mux, "POST /count", AllowPublic, func(_ *http.Request, input api.ROAChange) (int, error) { return len(input.Add), nil })
	for count, expected := range map[int]string{65536: "65536\n", 65537: "an array exceeds the limit of 65536"} {
		body := strings.NewReader(`{"add":[` + strings.Repeat("{},", count-1) + "{}]}")
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/count", body))
		require.Contains(t, response.Body.String(), expected)
	}
}

func TestSharedMuxRefusesALongArray(t *testing.T) {
	mux := NewMux(nil)
	mux.IsShared = true
	HandleJSON(mux, "POST /count", AllowPublic, func(_ *http.Request, input []int) (int, error) { return len(input), nil })
	body := strings.NewReader("[" + strings.Repeat("0,", MaxArrayLength) + "0]")
	response := httptest.NewRecorder()
	mux.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/count", body))
	require.Contains(t, response.Body.String(), "an array exceeds the limit")
}
