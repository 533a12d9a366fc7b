package rib

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/transition"
)

// rankedRoute is a route that takes part in selection.
type rankedRoute struct {
	candidate
	header *headerID
}

// SetPreferSignedAfterLength chooses whether path length is compared before signedness. After a change, each prefix needs Reselect.
func (t *Tx) SetPreferSignedAfterLength(isEnabled bool) { t.prefersSignedAfterLength = isEnabled }

// Reselect runs the selection for a prefix again.
func (t *Tx) Reselect(index Index) {
	previous := t.getSelected(index)
	if best := t.selectSuccessor(t.getCandidates(index), previous); best != previous {
		t.setBest(index, best, previous)
	} else if t.MayHaveAlternative(index) {
		t.publishAlternative(index, ChangeAlternative)
	}
}

// changeSelection changes an input of selection, and selects again in the scope that change returns.
func (t *Table) changeSelection(cause transition.Cause, change func(*Tx) Scope) {
	var scope Scope
	t.UpdateBulk(cause, func(tx *Tx) { scope = change(tx) })
	t.Sweep(cause, scope, (*Tx).Reselect)
}

// selectAfterChange updates the selected route after replacement has replaced the usable route of source.
func (t *Tx) selectAfterChange(source *Source, index Index, previous, replacement candidate) {
	candidates := t.getCandidates(index)
	// MED does not order all routes, so with it even a losing route can change the result.
	if len(candidates) > 2 && previous.source != source.number && t.paths.medCount == 0 {
		if !previous.isPresent() || t.IsResolvable(t.getPath(previous)) {
			candidates = []candidate{previous, replacement}
		}
	}
	incumbent := previous
	if previous.source == source.number {
		incumbent = replacement
	}
	if best := t.selectSuccessor(candidates, incumbent); best != previous {
		t.setBest(index, best, previous)
	} else {
		t.publishAlternative(index, ChangeAlternative)
	}
}

// GetBestMatching returns the route to a prefix that would be selected from those that match.
func (t *ReadTx) GetBestMatching(index Index, matches func(Route) bool) Route {
	matching := append(make([]candidate, 0, 16), t.getCandidates(index)...)
	matching = slices.DeleteFunc(matching, func(stored candidate) bool { return !matches(t.describeRoute(stored)) })
	return t.describeRoute(t.selectBest(matching))
}

func (t *Tx) setBest(index Index, best, previous candidate) {
	var flags policy.Flags
	if candidates := t.getCandidates(index); len(candidates) > 0 {
		candidates[0].flags &^= flagSelected
		if best.isPresent() {
			candidates[slices.Index(candidates, best)] = candidates[0]
			best.flags |= flagSelected
			candidates[0] = best
			flags = t.getHeaderID(t.getRecord(t.getPath(best))).accepted.Flags
		}
	}
	t.statistics.BestCounts[previous.getState()]--
	t.statistics.BestCounts[best.getState()]++
	t.statistics.BestChangeCount++
	if previous.isSigned() && best.getState() == model.RouteUnsigned {
		t.statistics.SignatureLossCount++
		t.statistics.LastSignatureLoss = t.GetPrefix(index)
	}
	if t.observer != nil {
		t.observer.OnBestChange(t, index, t.GetLabel(t.describeRoute(previous)))
	}
	t.addBestChange(index, t.sources[best.source], flags, ChangeSelection)
}

// selectBest runs the decision process of RFC 4271 section 9.1.2.
func (t *ReadTx) selectBest(candidates []candidate) candidate {
	if len(candidates) == 1 && t.isSelectable(candidates[0]) {
		return candidates[0]
	}
	var best rankedRoute
	for _, route := range t.appendTiedRoutes(make([]rankedRoute, 0, 4), candidates) {
		if best.header == nil || t.breakTie(route, best) < 0 {
			best = route
		}
	}
	return best.candidate
}

func (t *ReadTx) isSelectable(stored candidate) bool {
	return stored.getState().IsUsable() && t.IsResolvable(t.getPath(stored))
}

// appendTiedRoutes appends to tied, which is empty, the candidates that remain after the comparison of MEDs.
func (t *ReadTx) appendTiedRoutes(tied []rankedRoute, candidates []candidate) []rankedRoute {
	bestRank := uint64(0)
	for _, stored := range candidates {
		if !t.isSelectable(stored) {
			continue
		}
		route := rankedRoute{stored, t.getHeaderID(t.getRecord(t.getPath(stored)))}
		if rank := t.computeRank(route); len(tied) == 0 || rank < bestRank {
			tied = append(tied[:0], route)
			bestRank = rank
		} else if rank == bestRank {
			tied = append(tied, route)
		}
	}
	if t.paths.medCount == 0 || len(tied) < 2 {
		return tied
	}
	// Only the routes with the lowest MED of their neighbour AS remain.
	slices.SortFunc(tied, func(left, right rankedRoute) int {
		return cmp.Or(cmp.Compare(left.header.accepted.NeighborASN, right.header.accepted.NeighborASN),
			cmp.Compare(left.header.accepted.MED, right.header.accepted.MED))
	})
	var lowest *policy.Header
	remaining := tied[:0]
	for _, route := range tied {
		header := &route.header.accepted
		if lowest == nil || lowest.NeighborASN != header.NeighborASN {
			lowest = header
		}
		if header.MED == lowest.MED {
			remaining = append(remaining, route)
		}
	}
	return remaining
}

// computeRank packs the steps before MED into one number, the lowest of which wins: local origin,
// local preference, signedness and path length in the configured order, and ORIGIN.
func (t *ReadTx) computeRank(route rankedRoute) uint64 {
	if route.getState() == model.RouteLocal {
		return 0
	}
	header := &route.header.accepted
	rank := 1<<63 | uint64(^header.LocalPref)<<20 | uint64(header.PathLength)<<3 | uint64(header.Origin&3)
	switch {
	case route.getState() == model.RouteValid:
		return rank
	case t.prefersSignedAfterLength:
		return rank | 1<<2
	default:
		return rank | 1<<19
	}
}

// breakTie applies the steps after MED, with the changes of RFC 4456 section 9.
func (t *ReadTx) breakTie(left, right rankedRoute) int {
	leftSource, rightSource := t.sources[left.source], t.sources[right.source]
	switch {
	case leftSource.isInternal && !rightSource.isInternal:
		return 1
	case rightSource.isInternal && !leftSource.isInternal:
		return -1
	}
	if order := cmp.Compare(t.getOriginatorID(left), t.getOriginatorID(right)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(left.header.clusterListSize, right.header.clusterListSize), strings.Compare(leftSource.name, rightSource.name))
}

// GetOriginatorID returns the BGP identifier of the router that brought an iBGP route into the network.
func (t *ReadTx) GetOriginatorID(route Route) uint32 {
	return t.getOriginatorID(rankedRoute{candidate{source: route.Source.number}, t.getHeaderID(t.getRecord(route.Path))})
}

func (t *ReadTx) getOriginatorID(route rankedRoute) uint32 {
	routerID := t.sources[route.source].routerID.As16()
	return cmp.Or(route.header.accepted.OriginatorID, binary.BigEndian.Uint32(routerID[12:]))
}
