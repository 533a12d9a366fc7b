package router

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file decides when a restarted router advertises, and when it sends End-of-RIB (RFC 4724 section 4.1).
// End-of-RIB makes its peers drop what it has not advertised again, so only that needs all tables.
//
// The rule: each peer gets the routes before its retention ends, and End-of-RIB only after every table that can
// arrive within that retention. selectEarlyEndOfRIB names the peers that cannot wait so long.

// deferralPollInterval is how often the progress of the peers' tables is read.
const deferralPollInterval = 100 * time.Millisecond

// tableIdleTimeout is how long tables must not grow before those of peers without graceful restart count as complete.
const tableIdleTimeout = 10 * time.Second

// advertisingIdleTimeout is how long tables must not grow before a peer that withholds End-of-RIB no longer delays advertising.
const advertisingIdleTimeout = time.Second

// awaitedTables describes the peers whose routes a restarted router lacks.
type awaitedTables struct {
	// dialledCount and passiveCount count peers without a session, and sendingCount those that have not finished their table.
	dialledCount, passiveCount, sendingCount int
	// withholdingCount counts, instead of sendingCount, the Pathseal peers before their End-of-RIB. After a restart of
	// their own they may withhold it long after their last route, without the Restart State bit.
	withholdingCount int
	// transferringCount counts those of them that have no reason to withhold it, and so are still sending their table.
	transferringCount int
	// openingCount counts the peers that have a connection and no session yet.
	openingCount int
	// deferringCount counts the peers that may be waiting for this router's table: restarted ones before their
	// End-of-RIB, and those without graceful restart before their first route.
	deferringCount int
	// blockedCount counts the restarted peers that wait for this router's End-of-RIB before they send theirs.
	blockedCount int
	// pathsealCount counts the Pathseal peers before their End-of-RIB, each of which may be waiting for a session of its own.
	pathsealCount int
	// unterminatedCount counts the other peers without graceful restart, which need not send End-of-RIB, and those
	// that may have sent it early.
	unterminatedCount int
	// roundCount counts the peers of withholdingCount, deferringCount and blockedCount that announce rounds. minRound is their lowest.
	roundCount int
	minRound   uint32
	// routeCount and unsignedCount are the sums of restartDeferral.largestTables.
	routeCount, unsignedCount int
	// sessionCount counts the established sessions, and establishedCount also those that have ended.
	sessionCount, establishedCount int
	// minRetentionTime is the lowest restart_time of a connected Pathseal peer, which retains routes for that long, or zero.
	minRetentionTime time.Duration
	// lacksROAs means that a ROA source has not answered, and isMigratingOrigins that routes are being validated against new ROAs.
	lacksROAs, isMigratingOrigins bool
	// sessions has providers and lateral peers first.
	sessions []deferredSession
}

// deferredSession describes an established session during the deferral.
type deferredSession struct {
	link *link
	age  time.Duration
	// routeCount counts the prefixes received in the session, and unsignedCount the peer's unsigned routes.
	routeCount, unsignedCount int
	// isBlocked is true for a peer of blockedCount, and isLegacy for one that does not accept BGPsec.
	isBlocked, isPathseal, isLegacy bool
}

// restartDeferral is the state of the wait. Its times are relative to the start of BGP.
type restartDeferral struct {
	// connectTimeout covers two attempts to connect.
	connectTimeout time.Duration
	// stallTimeout is half of the time for which peers retain routes without progress.
	stallTimeout time.Duration
	// sessionTimeout limits the wait for a peer without a session, and limit that for tables that keep growing.
	sessionTimeout, limit time.Duration
	// legacyLimit, unless zero, is what the hold time and restart_time leave of the two cycles of a revocation.
	legacyLimit time.Duration

	// routeCount and unsignedCount are maxima since the last change of sessions, and sessionCount since the start.
	routeCount, unsignedCount, sessionCount int
	previous                                awaitedTables
	progressAt, polledAt                    time.Duration
	// largestTables has the highest counts of each peer, so that the withdrawals of one hide no growth at another.
	largestTables map[*peer]deferredSession
	// hasROAs means that every ROA source's payloads apply to the table. They can authorize a route that the others make invalid.
	hasROAs bool
	// round is the one that the router may announce once it advertises, or 0.
	round uint32
	// earlyLinks holds the sessions that get End-of-RIB before the table is complete.
	earlyLinks []*link
}

