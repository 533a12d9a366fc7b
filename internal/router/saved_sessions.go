package router

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/durable"
)

// Routers behind a session retain its routes after both ends have restarted. A new leader of the repository
// learns of that session only from the ends, so a router reports the sessions of its previous process as ended.

// sessionsFileName holds a JSON object from each BGPsec peer's reporter ID to the end of its session, or the zero time.
const sessionsFileName = "bgpsec-sessions.v1"

// sessionEnds maps reporter IDs to endedSession.endedAt, or to sessionNotEnded.
type sessionEnds map[uint64]time.Duration

const sessionNotEnded = time.Duration(1<<63 - 1)

func (r *router) getSessionsPath() string {
	return filepath.Join(r.config.DataDirectory.String(), sessionsFileName)
}

// loadSessions returns the sessions of the previous process, or nil if the file is missing or damaged.
func (r *router) loadSessions() sessionEnds {
	var saved map[uint64]time.Time
	if content, err := os.ReadFile(r.getSessionsPath()); err != nil || json.Unmarshal(content, &saved) != nil {
		return nil
	}
	ends := sessionEnds{}
	for id, endedAt := range saved {
		ends[id] = clock.Now()
		if !endedAt.IsZero() {
			ends[id] -= max(time.Since(endedAt), 0)
		}
	}
	return ends
}

// getSessionLinger returns how long after a session's end the peer may have its routes: it notices the end
// within the hold time, and then retains them for the restart time.
func (r *router) getSessionLinger() time.Duration {
	return max(r.cycle.SessionLinger(), r.config.HoldTime.Duration()+r.config.RestartTime.Duration())
}

func (r *router) isLingering(endedAt time.Duration) bool {
	return endedAt > clock.Now()-r.getSessionLinger()
}

// listSessionEnds returns the BGPsec sessions that are established or linger.
func (r *router) listSessionEnds() sessionEnds {
	ends := sessionEnds{}
	addSession := func(id uint64, endedAt time.Duration) {
		if known, isKnown := ends[id]; r.isLingering(endedAt) && (!isKnown || endedAt > known) {
			ends[id] = endedAt
		}
	}
	for id, endedAt := range r.previousSessions {
		addSession(id, endedAt)
	}
	for _, p := range r.peers.listPeers() {
		history := p.sessions.Load()
		if history.link.carriesBGPsec() {
			addSession(history.link.session.Remote.ReporterID, sessionNotEnded)
		}
		if ended := history.lastBGPsec; ended != nil {
			addSession(ended.reporterID, ended.endedAt)
		}
	}
	return ends
}

// saveSessions keeps the file current until ctx ends. A failed write is repeated at the next report.
func (r *router) saveSessions(ctx context.Context) error {
	var writer durable.TimeoutWriter
	for saved := (sessionEnds{}); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-r.signals.reported:
		}
		ends := r.listSessionEnds()
		if maps.Equal(ends, saved) {
			continue
		}
		times := map[uint64]time.Time{}
		for id, endedAt := range ends {
			times[id] = time.Time{}
			if endedAt != sessionNotEnded {
				times[id] = time.Now().Add(endedAt - clock.Now())
			}
		}
		content, _ := json.Marshal(times) // It holds only numbers and recent times.
		path := r.getSessionsPath()
		if writer.RunWrite(path, func() error { return durable.WriteFile(path, content, 0o600) }) == nil {
			saved = ends
		}
	}
}
