// Package cachetunnel carries a router's connection to a cache through the router's CA. The CA dials the cache, and exchanges the
// connection's bytes with the router in requests to its management API, whichever of the two has dialled the other.
//
// The bytes are those of a TLS session between the router and the cache. A lost or repeated request ends that session, so the
// requests have no sequence numbers. See journal/cache-tunnel.md.
package cachetunnel

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/node/identity"
)

// Paths of the router's API. Each takes a message.
const (
	pathOpen  = "/v1/cache-tunnel/open"  // replaces the router's connection
	pathWrite = "/v1/cache-tunnel/write" // delivers bytes from the cache
	pathRead  = "/v1/cache-tunnel/read"  // long-polls for bytes to the cache
	pathClose = "/v1/cache-tunnel/close"
)

const (
	// The router sees no progress within a request, so its size follows the link's speed, for a duration near targetWriteDuration.
	minWriteBytes       = 16 << 10
	maxWriteBytes       = 256 << 10
	targetWriteDuration = time.Second
	maxReadBytes        = 16 << 10
	// maxWait bounds how long the router holds a request, and requestTimeout how long the CA waits for the response.
	maxWait        = 20 * time.Second
	requestTimeout = maxWait + 10*time.Second
	closeTimeout   = time.Second
)

type message struct {
	// ConnectionID is random, and chosen by the CA.
	ConnectionID uint64 `json:"connection_id"`
	Data         []byte `json:"data,omitempty"`
}

// SendFunc sends one request to the router's management API, as httpapi.Client.Do does. Calls overlap.
type SendFunc func(ctx context.Context, method, path string, input, output any) error

// SelectAddresses returns the addresses that a CA may dial for those that the federation's caches have named. hosts is from
// api.PathCacheHosts. A cache that names another host, as behind NAT, gets its port at each of hosts.
func SelectAddresses(named, hosts []string) (addresses []string) {
	isLoopback := func(host string) bool { return net.ParseIP(host).IsLoopback() }
	for _, address := range named {
		namedHost, port, err := net.SplitHostPort(address)
		switch {
		case err != nil:
		case slices.Contains(hosts, namedHost), isLoopback(namedHost) && slices.ContainsFunc(hosts, isLoopback):
			addresses = append(addresses, address)
		default:
			for _, host := range hosts {
				addresses = append(addresses, net.JoinHostPort(host, port))
			}
		}
	}
	return addresses
}

// DialCache connects to address once a TLS handshake has shown that a cache of the federation, or of the network of credentials,
// listens there. A cache chooses its port, and the router the connection's bytes, so together they could otherwise reach other services.
func DialCache(ctx context.Context, credentials *identity.Credentials, address string, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, err := host.Dial(ctx, new(net.Dialer), address)
	if err != nil {
		return nil, err
	}
	connection := tls.Client(socket, credentials.NewClientConfig(func(server identity.Identity) bool {
		return server.Role == identity.RoleCache && (server.IsFederation() || server.ASN == credentials.Identity().ASN)
	}))
	defer connection.Close() //nolint:errcheck // Only the handshake matters.
	if err := connection.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("no cache answers at %s: %w", address, err)
	}
	return host.Dial(ctx, new(net.Dialer), socket.RemoteAddr().String()) // A host name could resolve to another address now.
}

// Carry connects the router with cache, and closes cache. It returns the reason once either side has failed or ctx has ended.
func Carry(ctx context.Context, send SendFunc, cache net.Conn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = cache.Close() })
	connectionID := rand.Uint64() //nolint:gosec // It tells connections apart and is no secret.
	post := func(ctx context.Context, timeout time.Duration, path string, data []byte) (response message, err error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err = send(ctx, http.MethodPost, path, message{connectionID, data}, &response)
		return response, err
	}
	if _, err := post(ctx, requestTimeout, pathOpen, nil); err != nil {
		return err
	}
	repeat := func(transfer func() error) {
		for ctx.Err() == nil {
			if err := transfer(); err != nil {
				cancel(err)
			}
		}
	}
	var group sync.WaitGroup
	group.Go(func() {
		repeat(func() error {
			response, err := post(ctx, requestTimeout, pathRead, nil)
			if len(response.Data) > 0 {
				err = cmp.Or(err, writeAll(cache, response.Data))
			}
			return err
		})
	})
	buffer, limit := make([]byte, maxWriteBytes), minWriteBytes
	repeat(func() error {
		byteCount, err := cache.Read(buffer[:limit])
		if startedAt := time.Now(); byteCount > 0 {
			_, err = post(ctx, requestTimeout, pathWrite, buffer[:byteCount])
			if duration := time.Since(startedAt); duration > 2*targetWriteDuration {
				limit = max(limit/2, minWriteBytes)
			} else if duration < targetWriteDuration && byteCount == limit {
				limit = min(limit*2, maxWriteBytes)
			}
		}
		return err
	})
	group.Wait()
	_, _ = post(context.WithoutCancel(ctx), closeTimeout, pathClose, nil) // Otherwise the router's session times out.
	return context.Cause(ctx)
}

func writeAll(connection net.Conn, data []byte) error {
	return host.WriteWithIdleTimeout(connection, data, maxWait)
}