func newRestartDeferral(connectRetry, restartTime, cycle time.Duration) *restartDeferral {
	limit := max(cycle, restartTime/2)
	return &restartDeferral{
		connectTimeout: 2 * connectRetry, stallTimeout: restartTime / 2, sessionTimeout: min(restartTime, limit), limit: limit,
	}
}

// recordProgress counts a peer's repeated session and table only until sessionTimeout, so that flapping does not prolong the wait.
func (d *restartDeferral) recordProgress(awaited awaitedTables, elapsed time.Duration) {
	if awaited.routeCount > d.routeCount || awaited.unsignedCount > d.unsignedCount || awaited.sessionCount > d.sessionCount {
		d.routeCount = max(d.routeCount, awaited.routeCount)
		d.unsignedCount = max(d.unsignedCount, awaited.unsignedCount)
		d.sessionCount = max(d.sessionCount, awaited.sessionCount)
		d.progressAt = elapsed
	}
	hasNewSession := awaited.establishedCount > d.previous.establishedCount
	if elapsed < d.sessionTimeout && (hasNewSession || awaited.sessionCount < d.previous.sessionCount) {
		d.routeCount, d.unsignedCount = awaited.routeCount, awaited.unsignedCount
		if hasNewSession {
			d.progressAt = elapsed
		}
	}
	d.previous = awaited
}

// applyPoll is advance for a caller that polls. A delay of the poll is no idle time, because the router may not have read its sockets.
func (d *restartDeferral) applyPoll(awaited awaitedTables, elapsed time.Duration) (mayAdvertise, isComplete bool) {
	d.progressAt += max(elapsed-d.polledAt-2*deferralPollInterval, 0)
	d.polledAt = elapsed
	if d.largestTables == nil {
		d.largestTables = map[*peer]deferredSession{}
	}
	for _, session := range awaited.sessions {
		if largest := d.largestTables[session.link.peer]; largest.link == session.link || elapsed >= d.sessionTimeout {
			session.routeCount = max(session.routeCount, largest.routeCount)
			session.unsignedCount = max(session.unsignedCount, largest.unsignedCount)
		}
		d.largestTables[session.link.peer] = session
	}
	for _, largest := range d.largestTables {
		awaited.routeCount += largest.routeCount
		awaited.unsignedCount += largest.unsignedCount
	}
	return d.advance(awaited, elapsed)
}

func (d *restartDeferral) advance(awaited awaitedTables, elapsed time.Duration) (mayAdvertise, isComplete bool) {
	d.recordProgress(awaited, elapsed)
	// A peer may be restarting too, or refuse connections during its idle hold time.
	awaitsSession := elapsed < d.sessionTimeout && awaited.dialledCount+awaited.passiveCount+awaited.openingCount > 0
	mayConnect := awaitsSession && elapsed < d.connectTimeout
	d.hasROAs = d.hasROAs || !awaited.lacksROAs && !awaited.isMigratingOrigins
	awaitsSession = awaitsSession || !d.hasROAs && elapsed < d.sessionTimeout // That of a ROA source does not delay advertising.
	idleTime := elapsed - d.progressAt
	mayGrow := awaited.unterminatedCount > 0 && idleTime < tableIdleTimeout
	isReceiving := awaited.sendingCount+awaited.transferringCount > 0 || awaited.withholdingCount > 0 && idleTime < advertisingIdleTimeout
	awaitsTables := awaited.sendingCount+awaited.withholdingCount+awaited.deferringCount > 0 || mayGrow
	d.round = 0
	if !awaitsSession && !mayGrow && awaited.sendingCount == 0 &&
		awaited.withholdingCount+awaited.deferringCount+awaited.blockedCount == awaited.roundCount {
		d.round = awaited.minRound + 1
	}
	d.selectEarlyEndOfRIB(awaited.sessions, !awaitsSession && !awaitsTables, elapsed)
	awaitsRoutes := (awaitsTables || awaited.blockedCount > 0) && d.mayProgress(awaited, elapsed)
	isComplete = !awaitsSession && !awaitsRoutes
	// An attempt that has connected gets as long again. A hung peer completes connections too, so it gets no more.
	mayOpen := awaited.openingCount > 0 && elapsed < 2*d.connectTimeout
	isRetentionEnding := elapsed >= d.stallTimeout || awaited.minRetentionTime > 0 && elapsed >= awaited.minRetentionTime/2
	return isComplete || !mayConnect && !mayOpen && !isReceiving || isRetentionEnding, isComplete
}

