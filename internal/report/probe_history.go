package report

import (
	"errors"
	"slices"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/node/api"
)

// maxHistoryChangeCount covers two waves of every probe.
const maxHistoryChangeCount = 4 * MaxProbeCount

type probeChange = sortedset.Change[api.Probe]

type numberedChange struct {
	probeChange
	// number is the probeVersion.Number of the first list with the change.
	number uint64
}

// probeHistory holds the drain probes of one aggregator's recent versions. A copy is an immutable snapshot.
type probeHistory struct {
	version probeVersion
	probes  []api.Probe
	// changes lead from the list of oldestNumber to probes.
	changes      []numberedChange
	oldestNumber uint64
}

// addVersion takes a sorted list without duplicates.
func (h *probeHistory) addVersion(number uint64, probes []api.Probe) {
	for change := range sortedset.Diff(h.probes, probes, compareProbes) {
		h.changes = append(h.changes, numberedChange{change, number})
	}
	if excessCount := len(h.changes) - maxHistoryChangeCount; excessCount > 0 {
		h.oldestNumber = h.changes[excessCount-1].number
		h.changes = h.changes[excessCount:]
	}
	h.version.Number = number
	h.probes = probes
}

// listChanges returns the net changes after version known, or false if that is not retained.
func (h *probeHistory) listChanges(known probeVersion) (changes []probeChange, isRetained bool) {
	if known.Generation != h.version.Generation || known.Number < h.oldestNumber || known.Number > h.version.Number {
		return nil, false
	}
	for index := len(h.changes) - 1; index >= 0 && h.changes[index].number > known.Number; index-- {
		changes = append(changes, h.changes[index].probeChange)
	}
	return sortedset.Minimize(changes, compareProbes), true
}

// listProbesAt returns the list of version known, or false if that is not retained.
func (h *probeHistory) listProbesAt(known probeVersion) (probes []api.Probe, isRetained bool) {
	changes, isRetained := h.listChanges(known)
	if !isRetained {
		return nil, false
	}
	for index := range changes {
		changes[index].Withdraw = !changes[index].Withdraw
	}
	probes, err := sortedset.Apply(h.probes, changes, compareProbes)
	return probes, err == nil
}

// encodeProbes adds the drain probes to the response to request, as a difference if the cache accepts one and it is shorter.
func (h *probeHistory) encodeProbes(request *cacheRequest, response *probeResponse) {
	changes, isRetained := h.listChanges(request.Known)
	if !request.AcceptsDifference || !isRetained || len(changes) >= len(h.probes) {
		response.PackedProbes = packProbes(h.probes)
		return
	}
	var added, removed []api.Probe
	for _, change := range changes {
		if change.Withdraw {
			removed = append(removed, change.Item)
		} else {
			added = append(added, change.Item)
		}
	}
	response.IsDifference = true
	response.PackedProbes = packProbes(added)
	response.PackedRemovedProbes = packProbes(removed)
}

// decodeProbes returns the leader's list of drain probes. known is the list of cacheRequest.Known.
func (r probeResponse) decodeProbes(known []api.Probe) ([]api.Probe, error) {
	added, err := unpackProbes(r.PackedProbes)
	if err != nil || !r.IsDifference {
		return added, err
	}
	removed, err := unpackProbes(r.PackedRemovedProbes)
	probes, applyErr := sortedset.Apply(known, slices.Collect(sortedset.Diff(removed, added, compareProbes)), compareProbes)
	return probes, errors.Join(err, applyErr)
}
