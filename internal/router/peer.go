package router

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// limitRetryFactor times connect_retry is how long a peer that exceeded its prefix limit is refused.
const limitRetryFactor = 60

// minRefreshInterval separates answers to one peer's ROUTE-REFRESH, each of which scans the table under the mutex.
const minRefreshInterval = time.Second

type familySet = [bgp.FamilyCount]bool

func selectFamilies(enabled bool) familySet { return familySet{enabled, enabled} }

// peer is a configured neighbour. It outlives its sessions, and is their bgp.Handler.
type peer struct {
	router       *router
	logger       *slog.Logger
	config       SessionConfig
	internal     bool
	localPref    uint32
	policy       atomic.Pointer[peerPolicy]
	connector    atomic.Pointer[bgp.Peer]
	malformedLog rate.Sometimes

	// inputMutex is held from the start of a batch to its commit or deferral, so that the peer's
	// routes change in order. It is taken before the router's mutex.
	inputMutex sync.Mutex
	removed    bool
	deferred   deferredInput
	// refreshAt is when the latest answer to a ROUTE-REFRESH starts.
	refreshAt time.Time

	// The router's mutex guards the remaining fields.
	source           *rib.Source
	lastIndex        rib.Index
	lastUpdateNumber uint32
	// output is nil while no session is established.
	output            *output
	retained          *rib.Set
	retentionTimer    *time.Timer
	retentionExtended bool
	awaitsEndOfRIB    familySet
	refusedUntil      time.Time
	establishedAt     time.Time
	establishedCount  int
	updateCount       uint64
	sentCount         uint64
}

// newPeer is called with the router's mutex held.
func (r *router) newPeer(policy *peerPolicy) *peer {
	p := &peer{
		router: r, logger: r.logger.With("peer", policy.Name), config: policy.SessionConfig,
		internal: policy.Role == RoleInternal, localPref: cmp.Or(localPrefByRole[policy.Role], localPrefProvider),
		malformedLog: rate.Sometimes{First: 3, Interval: time.Minute}, retained: r.table.NewSet(),
		deferred: deferredInput{tokens: make(chan struct{}, maxDeferredBatches), prefixes: r.table.NewSet()},
	}
	p.source = r.table.AddSource(policy.Name, p.internal)
	p.policy.Store(policy)
	return p
}

// LocalCapabilities implements bgp.Handler.
func (p *peer) LocalCapabilities() bgp.Capabilities {
	r := p.router
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bgpsec := selectFamilies(r.signer.offersBGPsec)
	return bgp.Capabilities{
		Families: selectFamilies(true), BGPsecSend: bgpsec, BGPsecReceive: bgpsec, Markers: true,
		GracefulRestart: true, Restarting: r.restarted && !r.isAdvertising(), RestartTime: r.config.RestartTime.Duration(),
		RestartFamilies: selectFamilies(true), ForwardingPreserved: selectFamilies(r.restarted || p.establishedCount > 0),
	}
}

// Serve implements bgp.Handler. It reads from the session and owns the goroutine that writes to it.
func (p *peer) Serve(session *bgp.Session) error {
	output := p.startSession(session)
	if output == nil {
		return errPrefixLimit
	}
	var writer sync.WaitGroup
	writer.Go(output.run)
	session.Close(p.readSession(session))
	writer.Wait()
	p.deferred.batches.Wait()
	p.endSession(session)
	close(output.ended)
	return session.Err()
}

var errPrefixLimit = &bgp.Notification{Code: bgp.CodeCease, Subcode: bgp.CeaseMaximumPrefixes, Reason: "the peer exceeded max_prefixes or filled the table"}

func (p *peer) readSession(session *bgp.Session) error {
	for {
		messages, err := session.ReadMessages()
		if err == nil {
			err = p.processMessages(session, messages)
		}
		if err != nil {
			return err
		}
	}
}

func (p *peer) processMessages(session *bgp.Session, messages []bgp.Message) error {
	p.inputMutex.Lock()
	defer p.inputMutex.Unlock()
	batch := newInputBatch(p, transition.CauseUpdate)
	defer batch.free()
	for index := 0; index < len(messages) && session.Err() == nil; index++ {
		if messages[index].Type == bgp.TypeRouteRefresh {
			if _, known := bgp.ParseRouteRefresh(messages[index].Body); known {
				p.scheduleRefresh()
			}
			continue
		}
		if err := batch.addMessage(messages[index].Body, session.Encoding); err != nil {
			return err
		}
		if batch.update.EndOfRIB || len(batch.entries) >= maxInputBatchSize {
			batch.process()
		}
		if batch.update.EndOfRIB {
			p.deferred.batches.Wait()
			p.receiveEndOfRIB(batch.update.EndOfRIBFamily)
		}
	}
	batch.process()
	return nil
}

// scheduleRefresh answers a ROUTE-REFRESH. Requests coalesce until the answer starts. The caller holds inputMutex.
func (p *peer) scheduleRefresh() {
	if now := time.Now(); !now.Before(p.refreshAt) {
		delay := max(minRefreshInterval-now.Sub(p.refreshAt), 0)
		p.refreshAt = now.Add(delay)
		time.AfterFunc(delay, p.readvertise)
	}
}

// readvertise queues the whole table for the peer.
func (p *peer) readvertise() {
	p.router.lock(transition.CausePolicy)
	defer p.router.unlock()
	if p.output != nil {
		p.output.queueTable()
	}
}

// startSession returns nil if the peer is refused.
func (p *peer) startSession(session *bgp.Session) *output {
	r := p.router
	p.inputMutex.Lock()
	defer p.inputMutex.Unlock()
	r.lock(transition.CauseSession)
	defer r.unlock()
	if r.now.Before(p.refusedUntil) {
		return nil
	}
	p.output, p.deferred.session = newOutput(p, session), session
	r.outputs = append(r.outputs, p.output)
	r.shareSignatures(p.config.ASN)
	p.establishedAt = r.now
	p.establishedCount++
	r.recorder.recordEvent(transition.KindSession, p.getSessionEvent(""))
	p.resumeRetention(session)
	r.table.SetRouterID(p.source, session.RemoteID)
	r.sessionSignal.notify()
	return p.output
}

func (p *peer) endSession(session *bgp.Session) {
	r := p.router
	p.inputMutex.Lock()
	defer p.inputMutex.Unlock()
	r.lock(transition.CauseSession)
	defer r.unlock()
	r.outputs = slices.DeleteFunc(r.outputs, func(other *output) bool { return other == p.output })
	p.output.free()
	p.output = nil
	// A stopping router keeps its routes: withdrawing them would tell its other peers to drop theirs.
	if !r.stopping {
		dropped := p.startRetention(session)
		r.recorder.recordEvent(transition.KindSession, p.getSessionEvent(session.Err().Error()))
		p.dropRetained(dropped)
	}
	r.sessionSignal.notify()
	r.drainSignal.notify()
}

func (p *peer) getSessionEvent(reason string) transition.Event {
	return transition.Event{
		Peer: p.config.Name, ASN: p.config.ASN, Established: p.output != nil, Retained: p.retentionTimer != nil,
		BGPsec: p.receivesBGPsec(), Reason: reason,
	}
}

func (p *peer) receivesBGPsec() bool {
	return p.output != nil && p.output.session.Encoding.BGPsec != familySet{}
}
