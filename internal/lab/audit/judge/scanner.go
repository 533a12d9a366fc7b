package judge

import (
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// Above these counts, a router's further changes are kept as disturbances of the whole fabric.
const (
	maxChurnChangeCount = 200_000
	maxOtherChangeCount = 1_000
)

// Change is a route change that began at the router that recorded it.
type Change struct {
	Prefix netip.Prefix
	Time   time.Time
	Reason Reason
}

// Activity is what one router did that can affect others. The router's own
// judge decides whether each of these causes was legitimate.
type Activity struct {
	Changes []Change
	// Disturbances are the periods in which the router may have changed any route.
	Disturbances map[Reason]Intervals
	// ViewOutages are the periods in which the router had no view, or one old enough for a gate to skip it.
	ViewOutages Intervals
	// Originations holds the announcements (true) and withdrawals since the router last started.
	Originations map[netip.Prefix]bool
	// InvalidOrigins holds, by prefix, the origin ASNs whose routes RFC 6811 rejected.
	InvalidOrigins map[netip.Prefix][]uint32
	// SignatureCount counts the signatures of the accepted routes in the log.
	SignatureCount int
}

// Scanner reduces a router's log to its Activity.
type Scanner struct {
	fabric       *Fabric
	activity     Activity
	changeCounts map[Reason]int
	// converged is set by the first KindRecordAll, and hasSession by a process's first session.
	converged, hasSession bool
	isSigning             bool
	outageStart           time.Time
}

// NewScanner returns a Scanner for one router of fabric.
func NewScanner(fabric *Fabric) *Scanner {
	return &Scanner{fabric: fabric, changeCounts: map[Reason]int{}, activity: Activity{
		Disturbances: map[Reason]Intervals{}, Originations: map[netip.Prefix]bool{}, InvalidOrigins: map[netip.Prefix][]uint32{},
	}}
}

// AddRecord consumes the next record of the log.
func (s *Scanner) AddRecord(record *transition.Record) {
	switch record.Kind {
	case transition.KindStart:
		clear(s.activity.Originations)
		s.hasSession, s.isSigning, s.outageStart = false, false, clock.SelectEarlier(s.outageStart, record.Time)
	case transition.KindRecordAll:
		s.converged = true
	case transition.KindView:
		if expiry := record.Event.ReadAt.Add(s.fabric.getSkipAge()); expiry.After(record.Time) {
			if s.converged && s.outageStart.Before(record.Time) {
				s.activity.ViewOutages.addPeriod(s.outageStart, record.Time)
			}
			s.outageStart = expiry
		}
	case transition.KindSession:
		s.hasSession = true
		s.addDisturbance(ReasonSession, record.Time)
	case transition.KindReload:
		s.addDisturbance(ReasonPolicy, record.Time)
	case transition.KindSigningKey:
		if s.isSigning == record.Event.Key.SKI.IsZero() {
			s.isSigning = !s.isSigning
			s.addDisturbance(ReasonSigning, record.Time)
		}
	case transition.KindRoute:
		s.scanRoute(&record.Route, record.Time)
	}
}

func (s *Scanner) scanRoute(route *transition.Route, at time.Time) {
	if route.State == model.RouteValid {
		s.activity.SignatureCount += len(route.Signatures)
	}
	if route.State == model.RouteOriginInvalid && len(route.Hops) > 0 {
		if known, asn := s.activity.InvalidOrigins[route.Prefix], route.Hops[len(route.Hops)-1].ASN; !slices.Contains(known, asn) {
			s.activity.InvalidOrigins[route.Prefix] = append(known, asn)
		}
	}
	switch {
	case route.Peer == "":
		if s.hasSession || !route.Usable || route.WasUsable || route.Cause == transition.CauseLocal { // Not the configured prefixes at start.
			s.activity.Originations[route.Prefix] = route.Usable
			s.addChange(Change{route.Prefix, at, ReasonChurn}, maxChurnChangeCount)
		}
	case route.Cause == transition.CauseSession:
		s.addDisturbance(ReasonSession, at)
	case route.Cause == transition.CauseOrigin || route.Cause == transition.CausePolicy:
		s.addChange(Change{route.Prefix, at, ReasonPolicy}, maxOtherChangeCount)
	case route.WasUsable != route.Usable &&
		(isRejected(route.State) || isRejected(route.PreviousState) || route.Cause == transition.CauseMalformed):
		s.addChange(Change{route.Prefix, at, ReasonUpstream}, maxOtherChangeCount)
	}
}

func isRejected(state model.RouteState) bool {
	return state != model.RouteAbsent && !state.IsUsable()
}

func (s *Scanner) addChange(change Change, limit int) {
	if !s.converged {
		return
	}
	if s.changeCounts[change.Reason]++; s.changeCounts[change.Reason] > limit {
		s.addDisturbance(change.Reason, change.Time)
	} else {
		s.activity.Changes = append(s.activity.Changes, change)
	}
}

// addDisturbance joins causes whose settle times overlap, so the list stays short.
func (s *Scanner) addDisturbance(reason Reason, at time.Time) {
	if !s.converged {
		return
	}
	periods := s.activity.Disturbances[reason]
	if last := len(periods) - 1; last >= 0 && at.Sub(periods[last].End) < s.fabric.settleTime {
		periods[last].End = clock.SelectLater(periods[last].End, at)
	} else {
		s.activity.Disturbances[reason] = append(periods, Interval{at, at})
	}
}

// FinishScan returns the Activity. The Scanner must not be used afterwards.
func (s *Scanner) FinishScan() *Activity {
	s.activity.ViewOutages.addPeriod(s.outageStart, endOfTime)
	return &s.activity
}
