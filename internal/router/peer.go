package router

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/station"
	"pathseal.example/pathseal/internal/router/transition"
)

// limitRetryFactor times connect_retry is how long a peer that exceeded its prefix limit is refused.
const limitRetryFactor = 60

type familySet = [bgp.FamilyCount]bool

func selectFamilies(enabled bool) familySet { return familySet{enabled, enabled} }

// peer is a configured neighbour. It outlives its sessions, and is their bgp.Handler.
type peer struct {
	router    *router
	logger    *slog.Logger
	config    SessionConfig
	receiver  *ingress.Receiver
	connector atomic.Pointer[bgp.Peer]
	fallback  peerFallback
	// refreshAt, which belongs to the session's reader, is when the latest answer to a ROUTE-REFRESH starts.
	refreshAt time.Time

	// policyMutex guards settings and description, and is held while a policy is applied.
	policyMutex sync.Mutex
	settings    *PeerConfig
	// description is that of the latest session.
	description policy.Session
	// interfaceIndex is description.Interface, for the handling of a link failure, which must not wait for policyMutex.
	interfaceIndex atomic.Uint32

	// sessions is replaced in the transaction that adds or removes a sender, so a transaction sees no freed one.
	sessions atomic.Pointer[sessionHistory]
	// servedLink outlasts sessionHistory.link until the session's routes have been withdrawn or retained.
	servedLink atomic.Pointer[link]
	// isRemoved leaves the withdrawal of the routes to the reload that removes the peer.
	isRemoved atomic.Bool
	// refusedUntil is a value of clock.Now.
	refusedUntil atomic.Int64
}

// sessionHistory is an immutable description of a peer's sessions.
type sessionHistory struct {
	// link is nil while no session is established.
	link             *link
	establishedAt    time.Time
	establishedCount int
	// sentCount counts the prefixes sent in earlier sessions.
	sentCount uint64
	// lastBGPsec is nil until a BGPsec session has ended.
	lastBGPsec *endedSession
}

// link is an established session of a peer.
type link struct {
	peer    *peer
	session *bgp.Session
	sender  *egress.Sender
	// ended is closed when the session has closed and all of its input is committed.
	ended       chan struct{}
	relay       linkRelay
	missingKeys *missingKeyExchange
	round       roundState
}

func (r *router) newPeer(tx *rib.Tx, settings *PeerConfig) *peer {
	p := &peer{router: r, logger: r.logger.With("peer", settings.Name), config: settings.SessionConfig, settings: settings}
	r.initializeFallback(&p.fallback)
	p.fallback.requiresBGPsec.Store(settings.RequireBGPsec)
	p.sessions.Store(&sessionHistory{})
	p.receiver = r.ingress.AddReceiver(tx, settings.Name, settings.Role == RoleInternal, p.logger)
	return p
}

// getLink returns nil while no session is established.
func (p *peer) getLink() *link { return p.sessions.Load().link }

// LocalCapabilities implements bgp.Handler.
func (p *peer) LocalCapabilities() bgp.Capabilities {
	r := p.router
	families := p.config.getFamilies()
	awaitsView := r.awaitsView() // It is read first, so that an offer without a view has the feature.
	send, receive := p.getBGPsecOffer()
	capabilities := bgp.Capabilities{
		Families: families, BGPsecSend: send, BGPsecReceive: receive,
		Markers: true, ExtendedMessage: true,
		Features: bgp.FeatureExportClass | bgp.FeatureMissingKeys | bgp.FeatureCompactResign | bgp.FeatureReplacementQuery |
			bgp.FeatureRestartRounds | bgp.FeatureAnnouncesDeferral,
		GracefulRestart: true, Restarting: r.restarted && !isClosed(r.advertising), RestartTime: r.config.RestartTime.Duration(),
		RestartFamilies:     families,
		ForwardingPreserved: selectFamilies(r.kernel.isForwardingPreserved || p.sessions.Load().establishedCount > 0),
	}
	if r.restarted && !r.endOfRIBGates.isOpenForAll() {
		capabilities.Features |= bgp.FeatureAwaitsTables
	}
	if p.promisesRetention() {
		capabilities.Features |= bgp.FeatureRetainsRoutes
	}
	if p.offersRelay() {
		capabilities.Features |= bgp.FeatureRelay
	}
	if r.recognizesRetiredKeys() {
		capabilities.Features |= bgp.FeatureRetiredKeys
	}
	if p.fallback.requiresBGPsec.Load() {
		capabilities.Features |= bgp.FeatureRequiresBGPsec
	}
	if awaitsView {
		capabilities.Features |= bgp.FeatureAwaitsView
	}
	if r.config.BGPsec {
		capabilities.Features |= bgp.FeatureBGPsecConfigured | bgp.FeaturePacked | bgp.FeatureBatchSignatures |
			bgp.FeaturePathKeys | bgp.FeatureAbbreviatedKeys | bgp.FeatureRelayOnly
	}
	if credentials := r.signing.credentials; r.config.BGPsec && credentials != nil {
		capabilities.ReporterID = api.ComputeReporterID(credentials.Identity().ASN, credentials.Identity().Name)
	}
	return capabilities
}

