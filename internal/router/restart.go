package router

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file implements the restarting side of graceful restart (RFC 4724 section 4.1).

// detectRestart reports whether a router has used dataDirectory since the machine booted, in which
// case its forwarding state has survived. Without that knowledge the start counts as a first one.
func detectRestart(dataDirectory string) bool {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return false
	}
	path := filepath.Join(dataDirectory, "boot-id.v1")
	if previous, err := os.ReadFile(path); err == nil && bytes.Equal(previous, bootID) {
		return true
	}
	_ = os.WriteFile(path, bootID, 0o600) // A full disk must not keep the router from routing.
	return false
}

func (r *router) isAdvertising() bool {
	select {
	case <-r.advertising:
		return true
	default:
		return false
	}
}

// deferAdvertising makes a restarted router learn its peers' routes before it sends any, since
// its End-of-RIB makes them drop what it has not advertised again. A standard cache can serve an
// older view than the one that it had, so it also waits for pending routes.
func (r *router) deferAdvertising(ctx context.Context) {
	if r.restarted {
		r.waitUntil(ctx, r.config.RestartTime.Duration()/2, func(tx *rib.ReadTx) bool {
			return !slices.ContainsFunc(r.peers, func(p *peer) bool {
				return p.link == nil || p.receiver.AwaitsEndOfRIB() && !p.link.session.Remote.Restarting ||
					tx.GetCounts(p.receiver.Source()).States[model.RoutePending] > 0
			})
		})
	}
	close(r.advertising)
}

// computeViewWait returns how long the router waits for a view before it starts BGP. After a restart
// its sessions must be back well before its peers stop retaining its routes.
func (r *router) computeViewWait() time.Duration {
	if r.restarted {
		return min(r.config.ViewWait, r.config.RestartTime/3).Duration()
	}
	return r.config.ViewWait.Duration()
}
