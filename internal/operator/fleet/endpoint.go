package fleet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/policy"
)

// Endpoint is the management API of one daemon.
type Endpoint struct {
	// Address is host:port.
	Address string
	// RequestPosition is set for an active CA. It is the ledger's position when the search for that CA began,
	// so a request that carries it undoes no decision that was made while the search waited.
	RequestPosition *uint64
	// SearchStartedAt is when the search that selected this CA began, or zero. The age of a request counts from it.
	SearchStartedAt time.Time

	identity  atomic.Pointer[identity.Identity] // nil until known
	timeout   time.Duration
	getClient func() (*httpapi.Client, error)
	// trust is set for a federation operator's credentials.
	trust *trustReader
	// repository is nil until a CA has named its replicas.
	repository atomic.Pointer[[]string]
	// group is set if requests go to the active CA among several, which is then active.
	group  *caGroup
	active atomic.Pointer[Endpoint]
}

// acceptServer admits a daemon of the operator's network or of the federation, and any daemon for the
// federation's operator. The certificate, not the daemon's answers, determines its identity.
func (e *Endpoint) acceptServer(server, operator identity.Identity) bool {
	isAccepted := server.ASN == operator.ASN || server.IsFederation() || operator.IsFederation()
	if isAccepted {
		e.identity.CompareAndSwap(nil, &server)
	}
	known := e.GetIdentity()
	return isAccepted && known.ASN == server.ASN && known.Role == server.Role
}

// GetIdentity returns the daemon's identity, or the zero Identity if the daemon
// has never answered.
func (e *Endpoint) GetIdentity() identity.Identity {
	if known := e.identity.Load(); known != nil {
		return *known
	}
	return identity.Identity{}
}

// String names the daemon for messages.
func (e *Endpoint) String() string {
	if known := e.identity.Load(); known != nil {
		return fmt.Sprintf("%s %s", known.Role, known.Name)
	}
	return e.Address
}

// FetchHealth returns the daemon's health, with the identity that its certificate or the list of nodes gives.
func (e *Endpoint) FetchHealth(ctx context.Context) (health daemon.Health, err error) {
	err = e.Get(ctx, daemon.HealthPath, &health)
	if err == nil {
		health.Identity = e.GetIdentity()
	}
	return health, err
}

func (e *Endpoint) resolveIdentity(ctx context.Context) (identity.Identity, error) {
	if known := e.identity.Load(); known != nil {
		return *known, nil
	}
	health, err := e.FetchHealth(ctx)
	// A replica refuses its health to a member's operator, but the handshake has then identified it.
	if known := e.GetIdentity(); known.Role == identity.RoleRepo && httpapi.GetStatus(err) == http.StatusForbidden {
		return known, nil
	}
	return health.Identity, err
}

// Get decodes the JSON at path into output.
func (e *Endpoint) Get(ctx context.Context, path string, output any) error {
	return e.sendRequest(ctx, http.MethodGet, path, nil, output)
}

// Post sends input to path and decodes the response into output. Either may be nil.
func (e *Endpoint) Post(ctx context.Context, path string, input, output any) error {
	return e.sendRequest(ctx, http.MethodPost, path, input, output)
}

func (e *Endpoint) sendRequest(ctx context.Context, method, path string, input, output any) error {
	if e.group != nil {
		return e.sendToActive(ctx, method, path, input, output)
	}
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	return e.sendWithoutTimeout(ctx, method, path, e.addAge(input), output)
}

// Upload is Post for a body of any size, without a timeout.
func (e *Endpoint) Upload(ctx context.Context, path string, body io.Reader, output any) error {
	return e.sendWithoutTimeout(ctx, http.MethodPost, path, body, output)
}

// prepareClient returns the client for a request to path.
func (e *Endpoint) prepareClient(ctx context.Context, path string) (*httpapi.Client, error) {
	// The health request identifies a daemon, so it cannot wait for the search for a replica.
	if e.trust != nil && path != daemon.HealthPath && !e.GetIdentity().IsFederation() {
		e.trust.refreshTrust(ctx)
	}
	return e.getClient()
}

func (e *Endpoint) sendWithoutTimeout(ctx context.Context, method, path string, input, output any) error {
	client, err := e.prepareClient(ctx, path)
	if err != nil {
		return err
	}
	err = client.Do(ctx, method, e.Address+path, input, output)
	if err == nil {
		return nil
	}
	server := e.Address
	if e.identity.Load() == nil {
		server = "that address"
	}
	return fmt.Errorf("%s: %w", e, describeTransportError(server, err))
}

// OpenStream returns the body at path, without a timeout. The caller closes it.
func (e *Endpoint) OpenStream(ctx context.Context, path string) (io.ReadCloser, error) {
	client, err := e.prepareClient(ctx, path)
	if err != nil {
		return nil, err
	}
	return client.Stream(ctx, http.MethodGet, e.Address+path, nil)
}

// FetchRoutes returns a router's routes to a prefix, or to the longest match of an address.
func (e *Endpoint) FetchRoutes(ctx context.Context, prefixOrAddress string) (detail api.RouteDetail, err error) {
	query := url.Values{"address": {prefixOrAddress}}
	if _, err := netip.ParseAddr(prefixOrAddress); err != nil {
		if _, err := ParsePrefix(prefixOrAddress); err != nil {
			return detail, err
		}
		query = url.Values{"prefix": {prefixOrAddress}}
	}
	err = e.Get(ctx, api.PathRoutes+"?"+query.Encode(), &detail)
	return detail, err
}

// ParsePrefix parses a prefix that an operator typed. Errors are config.InputErrors.
func ParsePrefix(text string) (netip.Prefix, error) {
	prefix, err := policy.ParsePrefix(text)
	if err != nil {
		return prefix, &config.InputError{Err: err}
	}
	return prefix, nil
}
