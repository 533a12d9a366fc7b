package rib

import (
	"cmp"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/model"
)

// candidate is a usable route, or none if source is nil.
type candidate struct {
	source *Source
	route  Route
}

// GetBest returns the selected route to a prefix and its source, or nil and the zero Route.
func (t *Table) GetBest(index Index) (*Source, Route) {
	source := t.sources[t.best.items[index]]
	if source == nil {
		return nil, 0
	}
	return source, source.slots[SlotUsable].routes.items[index]
}

// SetPreferSignedAfterLength chooses whether path length is compared before signedness.
func (t *Table) SetPreferSignedAfterLength(enabled bool) {
	if enabled != t.preferSignedAfterLength {
		t.preferSignedAfterLength = enabled
		t.reselectAll()
	}
}

func (t *Table) reselectAll() {
	for index := range t.Limit() {
		source, route := t.GetBest(index)
		if best := t.selectBest(index); best.source != source {
			t.setBest(index, best, route)
		}
	}
}

// reselect updates the selected route after the usable route of changed has replaced previousUsable.
func (t *Table) reselect(changed *Source, index Index, previousUsable Route) {
	source, route := t.GetBest(index)
	challenger := candidate{changed, changed.GetRoute(SlotUsable, index)}
	switch {
	case source == nil:
		t.setBest(index, challenger, 0)
	case source == changed:
		t.setBest(index, t.selectBest(index), previousUsable)
	case t.attributes.medCount > 0:
		// MED does not order all routes, so even a losing route can change the result.
		if best := t.selectBest(index); best.source != source {
			t.setBest(index, best, route)
		}
	case challenger.route != 0 && t.compareCandidates(challenger, candidate{source, route}) < 0:
		t.setBest(index, challenger, route)
	}
}

func (t *Table) setBest(index Index, best candidate, previous Route) {
	t.best.items[index] = 0
	if best.source != nil {
		t.best.items[index] = best.source.number
	}
	t.bestCounts[previous.State()]--
	t.bestCounts[best.route.State()]++
	t.observer.OnBestChange(index, previous)
}

// selectBest runs the decision process of RFC 4271 section 9.1.2 over all usable routes to a prefix.
func (t *Table) selectBest(index Index) (best candidate) {
	var buffer [8]candidate
	tied, bestRank := buffer[:0], uint64(0)
	for _, source := range t.sources {
		if source == nil {
			continue
		}
		route := source.GetRoute(SlotUsable, index)
		if route == 0 {
			continue
		}
		if rank := t.computeRank(route); len(tied) == 0 || rank < bestRank {
			tied, bestRank = append(tied[:0], candidate{source, route}), rank
		} else if rank == bestRank {
			tied = append(tied, candidate{source, route})
		}
	}
	for _, contender := range tied {
		if !t.losesOnMED(contender, tied) && (best.source == nil || compareSources(contender.source, best.source) < 0) {
			best = contender
		}
	}
	return best
}

func (t *Table) losesOnMED(contender candidate, tied []candidate) bool {
	header := t.GetHeader(contender.route.Attributes())
	return header.MED > 0 && slices.ContainsFunc(tied, func(other candidate) bool {
		otherHeader := t.GetHeader(other.route.Attributes())
		return otherHeader.NeighborASN == header.NeighborASN && otherHeader.MED < header.MED
	})
}

// computeRank packs the steps before MED into one number, the lowest of which wins: local origin,
// local preference, signedness and path length in the configured order, and ORIGIN.
func (t *Table) computeRank(route Route) uint64 {
	if route.State() == model.RouteLocal {
		return 0
	}
	header := t.GetHeader(route.Attributes())
	rank := 1<<63 | uint64(^header.LocalPref)<<20 | uint64(header.PathLength)<<3 | uint64(header.Origin&3)
	switch {
	case route.State() == model.RouteValid:
		return rank
	case t.preferSignedAfterLength:
		return rank | 1<<2
	default:
		return rank | 1<<19
	}
}

func (t *Table) compareCandidates(left, right candidate) int {
	if order := cmp.Compare(t.computeRank(left.route), t.computeRank(right.route)); order != 0 {
		return order
	}
	return compareSources(left.source, right.source)
}

func compareSources(left, right *Source) int {
	switch {
	case left.internal && !right.internal:
		return 1
	case right.internal && !left.internal:
		return -1
	case left.routerID != right.routerID:
		return left.routerID.Compare(right.routerID)
	default:
		return strings.Compare(left.name, right.name)
	}
}
