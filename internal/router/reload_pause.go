package router

import (
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/router/rib"
)

// This file keeps a reload from exporting routes that result from a mix of two configurations.

// pauseChangedExports pauses the UPDATEs to each peer whose export policy differs in next, if next also changes the
// table's routes. If it changes them in several steps, all peers and the kernel's routes are paused.
// The pause also delays withdrawals of revoked routes, so it ends after a quarter of a cycle at the latest.
func (r *router) pauseChangedExports(previous, next *loadedConfig) (resume func()) {
	settings := map[SessionConfig]*PeerConfig{}
	for index := range next.Peers {
		settings[next.Peers[index].SessionConfig] = &next.Peers[index]
	}
	stepCount := 0
	if !slices.Equal(previous.originations, next.originations) {
		stepCount++
	}
	changedSources, allSources := map[*rib.Source]bool{}, map[*rib.Source]bool{}
	for _, p := range r.peers.listPeers() {
		allSources[p.receiver.Source()] = true
		changesImport, changesExport := p.comparePolicies(settings[p.config])
		if changesImport {
			stepCount++
		}
		if changesExport {
			changedSources[p.receiver.Source()] = true
		}
	}
	if len(allSources) > 0 && previous.PreferSigned != next.PreferSigned {
		stepCount++
	}
	if stepCount > 1 {
		changedSources = allSources
	}
	if stepCount == 0 || len(changedSources) == 0 {
		return func() {}
	}
	setPaused := func(sources map[*rib.Source]bool) {
		r.egress.SetPausedSources(sources)
		if r.kernel.writer != nil {
			r.kernel.writer.SetPaused(sources != nil && stepCount > 1)
		}
	}
	setPaused(changedSources)
	resumeOnce := sync.OnceFunc(func() { setPaused(nil) })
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
