package report

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// This file holds the leader's side of the distribution of probes. Each cache receives those of its routers' islands.

// maxHistoryChangeCount covers two probe rounds of every probe.
const maxHistoryChangeCount = 4 * MaxProbeCount

// publicationIntervalPerProbe keeps the share of a core that new versions take near a twentieth, since each lists every probe.
const publicationIntervalPerProbe = 20 * time.Microsecond

// maxRepeatedProbeBytes bounds a difference that a cache with push also gets in response to its reports.
const maxRepeatedProbeBytes = 64 * addressedProbeSize

type probeChange = sortedset.Change[addressedProbe]

type numberedChange struct {
	probeChange
	// number is the probeVersion.Number of the first list with the change.
	number uint64
}

// probeHistory holds the probes of one aggregator's recent versions. A copy is immutable.
type probeHistory struct {
	version probeVersion
	probes  []addressedProbe
	// changes lead from the list of oldestNumber to probes.
	changes      []numberedChange
	oldestNumber uint64
	// awaitedPositions is that of probeResponse, and last gained a position in version awaitedNumber.
	awaitedPositions []model.Position
	awaitedNumber    uint64
	// encodings maps each encodingKey to the result of encodeProbes, which most caches of a large island share.
	encodings *sync.Map
	// nextVersionAt is the earliest time of the next version, unless an island has changed.
	nextVersionAt time.Time
}

type encodingKey struct {
	knownNumber uint64
	islandIDs   string
}

// addVersion takes a sorted list without duplicates, and returns the islands whose probes have changed.
func (h *probeHistory) addVersion(number uint64, probes []addressedProbe) (islandIDs map[uint64]bool) {
	islandIDs = map[uint64]bool{}
	for change := range sortedset.Diff(h.probes, probes, compareAddressedProbes) {
		h.changes = append(h.changes, numberedChange{change, number})
		islandIDs[change.Item.islandID] = true
	}
	if excessCount := len(h.changes) - maxHistoryChangeCount; excessCount > 0 {
		h.oldestNumber = h.changes[excessCount-1].number
		h.changes = h.changes[excessCount:]
	}
	h.version.Number = number
	h.probes, h.encodings = probes, &sync.Map{}
	return islandIDs
}

// encodeProbes returns the probes of a cache's islands, as a difference if the cache has a retained version for the same routers.
func (h *probeHistory) encodeProbes(request *cacheRequest, assigned *assignment) *islandProbes {
	result := &islandProbes{AssignmentDigest: assigned.digest}
	known := request.Known
	result.IsDifference = request.AssignmentDigest == assigned.digest && known.Generation == h.version.Generation &&
		known.Number >= h.oldestNumber && known.Number <= h.version.Number
	if !result.IsDifference {
		result.PackedAssignment = assigned.packed
		for _, probe := range h.probes {
			if assigned.islandIDs[probe.islandID] {
				result.PackedProbes = appendAddressedProbe(result.PackedProbes, probe)
			}
		}
		return result
	}
	encode := sync.OnceValues(func() (added, removed []byte) { return h.encodeDifference(known.Number, assigned) })
	if h.encodings != nil {
		shared, _ := h.encodings.LoadOrStore(encodingKey{known.Number, assigned.packedIslandIDs}, encode)
		encode = shared.(func() ([]byte, []byte))
	}
	result.PackedProbes, result.PackedRemovedProbes = encode()
	return result
}

func (h *probeHistory) encodeDifference(knownNumber uint64, assigned *assignment) (added, removed []byte) {
	var changes []probeChange
	for index := len(h.changes) - 1; index >= 0 && h.changes[index].number > knownNumber; index-- {
		if assigned.islandIDs[h.changes[index].Item.islandID] {
			changes = append(changes, h.changes[index].probeChange)
		}
	}
	for _, change := range sortedset.Minimize(changes, compareAddressedProbes) {
		if change.Withdraw {
			removed = appendAddressedProbe(removed, change.Item)
		} else {
			added = appendAddressedProbe(added, change.Item)
		}
	}
	return added, removed
}

// assignment holds the islands of one cache's routers in one snapshot. It is immutable.
type assignment struct {
	snapshotNumber uint64
	// packed and digest are those of islandProbes.
	packed    []byte
	digest    uint64
	islandIDs map[uint64]bool
	// packedIslandIDs is equal for equal islandIDs.
	packedIslandIDs string
}

// getAssignment uses the latest snapshot, to which the probes refer.
func (a *Aggregator) getAssignment(caller identity.Identity) *assignment {
	cache := cmp.Or(a.caches[caller.ASN][caller.Name], &cacheRecord{})
	if cache.assignment != nil && cache.assignment.snapshotNumber == a.snapshotCount {
		return cache.assignment
	}
	result := &assignment{snapshotNumber: a.snapshotCount, islandIDs: map[uint64]bool{federationID: true}}
	var joinedVersion uint64
	maps.DeleteFunc(cache.routers, func(record *routerRecord, _ struct{}) bool { return a.routers[record.id] != record })
	for _, record := range slices.SortedFunc(maps.Keys(cache.routers), func(x, y *routerRecord) int {
		return cmp.Compare(x.reporterID, y.reporterID)
	}) {
		if a.snapshot != nil && a.snapshot.byID[record.reporterID] != nil {
			id := a.snapshot.byID[record.reporterID].component.island.id
			result.packed = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(result.packed, record.reporterID), id)
			result.islandIDs[id], joinedVersion = true, max(joinedVersion, record.joinedVersion)
		}
	}
	var packedIDs []byte
	for _, id := range slices.Sorted(maps.Keys(result.islandIDs)) {
		packedIDs = binary.BigEndian.AppendUint64(packedIDs, id)
	}
	result.packedIslandIDs = string(packedIDs)
	digest := fnv.New64a()
	// A new digest makes the cache repeat the watermarks, also that of a router which has left its island and returned.
	_, _ = digest.Write(binary.BigEndian.AppendUint64(slices.Clip(result.packed), joinedVersion))
	result.digest = digest.Sum64() | 1
	cache.assignment = result
	return result
}

