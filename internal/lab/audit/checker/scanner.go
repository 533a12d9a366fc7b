package checker

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// Activity is what one router did that can affect others.
type Activity struct {
	// Changes holds its best-route changes, and SigningChanges when it stopped or resumed signing.
	Changes, SigningChanges Bursts
	// ErasedPeriods run from the last record before each power loss to the start of that fault.
	ErasedPeriods Intervals
	// LastEventAt is when a session last began or ended, or the router stopped or resumed signing.
	LastEventAt time.Time
	// Originations holds the announcements (true) and withdrawals since the router last started.
	Originations map[netip.Prefix]bool
	// InvalidOrigins holds, by prefix, the origin ASNs whose routes RFC 6811 rejected.
	InvalidOrigins map[netip.Prefix][]uint32
	// SignatureCount counts the signatures of the accepted routes in the log.
	SignatureCount int
}

// Activities is keyed by router name.
type Activities map[string]Activity

// SelectChanges returns a copy that has only the Changes that the checkers of routers need: those of their peers.
func (a Activities) SelectChanges(fabric *Fabric, routers []*inventory.Node) Activities {
	isNeeded := map[string]bool{}
	for _, router := range routers {
		for _, peer := range fabric.peers[router.Name] {
			isNeeded[peer.Name] = true
		}
	}
	selected := maps.Clone(a)
	for name, activity := range selected {
		if !isNeeded[name] {
			activity.Changes = nil
			selected[name] = activity
		}
	}
	return selected
}

// SumErasedPeriods returns the total length of the routers' ErasedPeriods.
func (a Activities) SumErasedPeriods() (total time.Duration) {
	for _, activity := range a {
		for _, period := range activity.ErasedPeriods {
			total += period.End.Sub(period.Start)
		}
	}
	return total
}

// Scanner reduces a router's log to its Activity.
type Scanner struct {
	logChecker
	activity Activity
	// lastCause is that of the latest KindRoute record, for lastPrefix.
	lastCause  cause
	lastPrefix netip.Prefix
	// openBursts holds the index in activity.Changes of the latest burst of each class and cause.
	// Its keys have no times and no count. lastKey and lastIndex cache one entry.
	openBursts map[Burst]int
	lastKey    Burst
	lastIndex  int
}

// NewScanner returns a Scanner for the log of router.
func NewScanner(history *History, router *inventory.Node) *Scanner {
	return &Scanner{
		logChecker: newLogChecker(history, router, nil, nil), openBursts: map[Burst]int{}, lastKey: Burst{class: -1},
		activity: Activity{Originations: map[netip.Prefix]bool{}, InvalidOrigins: map[netip.Prefix][]uint32{}},
	}
}

// AddRecord consumes the next record of the log.
func (s *Scanner) AddRecord(record *transition.Record) {
	wasSigning := record.Kind == transition.KindSigningKey && !s.signingKey.SKI.IsZero()
	if record.Kind == transition.KindStart {
		clear(s.activity.Originations)
		s.findErasedPeriod(record.Time)
	}
	s.applyRecord(record)
	switch record.Kind {
	case transition.KindSession:
		if s.isAudited {
			s.activity.LastEventAt = s.now
		}
	case transition.KindSigningKey:
		if now := s.now.UnixMilli(); s.isAudited && wasSigning == s.signingKey.SKI.IsZero() {
			s.activity.LastEventAt = s.now
			s.activity.SigningChanges = s.activity.SigningChanges.insertBurst(Burst{start: now, end: now, reason: s.signingReason})
		}
	case transition.KindRoute:
		s.scanRoute(&record.Route)
		s.lastCause = s.findCause(&record.Route)
		s.lastPrefix = s.prefix
		// No best route changes, but a peer without the relay gets the route unsigned.
		if s.isAudited && record.Route.State == model.RouteRetired && isRetirement(&record.Route) {
			s.addChange(s.lastCause)
		}
	case transition.KindBest:
		if s.lastPrefix != s.prefix {
			s.lastCause = cause{reason: s.explainCommand()}
		}
		s.lastPrefix = (netip.Prefix{})
		if s.isAudited {
			s.addChange(s.lastCause)
		}
	}
}

func (s *Scanner) scanRoute(route *transition.Route) {
	if isVerified(route.State) {
		s.activity.SignatureCount += len(route.Signatures)
	}
	if route.State == model.RouteOriginInvalid && len(route.Hops) > 0 {
		if known, asn := s.activity.InvalidOrigins[route.Prefix], route.Hops[len(route.Hops)-1].ASN; !slices.Contains(known, asn) {
			s.activity.InvalidOrigins[route.Prefix] = append(known, asn)
		}
	}
	// A process loads its configured prefixes before its first session.
	if route.Peer == "" && (len(s.sessions) > 0 || !route.Usable || route.WasUsable || route.Cause == transition.CauseLocal) {
		s.activity.Originations[route.Prefix] = route.Usable
	}
}

func (s *Scanner) addChange(c cause) {
	key := Burst{class: s.classes[s.prefixIndex], peerIndex: noPeer, reason: c.reason, changesSigning: c.changesSigning}
	if c.peer != nil && !c.reason.exemptsLoss() {
		key.peerIndex = c.peer.index
		if c.reason == ReasonNone && c.peer.hasRecentCommand() {
			key.reason = ReasonPolicy
		}
	}
	exists := true
	if key != s.lastKey {
		s.lastKey = key
		s.lastIndex, exists = s.openBursts[key]
	}
	now := s.now.UnixMilli()
	if !exists || now-s.activity.Changes[s.lastIndex].end > s.getBurstGap().Milliseconds() {
		s.lastIndex, s.openBursts[key] = len(s.activity.Changes), len(s.activity.Changes)
		key.start, key.end = now, now
		s.activity.Changes = append(s.activity.Changes, key)
	}
	burst := &s.activity.Changes[s.lastIndex]
	burst.start = min(burst.start, now)
	burst.end = max(burst.end, now)
	burst.count++
}

// findErasedPeriod looks for a power loss between the latest record and the time end.
func (s *Scanner) findErasedPeriod(end time.Time) {
	for _, powerLoss := range s.listPowerLosses(s.router) {
		// The whole log can be gone, with the record of convergence.
		if start := s.clampToAuditedPeriod(s.now, powerLoss.Start); powerLoss.Start.After(start) && !powerLoss.Start.After(end) {
			s.activity.ErasedPeriods.addPeriod(start, powerLoss.Start)
		}
	}
}

// FinishScan returns the Activity of a log that was read up to the time end. The Scanner must not be used afterwards.
func (s *Scanner) FinishScan(end time.Time) Activity {
	s.findErasedPeriod(end)
	slices.SortFunc(s.activity.Changes, func(a, b Burst) int { return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.start, b.start)) })
	return s.activity
}