// mayProgress is false once the wait for the tables of established sessions has timed out.
func (d *restartDeferral) mayProgress(awaited awaitedTables, elapsed time.Duration) bool {
	return elapsed-d.progressAt < d.stallTimeout && elapsed < max(d.limit, d.stallTimeout) ||
		awaited.pathsealCount > 0 && elapsed < d.sessionTimeout
}

// selectEarlyEndOfRIB extends d.earlyLinks. hasOtherTables is true if only the tables of blocked peers are missing.
func (d *restartDeferral) selectEarlyEndOfRIB(sessions []deferredSession, hasOtherTables bool, elapsed time.Duration) {
	blocked := slices.DeleteFunc(slices.Clone(sessions), func(session deferredSession) bool { return !session.isBlocked })
	hasBlockedPathseal := slices.ContainsFunc(blocked, func(session deferredSession) bool { return session.isPathseal })
	isFirst := true
	for _, session := range sessions {
		// A Pathseal peer ends its retention in time by itself, and a BGPsec peer applies the revocation.
		isDue := session.isLegacy && !session.isPathseal && d.legacyLimit > 0 && elapsed >= d.legacyLimit
		firstTimeout, laterTimeout := d.stallTimeout, d.stallTimeout*3/2
		// The other peers' retention counts from the router's start, and a late peer's table must arrive within it too.
		if remaining := d.sessionTimeout - (elapsed - session.age); remaining > 0 {
			firstTimeout = min(firstTimeout, max(remaining-d.sessionTimeout/3, remaining/6))
			laterTimeout = min(laterTimeout, max(remaining-d.sessionTimeout/4, remaining/3))
		}
		switch {
		case !session.isBlocked:
		case session.isPathseal: // It sends its table without End-of-RIB.
			isDue = hasOtherTables && len(blocked) == 1
		case isFirst:
			// A standard peer sends nothing before End-of-RIB, while its own peers' retention runs. Such peers get it
			// one at a time, so that each has the tables of those before it.
			isDue = isDue || hasOtherTables && !hasBlockedPathseal || session.age >= firstTimeout
			isFirst = false
		default:
			isDue = isDue || session.age >= laterTimeout
		}
		if isDue && !slices.Contains(d.earlyLinks, session.link) {
			d.earlyLinks = append(d.earlyLinks, session.link)
			if session.isBlocked {
				d.progressAt = elapsed
			}
		}
	}
}