func (p *peer) getBGPsecOffer() (send, receive familySet) {
	if r := p.router; r.config.BGPsec && r.awaitsView() || r.signing.getState().offersBGPsec {
		send = p.config.getFamilies()
	}
	if !p.fallback.isActive() {
		receive = send
	}
	return send, receive
}

// Serve implements bgp.Handler. It reads from the session and owns the goroutine that writes to it.
func (p *peer) Serve(session *bgp.Session) error {
	current, err := p.startSession(session)
	if err != nil {
		return err
	}
	p.servedLink.Store(current)
	defer p.servedLink.Store(nil)
	var writer sync.WaitGroup
	writer.Go(func() {
		current.waitForMissingKeys()
		p.router.peers.waitForExpiredSessions(session.Done())
		if current.waitUntilAdvertising() {
			current.startKeyCommunities(&writer)
			current.sender.Run(current.getEndOfRIBGate())
		}
	})
	writer.Go(current.runRelay)
	writer.Go(current.exchangeMissingKeys)
	session.Close(current.readMessages())
	writer.Wait()
	p.receiver.WaitForBatches()
	p.endSession(current)
	return session.Err()
}

// DropRetainedRoutes implements bgp.RouteRetainer.
func (p *peer) DropRetainedRoutes() { p.receiver.DropRetainedRoutes() }

// handleMessage handles a message that carries no routes. An error ends the session.
func (l *link) handleMessage(message bgp.Message) error {
	if message.Type == bgp.TypeExtension && message.Subtype == bgp.SubtypeMissingKeys {
		return l.receiveMissingKeys(message.Body)
	}
	if message.Type == bgp.TypeRouteRefresh {
		if _, isKnown := bgp.ParseRouteRefresh(message.Body); isKnown {
			l.peer.scheduleRefresh()
		}
	}
	return nil
}

// scheduleRefresh answers a ROUTE-REFRESH. Requests coalesce until the answer starts.
func (p *peer) scheduleRefresh() {
	if now := time.Now(); !now.Before(p.refreshAt) {
		delay := max(egress.MinRequestInterval-now.Sub(p.refreshAt), 0)
		p.refreshAt = now.Add(delay)
		time.AfterFunc(delay, func() {
			if current := p.getLink(); current != nil {
				current.sender.QueueTable()
			}
		})
	}
}

// applyPeerState applies a drain or its end to the peer's stored and advertised routes, and lifts a refusal after max_prefixes.
func (p *peer) applyPeerState() {
	p.policyMutex.Lock()
	defer p.policyMutex.Unlock()
	p.refusedUntil.Store(0)
	p.applyPolicies()
	p.enforceSettings(p.settings)
}

// applyPolicies is called with policyMutex held.
func (p *peer) applyPolicies() {
	importPolicy, exportPolicy := p.bindPolicy(p.settings)
	p.receiver.SetImport(importPolicy, p.settings.MaxPrefixes)
	if current := p.getLink(); current != nil {
		current.sender.SetExport(exportPolicy)
	}
}

// storeSettings is called with policyMutex held.
func (p *peer) storeSettings(settings *PeerConfig) {
	p.settings = settings
	p.fallback.requiresBGPsec.Store(settings.RequireBGPsec)
	p.refusedUntil.Store(0)
}

// enforceSettings closes a session that max_prefixes or require_bgpsec forbids.
func (p *peer) enforceSettings(settings *PeerConfig) {
	if current := p.getLink(); current != nil {
		p.receiver.EnforcePrefixLimit(current.session)
		if err := settings.checkBGPsecRequirement(current.session); err != nil {
			current.session.Close(err)
		}
	}
	notify.Send(p.router.signals.report)
}

