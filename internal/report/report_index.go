package report

import (
	"cmp"
	"encoding/binary"
	"time"
	"unique"

	"github.com/bits-and-blooms/bitset"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// This file indexes the latest snapshot's reports by router slot. A report costs in proportion to its own answers,
// and a gate a few operations on bit sets. See journal/report-index.md.

// routerSet holds the routerRecord.slot of each element.
type routerSet = bitset.BitSet

// reportIndex describes each routerRecord.indexed.
type reportIndex struct {
	// These have an element for each slot.
	positions  []model.Position
	watermarks []uint64
	outputs    []outputTotals

	reported, stale, standardViews, retaining routerSet
	// stalled holds the routers that list a stalled peer, and degraded those that list a degraded network.
	stalled, degraded routerSet
	// overflowed holds the routers whose summaries are full, and so omit further answers with routes.
	overflowed routerSet
	// listedCounts counts the routers that list an answer to each probe, which need not be registered.
	listedCounts map[probeRoundID]int
}

type outputTotals struct {
	sentCount uint64
	holdTime  time.Duration
}

// listedSets holds the routers whose reports list an answer to a probe, and the sum of their routes.
type listedSets struct {
	all, zero, dependent, quiescent routerSet
	routeCount                      int
}

// setAnswer adds a listed answer, or removes it.
func (s *listedSets) setAnswer(slot uint, answer *api.ProbeAnswer, isListed bool) {
	s.all.SetTo(slot, isListed)
	if answer.Quiescent {
		s.quiescent.SetTo(slot, isListed)
	}
	switch {
	case answer.RouteCount == 0:
		s.zero.SetTo(slot, isListed)
	case answer.RouteCount > 0 && isListed:
		s.dependent.Set(slot)
		s.routeCount += answer.RouteCount
	case answer.RouteCount > 0:
		s.dependent.Clear(slot)
		s.routeCount -= answer.RouteCount
	}
}

// findListedAnswers searches the reports, which replaceState makes unnecessary for a registered probe.
func (s *snapshot) findListedAnswers(probe api.Probe) (sets listedSets) {
	for index := 0; index < len(s.vertices) && s.reports.listedCounts[getProbeID(probe)] > 0; index++ {
		if answer, isListed := findAnswer(s.vertices[index].report.Answers, probe); isListed {
			sets.setAnswer(s.vertices[index].record.slot, &answer, true)
		}
	}
	return sets
}

// probeLookup finds the registered probes to which answers belong. It may hold ended ones too.
type probeLookup struct {
	byNumber map[uint64]*registeredProbe
	byID     map[probeRoundID][]*registeredProbe
}

func newProbeLookup() probeLookup {
	return probeLookup{map[uint64]*registeredProbe{}, map[probeRoundID][]*registeredProbe{}}
}

func (l probeLookup) addProbe(registered *registeredProbe) {
	id := getProbeID(registered.Probe)
	l.byNumber[registered.number], l.byID[id] = registered, append(l.byID[id], registered)
}

// zeroSets holds the routers that have a probe among their answerSummary.zeros.
type zeroSets struct{ all, quiescent routerSet }

func (x *reportIndex) addSlot() (slot uint) {
	x.positions, x.watermarks = append(x.positions, model.Position{}), append(x.watermarks, 0)
	x.outputs = append(x.outputs, outputTotals{})
	return uint(len(x.outputs) - 1)
}

// replaceState also updates the sets of the probes.
func (x *reportIndex) replaceState(slot uint, previous, next *routerState, probes probeLookup) {
	details := next.getDetails()
	x.positions[slot], x.watermarks[slot] = next.report.Position, next.summary.through
	x.outputs[slot] = outputTotals{details.SentCount, details.HoldTime}
	x.reported.SetTo(slot, next.hasReported)
	x.stale.SetTo(slot, next.hasReported && !next.report.Fresh)
	x.standardViews.SetTo(slot, details.HasStandardView)
	x.retaining.SetTo(slot, len(details.RetainedPeerIDs) > 0)
	x.stalled.SetTo(slot, len(details.StalledPeers) > 0)
	x.degraded.SetTo(slot, len(next.report.DegradedASNs) > 0)
	x.overflowed.SetTo(slot, len(next.report.Answers) >= maxExceptionCount)
	x.replaceListedAnswers(slot, previous.report.Answers, next.report.Answers, probes)
	for change := range sortedset.Diff(previous.summary.zeros, next.summary.zeros, cmp.Compare) {
		if registered := probes.byNumber[change.Item.getNumber()]; registered != nil {
			zero, isZero := change.Item, true
			if change.Withdraw {
				zero, isZero = next.summary.findZero(registered.number)
			}
			registered.zeros.all.SetTo(slot, isZero)
			registered.zeros.quiescent.SetTo(slot, isZero && zero.isQuiescent())
		}
	}
}

// replaceListedAnswers takes results of normalizeAnswers.
func (x *reportIndex) replaceListedAnswers(slot uint, previous, next []api.ProbeAnswer, probes probeLookup) {
	for change := range sortedset.Diff(previous, next, compareListedAnswers) {
		id := getAnswerID(&change.Item)
		if !change.Withdraw {
			x.listedCounts[id]++
		} else if x.listedCounts[id]--; x.listedCounts[id] == 0 {
			delete(x.listedCounts, id)
		}
		for _, registered := range probes.byID[id] {
			registered.listed.setAnswer(slot, &change.Item, !change.Withdraw)
		}
	}
}

// compareListedAnswers makes sortedset.Diff withdraw a changed answer before it announces the new one.
func compareListedAnswers(previous, next api.ProbeAnswer) int {
	if order := compareAnswers(previous, next); order != 0 || previous == next {
		return order
	}
	return -1
}

// selectSlots returns the slots whose element of values isSelected accepts.
func selectSlots[T any](values []T, isSelected func(T) bool) *routerSet {
	words := make([]uint64, (len(values)+63)/64)
	for slot, value := range values {
		if isSelected(value) {
			words[slot/64] |= 1 << (slot % 64)
		}
	}
	return bitset.From(words)
}

// probeAnswers is the result of routerState.getAnswer for every router.
type probeAnswers struct {
	// zero and dependent hold the routers that have answered without and with routes.
	zero, dependent, quiescent *routerSet
	listed                     *listedSets
}

// collectAnswers takes the registration of probe, or nil.
func (s *snapshot) collectAnswers(probe api.Probe, registered *registeredProbe) probeAnswers {
	if registered == nil {
		listed := s.findListedAnswers(probe)
		return probeAnswers{&listed.zero, &listed.dependent, &listed.quiescent, &listed}
	}
	number, listed := registered.number, &registered.listed
	passed := selectSlots(s.reports.watermarks, func(through uint64) bool { return through >= number })
	combineSets := func(fromZeros, fromListed *routerSet) *routerSet {
		combined := passed.Union(fromZeros)
		combined.InPlaceDifference(&listed.all)
		combined.InPlaceUnion(fromListed)
		return combined
	}
	zeros := &registered.zeros
	return probeAnswers{combineSets(&zeros.all, &listed.zero), &listed.dependent, combineSets(&zeros.quiescent, &listed.quiescent), listed}
}

// markChanged queues record for the next refresh of the reports.
func (a *Aggregator) markChanged(record *routerRecord) {
	if !record.isChanged {
		record.isChanged, a.changedRecords = true, append(a.changedRecords, record)
	}
}

// indexChangedRecords frees the slots of deleted records, so the snapshot must not have them.
func (a *Aggregator) indexChangedRecords() {
	if len(a.lookup.byNumber) > 2*(a.probeCount+len(a.countProbes)) {
		a.lookup = newProbeLookup()
		a.forEachProbe(a.lookup.addProbe)
	}
	for _, record := range a.changedRecords {
		a.reports.replaceState(record.slot, &record.indexed, &record.routerState, a.lookup)
		record.indexed, record.isChanged = record.routerState, false
		if v := a.snapshot.bySlot[record.slot]; v != nil {
			v.routerState = record.routerState
		} else {
			a.freeSlots = append(a.freeSlots, record.slot)
		}
	}
	a.changedRecords = nil
}

// degradedGroup holds the routers that list the same degraded networks.
type degradedGroup struct {
	asns    []uint32
	routers routerSet
}

// selectDegradedRouters returns the routers whose caches reject the publication of caller.
func (s *snapshot) selectDegradedRouters(caller requester) *routerSet {
	if s.degradedGroups == nil {
		s.degradedGroups = map[unique.Handle[string]]*degradedGroup{}
		for slot := range s.reports.degraded.EachSet() {
			v := s.bySlot[slot]
			if s.degradedGroups[v.degradedSet] == nil {
				s.degradedGroups[v.degradedSet] = &degradedGroup{asns: v.report.DegradedASNs}
			}
			s.degradedGroups[v.degradedSet].routers.Set(slot)
		}
	}
	selected := &routerSet{}
	for _, group := range s.degradedGroups {
		if caller.holdsAnyASN(group.asns) {
			selected.InPlaceUnion(&group.routers)
		}
	}
	return selected
}

func internASNs(asns []uint32) unique.Handle[string] {
	var encoded []byte
	for _, asn := range asns {
		encoded = binary.BigEndian.AppendUint32(encoded, asn)
	}
	return unique.Make(string(encoded))
}

// selectStalledRouters returns the routers that list a stalled peer for key, or whose list is full.
func (s *snapshot) selectStalledRouters(key model.KeyID) *routerSet {
	if s.stalledSlots == nil {
		s.stalledSlots, s.saturated = map[model.KeyID][]uint{}, routerSet{}
		for slot := range s.reports.stalled.EachSet() {
			stalledPeers := s.bySlot[slot].getDetails().StalledPeers
			s.saturated.SetTo(slot, len(stalledPeers) == api.MaxStalledPeerCount)
			for _, stalled := range stalledPeers {
				s.stalledSlots[stalled.Key] = append(s.stalledSlots[stalled.Key], slot)
			}
		}
	}
	selected := s.saturated.Clone()
	for _, slot := range s.stalledSlots[key] {
		selected.Set(slot)
	}
	return selected
}