// probePoller is a cache's long-poll. done closes when its response may have changed.
type probePoller struct {
	caller identity.Identity
	// assigned is nil for a cache of release 0.3.
	assigned *assignment
	done     chan struct{}
}

func (s *Server) releasePollers(isAffected func(*probePoller) bool) {
	for poller := range s.pollers {
		if isAffected(poller) {
			close(poller.done)
			delete(s.pollers, poller)
		}
	}
}

// refreshProbes expires probes, publishes a changed list, and answers the caches that it affects.
func (s *Server) refreshProbes(now time.Time) {
	aggregator, history := s.aggregator, &s.history
	aggregator.ExpireProbes(now)
	if aggregator.hasProbes() {
		aggregator.refreshSnapshot(now)
	}
	if aggregator.probeVersion == history.version.Number {
		return
	}
	if now.Before(history.nextVersionAt) && aggregator.readdressedVersion <= history.version.Number {
		s.scheduleCheck(true)
		return
	}
	history.nextVersionAt = now.Add(limitInterval(time.Duration(len(history.probes)) * publicationIntervalPerProbe))
	changedIDs := history.addVersion(aggregator.probeVersion, aggregator.listAddressedProbes())
	next := emergencyState{rounds: api.EmergencyProbeRounds{}, purgePositions: aggregator.listAwaitedPositions()}
	if next.hasAdditionsTo(emergencyState{purgePositions: history.awaitedPositions}) {
		history.awaitedNumber, changedIDs[federationID] = history.version.Number, true
	}
	history.awaitedPositions = next.purgePositions
	next.rounds = api.NewEmergencyProbeRounds(listPlainProbes(history.probes))
	s.emergencies.updateState(next, history.version)
	s.releasePollers(func(poller *probePoller) bool {
		if poller.assigned == nil || aggregator.getAssignment(poller.caller).digest != poller.assigned.digest {
			return true
		}
		for id := range changedIDs {
			if poller.assigned.islandIDs[id] {
				return true
			}
		}
		return false
	})
}

// pollProbesAfterPause holds a request for its Pause, unless the cache has yet to learn of an emergency or of this leader.
func (s *Server) pollProbesAfterPause(ctx context.Context, caller identity.Identity, request *cacheRequest) (probeResponse, error) {
	if request.Pause <= 0 {
		return s.pollProbes(ctx, caller, request, request.Wait)
	}
	var pause time.Duration
	var signalled chan struct{}
	err := s.useAggregator(func(time.Time) {
		if request.Known.Generation == s.history.version.Generation && s.emergencies.isKnownAt(request.Known) {
			pause = min(request.Pause, maxPause)
		}
		signalled = s.emergencies.signalled
	})
	if err != nil {
		return probeResponse{}, err
	}
	waitForSignal(ctx, signalled, pause)
	response, err := s.pollProbes(ctx, caller, request, request.Wait-pause)
	response.HasPaused = true
	return response, err
}

func (s *Server) pollProbes(ctx context.Context, caller identity.Identity, request *cacheRequest, wait time.Duration,
) (probeResponse, error) {
	var history probeHistory
	poller := &probePoller{caller: caller, done: make(chan struct{})}
	err := s.useAggregator(func(now time.Time) {
		s.refreshProbes(now)
		history = s.history
		if request.AcceptsIslands {
			poller.assigned = s.aggregator.getAssignment(caller)
		}
		if wait > 0 {
			s.pollers[poller] = struct{}{}
		}
	})
	if err != nil {
		return probeResponse{}, err
	}
	response, hasNews := history.buildResponse(request, poller.assigned)
	if wait <= 0 {
		return response, nil
	}
	if !hasNews {
		waitForSignal(ctx, poller.done, min(wait, maxWait))
	}
	s.runLocked(func() { delete(s.pollers, poller) })
	if hasNews {
		return response, nil
	}
	return s.pollProbes(ctx, caller, request, 0)
}

// buildResponse also reports whether the cache must act on the response.
func (h *probeHistory) buildResponse(request *cacheRequest, assigned *assignment) (response probeResponse, hasNews bool) {
	response.Version = h.version
	if h.version == request.Known && (assigned == nil || assigned.digest == request.AssignmentDigest) {
		return response, false
	}
	response.AwaitedPositions = h.awaitedPositions
	if assigned == nil {
		response.federationProbes = packFederationProbes(h.probes)
		return response, true
	}
	islands := h.encodeProbes(request, assigned)
	if request.HasPush && islands.IsDifference && len(islands.PackedProbes)+len(islands.PackedRemovedProbes) > maxRepeatedProbeBytes {
		return probeResponse{Version: request.Known}, false // Its long-poll brings the difference.
	}
	response.Islands = islands
	return response, !islands.IsDifference || len(islands.PackedProbes)+len(islands.PackedRemovedProbes) > 0 ||
		h.awaitedNumber > request.Known.Number
}

func listPlainProbes(addressed []addressedProbe) []api.Probe {
	probes := make([]api.Probe, len(addressed))
	for index, probe := range addressed {
		probes[index] = probe.Probe
	}
	return probes
}