// bindPolicy is called with policyMutex held.
func (p *peer) bindPolicy(settings *PeerConfig) (*policy.Import, *policy.Export) {
	p.interfaceIndex.Store(p.description.Interface)
	p.description.IsDraining = p.router.peerStates.getState(p.config.Name).IsDraining
	return p.router.config.GetPolicy(settings).Bind(p.description)
}

func (p *peer) startSession(session *bgp.Session) (started *link, err error) {
	r := p.router
	p.policyMutex.Lock()
	defer p.policyMutex.Unlock()
	if err := p.settings.checkBGPsecRequirement(session); err != nil {
		return nil, err
	}
	if clock.Now() < time.Duration(p.refusedUntil.Load()) {
		return nil, ingress.ErrPrefixLimit
	}
	p.description = describeSession(session, r.config.RouterID, r.kernel.monitor)
	importPolicy, exportPolicy := p.bindPolicy(p.settings)
	r.table.UpdateBulk(transition.CauseSession, func(tx *rib.Tx) {
		sender := r.egress.AddSender(tx, session, p.receiver.Source(), exportPolicy)
		started = &link{peer: p, session: session, sender: sender, ended: make(chan struct{}),
			relay: p.newLinkRelay(session), missingKeys: newMissingKeyExchange()}
		p.receiver.ExpectTable(session)
		r.stations.AddSession(tx, &station.Session{
			Session: session, ASN: p.config.ASN, Source: p.receiver.Source(), AwaitsTable: p.receiver.AwaitsEndOfRIB,
		})
		history := *p.sessions.Load()
		history.link = started
		history.establishedAt = tx.Now()
		history.establishedCount++
		p.sessions.Store(&history)
		r.recorder.RecordEvent(tx, transition.KindSession, p.getSessionEvent())
		tx.Notify(r.signals.session)
		tx.Notify(r.signals.established)
	})
	if started == nil {
		return nil, errStopping
	}
	p.receiver.StartSession(session)
	p.receiver.SetImport(importPolicy, p.settings.MaxPrefixes)
	notify.Send(r.signals.report)
	return started, nil
}

func (p *peer) endSession(ended *link) {
	r := p.router
	isStopping := r.peers.isStopping()
	if errors.Is(ended.session.Err(), ingress.ErrPrefixLimit) {
		p.refusedUntil.Store(int64(clock.Now() + limitRetryFactor*r.config.ConnectRetry.Duration()))
	}
	r.table.UpdateBulk(transition.CauseSession, func(tx *rib.Tx) {
		history := *p.sessions.Load()
		history.link, history.lastBGPsec = nil, ended.describeEnd(history.lastBGPsec)
		history.sentCount += ended.sender.GetStatus(&tx.ReadTx).SentCount
		p.sessions.Store(&history)
		r.egress.RemoveSender(tx, ended.sender)
		r.stations.RemoveSession(tx, p.receiver.Source())
		if !isStopping {
			event := p.getSessionEvent()
			event.Reason = ended.session.Err().Error()
			event.Retained = ingress.AllowsRetention(ended.session)
			r.recorder.RecordEvent(tx, transition.KindSession, event)
		}
	})
	// A stopping router keeps its routes: withdrawing them would tell its other peers to drop theirs.
	if !isStopping {
		ended.moveTrafficToBackups()
		if !p.isRemoved.Load() {
			p.receiver.EndSession()
		}
	}
	close(ended.ended)
	notify.Send(r.signals.session)
	notify.Send(r.signals.drain)
	notify.Send(r.signals.report)
}

func (p *peer) getSessionEvent() transition.Event {
	current := p.getLink()
	return transition.Event{
		Peer: p.config.Name, ASN: p.config.ASN, Established: current != nil, Retained: p.receiver.IsRetaining(),
		BGPsec: current.receivesBGPsec(), Relay: current != nil && current.session.Features.Has(bgp.FeatureRelay),
		KeepsRetired: current != nil && current.session.Features.Has(bgp.FeatureRetiredKeys),
	}
}

// receivesBGPsec is false for a nil link.
func (l *link) receivesBGPsec() bool { return l != nil && l.session.Encoding.BGPsec != familySet{} }
