package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/router/rib"
)

// This file keeps a reload from exporting routes that result from a mix of two configurations.

// pauseChangedExports pauses the UPDATEs to each peer whose export policy differs in next, if next also changes the
// table's routes or the sources of ROAs. If it changes them in several steps, all peers and the kernel's routes are paused.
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
	changesROASources := !slices.Equal(previous.Caches, next.Caches) || !slices.Equal(previous.ROASources, next.ROASources)
	if changesROASources {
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
	r.egress.SetPausedSources(changedSources)
	pausesKernel := r.kernel.writer != nil && stepCount > 1
	if pausesKernel {
		r.kernel.writer.Pause()
	}
	deadline := time.Now().Add(time.Duration(r.cycle) / 4)
	resumeOnce := sync.OnceFunc(func() {
		if pausesKernel {
			ctx, cancel := context.WithTimeout(context.Background(), min(time.Until(deadline), r.cycle.RefreshTimeout()))
			defer cancel()
			r.kernel.writer.Resume(ctx)
		}
		r.egress.SetPausedSources(nil)
	})
	timer := time.AfterFunc(time.Until(deadline), resumeOnce)
	return func() {
		if changesROASources {
			r.views.waitForOrigins(deadline)
		}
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
