// Package report owns the path of router reports and drain probes between caches, the repository
// leader and CAs: the in-memory aggregator, its HTTP server, and the clients of both sides.
package report

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// Bounds on the aggregator's state.
const (
	// MaxProbeCount bounds the active probes of the federation, and so the answers in one report.
	MaxProbeCount = 4096
	// maxProbesPerNetwork keeps one member from using all of MaxProbeCount.
	maxProbesPerNetwork = 256
	// MaxRoutersPerNetwork bounds the routers that one member enrols or reports for.
	MaxRoutersPerNetwork = 1024
)

type routerID struct {
	asn  uint32
	name string
}

func compareRouterIDs(x, y routerID) int {
	return cmp.Or(cmp.Compare(x.asn, y.asn), cmp.Compare(x.name, y.name))
}

func compareProbes(x, y api.Probe) int {
	if x.Wave != y.Wave {
		return cmp.Compare(x.Wave, y.Wave)
	}
	return cmp.Or(x.Key.Compare(y.Key), cmp.Compare(x.PreviousWave, y.PreviousWave), cmp.Compare(encodeEmergency(x), encodeEmergency(y)))
}

// routerRecord is the latest report of one router. Its degraded ASNs are sorted, and so are its answers, by waveID.
type routerRecord struct {
	id       routerID
	enrolled bool
	reported bool
	// requiredIndex is the index in Aggregator.required, if enrolled.
	requiredIndex int
	// lastReportAt is the time of the record's creation until the router has reported.
	lastReportAt time.Time
	report       api.RouterReport
	sequences    sequenceFilter
	// caches are the last few that have forwarded its reports.
	caches []*cacheRecord
	// formerPeers holds the PeerIDs of its earlier reports, with the time until which each was listed.
	formerPeers map[uint64]time.Time
}

// getDetails returns the zero value for unknown details.
func (r *routerRecord) getDetails() *api.RouterDetails {
	return cmp.Or(r.report.Details, &api.RouterDetails{})
}

type probeSet struct {
	probes    []api.Probe
	expiresAt time.Time
	// fallbackKeys holds the keys of the probes with api.GateQuery.AllowsFallback.
	fallbackKeys []model.KeyID
}

// Aggregator holds the latest report of every router and the active probes, and evaluates gates.
// It does no I/O, reads no clock and is not safe for concurrent use.
type Aggregator struct {
	cycle        model.Cycle
	routers      map[routerID]*routerRecord
	routerCounts map[uint32]int
	required     []*routerRecord
	// requiredByID holds required by api.ComputeReporterID.
	requiredByID map[uint64]*routerRecord
	nonReporting []routerID
	answers      answerIndex
	// externalRouters has an entry for each network whose CA has listed them.
	externalRouters map[uint32][]ExternalRouter
	caches          map[uint32]map[string]*cacheRecord
	countProbes     map[api.Probe]countProbe
	probeSets       map[uint32]probeSet
	purgePositions  map[uint32]model.Position
	probeCount      int
	probeVersion    uint64
}

// NewAggregator returns an aggregator with no router list, reports or probes.
func NewAggregator(cycle time.Duration) *Aggregator {
	return &Aggregator{
		cycle:           model.Cycle(cycle),
		routers:         map[routerID]*routerRecord{},
		answers:         answerIndex{},
		routerCounts:    map[uint32]int{},
		probeSets:       map[uint32]probeSet{},
		purgePositions:  map[uint32]model.Position{},
		externalRouters: map[uint32][]ExternalRouter{},
		caches:          map[uint32]map[string]*cacheRecord{},
		countProbes:     map[api.Probe]countProbe{},
	}
}

// SetRouterList replaces the enrolled routers. The silence of a router that has not reported counts
// from now, so a new aggregator never skips a router earlier than its predecessor would have.
func (a *Aggregator) SetRouterList(routerList []api.EnrolledRouter, now time.Time) {
	for _, record := range a.required {
		record.enrolled = false
	}
	a.required, a.nonReporting = nil, nil
	a.requiredByID = map[uint64]*routerRecord{}
	for _, router := range routerList {
		if !router.Reporting {
			a.nonReporting = append(a.nonReporting, routerID{router.ASN, router.Name})
		} else if record := a.ensureRecord(routerID{router.ASN, router.Name}, now); !record.enrolled {
			record.enrolled = true
			a.required = append(a.required, record)
			a.requiredByID[api.ComputeReporterID(router.ASN, router.Name)] = record
		}
	}
	slices.SortFunc(a.required, func(x, y *routerRecord) int { return compareRouterIDs(x.id, y.id) })
	slices.SortFunc(a.nonReporting, compareRouterIDs)
	a.rebuildAnswerIndex()
	for id, record := range a.routers {
		if !record.enrolled && now.Sub(record.lastReportAt) > a.cycle.FreshnessLimit() {
			delete(a.routers, id)
			a.routerCounts[id.asn]--
		}
	}
}