// addSession records the established session of a peer.
func (a *awaitedTables) addSession(history *sessionHistory, counts rib.SourceCounts) {
	current := history.link
	remote, awaitsEndOfRIB := &current.session.Remote, current.awaitsTable()
	session := deferredSession{
		link: current, age: time.Since(history.establishedAt), isBlocked: awaitsEndOfRIB && current.isBlockedByEndOfRIB(),
		isPathseal: remote.Features.Has(bgp.FeatureExportClass), isLegacy: remote.BGPsecReceive == familySet{},
		routeCount: counts.PrefixCount - counts.RetainedCount, unsignedCount: counts.States[model.RouteUnsigned],
	}
	index := len(a.sessions)
	if role := current.peer.config.Role; role == RoleProvider || role == RolePeer {
		index = 0
	}
	a.sessions = slices.Insert(a.sessions, index, session)
	a.sessionCount++
	if session.isPathseal && remote.RestartTime > 0 {
		a.minRetentionTime = min(cmp.Or(a.minRetentionTime, remote.RestartTime), remote.RestartTime)
	}
	if session.isPathseal && awaitsEndOfRIB {
		a.pathsealCount++
	}
}

func (a *awaitedTables) addRound(round uint32) {
	if a.roundCount++; a.roundCount == 1 || round < a.minRound {
		a.minRound = round
	}
}

// readAwaitedTables counts pending routes too, because a standard cache can serve an older view than the one that the router had.
func (r *router) readAwaitedTables() (awaited awaitedTables) {
	awaited.lacksROAs = !r.views.getAppliedSnapshot().origins.IsSynchronized
	awaited.isMigratingOrigins = r.views.originMigrations.activeCount.Load() > 0
	r.table.Read(func(tx *rib.ReadTx) {
		for _, p := range r.peers.listPeers() {
			history := p.sessions.Load()
			current := history.link
			counts := tx.GetCounts(p.receiver.Source())
			awaited.establishedCount += history.establishedCount
			awaitsTable := current != nil && current.awaitsTable()
			if awaitsTable && current.exchangesRounds() {
				awaited.addRound(current.round.received.Load())
			}
			if current != nil {
				awaited.addSession(history, counts)
			}
			switch {
			case r.peerStates.getState(p.config.Name).IsShutDown:
			case current == nil && p.isOpeningSession():
				awaited.openingCount++
			case current == nil && p.config.Passive:
				awaited.passiveCount++
			case current == nil:
				awaited.dialledCount++
			case counts.States[model.RoutePending] > 0:
				awaited.sendingCount++
			case awaitsTable && !current.session.Remote.Restarting:
				if current.session.Remote.Features.Has(bgp.FeatureExportClass) {
					awaited.withholdingCount++
					if !current.mayWithholdEndOfRIB() {
						awaited.transferringCount++
					}
				} else {
					awaited.sendingCount++
				}
			case awaitsTable && current.isBlockedByEndOfRIB():
				awaited.blockedCount++
			case awaitsTable, !current.session.Remote.GracefulRestart && counts.PrefixCount == 0:
				awaited.deferringCount++
			case !current.session.Remote.GracefulRestart, current.maySendEndOfRIBEarly():
				awaited.unterminatedCount++
			}
		}
	})
	return awaited
}

// isBlockedByEndOfRIB reports whether only the peer has set the Restart State bit, so that it waits for this router's End-of-RIB.
func (l *link) isBlockedByEndOfRIB() bool {
	return l.session.Remote.Restarting && !l.session.Local.Restarting
}

// maySendEndOfRIBEarly reports whether a standard peer has restarted together with this router. BIRD 2.0 then sends
// End-of-RIB without waiting for its other sessions.
func (l *link) maySendEndOfRIBEarly() bool {
	return l.session.Remote.Restarting && l.session.Local.Restarting && !l.session.Remote.Features.Has(bgp.FeatureExportClass)
}

// needsFallbackRestart reports whether the fallback needs a new session without BGPsec.
func (l *link) needsFallbackRestart() bool {
	return l.peer.fallback.isActive() && l.needsRenegotiation()
}

// getEndOfRIBGate returns the channel that is closed when the session may carry End-of-RIB.
func (l *link) getEndOfRIBGate() <-chan struct{} {
	if l.needsLateDeferral() {
		return l.peer.router.retainingPeerGates.lateEndOfRIB.getGate(l)
	}
	return l.peer.router.endOfRIBGates.getGate(l)
}

