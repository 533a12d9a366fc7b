// Package lightweight owns the nodes that load a lab's control plane from inside a supervisor, thousands on one machine.
// A CA is the product's own. So is a cache, except that it validates nothing. A router has the product's RTR client and
// key store, but no BGP.
package lightweight

import (
	"bytes"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/member"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/rrdp"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// maxSnapshotCount bounds the snapshots that the caches of a Host load at once, each of which needs its own memory.
const maxSnapshotCount = 4

// Host runs lightweight nodes, which share the memory of equal objects and keys. It is safe for concurrent use.
type Host struct {
	snapshots *semaphore.Weighted
	// mirrors maps the configuration path of each cache to its last *rrdp.Client, which stands for the file of its mirror.
	mirrors sync.Map

	mutex sync.Mutex
	// objects holds the latest content of each URI, and keys the latest keys from each cache address.
	objects map[string]sharedObject
	keys    map[string]rtr.KeyTable
}

type sharedObject struct {
	uri     string
	content []byte
}

// NewHost returns a Host without nodes.
func NewHost() *Host {
	return &Host{snapshots: semaphore.NewWeighted(maxSnapshotCount), objects: map[string]sharedObject{}, keys: map[string]rtr.KeyTable{}}
}

// RunNode runs a member's CA, cache or router from its ordinary configuration file until ctx ends.
func (h *Host) RunNode(ctx context.Context, role identity.Role, configPath string) error {
	switch role {
	case identity.RoleCA:
		return ca.Roles{Member: member.Role}.Run(ctx, configPath)
	case identity.RoleCache:
		return cache.RunLightweight(ctx, configPath, func(ctx context.Context, mirror *rrdp.Client) (*rrdp.Update, error) {
			if previous, exists := h.mirrors.Swap(configPath, mirror); exists && previous != mirror {
				mirror.RestoreMirror(previous.(*rrdp.Client).GetMirror())
			}
			return h.syncMirror(ctx, mirror)
		})
	default:
		return h.runRouter(ctx, configPath)
	}
}

func (h *Host) syncMirror(ctx context.Context, mirror *rrdp.Client) (*rrdp.Update, error) {
	if len(mirror.GetObjects()) == 0 {
		if err := h.snapshots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer h.snapshots.Release(1)
	}
	update, err := mirror.Sync(ctx)
	if err != nil {
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	objects := mirror.GetObjects()
	for _, change := range update.Changes {
		if len(change.Content) == 0 {
			delete(h.objects, change.URI)
		} else if shared := h.objects[change.URI]; bytes.Equal(shared.content, change.Content) {
			objects[shared.uri] = shared.content // An assignment replaces an equal key too.
		} else {
			h.objects[change.URI] = sharedObject{change.URI, change.Content}
		}
	}
	return update, nil
}

// shareKeys returns keys in the memory of those that another router has received from the cache at address.
func (h *Host) shareKeys(address string, keys rtr.KeyTable) rtr.KeyTable {
	h.mutex.Lock()
	shared := h.keys[address]
	h.mutex.Unlock()
	if keys = keys.ShareMemory(shared); keys != shared {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.keys[address] = keys
	}
	return keys
}
