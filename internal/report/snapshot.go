package report

import (
	"cmp"
	"slices"
	"time"
	"unique"

	"pathseal.example/pathseal/internal/model"
)

const (
	// The time between two topologies is at least this much per router, and that between two refreshes of the reports this much per
	// router and per router of each evaluated gate. That keeps the share of a core of each near a tenth.
	topologyIntervalPerRouter  = 25 * time.Microsecond
	refreshIntervalPerRouter   = time.Microsecond
	refreshIntervalPerGateSlot = 25 * time.Nanosecond
	// maxSnapshotAge bounds how late a snapshot shows a timeout.
	maxSnapshotAge = time.Second
	// maxWarmUpTime is how long a new leader waits for the reports of routers outside the island, which may link themselves to it.
	maxWarmUpTime = 3 * time.Second
)

// Island IDs other than these are the lowest reporter ID of the island.
const (
	// federationID addresses every router.
	federationID uint64 = 0
	// unknownExtentID is that of the one island into which all components of unknown extent are merged.
	unknownExtentID uint64 = 1
)

// island is a set of routers that the same probes address. Its indexes are built on first use.
type island struct {
	id       uint64
	vertices []*vertex
	// hiding holds the vertices because of which the extent is unknown.
	hiding           []*vertex
	members, dormant *routerIndex
	// withoutRole holds the awaitable vertices with roleNone, and nonMembers the enrolled ones without roleMember.
	withoutRole routerSet
	nonMembers  []*vertex
	// origins holds its vertices by the ID that their island had in the previous snapshot. federationID stands for a new router.
	origins map[uint64]*routerSet
}

// snapshot is the state of the routers at one moment. Evidence from an earlier snapshot is as safe as a delayed response.
type snapshot struct {
	*topology
	federation, unknownExtent *island
	// allIslands is their union, which stands for the island of a signer whose sessions are not known. No probe addresses it.
	allIslands *island
	// isWarmingUp means that routers may yet have to repeat their reports to a new leader.
	isWarmingUp bool
	// successors holds, for each component of the previous snapshot, those that its reporting routers now belong to.
	successors map[*component][]*component
	// signerIndexes caches the results of indexSigner.
	signerIndexes map[signerIndexKey]*routerIndex
	// bySlot and ranks, which order the routers by ID, have an element for each slot.
	bySlot    []*vertex
	ranks     []int32
	presences [presenceCount]routerSet
	// refreshedAt is the time of the last refreshReports, and evaluationCount counts the gates evaluated since.
	refreshedAt     time.Time
	evaluationCount int
	// degradedGroups and stalledSlots, with saturated, are nil until their first use after that.
	degradedGroups map[unique.Handle[string]]*degradedGroup
	stalledSlots   map[model.KeyID][]uint
	saturated      routerSet
}

// isSnapshotOutdated also holds while the snapshot awaits a report that a timeout will replace.
func (a *Aggregator) isSnapshotOutdated() bool {
	return a.isTopologyOutdated || a.areReportsOutdated || a.snapshot != nil && a.snapshot.awaitsReport
}

// refreshSnapshot returns a snapshot that lags the inputs by at most the intervals above.
func (a *Aggregator) refreshSnapshot(now time.Time) *snapshot {
	previous := a.snapshot
	if previous != nil {
		perRouter := refreshIntervalPerRouter + time.Duration(max(previous.evaluationCount, a.probeCount/4))*refreshIntervalPerGateSlot
		if now.Sub(previous.refreshedAt) < limitInterval(time.Duration(len(previous.vertices))*perRouter) {
			return previous
		}
		age := now.Sub(previous.now)
		isDue := a.isTopologyOutdated || !now.Before(previous.expiresAt)
		if !isDue || age < limitInterval(time.Duration(len(previous.vertices))*topologyIntervalPerRouter) {
			// An answer is valid only together with the sessions of its report.
			if a.areReportsOutdated && !a.isTopologyOutdated {
				previous.refreshReports(now)
			}
			return previous
		}
	}
	a.snapshotCount++
	a.snapshot, a.isTopologyOutdated = newSnapshot(a.buildTopology(now)), false
	a.snapshot.refreshReports(now)
	if previous != nil {
		a.snapshot.traceOrigins(previous)
	}
	a.readdressProbes(a.snapshot)
	a.snapshot.successors = nil // Its keys would keep every earlier snapshot alive.
	return a.snapshot
}

// limitInterval returns 0 for a small federation, whose snapshots then never lag.
func limitInterval(interval time.Duration) time.Duration {
	return min(interval.Truncate(time.Millisecond), maxSnapshotAge)
}

// refreshReports takes over the latest reports, which have not changed the topology.
func (s *snapshot) refreshReports(now time.Time) {
	s.indexChangedRecords()
	s.degradedGroups, s.stalledSlots = nil, nil
	s.refreshedAt, s.evaluationCount, s.areReportsOutdated = now, 0, false
	s.refreshCount++
}

