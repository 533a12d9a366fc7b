package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	// MaxProbeCount bounds the active probes of the federation, and so the answers in one report.
	MaxProbeCount = 4096
	// maxProbesPerNetwork keeps one member from using all of MaxProbeCount.
	maxProbesPerNetwork      = 256
	maxCountProbesPerNetwork = 32
)

// addressedProbe is a probe for the routers of one island.
type addressedProbe struct {
	api.Probe
	// number rises with each registration.
	number   uint64
	islandID uint64
}

func compareAddressedProbes(x, y addressedProbe) int {
	return cmp.Or(cmp.Compare(x.number, y.number), cmp.Compare(x.islandID, y.islandID))
}

// registeredProbe is a probe that a CA waits for.
type registeredProbe struct {
	api.Probe
	asn    uint32
	number uint64
	// priorityIndex is the probe's index among those of its network, of which the first has the highest priority.
	priorityIndex int
	// scope and islandIDs, which is sorted, refer to the latest snapshot.
	scope                scope
	islandIDs            []uint64
	startedAt, expiresAt time.Time
	// snapshotNumber is that of the snapshot at startedAt.
	snapshotNumber  uint64
	probeRoundScope probeRoundScope
	// zeros and listed follow the reportIndex.
	zeros  zeroSets
	listed listedSets
}

// probeRegistry holds the active probes.
type probeRegistry struct {
	// drainProbes holds those of each network by probe round.
	drainProbes map[uint32]map[uint64]*registeredProbe
	// probeCount counts the drain probes.
	probeCount  int
	countProbes map[api.Probe]*registeredProbe
	lookup      probeLookup
	// probeVersion rises with each change of what caches receive, and provides the numbers of probes.
	probeVersion uint64
	// readdressedVersion is the last one in which a probe's islands changed, or a router joined them.
	readdressedVersion uint64
	// nextExpiryAt is no later than the expiry of any probe.
	nextExpiryAt time.Time
}

func newProbeRegistry() probeRegistry {
	return probeRegistry{
		drainProbes: map[uint32]map[uint64]*registeredProbe{}, countProbes: map[api.Probe]*registeredProbe{}, lookup: newProbeLookup(),
	}
}

func (r *probeRegistry) hasProbes() bool { return r.probeCount+len(r.countProbes) > 0 }

func (r *probeRegistry) forEachProbe(visit func(*registeredProbe)) {
	for _, probes := range r.drainProbes {
		for _, registered := range probes {
			visit(registered)
		}
	}
	for _, registered := range r.countProbes {
		visit(registered)
	}
}

// findProbe returns the registration of query's probe, or nil.
func (r *probeRegistry) findProbe(asn uint32, query api.GateQuery) *registeredProbe {
	registered := r.drainProbes[asn][query.Probe.ProbeRound]
	if registered == nil || registered.Key != query.Probe.Key || registered.scope.signer.name != query.Router {
		return nil
	}
	return registered
}

func listIslandIDs(islands []*island) []uint64 {
	ids := make([]uint64, len(islands))
	for index, owner := range islands {
		ids[index] = owner.id
	}
	slices.Sort(ids)
	return ids
}

func (a *Aggregator) registerProbe(probe api.Probe, covered scope, now time.Time) *registeredProbe {
	a.probeVersion++
	registered := &registeredProbe{
		Probe: probe, asn: covered.signer.asn, number: a.probeVersion, scope: covered,
		islandIDs: listIslandIDs(a.snapshot.listIslands(covered)), startedAt: now, snapshotNumber: a.snapshotCount,
		listed: a.snapshot.findListedAnswers(probe),
	}
	a.lookup.addProbe(registered)
	return registered
}

// SetProbes replaces the probes of one network with those of gates, in order of priority, until expiresAt. A key's next probe round covers
// the routers of its previous one. Probes beyond the limits are left out, so their gates stay closed until a later call finds capacity.
func (a *Aggregator) SetProbes(asn uint32, gates []api.GateQuery, now, expiresAt time.Time) {
	previous, next := a.drainProbes[asn], map[uint64]*registeredProbe{}
	for _, gate := range gates {
		if gate.Probe.ProbeRound == 0 || next[gate.Probe.ProbeRound] != nil || len(next) == maxProbesPerNetwork {
			continue
		}
		if a.probeCount-len(previous)+len(next) == MaxProbeCount && (!gate.Probe.Emergency || !a.evictProbe(asn, len(next))) {
			break
		}
		if len(next) == 0 { // A later refresh would miss the probes of next.
			a.refreshSnapshot(now)
		}
		probe := gate.Probe
		probe.KeepsSignatures, probe.CountOnly = !gate.AllowsFallback, false
		registered := a.findProbe(asn, gate)
		if registered == nil || registered.Probe != probe {
			registered = a.registerProbeRound(previous, probe, routerID{asn, gate.Router}, now)
		}
		registered.expiresAt, a.nextExpiryAt = expiresAt, clock.SelectEarlier(a.nextExpiryAt, expiresAt)
		registered.priorityIndex = len(next)
		next[probe.ProbeRound] = registered
	}
	if !maps.Equal(previous, next) {
		a.probeVersion++
	}
	a.probeCount += len(next) - len(previous)
	a.drainProbes[asn] = next
	if len(next) == 0 {
		delete(a.drainProbes, asn)
	}
}

