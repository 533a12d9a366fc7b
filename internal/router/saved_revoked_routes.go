package router

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/router/ingress"
)

// A router that starts without a view takes all routes unsigned. This file lets it name the keys of those that it had rejected as revoked.

// revokedRoutesFileName holds a JSON object from peer names to their ingress.RevokedPath values.
const revokedRoutesFileName = "revoked-routes.v1"

// revokedRoutesPauseFactor times the duration of one search and write precedes the next, since a peer can change a whole table of them.
const revokedRoutesPauseFactor = 10

type revokedPathsByPeer = map[string][]*ingress.RevokedPath

func (r *router) getRevokedRoutesPath() string {
	return filepath.Join(r.config.DataDirectory.String(), revokedRoutesFileName)
}

// loadRevokedRoutes ignores a file that is missing or damaged.
func (r *router) loadRevokedRoutes() {
	var saved revokedPathsByPeer
	if content, err := os.ReadFile(r.getRevokedRoutesPath()); err != nil || json.Unmarshal(content, &saved) != nil || !r.config.BGPsec {
		return
	}
	for _, p := range r.peers.listPeers() {
		p.receiver.SetRevokedPaths(saved[p.config.Name])
	}
}

// saveRevokedRoutes keeps the file current, for the last time after ctx has ended. A failed write is repeated.
func (r *router) saveRevokedRoutes(ctx context.Context) error {
	var writer durable.TimeoutWriter
	saved := revokedPathsByPeer{}
	path := r.getRevokedRoutesPath()
	_, err := os.Stat(path)
	isOutdated := err == nil
	for delay, isRunning := time.Duration(0), true; isRunning; {
		isRunning = clock.Sleep(ctx, delay)
		startedAt, current := time.Now(), revokedPathsByPeer{}
		for _, p := range r.peers.listPeers() {
			if paths := p.receiver.ListRevokedPaths(); len(paths) > 0 {
				current[p.config.Name] = paths
			}
		}
		if isOutdated || !maps.EqualFunc(current, saved, slices.Equal) {
			content, _ := json.Marshal(current) // Every field has a text form.
			saved, isOutdated = current, writer.RunWrite(path, func() error { return durable.WriteFile(path, content, 0o600) }) != nil
		}
		delay = max(r.cycle.RefreshTimeout(), min(revokedRoutesPauseFactor*time.Since(startedAt), r.cycle.PollInterval()))
	}
	return nil
}
