package join

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/jointoken"
)

const (
	connectTimeout = 5 * time.Second
	requestTimeout = 45 * time.Second
	maxRetryDelay  = 2 * time.Second
)

// exchange presents one token to the CAs that it names.
type exchange struct {
	token       jointoken.Token
	reportDelay func(error)
	// mayBeUsed means that a CA may have accepted the key, and that a repetition may still succeed.
	mayBeUsed bool
	// localAddress is this host's end of the last connection.
	localAddress netip.Addr
}

// isRefusal reports whether an active CA has decided against the request.
func isRefusal(err error) bool {
	return slices.Contains([]int{http.StatusBadRequest, http.StatusGone, http.StatusPreconditionFailed}, httpapi.GetStatus(err))
}

// sendRequest tries every CA in turn, until one accepts, one has refused in a whole round, or ctx ends. So it outlasts a takeover.
func (e *exchange) sendRequest(ctx context.Context, request api.JoinRequest) (api.JoinResponse, error) {
	backOff := retry.NewBackOff(maxRetryDelay)
	var lastErr error
	for {
		var failures []error
		for _, address := range e.token.Addresses {
			response, err := e.callCA(ctx, address, request)
			if err == nil {
				return response, nil
			}
			failures = append(failures, fmt.Errorf("%s: %w", address, err))
		}
		if index := slices.IndexFunc(failures, isRefusal); index >= 0 {
			e.mayBeUsed = e.mayBeUsed && httpapi.GetStatus(failures[index]) != http.StatusGone
			return api.JoinResponse{}, errors.New(errors.Unwrap(failures[index]).Error())
		}
		if !slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, identity.ErrPinMismatch) }) {
			return api.JoinResponse{}, errors.Join(failures...)
		}
		if lastErr == nil && ctx.Err() == nil && e.reportDelay != nil {
			e.reportDelay(errors.Join(failures...))
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = errors.Join(failures...)
		}
		if !clock.Sleep(ctx, backOff.NextBackOff()) {
			return api.JoinResponse{}, fmt.Errorf("no CA of AS%d has accepted the request: %w", e.token.Holder.ASN, errors.New(lastErr.Error()))
		}
	}
}

// callCA sends the secret only to a server that the token's pin authenticates.
func (e *exchange) callCA(ctx context.Context, address string, request api.JoinRequest) (response api.JoinResponse, err error) {
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	plain, err := host.Dial(connectContext, &net.Dialer{}, address)
	if err != nil {
		return response, err
	}
	defer func() { _ = plain.Close() }()
	secured := tls.Client(plain, e.token.Pin.NewClientConfig(e.token.Holder.ASN))
	if err := secured.HandshakeContext(connectContext); err != nil {
		return response, err
	}
	if local, err := netip.ParseAddrPort(plain.LocalAddr().String()); err == nil {
		e.localAddress = local.Addr().Unmap()
	}
	client := httpapi.Client{HTTP: &http.Client{
		Timeout: requestTimeout,
		Transport: &http.Transport{
			DisableKeepAlives: true, DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return secured, nil },
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	err = client.Post(ctx, address+api.PathJoin, request, &response)
	e.mayBeUsed = e.mayBeUsed || httpapi.GetStatus(err)/100 != 4
	return response, err
}
