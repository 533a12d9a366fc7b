package router

import (
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/router/rib"
)

// This file keeps a reload from exporting the routes of one configuration under the export policies of the other.

// pauseChangedExports pauses the UPDATEs to each peer whose export policy differs in next, if next also changes the
// table's routes. The pause also delays withdrawals of revoked routes, so it ends after a quarter of a cycle at the latest.
func (r *router) pauseChangedExports(previous, next *loadedConfig) (resume func()) {
	settings := map[SessionConfig]*PeerConfig{}
	for index := range next.Peers {
		settings[next.Peers[index].SessionConfig] = &next.Peers[index]
	}
	changesRoutes := !slices.Equal(previous.originations, next.originations)
	sources := map[*rib.Source]bool{}
	for _, p := range r.peers.listPeers() {
		changesImport, changesExport := p.comparePolicies(settings[p.config])
		changesRoutes = changesRoutes || changesImport
		if changesExport {
			sources[p.receiver.Source()] = true
		}
	}
	if !changesRoutes || len(sources) == 0 {
		return func() {}
	}
	r.egress.SetPausedSources(sources)
	resumeOnce := sync.OnceFunc(func() { r.egress.SetPausedSources(nil) })
	timer := time.AfterFunc(time.Duration(r.cycle)/4, resumeOnce)
	return func() {
		timer.Stop()
		resumeOnce()
	}
}

// comparePolicies reports which of the peer's policies differ in next, which is nil if the peer is removed.
func (p *peer) comparePolicies(next *PeerConfig) (changesImport, changesExport bool) {
	if next == nil {
		return true, false
	}
	p.policyMutex.Lock()
	defer p.policyMutex.Unlock()
	importPolicy, exportPolicy := p.bindPolicy()
	nextImport, nextExport := p.router.config.GetPolicy(next).Bind(p.description)
	return !importPolicy.Equal(nextImport), !exportPolicy.Equal(nextExport)
}
