package report

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"
	"unique"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// presence is how far a gate can rely on a router's last report.
type presence uint8

const (
	presenceReporting presence = iota
	// presenceSilent is that of a router which has missed its heartbeats or has stopped, and presenceAbsent follows it after two cycles.
	presenceSilent
	presenceAbsent
	presenceExempt
)

func (s *snapshot) getPresence(v *vertex) presence {
	switch {
	case v.isExempt:
		return presenceExempt
	case s.now.Sub(v.lastReportAt) > s.cycle.FreshnessLimit():
		return presenceAbsent
	case v.isOverdue, v.isSuspect && v.role != roleMember:
		return presenceSilent
	}
	return presenceReporting
}

func internASNs(asns []uint32) unique.Handle[string] {
	var encoded []byte
	for _, asn := range asns {
		encoded = binary.BigEndian.AppendUint32(encoded, asn)
	}
	return unique.Make(string(encoded))
}

// groupKey holds the properties by which a gate treats routers alike.
type groupKey struct {
	presence        presence
	isStale         bool
	hasStandardView bool
	degradedSet     unique.Handle[string]
}

// routerGroup indexes routers with one groupKey, so that those which hold a gate are a range of a sorted list.
type routerGroup struct {
	groupKey
	// byPosition is sorted by the position of the view. lastReportAt is the latest of its routers.
	byPosition   []*vertex
	lastReportAt time.Time
	// answers is nil until the first probe is evaluated.
	answers *answerIndex
}

// answerIndex holds the answers of a group.
type answerIndex struct {
	// byWatermark is sorted by answerSummary.through. totals[n] covers its first n routers.
	byWatermark []*vertex
	totals      []outputTotals
	// listed holds the answers that the reports list.
	listed map[probeRoundID][]listedAnswer
	zeros  zeroIndex
	// overflowed holds the routers whose summaries are full, and so omit further answers with routes.
	overflowed []*vertex
}

type outputTotals struct {
	sentCount uint64
	holdTime  time.Duration
}

func (t outputTotals) addRouter(v *vertex) outputTotals {
	return outputTotals{t.sentCount + v.getDetails().SentCount, max(t.holdTime, v.getDetails().HoldTime)}
}

// countBehind returns how many routers, the first of byWatermark, have a watermark below number.
func (x *answerIndex) countBehind(number uint64) int {
	return sort.Search(len(x.byWatermark), func(position int) bool { return x.byWatermark[position].summary.through >= number })
}

type listedAnswer struct {
	router *vertex
	answer *api.ProbeAnswer
}

// routerIndex is a set of routers, prepared for any number of gates.
type routerIndex struct {
	groups []*routerGroup
	// counts has the fields of the evidence that do not depend on the gate.
	counts api.GateEvidence
	// networkWatermarks holds, sorted, the watermark that half of each reporting network's routers have reached.
	networkWatermarks []uint64
	// stalled holds the routers that list a stalled peer for a key, and saturated those whose list is full.
	stalled   map[model.KeyID][]*vertex
	saturated []*vertex
}

// buildIndex indexes those of vertices, which are sorted by router ID, that isIncluded accepts.
func (s *snapshot) buildIndex(vertices []*vertex, isIncluded func(*vertex) bool) *routerIndex {
	index := &routerIndex{stalled: map[model.KeyID][]*vertex{}}
	groups := map[groupKey]*routerGroup{}
	var network []*vertex
	for _, v := range vertices {
		if !isIncluded(v) {
			continue
		}
		key := groupKey{s.getPresence(v), v.hasReported && !v.report.Fresh, v.getDetails().HasStandardView, v.degradedSet}
		group := groups[key]
		if group == nil {
			group = &routerGroup{groupKey: key}
			groups[key] = group
			index.groups = append(index.groups, group)
		}
		group.byPosition = append(group.byPosition, v)
		if v.lastReportAt.After(group.lastReportAt) {
			group.lastReportAt = v.lastReportAt
		}
		if key.presence < presenceAbsent {
			index.addStalledPeers(v)
		}
		if len(network) > 0 && network[0].record.id.asn != v.record.id.asn {
			s.addNetwork(index, network)
			network = network[:0]
		}
		if !v.isExempt {
			network = append(network, v)
		}
	}
	if len(network) > 0 {
		s.addNetwork(index, network)
	}
	slices.Sort(index.networkWatermarks)
	for _, group := range index.groups {
		slices.SortStableFunc(group.byPosition, func(x, y *vertex) int { return x.report.Position.Compare(y.report.Position) })
	}
	return index
}

