package rib

import (
	"math"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
)

// noChangeTime is the change time of a pending route that has no outdated predecessor.
const noChangeTime = time.Duration(math.MaxInt64)

// Announcement is a route to store.
type Announcement struct {
	Prefix bgp.Prefix
	// IndexHint is as for FindPrefix.
	IndexHint Index
	Path      PathID
	State     model.RouteState
	Reason    policy.Reason
	// IsRevalidation means that the source has not sent the route again, so a retained route stays retained.
	IsRevalidation bool
	// IsResign means that the route is stored only if the latest one differs from it just in keys and signatures.
	IsResign bool
	// Signatures has one element per hop of a BGPsec route. A packed route has a Member, whose group has its Path and Reason.
	Signatures []p256.Signature
	Member
	// ArrivalTime is kept with a pending route.
	ArrivalTime time.Duration
}

// Outcome is the result of Announce.
type Outcome uint8

// The outcomes.
const (
	OutcomeStored Outcome = iota
	// OutcomeResigned means that the route equals the source's usable one but for keys and signatures.
	OutcomeResigned
	// OutcomeBestResigned is OutcomeResigned for a route that was and stays selected.
	OutcomeBestResigned
	// OutcomeMismatch means that a route with IsResign was not stored.
	OutcomeMismatch
	OutcomeTableFull
)

// Announce stores a source's latest route to a prefix. The previous route is dropped, unless it is
// usable and the new one is pending.
func (t *Tx) Announce(source *Source, route *Announcement) (Index, Outcome) {
	index, found := t.prefixes.find(route.Prefix, route.IndexHint)
	if !found {
		return t.announceNewPrefix(source, route)
	}
	usable, latest := t.findCandidates(source, index)
	if route.IsResign && (!latest.isBGPsec() || t.getReason(latest) != route.Reason || !t.isEqualExceptKeys(t.getPath(latest), route.Path)) {
		return index, OutcomeMismatch
	}
	generation := source.generation
	if latest.isPresent() {
		if route.IsRevalidation {
			generation = latest.flags & flagGeneration
		} else if latest.flags&flagGeneration != generation {
			t.clearRetention(source, index)
			if source.hasYielded {
				defer t.selectAfterRetention(source, index)
			}
			usable, latest = t.findCandidates(source, index)
		}
	}
	if latest.getState() == route.State && t.getReason(latest) == route.Reason && t.isSameRoute(latest, route) {
		return index, OutcomeStored
	}
	outcome := OutcomeStored
	if usable.isPresent() && t.isSameRoute(usable, route) {
		if route.State == usable.getState() {
			t.replaceRoutes(source, index, routePair{usable, latest}, routePair{usable, usable}, false)
			return index, outcome
		}
	} else if (usable.isSigned() || t.HasPathKeyRoutes() && usable.isPresent()) &&
		(usable.getState() == route.State || usable.isSigned() && !route.State.IsUsable()) &&
		(route.IsResign && usable == latest || t.isEqualExceptKeys(t.getPath(usable), route.Path)) {
		outcome = OutcomeResigned
		if usable == latest && route.State == model.RouteValid && usable.isBGPsec() && route.Group == 0 {
			t.replaceSignatures(source, index, usable, route)
			if usable.isSelected() {
				outcome = OutcomeBestResigned
			}
			return index, outcome
		}
	}
	added := t.newCandidate(source, index, route, generation)
	next := routePair{latest: added}
	if route.State.IsUsable() {
		next.usable = added
	} else if route.State == model.RoutePending && usable.isPresent() {
		next.usable = usable
		if outcome != OutcomeResigned && !t.isSameExceptSignatures(t.getPath(usable), route.Path) {
			t.getCandidateTimes(added).changeTime = min(route.ArrivalTime, t.getChangeTime(latest))
		}
	}
	t.replaceRoutes(source, index, routePair{usable, latest}, next, outcome == OutcomeResigned)
	return index, outcome
}

func (t *Tx) announceNewPrefix(source *Source, route *Announcement) (Index, Outcome) {
	if route.IsResign {
		return 0, OutcomeMismatch
	}
	index, isAdded := t.addPrefix(route.Prefix)
	if !isAdded {
		return 0, OutcomeTableFull
	}
	added := t.newCandidate(source, index, route, source.generation)
	t.entries.items[index] = added
	t.hasChangedRoutes = true
	source.counts.PrefixCount++
	t.notifyWatchers(source, index)
	if t.observer != nil {
		t.observer.OnRouteChange(t, Change{Source: source, Index: index, Current: t.describeRoute(added), Usable: route.State.IsUsable()})
	}
	if route.State.IsUsable() && t.IsResolvable(route.Path) {
		t.setBest(index, added, candidate{})
	}
	return index, OutcomeStored
}

func (t *Tx) clearRetention(source *Source, index Index) {
	candidates := t.getCandidates(index)
	for position := range candidates {
		if candidates[position].source == source.number {
			candidates[position].flags ^= flagGeneration
			if t.getReason(candidates[position]).IsAnyLoop() {
				source.counts.LoopCount++
			}
		}
	}
	source.counts.RetainedCount--
}

func (t *ReadTx) isSameRoute(stored candidate, route *Announcement) bool {
	switch {
	case stored.isPacked() != (route.Group != 0):
		return false
	case stored.isBGPsec() && !slices.Equal(t.getBlock(stored.reference).getSignatures(), route.Signatures):
		return false
	case !t.isSamePath(t.getPath(stored), route.Path):
		return false
	default:
		return !stored.isPacked() || t.haveEqualAttestations(t.getGroup(GroupID(stored.reference)), t.getGroup(route.Group))
	}
}