// isOpeningSession reports whether a peer without a link has a connection.
func (p *peer) isOpeningSession() bool {
	connector := p.connector.Load()
	connectedStates := []string{bgp.StateOpenSent, bgp.StateOpenConfirm, bgp.StateEstablished}
	return connector != nil && slices.Contains(connectedStates, connector.Status().State)
}

// deferAdvertising closes r.advertising and opens r.endOfRIBGates. At a first start it does so at once.
func (r *router) deferAdvertising(ctx context.Context) {
	r.runDeferral(ctx, clock.Now(), r.restarted, &r.endOfRIBGates, r.signals.session)
}

// runDeferral opens gates, at once unless awaitsTables. It polls, and also checks at each signal of changed, which may be nil.
func (r *router) runDeferral(ctx context.Context, start time.Duration, awaitsTables bool, gates *endOfRIBGates, changed <-chan struct{}) {
	deferral := newRestartDeferral(r.config.ConnectRetry.Duration(), r.config.RestartTime.Duration(), time.Duration(r.cycle))
	deferral.polledAt = clock.Now() - start
	if r.config.BGPsec {
		deferral.legacyLimit = model.ComputeDeferralLimit(r.cycle.FreshnessLimit(), r.config.HoldTime.Duration(), r.config.RestartTime.Duration())
	}
	announceContext, stopAnnouncing := context.WithCancel(ctx)
	var announcers sync.WaitGroup
	defer announcers.Wait()
	defer stopAnnouncing()
	for {
		openedCount := len(deferral.earlyLinks)
		mayAdvertise, isComplete := true, true
		if awaitsTables {
			mayAdvertise, isComplete = deferral.applyPoll(r.readAwaitedTables(), clock.Now()-start)
		}
		startsAdvertising := mayAdvertise && !isClosed(r.advertising)
		startsUnblocking := len(deferral.earlyLinks) > openedCount
		round, roundLinks := deferral.round, r.listLinksBefore(deferral.round)
		needsNextHops := isComplete || startsAdvertising || startsUnblocking || len(roundLinks) > 0
		if writer := r.kernel.writer; writer != nil && needsNextHops && !writer.ResolveNextHops(ctx) {
			return
		}
		for _, current := range roundLinks {
			current.round.isAnnouncing.Store(true)
			announcers.Go(func() { current.announceRound(announceContext, round) })
		}
		for _, early := range deferral.earlyLinks[openedCount:] {
			close(gates.getGate(early))
		}
		if isComplete {
			gates.openAllGates()
		}
		if awaitsTables && mayAdvertise && !isClosed(r.retainingPeerGates.routes) {
			close(r.retainingPeerGates.routes)
		}
		if startsAdvertising {
			close(r.advertising)
			r.daemon.SetReady(true)
		}
		if isComplete {
			return
		}
		// The end of a session that has carried no UPDATE leaves the peer's retention as it is.
		if !isClosed(r.advertising) {
			r.restartSessions(ctx, slices.DeleteFunc(r.peers.listLinks(), func(current *link) bool { return !current.needsFallbackRestart() }))
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(deferralPollInterval):
		}
	}
}

// waitForKernelCleanup returns true once an earlier process's kernel routes are no longer needed: restart_time after
// the first advertisement, or later while a peer's table makes progress. It returns false if ctx ends first.
func (r *router) waitForKernelCleanup(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-r.advertising:
	}
	restartTime := r.config.RestartTime.Duration()
	deferral := restartDeferral{stallTimeout: restartTime, sessionTimeout: restartTime, limit: time.Duration(r.cycle)}
	for start := clock.Now(); clock.Sleep(ctx, deferralPollInterval); {
		awaited := r.readAwaitedTables()
		elapsed := clock.Now() - start
		_, isComplete := deferral.applyPoll(awaited, elapsed)
		if isComplete && elapsed >= deferral.stallTimeout {
			return true
		}
	}
	return false
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
