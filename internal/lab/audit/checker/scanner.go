package checker

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// Activity is what one router did that can affect others.
type Activity struct {
	// Changes holds its best-route changes. They are too many for one message, and travel by partition.
	Changes Bursts `json:"-"`
	// SigningChanges holds when it stopped or resumed signing.
	SigningChanges Bursts
	// These are keyed by peer name. OwnRestarts holds when a session ended for a reason that only this router's log shows.
	ExternalUpdates map[string]ExternalUpdates
	Backlogs        map[string]Backlogs
	OwnRestarts     map[string]Intervals
	// ErasedPeriods run from the last record before each power loss to the start of that fault.
	ErasedPeriods Intervals
	// LastEventAt is when a session last began or ended, or the router stopped or resumed signing.
	LastEventAt time.Time
	// Originations holds the announcements (true) and withdrawals since the router last started.
	Originations map[netip.Prefix]bool
	// InvalidOrigins holds, by prefix, the origin ASNs whose routes RFC 6811 rejected.
	InvalidOrigins map[netip.Prefix][]uint32
	// ExternalSigners holds the ASNs of its BGPsec peers that are not routers of the lab.
	ExternalSigners []uint32
	// SignatureCount counts the signatures of the accepted routes in the log.
	SignatureCount int
}

// Activities is keyed by router name.
type Activities map[string]Activity

// DropPrefixRanges frees what only the RouterChecker of a peer reads. A Tracer matches by class.
func (a *Activity) DropPrefixRanges() {
	for _, backlogs := range a.Backlogs {
		for index := range backlogs {
			backlogs[index].ChangedPrefixes = nil
		}
	}
	for peer, updates := range a.ExternalUpdates {
		a.ExternalUpdates[peer] = slices.Clone(slices.CompactFunc(updates, func(x, y ExternalUpdate) bool {
			return compareExternalUpdates(x, y) == 0 && x.ChangeSecond == y.ChangeSecond
		}))
	}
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
	lastCause   cause
	lastPrefix  netip.Prefix
	routeCauses transactionCauses
	// openBursts holds the index in activity.Changes of the latest burst of each class and cause.
	// Its keys have no times and no count. lastKey and lastIndex cache one entry.
	openBursts map[Burst]int
	lastKey    Burst
	lastIndex  int
	// lastChangeSeconds holds the Unix time of the latest change, by prefix index.
	lastChangeSeconds []uint32
	// loggedBacklogs holds the periods of all KindBacklog records, by peer name.
	loggedBacklogs map[string]Intervals
}

// NewScanner returns a Scanner for the log of router.
func NewScanner(history *History, router *inventory.Node) *Scanner {
	return &Scanner{
		logChecker: newLogChecker(history, router, nil, nil), openBursts: map[Burst]int{}, lastKey: Burst{class: -1},
		lastChangeSeconds: make([]uint32, len(history.classes)), loggedBacklogs: map[string]Intervals{},
		activity: Activity{
			Originations: map[netip.Prefix]bool{}, InvalidOrigins: map[netip.Prefix][]uint32{},
			Backlogs: map[string]Backlogs{}, OwnRestarts: map[string]Intervals{}, ExternalUpdates: map[string]ExternalUpdates{},
		},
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
		if peer := s.peerStates[record.Event.Peer]; peer != nil && peer.isOwnRestart {
			addKeyedPeriod(s.activity.OwnRestarts, record.Event.Peer, s.now, s.now)
		} else if peer == nil && record.Event.BGPsec && !slices.Contains(s.activity.ExternalSigners, record.Event.ASN) {
			s.activity.ExternalSigners = append(s.activity.ExternalSigners, record.Event.ASN)
		}
	case transition.KindExternalUpdate:
		s.addExternalUpdates(&record.Event)
	case transition.KindBacklog:
		s.addBacklog(&record.Event)
	case transition.KindSigningKey:
		if now := s.now.UnixMilli(); s.isAudited && wasSigning == s.signingKey.SKI.IsZero() {
			s.activity.LastEventAt = s.now
			s.activity.SigningChanges = s.activity.SigningChanges.insertBurst(Burst{start: now, end: now, reason: s.signingReason})
		}
	case transition.KindRoute:
		s.scanRoute(&record.Route)
		s.lastCause = s.findCause(&record.Route)
		s.lastPrefix = s.prefix
		s.routeCauses.addCause(s.now, s.prefixIndex, s.lastCause)
		// No best route changes, but a peer without the relay gets the route unsigned.
		if s.isAudited && record.Route.State == model.RouteRetired && isRetirement(&record.Route) {
			s.addChange(s.prefixIndex, s.lastCause, 1)
		}
	case transition.KindBest:
		if s.lastPrefix != s.prefix {
			s.lastCause = cause{reason: s.explainCommand()}
		}
		s.lastPrefix = (netip.Prefix{})
		if s.isAudited {
			s.addChange(s.prefixIndex, s.lastCause, 1)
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

// addChange records a change that causes at most updateCount UPDATEs on each session, besides those of best external routes.
func (s *Scanner) addChange(prefixIndex int32, c cause, updateCount int32) {
	key := Burst{class: s.classes[prefixIndex], peerIndex: noPeer, reason: c.reason, changesSigning: c.changesSigning}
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
	burst.count += updateCount
	s.lastChangeSeconds[prefixIndex] = uint32(now / 1000)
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
	s.finishExternalUpdates()
	slices.SortFunc(s.activity.Changes, func(a, b Burst) int { return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.start, b.start)) })
	return s.activity
}