func (a *Aggregator) rebuildAnswerIndex() {
	clear(a.answers)
	for _, set := range a.probeSets {
		a.answers.replaceProbes(nil, set.probes, a.required)
	}
	for index, record := range a.required {
		record.requiredIndex = index
		a.answers.replaceAnswers(index, nil, record.report.Answers)
	}
}

func (a *Aggregator) ensureRecord(id routerID, now time.Time) *routerRecord {
	record := a.routers[id]
	if record == nil {
		record = &routerRecord{id: id, lastReportAt: now}
		a.routers[id] = record
		a.routerCounts[id.asn]++
	}
	return record
}

// AddReport stores a report unless it repeats or precedes a known one, and takes ownership of
// its lists. It keeps reports of routers that are not enrolled yet, since a router list may follow.
// receivedAt is when a cache received the report.
func (a *Aggregator) AddReport(report api.RouterReport, receivedAt time.Time) {
	id := routerID{report.ASN, report.Router}
	if a.routers[id] == nil && a.routerCounts[id.asn] >= MaxRoutersPerNetwork {
		return
	}
	record := a.ensureRecord(id, receivedAt)
	// A cache sends a new leader its last report of a process that may have been replaced long ago.
	isSuperseded := record.reported && report.Incarnation != record.report.Incarnation &&
		record.lastReportAt.Sub(receivedAt) > a.cycle.PollInterval()
	// A cache of release 0.2 may have delivered the same report first, without its details.
	if report.Incarnation == record.report.Incarnation && report.Sequence == record.report.Sequence && record.reported {
		record.report.Details = cmp.Or(record.report.Details, report.Details)
	}
	if isSuperseded || !record.sequences.acceptMessage(report.Incarnation, report.Sequence) {
		return
	}
	report.Answers = normalizeAnswers(report.Answers)
	slices.Sort(report.DegradedASNs)
	if record.enrolled {
		a.answers.replaceAnswers(record.requiredIndex, record.report.Answers, report.Answers)
	}
	if record.reported {
		receivedAt = clock.SelectLater(receivedAt, record.lastReportAt)
	}
	record.recordFormerPeers(report.Details, receivedAt, a.cycle.FreshnessLimit())
	record.report = report
	record.reported = true
	record.lastReportAt = receivedAt
}

// allAcceptUnsigned reports whether every enrolled router has said that it accepts unsigned routes, and has no rule on the path state.
func (a *Aggregator) allAcceptUnsigned() bool {
	return !slices.ContainsFunc(a.required, func(record *routerRecord) bool {
		details := record.report.Details
		return details == nil || details.NoFallback == api.CauseRejectsUnsigned || details.MatchesPathState
	})
}

// SetProbes replaces the probes of one network, in order of priority, until expiresAt.
// Probes beyond the limits are left out, so their gates stay closed until a later call finds capacity.
func (a *Aggregator) SetProbes(asn uint32, probes []api.Probe, expiresAt time.Time) {
	previous := a.probeSets[asn].probes
	a.probeCount -= len(previous)
	probes = probes[:min(len(probes), maxProbesPerNetwork, MaxProbeCount-a.probeCount)]
	a.probeCount += len(probes)
	if !slices.Equal(previous, probes) {
		a.answers.replaceProbes(previous, probes, a.required)
		a.probeVersion++
	}
	if len(probes) == 0 {
		delete(a.probeSets, asn)
	} else {
		a.probeSets[asn] = probeSet{probes: probes, expiresAt: expiresAt}
	}
}

// setFallbackKeys follows SetProbes with the probes of gates.
func (a *Aggregator) setFallbackKeys(asn uint32, gates []api.GateQuery) {
	set := a.probeSets[asn]
	for _, gate := range gates {
		if gate.AllowsFallback && slices.Contains(set.probes, gate.Probe) {
			set.fallbackKeys = append(set.fallbackKeys, gate.Probe.Key)
			a.probeSets[asn] = set
		}
	}
}

// listFallbackKeys returns, sorted, the keys under which routers may ask a stalled peer for unsigned routes.
func (a *Aggregator) listFallbackKeys() (keys []model.KeyID) {
	for _, set := range a.probeSets {
		keys = append(keys, set.fallbackKeys...)
	}
	if len(keys) == 0 || !a.allAcceptUnsigned() {
		return nil
	}
	return sortedset.New(keys, model.KeyID.Compare)
}

// ExpireProbes removes the probes of CAs that stopped renewing them.
func (a *Aggregator) ExpireProbes(now time.Time) {
	for asn, set := range a.probeSets {
		if now.After(set.expiresAt) {
			a.SetProbes(asn, nil, now)
		}
	}
	a.removeCountProbes(func(_ api.Probe, registered countProbe) bool { return now.After(registered.expiresAt) })
}

// ListProbes returns the active drain probes, sorted by wave.
func (a *Aggregator) ListProbes() []api.Probe {
	probes := make([]api.Probe, 0, a.probeCount)
	for _, set := range a.probeSets {
		probes = append(probes, set.probes...)
	}
	slices.SortFunc(probes, compareProbes)
	return probes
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
