package ingress

import (
	"errors"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file implements the receiving side of graceful restart (RFC 4724 section 4.2).

type familySet = [bgp.FamilyCount]bool

var allFamilies = familySet{true, true}

// ErrRenegotiation closes a session without a NOTIFICATION, so that the peer retains the router's routes.
// The peer has not restarted, so its routes are retained whatever its graceful restart capability says.
var ErrRenegotiation = errors.New("renegotiating BGPsec")

// retention describes the retained routes of a Receiver.
type retention struct {
	timer *time.Timer
	// isRenegotiation means that the last session ended with ErrRenegotiation.
	isRenegotiation bool
	// On clock.Now, reconnectDeadline is when the routes expire without a session, and deadline is the limit of extensions.
	reconnectDeadline, deadline time.Duration
	// deferralDeadline is the limit of extensions for a standard peer that has sent no UPDATE.
	deferralDeadline time.Duration
	// isDeadlineStrict means that deadline also limits the first period of a new session, because it leaves the peer time to advertise.
	isDeadlineStrict bool
	// initialUpdateCount is the receiver's updateCount at the start of the latest session.
	initialUpdateCount uint64
}

// selectDroppedFamilies returns the families whose routes do not outlast a session that has ended.
func selectDroppedFamilies(session *bgp.Session) (dropped familySet) {
	if errors.Is(session.Err(), ErrRenegotiation) {
		return dropped
	}
	isGraceful := session.Remote.GracefulRestart && bgp.AllowsGracefulRestart(session.Err())
	for family := range dropped {
		dropped[family] = !isGraceful || !session.Remote.RestartFamilies[family]
	}
	return dropped
}

// AllowsRetention reports whether EndSession retains routes of a session that has ended.
func AllowsRetention(session *bgp.Session) bool { return selectDroppedFamilies(session) != allFamilies }

// IsRetaining reports whether graceful restart keeps routes of an earlier session.
func (r *Receiver) IsRetaining() bool { return r.isRetaining.Load() }

// AwaitsEndOfRIB reports whether a peer that offers graceful restart has yet to finish its table.
func (r *Receiver) AwaitsEndOfRIB() bool {
	return r.awaitsEndOfRIB[bgp.IPv4].Load() || r.awaitsEndOfRIB[bgp.IPv6].Load()
}

// ExpectTable makes AwaitsEndOfRIB refer to a new session. It precedes StartSession, and does not block.
func (r *Receiver) ExpectTable(session *bgp.Session) {
	for family := range r.awaitsEndOfRIB {
		r.awaitsEndOfRIB[family].Store(session.Remote.GracefulRestart && session.Remote.Families[family] && session.Local.Families[family])
	}
}

// StartSession precedes a session's first message. If the peer still forwards them, retained routes
// stay until its End-of-RIB, or until setRetentionTimer finds no progress.
func (r *Receiver) StartSession(session *bgp.Session) {
	r.runPaused(func() {
		r.session = session
		r.sessionStartTime = clock.Now()
		r.beginRevokedRoutes()
		r.retention.initialUpdateCount = r.GetUpdateCount()
		var dropped familySet
		for family := range dropped {
			isPreserved := r.awaitsEndOfRIB[family].Load() && session.Remote.ForwardingPreserved[family]
			dropped[family] = !isPreserved && (!r.retention.isRenegotiation || !session.Remote.Families[family])
		}
		if r.dropRetained(transition.CauseSession, dropped) {
			timeout := r.pipeline.options.RestartTime
			if r.retention.isDeadlineStrict {
				timeout = min(timeout, r.retention.deadline-clock.Now())
			}
			r.setRetentionTimer(timeout)
		}
		r.table.SetRouterID(r.source, session.RemoteID)
	})
}

// EndSession retains or withdraws the routes of the session, which has ended.
// Routes still retained from an earlier session are withdrawn, unless the peer is a Pathseal router or this session carried no UPDATE.
func (r *Receiver) EndSession() {
	r.runPaused(func() {
		defer func() { r.session = nil }()
		r.endRevokedRoutes()
		isRenegotiation := errors.Is(r.session.Err(), ErrRenegotiation)
		timeout := r.pipeline.options.RestartTime
		if !isRenegotiation {
			timeout = min(timeout, r.session.Remote.RestartTime)
		}
		// As in RFC 8538 section 4.1, a further restart keeps the retained routes, and also their deadline.
		isContinued := r.IsRetaining() && isPathseal(r.session) && AllowsRetention(r.session) && r.areAllRoutesWithinLimit() &&
			r.retention.isDeadlineStrict && r.retention.deadline-clock.Now() >= 2*timeout
		// The peer may close a connection that is established here to resolve a collision. That is no second restart.
		if r.IsRetaining() && !isContinued && r.GetUpdateCount() == r.retention.initialUpdateCount &&
			bgp.AllowsGracefulRestart(r.session.Err()) {
			if remaining := r.retention.reconnectDeadline - clock.Now(); remaining > 0 {
				r.setRetentionTimer(remaining)
			} else {
				r.dropRetained(transition.CauseSession, allFamilies)
			}
			return
		}
		if isContinued { // RetainRoutes requires that no route is retained.
			r.table.SweepSource(transition.CauseSession, r.source, func(tx *rib.Tx, index rib.Index) { tx.ClearRetention(r.source, index) })
		} else {
			r.dropRetained(transition.CauseSession, allFamilies)
			r.retention.deadline = r.computeRetentionDeadline(r.session)
			r.retention.deferralDeadline = clock.Now() + r.pipeline.options.DeferralLimit
			r.retentionDeadline.Store(int64(r.retention.deadline))
			r.retention.isDeadlineStrict = model.ComputeDeferralLimit(r.pipeline.options.RetentionLimit, r.session.HoldTime, timeout) > 0
		}
		r.table.UpdateBulk(transition.CauseSession, func(tx *rib.Tx) { tx.RetainRoutes(r.source) })
		r.retention.isRenegotiation, r.retention.reconnectDeadline = isRenegotiation, clock.Now()+timeout
		if r.dropRetained(transition.CauseSession, selectDroppedFamilies(r.session)) {
			r.setRetentionTimer(timeout)
		}
	})
}

func isPathseal(session *bgp.Session) bool {
	return session.Remote.Features.Has(bgp.FeatureExportClass)
}

// computeRetentionDeadline returns retention.deadline for a session that ends now. The peer may have failed a hold time ago.
func (r *Receiver) computeRetentionDeadline(session *bgp.Session) time.Duration {
	return clock.Now() - session.HoldTime + r.pipeline.options.RetentionLimit
}

// PromisesRetention reports whether a session that starts now may have bgp.FeatureRetainsRoutes. replaced is the session that it
// would replace, or nil.
func (r *Receiver) PromisesRetention(replaced *bgp.Session) bool {
	deadline := time.Duration(r.retentionDeadline.Load())
	if !r.IsRetaining() {
		if replaced == nil {
			return false
		}
		deadline = r.computeRetentionDeadline(replaced)
	}
	var counts rib.SourceCounts
	r.table.Read(func(tx *rib.ReadTx) { counts = tx.GetCounts(r.source) })
	return counts.PrefixCount > 0 && deadline-clock.Now() >= 2*r.pipeline.options.RestartTime
}

// DropRetainedRoutes withdraws the retained routes at once.
func (r *Receiver) DropRetainedRoutes() {
	r.runPaused(func() { r.dropRetained(transition.CauseSession, allFamilies) })
}

func (r *Receiver) receiveEndOfRIB(family bgp.Family) {
	var dropped familySet
	dropped[family] = true
	r.deferred.wait()
	if r.discardsInput(r.session) {
		return // The discarded batches may have replaced retained routes.
	}
	r.dropRetained(transition.CauseSession, dropped)
	r.awaitsEndOfRIB[family].Store(false)
	r.pipeline.options.OnEndOfRIB()
}

func (r *Receiver) countRetainedRoutes() (count int) {
	r.table.Read(func(tx *rib.ReadTx) { count = tx.GetCounts(r.source).RetainedCount })
	return count
}

// dropRetained withdraws the retained routes of families, and reports whether others remain.
func (r *Receiver) dropRetained(cause transition.Cause, families familySet) (hasRemainder bool) {
	if families != (familySet{}) && r.countRetainedRoutes() > 0 {
		r.table.SweepSource(cause, r.source, func(tx *rib.Tx, index rib.Index) {
			if tx.GetLatest(r.source, index).IsRetained && families[tx.GetPrefix(index).Family] {
				tx.Withdraw(r.source, index)
			}
		})
	}
	hasRemainder = r.countRetainedRoutes() > 0
	if !hasRemainder {
		r.stopRetentionTimer()
	}
	return hasRemainder
}

func (r *Receiver) stopRetentionTimer() {
	if r.retention.timer != nil {
		r.retention.timer.Stop()
		r.retention.timer = nil
	}
	r.isRetaining.Store(false)
}

// setRetentionTimer withdraws the retained routes after timeout, unless the peer has replaced some of them meanwhile, or is a
// connected Pathseal router. That withholds End-of-RIB only while it awaits tables of its own, which may replace no route for a long time.
// Any other restarted peer sends no UPDATE while it does so (RFC 4724 section 4.1), and gets Options.DeferralLimit.
func (r *Receiver) setRetentionTimer(timeout time.Duration) {
	if r.retention.timer != nil {
		r.retention.timer.Stop()
	}
	previousCount, wasDeferring := r.countRetainedRoutes(), r.GetUpdateCount() == r.retention.initialUpdateCount
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		r.runPaused(func() {
			if r.retention.timer != timer {
				return
			}
			count, deadline := r.countRetainedRoutes(), time.Duration(0)
			switch isConnected := r.session != nil && !r.pipeline.options.IsRelayOnly(r.session); {
			case count < previousCount || isConnected && isPathseal(r.session):
				deadline = r.retention.deadline
			case isConnected && wasDeferring && r.session.Remote.Restarting:
				deadline = min(r.retention.deadline, r.retention.deferralDeadline)
			}
			if extension := min(r.pipeline.options.RestartTime, deadline-clock.Now()); count > 0 && extension > 0 {
				r.setRetentionTimer(extension)
			} else {
				r.dropRetained(transition.CauseSession, allFamilies)
			}
		})
	})
	r.retention.timer = timer
	r.isRetaining.Store(true)
}