// evictProbe frees capacity for an emergency's probe at priorityIndex of network asn. It removes another network's probe
// of the lowest priority: one without an emergency, or else one with a higher index, so that networks get equal shares.
func (r *probeRegistry) evictProbe(asn uint32, priorityIndex int) (hasEvicted bool) {
	var evicted *registeredProbe
	r.forEachProbe(func(other *registeredProbe) {
		switch {
		case other.asn == asn, other.CountOnly, other.Emergency && other.priorityIndex <= priorityIndex:
		case evicted == nil, evicted.Emergency && !other.Emergency:
			evicted = other
		case evicted.Emergency == other.Emergency &&
			cmp.Or(cmp.Compare(other.priorityIndex, evicted.priorityIndex), cmp.Compare(other.number, evicted.number)) > 0:
			evicted = other
		}
	})
	if evicted == nil {
		return false
	}
	if delete(r.drainProbes[evicted.asn], evicted.ProbeRound); len(r.drainProbes[evicted.asn]) == 0 {
		delete(r.drainProbes, evicted.asn)
	}
	r.probeCount--
	return true
}

// registerProbeRound continues the same probe round with other flags, or the previous one, if it is among the network's probes.
func (a *Aggregator) registerProbeRound(
	probes map[uint64]*registeredProbe, probe api.Probe, signer routerID, now time.Time,
) *registeredProbe {
	for _, round := range []uint64{probe.ProbeRound, probe.PreviousProbeRound} {
		earlier := probes[round]
		if earlier == nil || earlier.Key != probe.Key || earlier.scope.signer != signer {
			continue
		}
		registered := a.registerProbe(probe, earlier.scope, now)
		if round == probe.ProbeRound {
			registered.probeRoundScope, registered.snapshotNumber = earlier.probeRoundScope, earlier.snapshotNumber
		} else {
			registered.probeRoundScope = a.snapshot.deriveProbeRoundScope(earlier)
		}
		return registered
	}
	return a.registerProbe(probe, a.snapshot.resolveScope(signer, nil), now)
}

// readdressProbes moves the probes to a new snapshot.
func (a *Aggregator) readdressProbes(current *snapshot) {
	var joiners routerSet
	hasChanged := false
	a.forEachProbe(func(registered *registeredProbe) {
		registered.scope = current.resolveScope(registered.scope.signer, registered.scope.components)
		islands := current.listIslands(registered.scope)
		for _, owner := range islands {
			for id, routers := range owner.origins {
				if !slices.Contains(registered.islandIDs, id) {
					registered.probeRoundScope.addJoiners(routers)
					joiners.InPlaceUnion(routers)
				}
			}
		}
		if ids := listIslandIDs(islands); !slices.Equal(ids, registered.islandIDs) {
			registered.islandIDs, hasChanged = ids, true
		}
	})
	if hasChanged || joiners.Any() {
		a.probeVersion++
		a.readdressedVersion = a.probeVersion
	}
	for slot := range joiners.EachSet() {
		record := current.bySlot[slot].record
		record.joinedVersion, record.summary.through = a.probeVersion, 0
		a.markChanged(record)
	}
	a.indexChangedRecords()
}

// addCountProbes registers or renews the count probes of signer's keys, unless they exceed the limits.
func (a *Aggregator) addCountProbes(signer routerID, probes []api.Probe, now, expiresAt time.Time) bool {
	otherCount := 0
	for probe, registered := range a.countProbes {
		if registered.asn == signer.asn && !slices.Contains(probes, probe) {
			otherCount++
		}
	}
	if otherCount+len(probes) > maxCountProbesPerNetwork {
		return false
	}
	current := a.refreshSnapshot(now)
	for _, probe := range probes {
		if a.countProbes[probe] == nil {
			a.countProbes[probe] = a.registerProbe(probe, current.resolveScope(signer, nil), now)
		}
		a.countProbes[probe].expiresAt, a.nextExpiryAt = expiresAt, clock.SelectEarlier(a.nextExpiryAt, expiresAt)
	}
	return true
}

func (r *probeRegistry) removeCountProbes(isRemoved func(api.Probe, *registeredProbe) bool) {
	previousCount := len(r.countProbes)
	maps.DeleteFunc(r.countProbes, isRemoved)
	if len(r.countProbes) < previousCount {
		r.probeVersion++
	}
}

// ExpireProbes removes the probes of CAs that stopped renewing them.
func (a *Aggregator) ExpireProbes(now time.Time) {
	if now.Before(a.nextExpiryAt) {
		return
	}
	for asn, probes := range a.drainProbes {
		for _, registered := range probes { // All have the same expiry.
			if now.After(registered.expiresAt) {
				a.SetProbes(asn, nil, now, now)
			}
			break
		}
	}
	a.removeCountProbes(func(_ api.Probe, registered *registeredProbe) bool { return now.After(registered.expiresAt) })
	a.nextExpiryAt = now.Add(time.Duration(a.cycle))
	a.forEachProbe(func(registered *registeredProbe) {
		a.nextExpiryAt = clock.SelectEarlier(a.nextExpiryAt, registered.expiresAt)
	})
}

// listAddressedProbes returns each probe once for each of its islands, sorted by number.
func (r *probeRegistry) listAddressedProbes() []addressedProbe {
	probes := make([]addressedProbe, 0, r.probeCount+len(r.countProbes))
	r.forEachProbe(func(registered *registeredProbe) {
		for _, id := range registered.islandIDs {
			probes = append(probes, addressedProbe{registered.Probe, registered.number, id})
		}
	})
	slices.SortFunc(probes, compareAddressedProbes)
	return probes
}

// ListProbes returns the probes that are addressed to a router.
func (a *Aggregator) ListProbes(asn uint32, router string, now time.Time) (probes []api.Probe) {
	if !a.hasProbes() {
		return nil
	}
	v := a.refreshSnapshot(now).byID[api.ComputeReporterID(asn, router)]
	for _, probe := range a.listAddressedProbes() {
		if probe.islandID == federationID || v != nil && probe.islandID == v.component.island.id {
			probes = append(probes, probe.Probe)
		}
	}
	return probes
}
