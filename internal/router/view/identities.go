package view

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	identityFileName     = "cache-identities.json"
	identityFileVersion  = 1
	maxIdentityFileBytes = 1 << 20
)

// identityFile lets a router that restarts without its caches recognize them through the relay.
type identityFile struct {
	Version int `json:"version"`
	// Identities has, by configured address, the cache that last answered there.
	Identities map[string]identity.Identity `json:"identities"`
}

// learnIdentity returns the identity of the session's cache: the configured one, or else that of the latest direct
// handshake, in any process. It is zero if there is neither. It requires c.mutex.
func (c *Client) learnIdentity(session *cacheSession) identity.Identity {
	known := c.identities[session.address]
	cache := cmp.Or(session.configuredIdentity, session.rtrClient.GetServer(), known)
	if cache != known {
		c.identities[session.address] = cache
		notify.Send(c.identitiesChanged)
	}
	return cache
}

// forgetIdentities removes those of caches that are no longer configured. It requires c.mutex.
func (c *Client) forgetIdentities() {
	maps.DeleteFunc(c.identities, func(address string, _ identity.Identity) bool {
		isRemoved := !slices.ContainsFunc(c.sessions, func(session *cacheSession) bool { return session.address == address })
		if isRemoved {
			notify.Send(c.identitiesChanged)
		}
		return isRemoved
	})
}

func (c *Client) loadIdentities() {
	c.identities = map[string]identity.Identity{}
	if c.options.DataDirectory == "" {
		return
	}
	var file identityFile
	text, err := config.ReadText(filepath.Join(c.options.DataDirectory, identityFileName), maxIdentityFileBytes)
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err == nil && file.Version != identityFileVersion {
		err = fmt.Errorf("format version is %d, expected %d", file.Version, identityFileVersion)
	}
	if err == nil {
		maps.Copy(c.identities, file.Identities)
		maps.DeleteFunc(c.identities, func(_ string, cache identity.Identity) bool { return cache.Validate() != nil })
	} else if !errors.Is(err, fs.ErrNotExist) {
		c.options.Logger.Warn("reading the identities of the caches failed", "error", err)
	}
}

// saveIdentities writes the file after each change, until ctx ends. It repeats a failed write once per cycle.
func (c *Client) saveIdentities(ctx context.Context) {
	var writer durable.TimeoutWriter
	path := filepath.Join(c.options.DataDirectory, identityFileName)
	for retry := (<-chan time.Time)(nil); c.options.DataDirectory != ""; {
		select {
		case <-ctx.Done():
			return
		case <-c.identitiesChanged:
		case <-retry:
		}
		c.mutex.Lock()
		text, err := json.Marshal(identityFile{identityFileVersion, c.identities})
		c.mutex.Unlock()
		if err == nil {
			err = writer.RunWrite(path, func() error { return durable.WriteFile(path, text, 0o644) })
		}
		if retry = nil; err != nil {
			c.options.Logger.Warn("saving the identities of the caches failed", "error", err)
			retry = time.After(c.options.Cycle)
		}
	}
}