func (t *ReadTx) getChangeTime(latest candidate) time.Duration {
	if latest.getState() != model.RoutePending {
		return noChangeTime
	}
	return t.getCandidateTimes(latest).changeTime
}

// replaceSignatures stores a valid re-sign of a valid route in place, and runs no selection.
func (t *Tx) replaceSignatures(source *Source, index Index, stored candidate, route *Announcement) {
	block := t.getBlock(stored.reference)
	previousPath := block.path
	signatures := block.getSignatures()
	previousHops := t.getRecord(previousPath).getHops()
	hops := t.getRecord(route.Path).getHops()
	count := len(signatures)
	for count > 0 && previousHops[count-1] == hops[count-1] && signatures[count-1] == route.Signatures[count-1] {
		count--
	}
	copy(signatures, route.Signatures[:count])
	block.path = route.Path
	block.changedHopCount = uint16(count)
	t.getRecord(route.Path).referenceCount++
	t.countKeys(index, route.Path, model.RouteValid, 1)
	t.countKeys(index, previousPath, model.RouteValid, -1)
	t.hasChangedRoutes, t.hasResigned = true, true
	if t.observer != nil {
		t.observer.OnRouteChange(t, Change{
			Source: source, Index: index, Previous: Route{Source: source, Path: previousPath, State: model.RouteValid},
			Current: t.describeRoute(stored), SignaturesOnly: true, WasUsable: true, Usable: true,
		})
	}
	t.ReleasePath(previousPath)
	if stored.isSelected() {
		t.addBestChange(index, source, 0, ChangeSignatures)
	} else {
		t.publishAlternative(index, ChangeAlternativeSignatures)
	}
}

// Withdraw removes the source's routes to a prefix, and reports whether it had any.
func (t *Tx) Withdraw(source *Source, index Index) bool {
	usable, latest := t.findCandidates(source, index)
	if latest.isPresent() {
		t.replaceRoutes(source, index, routePair{usable, latest}, routePair{}, false)
	}
	return latest.isPresent()
}

// InvalidateDependents stops the use of the signed routes to a prefix that depend on one of keys. Each is
// kept as invalid, unless a pending successor has superseded it.
func (t *Tx) InvalidateDependents(index Index, keys KeySet) {
	t.InvalidateMatchingDependents(index, keys, nil)
}

// InvalidateMatchingDependents is InvalidateDependents for the routes for which matches is true. A nil matches selects all.
func (t *Tx) InvalidateMatchingDependents(index Index, keys KeySet, matches func(Route) bool) {
	for _, source := range t.appendDependentSources(make([]*Source, 0, 8), index, keys) {
		usable, latest := t.findCandidates(source, index)
		if matches != nil && !matches(t.describeRoute(usable)) {
			continue
		}
		next := routePair{latest: latest}
		if latest == usable {
			next.latest = t.copyCandidate(source, index, usable, model.RouteInvalid)
		}
		t.replaceRoutes(source, index, routePair{usable, latest}, next, false)
	}
}

// appendDependentSources appends the sources whose usable route to a prefix depends on one of keys.
// That of the selected route is last, so that no other dependent route replaces it.
func (t *ReadTx) appendDependentSources(sources []*Source, index Index, keys KeySet) []*Source {
	for _, stored := range slices.Backward(t.getCandidates(index)) {
		if stored.isSigned() && stored.getState().IsUsable() && t.DependsOn(t.getPath(stored), keys) {
			sources = append(sources, t.sources[stored.source])
		}
	}
	return sources
}

// copyCandidate is newCandidate for a stored route in another state.
func (t *Tx) copyCandidate(source *Source, index Index, stored candidate, state model.RouteState) candidate {
	signatures := t.AppendSignatures(make([]p256.Signature, 0, 8), t.describeRoute(stored))
	route := Announcement{Path: t.getPath(stored), State: state, Signatures: signatures, Member: stored.getMember()}
	return t.newCandidate(source, index, &route, stored.flags&flagGeneration)
}

// GetPredecessor returns the route that a source still uses while its latest one is pending, if there is one.
func (t *ReadTx) GetPredecessor(source *Source, index Index) (predecessor Route) {
	if usable, latest := t.findCandidates(source, index); usable != latest {
		predecessor = t.describeRoute(usable)
	}
	return predecessor
}

// ReplacePredecessor stores route in place of the result of GetPredecessor, which must exist. A route that is not usable drops it.
func (t *Tx) ReplacePredecessor(source *Source, index Index, route *Announcement) {
	usable, latest := t.findCandidates(source, index)
	next := routePair{latest: latest}
	if route.State.IsUsable() {
		if t.isSameRoute(usable, route) {
			return
		}
		next.usable = t.newCandidate(source, index, route, usable.flags&flagGeneration)
	}
	t.replaceRoutes(source, index, routePair{usable, latest}, next, false)
}

// ExpirePredecessor drops the predecessor of a source's pending route under one of keys, if the two have differed
// in more than signatures since deadline or longer.
func (t *Tx) ExpirePredecessor(source *Source, index Index, keys KeySet, deadline time.Duration) {
	usable, latest := t.findCandidates(source, index)
	if usable.isPresent() && t.getChangeTime(latest) <= deadline && t.DependsOn(t.getPath(latest), keys) {
		t.replaceRoutes(source, index, routePair{usable, latest}, routePair{latest: latest}, false)
	}
}
