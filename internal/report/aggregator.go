// Package report owns the path of router reports and drain probes between caches, the repository
// leader and CAs: the in-memory aggregator, its HTTP server, and the clients of both sides.
//
// The aggregator derives a snapshot from the reports: the islands that BGPsec sessions form, and bit sets of the routers
// by their state and their answers. A gate intersects those sets.
package report

import (
	"cmp"
	"maps"
	"slices"
	"time"
	"unique"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// MaxRoutersPerNetwork bounds the routers that one member enrols or reports for.
const MaxRoutersPerNetwork = 1024

type routerID struct {
	asn  uint32
	name string
}

func compareRouterIDs(x, y routerID) int {
	return cmp.Or(cmp.Compare(x.asn, y.asn), cmp.Compare(x.name, y.name))
}

func (id routerID) computeReporterID() uint64 { return api.ComputeReporterID(id.asn, id.name) }

// routerState is what a router's reports have said. Its slices are immutable, so a snapshot can copy it.
type routerState struct {
	hasReported bool
	// lastReportAt is the time of the record's creation until the router has reported.
	lastReportAt time.Time
	// report has sorted degraded ASNs, and answers sorted by probeRoundID. degradedSet is equal for equal lists of the former.
	report      api.RouterReport
	degradedSet unique.Handle[string]
	summary     answerSummary
	// sessions is sorted by peerID. sessionsChangedAt is when the established ones last changed.
	sessions          []session
	sessionsChangedAt time.Time
	// isDisconnected means that each of its cacheSessions has ended as it does with the router's process.
	isDisconnected bool
}

// getDetails returns the zero value for unknown details.
func (s *routerState) getDetails() *api.RouterDetails { return cmp.Or(s.report.Details, &noDetails) }

var noDetails api.RouterDetails

// routerRecord is the aggregator's entry for a router that is enrolled or has reported.
type routerRecord struct {
	routerState
	id         routerID
	reporterID uint64
	// slot is its position in each routerSet. indexed is its state in the reportIndex, and isChanged means that markChanged has queued it.
	slot      uint
	indexed   routerState
	isChanged bool
	// joinedVersion is the first version of the probes with all those of the island that it last joined.
	// A watermark from an earlier version could cover probes that were not addressed to the router.
	joinedVersion uint64
	isEnrolled    bool
	sequences     sequenceFilter
	// digestedDetails has the packedReport.DetailsDigest detailsDigest. It arrived last, but need not belong to the latest report.
	digestedDetails *api.RouterDetails
	detailsDigest   uint64
	// caches are the last few that have forwarded its reports.
	caches []*cacheRecord
	// cacheSessions are those of its latest process whose end no cache has reported.
	cacheSessions []cacheSession
	// hasForeignPeer means that the router had a foreign BGPsec peer when it was last known to run.
	hasForeignPeer bool
	// foreignPeerHeldUntil keeps a hasForeignPeer from an earlier leader, which knew the sessions of the router's earlier processes.
	foreignPeerHeldUntil time.Time
	// foreignPeerPosition is that of the router's view when hasForeignPeer became true, or zero if that was before this leader.
	foreignPeerPosition model.Position
	// wasResponsive is the router's state in the latest snapshot.
	wasResponsive bool
	// memberSnapshotNumber is that of the latest snapshot in which it had roleMember.
	memberSnapshotNumber uint64
}

// Exemption releases a router from all gates until a time.
type Exemption struct {
	ASN    uint32
	Router string
	Until  time.Time
}

// Aggregator holds the latest report of every router and the active probes, and evaluates gates.
// It does no I/O, reads no clock and is not safe for concurrent use.
type Aggregator struct {
	cycle model.Cycle
	// startedAt is the time of the first SetRouterList.
	startedAt    time.Time
	routers      map[routerID]*routerRecord
	routerCounts map[uint32]int
	// sortedRouters is nil after a change of the keys of routers.
	sortedRouters []*routerRecord
	nonReporting  []routerID
	// exemptions holds the end of each exemption by reporter ID.
	exemptions map[uint64]time.Time
	// externalRouters has an entry for each network whose CA has listed them.
	externalRouters map[uint32][]ExternalRouter
	caches          map[uint32]map[string]*cacheRecord
	purgePositions  map[uint32]model.Position
	probeRegistry

	snapshot       *snapshot
	reports        reportIndex
	changedRecords []*routerRecord
	freeSlots      []uint
	// snapshotCount counts the snapshots, and refreshCount also the changes of their reports.
	snapshotCount, refreshCount uint64
	// isTopologyOutdated means that an input of the snapshot's topology has changed, and areReportsOutdated that a report has.
	isTopologyOutdated, areReportsOutdated bool
}

// NewAggregator returns an aggregator with no router list, reports or probes.
func NewAggregator(cycle time.Duration) *Aggregator {
	return &Aggregator{
		cycle:           model.Cycle(cycle),
		routers:         map[routerID]*routerRecord{},
		routerCounts:    map[uint32]int{},
		purgePositions:  map[uint32]model.Position{},
		externalRouters: map[uint32][]ExternalRouter{},
		caches:          map[uint32]map[string]*cacheRecord{},
		probeRegistry:   newProbeRegistry(),
		reports:         reportIndex{listedCounts: map[probeRoundID]int{}},
	}
}

// SetRouterList replaces the enrolled routers. The silence of a router that has not reported counts
// from now, so a new aggregator never skips a router earlier than its predecessor would have.
func (a *Aggregator) SetRouterList(routerList []api.EnrolledRouter, now time.Time) {
	a.startedAt = cmp.Or(a.startedAt, now)
	for _, record := range a.routers {
		record.isEnrolled = false
	}
	a.nonReporting = nil
	for _, router := range routerList {
		if id := (routerID{router.ASN, router.Name}); router.Reporting {
			a.ensureRecord(id, now).isEnrolled = true
		} else {
			a.nonReporting = append(a.nonReporting, id)
		}
	}
	slices.SortFunc(a.nonReporting, compareRouterIDs)
	for id, record := range a.routers {
		if !record.isEnrolled && now.Sub(record.lastReportAt) > a.cycle.FreshnessLimit() {
			delete(a.routers, id)
			record.routerState = routerState{}
			a.markChanged(record)
			a.routerCounts[id.asn]--
			a.sortedRouters = nil
		}
	}
	a.isTopologyOutdated = true
}

// SetExemptions replaces the exemptions, whose times are on the aggregator's clock.
func (a *Aggregator) SetExemptions(exemptions []Exemption) {
	a.exemptions = map[uint64]time.Time{}
	for _, exemption := range exemptions {
		a.exemptions[api.ComputeReporterID(exemption.ASN, exemption.Router)] = exemption.Until
	}
	a.isTopologyOutdated = true
}

// InheritForeignPeers takes an earlier leader's result of ListForeignPeerRouters. It follows the first SetRouterList.
func (a *Aggregator) InheritForeignPeers(reporterIDs []uint64) {
	for _, record := range a.routers {
		if _, isListed := slices.BinarySearch(reporterIDs, record.reporterID); isListed {
			record.foreignPeerPosition = model.Position{}
			record.hasForeignPeer, record.foreignPeerHeldUntil = true, a.startedAt.Add(a.cycle.SessionLinger())
		}
	}
	a.isTopologyOutdated = true
}

// ListForeignPeerRouters returns, sorted, the reporter IDs of the enrolled routers that have or last had a foreign BGPsec peer.
func (a *Aggregator) ListForeignPeerRouters(now time.Time) (reporterIDs []uint64) {
	a.refreshSnapshot(now)
	for _, record := range a.routers {
		if record.isEnrolled && record.hasForeignPeer {
			reporterIDs = append(reporterIDs, record.reporterID)
		}
	}
	slices.Sort(reporterIDs)
	return reporterIDs
}

func (a *Aggregator) ensureRecord(id routerID, now time.Time) *routerRecord {
	record := a.routers[id]
	if record == nil {
		record = &routerRecord{id: id, reporterID: id.computeReporterID(), routerState: routerState{lastReportAt: now}}
		if last := len(a.freeSlots) - 1; last >= 0 {
			record.slot, a.freeSlots = a.freeSlots[last], a.freeSlots[:last]
		} else {
			record.slot = a.reports.addSlot()
		}
		a.routers[id] = record
		a.routerCounts[id.asn]++
		a.sortedRouters = nil
	}
	return record
}

func (a *Aggregator) listSortedRouters() []*routerRecord {
	if a.sortedRouters == nil {
		a.sortedRouters = slices.SortedFunc(maps.Values(a.routers), func(x, y *routerRecord) int { return compareRouterIDs(x.id, y.id) })
	}
	return a.sortedRouters
}

// AddReport stores a report with all its answers unless it repeats or precedes a known one, and takes ownership of
// its lists. It keeps reports of routers that are not enrolled yet, since a router list may follow.
// receivedAt is when a cache received the report.
func (a *Aggregator) AddReport(report api.RouterReport, receivedAt time.Time) {
	a.addSummarizedReport(report, answerSummary{}, receivedAt)
}

// addSummarizedReport also accepts the latest report again, if it is summarized against a list of probes that is no older.
func (a *Aggregator) addSummarizedReport(report api.RouterReport, summary answerSummary, receivedAt time.Time) {
	id := routerID{report.ASN, report.Router}
	if a.routers[id] == nil && a.routerCounts[id.asn] >= MaxRoutersPerNetwork {
		return
	}
	record := a.ensureRecord(id, receivedAt)
	previous := record.routerState
	isSameProcess := previous.hasReported && report.Incarnation == previous.report.Incarnation
	switch {
	case isSameProcess && report.Sequence == previous.report.Sequence:
		if summary.listVersion == 0 || summary.listVersion < previous.summary.listVersion {
			return
		}
		receivedAt = previous.lastReportAt
	case previous.hasReported && !isSameProcess && previous.lastReportAt.Sub(receivedAt) > a.cycle.PollInterval():
		return // A cache sends a new leader its last report of a process that may have been replaced long ago.
	case !record.sequences.acceptMessage(report.Incarnation, report.Sequence):
		return
	case previous.hasReported:
		receivedAt = clock.SelectLater(receivedAt, previous.lastReportAt)
	}
	if !isSameReport(&report, &previous.report) {
		record.expireCacheSessions(isSameProcess)
	}
	report.Answers = normalizeAnswers(report.Answers)
	slices.Sort(report.DegradedASNs)
	summary.limitNumbers(a.probeVersion)
	if summary.listVersion < record.joinedVersion {
		summary.through = 0
	}
	a.markChanged(record)
	record.hasReported, record.lastReportAt = true, receivedAt
	record.report, record.summary = report, summary
	record.degradedSet = internASNs(report.DegradedASNs)
	hasNewSessions := !isSameProcess || !haveSameSessions(previous.getDetails(), record.getDetails())
	if hasNewSessions {
		record.updateSessions(&previous, a.getSessionLinger(&previous))
	}
	a.isTopologyOutdated = a.isTopologyOutdated || hasNewSessions || !record.wasResponsive
	a.areReportsOutdated = a.areReportsOutdated || previous.summary.through != summary.through ||
		!slices.Equal(previous.summary.zeros, summary.zeros) || !hasSameContent(previous.report, report)
}

func isSameReport(x, y *api.RouterReport) bool {
	return x.Incarnation == y.Incarnation && x.Sequence == y.Sequence
}

// sequenceFilter drops repeated and reordered messages of one sender. Incarnations have no order,
// so it tracks the most recent few: a delayed message of a dead process must not lock out the live one.
type sequenceFilter struct {
	entries [4]struct{ incarnation, sequence uint64 }
	count   int
}

func (f *sequenceFilter) acceptMessage(incarnation, sequence uint64) bool {
	for index := range min(f.count, len(f.entries)) {
		if entry := &f.entries[index]; entry.incarnation == incarnation {
			if sequence <= entry.sequence {
				return false
			}
			entry.sequence = sequence
			return true
		}
	}
	entry := &f.entries[f.count%len(f.entries)]
	entry.incarnation, entry.sequence = incarnation, sequence
	f.count++
	return true
}
