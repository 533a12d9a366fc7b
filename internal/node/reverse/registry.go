package reverse

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const maxResponseBytes = 1 << 20

// ErrNotConnected is the error of a request to a router that has no connection.
var ErrNotConnected = errors.New("the router has not connected to this CA: check that it runs, and that its setting ca lists this CA")

// RegistryOptions configures a Registry.
type RegistryOptions struct {
	Credentials *identity.Credentials
	// MaxRouterCount bounds the connections.
	MaxRouterCount int
	// OnConnected is optional. It must not block for long.
	OnConnected func(routerName string)
}

// Registry holds the connection of each router of one network that has dialled this CA. It is safe for concurrent use.
type Registry struct {
	options   RegistryOptions
	startedAt time.Time
	// lifetime ends with Run.
	lifetime    context.Context
	endLifetime context.CancelFunc

	mutex   sync.Mutex
	routers map[string]*routerState
	// changed is closed and replaced when a router gains or loses its connection.
	changed chan struct{}
}

type routerState struct {
	// connection is nil since disconnectedAt.
	connection     *clientConnection
	disconnectedAt time.Time
	// duplicateAt is when a second connection was last refused, and duplicateAddress its source.
	duplicateAt      time.Time
	duplicateAddress string
	// answerer is the process that has last answered a request, which was sent at answeredAt.
	answerer   process
	answeredAt time.Time
	// displacer is the last process that has answered the CA while another process or data directory with the same TLS key existed.
	displacer process
}

// process describes the other end of a connection.
type process struct {
	instances instances
	address   string
	keyDigest [sha256.Size]byte
}

func describeProcess(request *http.Request) process {
	return process{readInstances(request.Header), request.RemoteAddr, sha256.Sum256(request.TLS.PeerCertificates[0].RawSubjectPublicKeyInfo)}
}

// observeProcess compares a process that has connected with its predecessor. Only another TLS key clears displacer.
func (s *routerState) observeProcess(next process) {
	if next.keyDigest != s.displacer.keyDigest {
		s.displacer = process{}
	}
	if next.keyDigest == s.answerer.keyDigest && next.instances.overlapsWith(s.answerer.instances, s.answeredAt) {
		s.displacer = s.answerer
	}
}

type clientConnection struct {
	*upgradedConnection
	client *http.ClientConn
	peer   process
}

// NewRegistry returns a Registry that accepts the routers of mux's network.
func NewRegistry(mux *httpapi.Mux, options RegistryOptions) *Registry {
	r := &Registry{options: options, startedAt: time.Now(), routers: map[string]*routerState{}, changed: make(chan struct{})}
	r.lifetime, r.endLifetime = context.WithCancel(context.Background())
	mux.HandleFunc("POST "+Path, httpapi.AllowSameNetwork(identity.RoleRouter), r.handleUpgrade)
	return r
}

// Run closes every connection when ctx ends, so that the routers dial this CA's successor.
func (r *Registry) Run(ctx context.Context) error {
	<-ctx.Done()
	r.endLifetime()
	return nil
}

func (r *Registry) handleUpgrade(writer http.ResponseWriter, request *http.Request) {
	name, certificate, peer := httpapi.GetCaller(request).Name, r.options.Credentials.GetCertificate(), describeProcess(request)
	if err := r.admitRouter(request, name); err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	hijacked, buffer, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	buffered, _ := buffer.Peek(buffer.Reader.Buffered())
	connection := &clientConnection{upgradedConnection: newUpgradedConnection(hijacked, *request.TLS, buffered), peer: peer}
	go r.holdConnection(name, connection, certificate) // The return frees the server's buffers and the stack of the handshake.
}

// admitRouter refuses a router whose earlier connection still answers. Whichever of a router and a copy of its credentials
// is second, the operator learns of it.
func (r *Registry) admitRouter(request *http.Request, name string) error {
	if upgrade := request.Header.Get("Upgrade"); upgrade != protocolName {
		return httpapi.Errorf(http.StatusUpgradeRequired, "the header Upgrade is %.64q, expected %q", upgrade, protocolName)
	}
	existing, _, _ := r.findConnection(name)
	if existing == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), redialTimeout)
	defer cancel()
	probe, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://router"+daemon.ReadyPath, nil) // The URL is valid.
	response, err := r.sendRequest(existing, probe)
	if err != nil {
		r.removeConnection(name, existing)
		return nil
	}
	_ = response.Body.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state := r.routers[name]; state != nil {
		state.duplicateAt, state.duplicateAddress = time.Now(), request.RemoteAddr
	}
	return httpapi.Errorf(http.StatusConflict, "router %q is already connected from %s: stop one of the two, or revoke the credentials",
		name, existing.RemoteAddr())
}

