package router

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/durable"
)

// A peer such as FRR waits for the connection of a router whose routes it retains, so a restarted router dials its passive peers.
// A connection that reaches another peer resets that peer's session. So the router leaves out those that retain nothing.

// idlePeersFileName holds a JSON array with the names of the passive peers that retain no route after a restart.
const idlePeersFileName = "idle-peers.v1"

func (r *router) getIdlePeersPath() string {
	return filepath.Join(r.config.DataDirectory.String(), idlePeersFileName)
}

// loadIdlePeers leaves r.idlePeerNames empty if the file is missing or damaged, so that all passive peers are dialled.
func (r *router) loadIdlePeers() {
	if content, err := os.ReadFile(r.getIdlePeersPath()); err == nil {
		_ = json.Unmarshal(content, &r.idlePeerNames)
	}
}

// mayRetainRoutes reports whether the peer may hold routes of an earlier process.
func (p *peer) mayRetainRoutes() bool {
	return p.router.hasRunBefore && !slices.Contains(p.router.idlePeerNames, p.config.Name)
}

// needsRestartDial is false if a connection to the peer could reach another configured peer that is not idle.
func (p *peer) needsRestartDial() bool {
	return p.mayRetainRoutes() && p.router.peers.findPeer(func(other *peer) bool {
		return other != p && other.config.Address == p.config.Address && !areDistinct(other.config.LocalAddress, p.config.LocalAddress) &&
			(!other.config.Passive || other.mayRetainRoutes())
	}) == nil
}

// saveIdlePeers keeps the file current until ctx ends. A peer is idle two restart times after its last graceful session.
func (r *router) saveIdlePeers(ctx context.Context) error {
	restartTime, startedAt := r.config.RestartTime.Duration(), time.Now()
	lastSessionTimes, saved := map[string]time.Time{}, r.idlePeerNames
	var writer durable.TimeoutWriter
	for {
		var idle []string
		for _, p := range r.peers.listPeers() {
			name := p.config.Name
			if current := p.getLink(); current != nil && current.session.Remote.GracefulRestart {
				lastSessionTimes[name] = time.Now()
			}
			isAwaited := p.mayRetainRoutes() && time.Since(startedAt) < 2*restartTime
			if p.config.Passive && !isAwaited && time.Since(lastSessionTimes[name]) > 2*restartTime {
				idle = append(idle, name)
			}
		}
		if !slices.Equal(idle, saved) {
			content, _ := json.Marshal(idle) // It holds only strings.
			path := r.getIdlePeersPath()
			// The removal comes first, so that a full disk leaves no outdated list.
			if writer.RunWrite(path, func() error { return errors.Join(os.RemoveAll(path), durable.WriteFile(path, content, 0o600)) }) == nil {
				saved = idle
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-r.signals.established:
		case <-time.After(restartTime / 2):
		}
	}
}
