package report

import (
	"cmp"
	"maps"
	"slices"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/node/api"
)

// knownProbes is a cache's copy of one version of the leader's probes. It is immutable.
type knownProbes struct {
	version probeVersion
	probes  []addressedProbe
	// assignmentDigest is 0 for a leader of release 0.3, whose probes are all addressed to the federation.
	assignmentDigest uint64
	// islandIDs holds the island of each router by reporter ID.
	islandIDs map[uint64]uint64
	// lists has an entry for each of those islands, and for federationID.
	lists map[uint64]*islandList
}

// islandList holds the probes of one island and those of the federation, sorted by number.
type islandList struct {
	probes []addressedProbe
	// byKey holds their indexes, in the order of compareByKey.
	byKey []int32
}

func newIslandList(probes []addressedProbe) *islandList {
	list := &islandList{probes, make([]int32, len(probes))}
	for index := range probes {
		list.byKey[index] = int32(index)
	}
	slices.SortFunc(list.byKey, func(x, y int32) int {
		if left, right := probes[x].Key.ASN, probes[y].Key.ASN; left != right {
			return cmp.Compare(left, right)
		}
		return compareByKey(newUnanswered(probes[x].Probe), newUnanswered(probes[y].Probe))
	})
	return list
}

func (k knownProbes) hasIslands() bool { return k.assignmentDigest != 0 }

// getIslandList returns an empty list for a router whose island the cache does not know, because a watermark would claim too much.
func (k knownProbes) getIslandList(reporterID uint64) *islandList {
	if id, isAssigned := k.islandIDs[reporterID]; isAssigned {
		return k.lists[id]
	}
	return &islandList{}
}

// applyResponse returns the version of response, which answers a request with k's version.
func (k knownProbes) applyResponse(response probeResponse) (next knownProbes, err error) {
	next.version = response.Version
	if islands := response.Islands; islands != nil {
		next.assignmentDigest = islands.AssignmentDigest
		next.probes, next.islandIDs, err = k.decodeIslands(islands)
	} else {
		next.probes, err = response.unpackFederationProbes()
	}
	byIsland := map[uint64][]addressedProbe{}
	for _, probe := range next.probes {
		byIsland[probe.islandID] = append(byIsland[probe.islandID], probe)
	}
	next.lists = map[uint64]*islandList{federationID: newIslandList(byIsland[federationID])}
	for _, id := range next.islandIDs {
		if next.lists[id] != nil {
			continue
		}
		probes := sortedset.Union(byIsland[id], byIsland[federationID], compareAddressedProbes)
		if earlier := k.lists[id]; earlier != nil && slices.Equal(earlier.probes, probes) {
			next.lists[id] = earlier // The summaries against it stay valid.
		} else {
			next.lists[id] = newIslandList(probes)
		}
	}
	return next, err
}

func (k knownProbes) decodeIslands(islands *islandProbes) (probes []addressedProbe, islandIDs map[uint64]uint64, err error) {
	added, err := unpackRecords("packed_probes", islands.PackedProbes, addressedProbeSize, unpackAddressedProbe)
	if islands.IsDifference {
		removed, removedErr := unpackRecords("packed_removed_probes", islands.PackedRemovedProbes, addressedProbeSize, unpackAddressedProbe)
		changes := slices.Collect(sortedset.Diff(removed, added, compareAddressedProbes))
		probes, applyErr := sortedset.Apply(k.probes, changes, compareAddressedProbes)
		return probes, k.islandIDs, cmp.Or(err, removedErr, applyErr)
	}
	pairs, pairsErr := unpackRecords("packed_assignment", islands.PackedAssignment, packedAssignmentSize, unpackAssignment)
	islandIDs = make(map[uint64]uint64, len(pairs))
	for _, pair := range pairs {
		islandIDs[pair[0]] = pair[1]
	}
	return added, islandIDs, cmp.Or(err, pairsErr)
}

// listProbeLists returns what the cache's routers receive.
func (k knownProbes) listProbeLists() (lists []api.ProbeList) {
	reporterIDs := map[uint64][]uint64{federationID: nil}
	for reporterID, islandID := range k.islandIDs {
		reporterIDs[islandID] = append(reporterIDs[islandID], reporterID)
	}
	for _, id := range slices.Sorted(maps.Keys(reporterIDs)) {
		if probes := k.lists[id].probes; len(probes) > 0 {
			lists = append(lists, api.ProbeList{ReporterIDs: reporterIDs[id], Probes: listPlainProbes(probes)})
		}
	}
	return lists
}
