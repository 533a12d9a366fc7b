package report

import (
	"slices"

	"pathseal.example/pathseal/internal/node/api"
)

// presence is how far a gate can rely on a router's last report. Any report that changes it causes a new snapshot.
type presence uint8

const (
	presenceReporting presence = iota
	// presenceSilent is that of a router which has missed its heartbeats or has stopped, and presenceAbsent follows it after two cycles.
	presenceSilent
	presenceAbsent
	presenceExempt
	presenceCount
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

// routerIndex is a set of routers, prepared for any number of gates.
type routerIndex struct {
	routers routerSet
	// counts has the fields of the evidence that do not depend on the gate.
	counts api.GateEvidence
	// networks holds the slots of the reporting routers of each reporting network.
	networks [][]uint
	// networkWatermarks holds, sorted, the watermark that half of each had reached at watermarkRefreshCount.
	networkWatermarks     []uint64
	watermarkRefreshCount uint64
}

// buildIndex indexes those of vertices, which are sorted by router ID, that isIncluded accepts.
func (s *snapshot) buildIndex(vertices []*vertex, isIncluded func(*vertex) bool) *routerIndex {
	index := &routerIndex{}
	var network []*vertex
	for _, v := range vertices {
		if !isIncluded(v) {
			continue
		}
		index.routers.Set(v.record.slot)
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
	return index
}

func (s *snapshot) addNetwork(index *routerIndex, network []*vertex) {
	var slots []uint
	for _, v := range network {
		if v.hasReported && s.getPresence(v) != presenceAbsent {
			slots = append(slots, v.record.slot)
		}
	}
	index.counts.EnrolledCount += len(network)
	index.counts.ReportedCount += len(slots)
	index.counts.NetworkCount++
	if api.IsAtLeastHalf(len(slots), len(network)) {
		index.counts.ReportedNetworkCount++
		index.networks = append(index.networks, slots)
	}
}

// countAnsweredNetworks returns the networks of index in which the watermarks of half of the routers cover number.
func (s *snapshot) countAnsweredNetworks(index *routerIndex, number uint64) int {
	if index.watermarkRefreshCount != s.refreshCount {
		index.networkWatermarks, index.watermarkRefreshCount = index.networkWatermarks[:0], s.refreshCount
		var watermarks []uint64
		for _, slots := range index.networks {
			watermarks = watermarks[:0]
			for _, slot := range slots {
				watermarks = append(watermarks, s.reports.watermarks[slot])
			}
			slices.Sort(watermarks)
			index.networkWatermarks = append(index.networkWatermarks, watermarks[len(watermarks)/2])
		}
		slices.Sort(index.networkWatermarks)
	}
	unansweredCount, _ := slices.BinarySearch(index.networkWatermarks, number)
	return len(index.networkWatermarks) - unansweredCount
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
