// Package rtrtest serves a given, changeable set of keys and ROAs over RTR on loopback,
// for tests and benchmarks.
package rtrtest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// Cache is a running RTR server. It answers No Data Available until SetData or Publish.
type Cache struct {
	*rtr.Server
	// Address is the host:port of the listener.
	Address string

	cancel context.CancelFunc
	group  sync.WaitGroup
}

// StartCache starts a standard cache on plain TCP or, if options.Credentials is set, a cache with
// mutual TLS and the extensions. With zero options the data does not go stale.
func StartCache(options rtr.ServerOptions) (*Cache, error) {
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := host.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		cancel()
		return nil, err
	}
	if options.Cycle == 0 {
		options.Cycle = 24 * time.Hour
	}
	if options.SessionID == 0 {
		options.SessionID = uint16(rand.Uint32())
	}
	cache := &Cache{Server: rtr.NewServer(options), Address: listener.Addr().String(), cancel: cancel}
	serve := cache.ServeTCP
	if options.Credentials != nil {
		serve = cache.ServeTLS
	}
	cache.group.Go(func() { _ = serve(ctx, listener) })
	return cache, nil
}

// SetData publishes keys and payloads to standard sessions. Extended sessions need Publish with
// the result of SignPosition.
func (c *Cache) SetData(keys []rtr.Key, payloads []roa.Payload) {
	c.Publish(rtr.Data{Keys: keys, ROAs: roa.NewTable(slices.Values(payloads)), ReadAt: clock.Now()})
}

// Close stops the server and ends its sessions.
func (c *Cache) Close() {
	c.cancel()
	c.group.Wait()
}

// SignPosition returns the attestation of position by the holder of replica.
func SignPosition(replica *identity.Credentials, position model.Position) (model.Attestation, error) {
	signature, chain, err := replica.Sign(position.AppendSignedBytes(nil))
	return model.Attestation{Position: position, Signature: signature, Chain: chain}, err
}