func (x *routerIndex) addStalledPeers(v *vertex) {
	stalledPeers := v.getDetails().StalledPeers
	if len(stalledPeers) == api.MaxStalledPeerCount {
		x.saturated = append(x.saturated, v)
		return
	}
	for _, stalled := range stalledPeers {
		if listed := x.stalled[stalled.Key]; len(listed) == 0 || listed[len(listed)-1] != v { // A key can have several probe rounds.
			x.stalled[stalled.Key] = append(listed, v)
		}
	}
}

func (s *snapshot) addNetwork(index *routerIndex, network []*vertex) {
	watermarks := make([]uint64, 0, 8)
	for _, v := range network {
		if v.hasReported && s.getPresence(v) != presenceAbsent {
			watermarks = append(watermarks, v.summary.through)
		}
	}
	index.counts.EnrolledCount += len(network)
	index.counts.ReportedCount += len(watermarks)
	index.counts.NetworkCount++
	if api.IsAtLeastHalf(len(watermarks), len(network)) {
		index.counts.ReportedNetworkCount++
		slices.Sort(watermarks)
		index.networkWatermarks = append(index.networkWatermarks, watermarks[len(watermarks)/2])
	}
}

func (g *routerGroup) indexAnswers() *answerIndex {
	if g.answers != nil {
		return g.answers
	}
	index := &answerIndex{
		byWatermark: slices.Clone(g.byPosition), totals: make([]outputTotals, 1, 1+len(g.byPosition)), listed: map[probeRoundID][]listedAnswer{},
		zeros: zeroIndex{},
	}
	slices.SortStableFunc(index.byWatermark, func(x, y *vertex) int { return cmp.Compare(x.summary.through, y.summary.through) })
	for count, v := range index.byWatermark {
		index.totals = append(index.totals, index.totals[count].addRouter(v))
		index.zeros.addRouter(v)
		if len(v.report.Answers) >= maxExceptionCount {
			index.overflowed = append(index.overflowed, v)
		}
		for position := range v.report.Answers {
			answer := &v.report.Answers[position]
			id := getAnswerID(answer) // With one expression for the key, the append takes one lookup.
			index.listed[id] = append(index.listed[id], listedAnswer{v, answer})
		}
	}
	g.answers = index
	return index
}

// indexMembers returns the routers that every gate of the island waits for. For the federation, those are all enrolled ones.
func (s *snapshot) indexMembers(owner *island) *routerIndex {
	if owner.members == nil {
		owner.members = s.buildIndex(owner.vertices, func(v *vertex) bool {
			return v.role == roleMember || owner == s.federation && v.record.isEnrolled
		})
	}
	return owner.members
}

func (s *snapshot) indexDormant(owner *island) *routerIndex {
	if owner.dormant == nil {
		owner.dormant = s.buildIndex(owner.vertices, func(v *vertex) bool { return v.role == roleDormant })
	}
	return owner.dormant
}

type signerIndexKey struct {
	first           *vertex
	includesDormant bool
}

// indexSigner returns a signer that is no member of its island, and the routers of its cluster: no peer
// shows that they run, but the signer's CA presumes it.
func (s *snapshot) indexSigner(signer *vertex, includesDormant bool) *routerIndex {
	vertices := []*vertex{signer}
	if signer.cluster != nil {
		vertices = signer.cluster.vertices
	}
	key := signerIndexKey{vertices[0], includesDormant}
	if s.signerIndexes[key] == nil {
		s.signerIndexes[key] = s.buildIndex(vertices, func(v *vertex) bool {
			return v.record.isEnrolled && (includesDormant || v.role != roleDormant)
		})
	}
	return s.signerIndexes[key]
}
