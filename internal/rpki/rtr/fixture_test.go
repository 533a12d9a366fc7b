package rtr

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/roa"
)

const testTimeout = 30 * time.Second

func createKey(number int) Key {
	return Key{KeyID: model.KeyID{ASN: 64500, SKI: model.SKI{byte(number >> 8), byte(number)}}, PublicKey: [65]byte{4, byte(number)}}
}

func createPayload(number int) roa.Payload {
	address := netip.AddrFrom4([4]byte{byte(number >> 16), byte(number >> 8), byte(number)})
	if number%5 == 0 {
		address = netip.AddrFrom16([16]byte{byte(number >> 16), byte(number >> 8), byte(number)})
	}
	return roa.Payload{Prefix: netip.PrefixFrom(address, 24), MaxLength: 24, ASN: 64500}
}

// createData returns fresh data with one key and one payload per number.
func createData(numbers ...int) Data {
	data := Data{ReadAt: clock.Now()}
	var payloads []roa.Payload
	for _, number := range numbers {
		data.Keys = append(data.Keys, createKey(number))
		payloads = append(payloads, createPayload(number))
	}
	data.ROAs = roa.NewTable(slices.Values(payloads))
	return data
}

func runInBackground(t testing.TB, run func(context.Context)) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		run(t.Context())
	}()
	t.Cleanup(func() { <-done })
}

func openListener(t testing.TB) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startServer defaults to a cycle so long that no periodic query occurs during a test.
func startServer(t testing.TB, options ServerOptions) (*Server, string) {
	options.Cycle = cmp.Or(options.Cycle, time.Hour)
	server := NewServer(options)
	listener := openListener(t)
	serve := server.ServeTCP
	if options.Credentials != nil {
		serve = server.ServeTLS
	}
	runInBackground(t, func(ctx context.Context) { _ = serve(ctx, listener) })
	return server, listener.Addr().String()
}

// recordingHandler queues the events of a Client.
type recordingHandler struct {
	updates chan *Update
	probes  chan []api.Probe
	errors  chan error
}

func newRecordingHandler() *recordingHandler {
	return &recordingHandler{make(chan *Update, 1024), make(chan []api.Probe, 1024), make(chan error, 1024)}
}

func (h *recordingHandler) VerifyAttestation(model.Attestation) error { return nil }
func (h *recordingHandler) HandleUpdate(update *Update)               { h.updates <- update }
func (h *recordingHandler) HandleProbes(probes []api.Probe)           { h.probes <- probes }
func (h *recordingHandler) HandleError(err error, _ bool)             { h.errors <- err }

func startClient(t testing.TB, address string, credentials *identity.Credentials) (*Client, *recordingHandler) {
	handler := newRecordingHandler()
	client := NewClient(ClientOptions{Address: address, PlainTCP: credentials == nil, Credentials: credentials, Cycle: time.Hour,
		Handler: handler})
	runInBackground(t, client.Run)
	return client, handler
}

// scriptedPeer is one end of a connection that a test drives PDU by PDU.
type scriptedPeer struct {
	*stream
	encoder
	t *testing.T
}

func newScriptedPeer(t *testing.T, connection net.Conn, version uint8) *scriptedPeer {
	t.Cleanup(func() { _ = connection.Close() })
	transport, err := openStream(t.Context(), connection, nil, testTimeout)
	require.NoError(t, err)
	return &scriptedPeer{transport, encoder{version: version}, t}
}

func dialServer(t *testing.T, address string, version uint8, tlsConfig *tls.Config) *scriptedPeer {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	if tlsConfig != nil {
		connection = tls.Client(connection, tlsConfig)
	}
	return newScriptedPeer(t, connection, version)
}

func acceptClient(t *testing.T, listener net.Listener, version uint8) *scriptedPeer {
	connection, err := listener.Accept()
	require.NoError(t, err)
	return newScriptedPeer(t, connection, version)
}

// expectPDUs sends the pending output, reads one PDU of each type, and returns them.
func (p *scriptedPeer) expectPDUs(expected ...pduType) (messages []pdu) {
	p.t.Helper()
	require.NoError(p.t, p.flushOutput(&p.encoder))
	for _, kind := range expected {
		message, err := p.readPDU()
		require.NoError(p.t, err)
		if message.getType() != kind {
			p.t.Fatalf("received PDU %x, expected type %d", message, kind)
		}
		messages = append(messages, slices.Clone(message))
	}
	return messages
}

func (p *scriptedPeer) expectError(expected ErrorCode) {
	p.t.Helper()
	if err := parseErrorReport(p.expectPDUs(typeErrorReport)[0]); !hasCode(err, expected) {
		p.t.Fatalf("received %v, expected code %d", err, expected)
	}
}