func (r *Registry) holdConnection(name string, connection *clientConnection, certificate []byte) {
	defer r.removeConnection(name, connection)
	_, err := fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocolName)
	if err != nil {
		return
	}
	transport := &http.Transport{
		Protocols: newProtocols(), DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil },
		// Each Date header would enter the compression tables, of which a hosting process has thousands.
		HTTP2: &http.HTTP2Config{MaxDecoderHeaderTableSize: 1, MaxEncoderHeaderTableSize: 1},
	}
	if connection.client, err = transport.NewClientConn(r.lifetime, "http", "router:80"); err != nil || !r.addConnection(name, connection) {
		return
	}
	if r.options.OnConnected != nil {
		r.options.OnConnected(name)
	}
	_ = connection.waitForEnd(r.lifetime, r.options.Credentials, certificate)
}

// addConnection reports whether the router had no connection, and the Registry has capacity for it.
func (r *Registry) addConnection(name string, connection *clientConnection) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.routers[name] == nil {
		for otherName, state := range r.routers {
			if len(r.routers) >= r.options.MaxRouterCount && state.connection == nil && time.Since(state.disconnectedAt) > redialTimeout {
				delete(r.routers, otherName)
			}
		}
		if len(r.routers) >= r.options.MaxRouterCount {
			return false
		}
		r.routers[name] = &routerState{}
	}
	if r.routers[name].connection != nil {
		return false
	}
	r.routers[name].connection = connection
	r.routers[name].observeProcess(connection.peer)
	r.announceChange()
	return true
}

func (r *Registry) removeConnection(name string, connection *clientConnection) {
	_ = connection.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state := r.routers[name]; state != nil && state.connection == connection {
		state.connection, state.disconnectedAt = nil, time.Now()
		r.announceChange()
	}
}

// announceChange requires the mutex.
func (r *Registry) announceChange() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// findConnection returns the router's connection or, with nil, until when a running router may still be dialling.
func (r *Registry) findConnection(name string) (connection *clientConnection, deadline time.Time, changed <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state := r.routers[name]; state != nil {
		return state.connection, state.disconnectedAt.Add(redialTimeout), r.changed
	}
	return nil, r.startedAt.Add(redialTimeout), r.changed
}

// FindDuplicate returns the address from which a second process with the router's credentials has been refused within the last minute,
// or else that from which one has held the connection while the other existed.
func (r *Registry) FindDuplicate(name string) (address string, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state := r.routers[name]; state != nil && time.Since(state.duplicateAt) < time.Minute {
		address, _, _ = net.SplitHostPort(state.duplicateAddress)
	} else if state != nil {
		address, _, _ = net.SplitHostPort(state.displacer.address)
	}
	return address, address != ""
}

func (r *Registry) recordAnswer(name string, connection *clientConnection, sentAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state := r.routers[name]; state != nil {
		state.answerer, state.answeredAt = connection.peer, sentAt
	}
}

// waitForConnection fails at once for a router that is known to be down, as a refused dial does.
func (r *Registry) waitForConnection(ctx context.Context, name string) (*clientConnection, error) {
	for {
		connection, deadline, changed := r.findConnection(name)
		if connection != nil {
			return connection, nil
		}
		select {
		case <-changed:
		case <-time.After(time.Until(deadline)):
			return nil, ErrNotConnected
		case <-ctx.Done():
			return nil, ErrNotConnected
		}
	}
}

// sendRequest reads the whole response. It exchanges nothing with a router whose certificate has been revoked
// or has expired since the handshake.
func (r *Registry) sendRequest(connection *clientConnection, request *http.Request) (*http.Response, error) {
	if err := r.options.Credentials.CheckRevocation(connection.state); err != nil {
		return nil, err
	}
	plain := request.Clone(request.Context())
	plain.URL.Scheme = "http"
	response, err := connection.client.RoundTrip(plain)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseBytes))
	_ = response.Body.Close()
	if err := cmp.Or(err, r.options.Credentials.CheckRevocation(connection.state)); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// NewTransport returns a transport to one router, whatever the host of a URL. Requests must be idempotent,
// because one whose connection fails is repeated on the next.
func (r *Registry) NewTransport(routerName string) http.RoundTripper {
	return routerTransport{r, routerName}
}

type routerTransport struct {
	registry *Registry
	name     string
}

// RoundTrip implements http.RoundTripper.
func (t routerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	for isRepeated := false; ; isRepeated = true {
		connection, err := t.registry.waitForConnection(ctx, t.name)
		if err != nil {
			return nil, err
		}
		sentAt := time.Now()
		response, err := t.registry.sendRequest(connection, request)
		if err == nil {
			t.registry.recordAnswer(t.name, connection, sentAt)
		}
		if err == nil || ctx.Err() != nil {
			return response, err
		}
		t.registry.removeConnection(t.name, connection)
		if isRepeated || request.Body != nil && request.GetBody == nil {
			return nil, err
		}
		if request = request.Clone(ctx); request.Body != nil {
			if request.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}