func newSnapshot(t *topology) *snapshot {
	s := &snapshot{
		topology: t, federation: &island{id: federationID}, unknownExtent: &island{id: unknownExtentID},
		signerIndexes: map[signerIndexKey]*routerIndex{},
		bySlot:        make([]*vertex, len(t.reports.positions)), ranks: make([]int32, len(t.reports.positions)),
	}
	isLeaderNew := t.now.Sub(t.startedAt) < min(maxWarmUpTime, missedHeartbeatCount*t.cycle.PollInterval())
	for index := range t.vertices {
		v := &t.vertices[index]
		s.bySlot[v.record.slot], s.ranks[v.record.slot] = v, int32(index)
		s.presences[s.getPresence(v)].Set(v.record.slot)
		root := findRoot(v, getComponentParent)
		if root.component == nil {
			root.component = &component{}
		}
		v.component = root.component
		v.component.vertices = append(v.component.vertices, v)
		if v.hidesRouters() {
			v.component.island = s.unknownExtent
			s.unknownExtent.hiding = append(s.unknownExtent.hiding, v)
		}
		s.federation.vertices = append(s.federation.vertices, v)
		s.isWarmingUp = s.isWarmingUp || isLeaderNew && v.isAwaitable() && !v.hasReported
	}
	s.allIslands = &island{vertices: s.federation.vertices, hiding: s.unknownExtent.hiding}
	for _, v := range s.federation.vertices {
		if v.component.island == nil {
			v.component.island = &island{id: v.record.reporterID}
		}
		owner := v.component.island
		owner.vertices = append(owner.vertices, v)
		owner.id = min(owner.id, v.record.reporterID)
		if v.role == roleMember {
			v.record.memberSnapshotNumber = t.snapshotCount
		} else if v.record.isEnrolled {
			owner.nonMembers = append(owner.nonMembers, v)
		}
		if v.role == roleNone && v.isAwaitable() {
			owner.withoutRole.Set(v.record.slot)
			s.allIslands.withoutRole.Set(v.record.slot)
		}
	}
	return s
}

// traceOrigins relates the islands and components of s to those of previous.
func (s *snapshot) traceOrigins(previous *snapshot) {
	s.successors = map[*component][]*component{}
	knownSuccessors := map[[2]*component]bool{}
	for _, v := range s.federation.vertices {
		owner, originID := v.component.island, federationID
		if earlier := previous.byID[v.record.reporterID]; earlier != nil {
			originID = earlier.component.island.id
			if pair := [2]*component{earlier.component, v.component}; v.isReporting() && !knownSuccessors[pair] {
				knownSuccessors[pair] = true
				s.successors[earlier.component] = append(s.successors[earlier.component], v.component)
			}
		}
		if owner.origins == nil {
			owner.origins = map[uint64]*routerSet{}
		}
		if owner.origins[originID] == nil {
			owner.origins[originID] = &routerSet{}
		}
		owner.origins[originID].Set(v.record.slot)
	}
}

// listNetworkVertices relies on the order of the vertices.
func (s *snapshot) listNetworkVertices(asn uint32) []*vertex {
	vertices := s.federation.vertices
	start, _ := slices.BinarySearchFunc(vertices, asn, func(v *vertex, asn uint32) int { return cmp.Compare(v.record.id.asn, asn) })
	end := start
	for end < len(vertices) && vertices[end].record.id.asn == asn {
		end++
	}
	return vertices[start:end]
}

// scope is the set of routers that a gate covers.
type scope struct {
	// signer has no name for the federation.
	signer routerID
	// components holds those of the signer, and those that have split from them since the scope's creation.
	components []*component
}

func (s *snapshot) findEnrolledVertex(id routerID) *vertex {
	if v := s.byID[id.computeReporterID()]; v != nil && v.record.isEnrolled {
		return v
	}
	return nil
}

// resolveScope returns the scope of signer in s. earlier is nil, or the scope's components in the previous snapshot.
func (s *snapshot) resolveScope(signer routerID, earlier []*component) scope {
	result := scope{signer: signer}
	if signer.name == "" {
		return result
	}
	isAdded := map[*component]bool{}
	addComponent := func(added *component) {
		if !isAdded[added] {
			isAdded[added] = true
			result.components = append(result.components, added)
		}
	}
	if v := s.findEnrolledVertex(signer); v != nil {
		addComponent(v.component)
	} else if !s.nonReportingIDs[signer.computeReporterID()] {
		for _, v := range s.listNetworkVertices(signer.asn) { // The router may now have another name.
			addComponent(v.component)
		}
	}
	for _, predecessor := range earlier {
		for _, successor := range s.successors[predecessor] {
			addComponent(successor)
		}
	}
	return result
}

// listIslands returns the distinct islands of covered. Only foreign sessions can lead to a signer that does not report.
func (s *snapshot) listIslands(covered scope) (islands []*island) {
	if covered.signer.name == "" {
		return []*island{s.federation}
	}
	reporterID := covered.signer.computeReporterID()
	signer := s.byID[reporterID]
	hasUnknownExtent := signer == nil || s.nonReportingIDs[reporterID] || !signer.record.isEnrolled && signer.isOverdue
	for _, member := range covered.components {
		if member.island == s.unknownExtent {
			hasUnknownExtent = true
		} else {
			islands = append(islands, member.island)
		}
	}
	if hasUnknownExtent {
		islands = append(islands, s.unknownExtent)
	}
	return islands
}
