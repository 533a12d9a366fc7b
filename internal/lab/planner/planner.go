// Package planner owns "pathseal plan": it computes the share of signed best routes from a
// topology, and selects the legacy routers whose upgrade raises it most.
package planner

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"pathseal.example/pathseal/internal/lab/topology"
)

const (
	maxListedLossCount = 10
	// Every candidate is evaluated once in fullSearchInterval steps. The steps in between evaluate
	// new candidates, single routers, and the shortlistSize groups with the best previous result.
	fullSearchInterval = 25
	shortlistSize      = 300
)

// Result is an upgrade plan. Shares are fractions of the learned best routes of all routers.
type Result struct {
	SignedShare        float64 `json:"signed_share"`
	PlannedSignedShare float64 `json:"planned_signed_share"`
	LearnedRouteCount  int     `json:"learned_route_count"`
	// ForgedStoppedShare is the fraction of forged paths that are stopped if the networks with a signing router publish ASPAs.
	// MaxForgedStoppedShare is the same if all networks publish.
	ForgedStoppedShare        float64 `json:"forged_stopped_share"`
	PlannedForgedStoppedShare float64 `json:"planned_forged_stopped_share"`
	MaxForgedStoppedShare     float64 `json:"max_forged_stopped_share"`
	// Routers lists the routers of all Steps in order.
	Routers []string `json:"routers"`
	Steps   []Step   `json:"steps"`
	// Losses lists the legacy routers at which most signatures are lost.
	Losses []Loss `json:"losses"`
}

// Step is a group of routers that gain more together than each alone.
type Step struct {
	Routers     []string `json:"routers"`
	Gain        float64  `json:"gain"`
	SignedShare float64  `json:"signed_share"`
}

// Loss counts the best routes that are unsigned only because of one router.
type Loss struct {
	Router     string  `json:"router"`
	ASN        uint32  `json:"asn"`
	RouteCount int     `json:"route_count"`
	Share      float64 `json:"share"`
}

// CreatePlan selects up to routerCount routers. It selects fewer once no candidate gains anything.
// isLengthFirst means that routers prefer a shorter unsigned path to a signed one.
func CreatePlan(ctx context.Context, shape *topology.Topology, isLengthFirst bool, routerCount int) (*Result, error) {
	m := newFabricModel(shape, isLengthFirst)
	result := &Result{
		SignedShare: m.computeShare(m.signedRouteCount), LearnedRouteCount: m.learnedRouteCount,
		Routers: []string{}, Steps: []Step{}, Losses: m.listLosses(shape),
	}
	forgeries := newForgeryModel(m)
	result.ForgedStoppedShare, result.MaxForgedStoppedShare = forgeries.computeStoppedShare(false), forgeries.computeStoppedShare(true)
	gainsPerRouter := map[string]int{}
	for len(result.Routers) < routerCount && ctx.Err() == nil {
		if len(result.Steps)%fullSearchInterval == 0 {
			clear(gainsPerRouter)
		}
		indexes, gain := m.selectUpgrade(routerCount-len(result.Routers), gainsPerRouter)
		if gain == 0 {
			break
		}
		var names []string
		for _, index := range indexes {
			m.upgradeRouter(index)
			names = append(names, shape.Routers[index].Name)
		}
		result.Routers = append(result.Routers, names...)
		result.Steps = append(result.Steps, Step{names, m.computeShare(gain), m.computeShare(m.signedRouteCount)})
	}
	result.PlannedSignedShare = m.computeShare(m.signedRouteCount)
	result.PlannedForgedStoppedShare = forgeries.computeStoppedShare(false)
	return result, context.Cause(ctx)
}

func (m *fabricModel) listLosses(shape *topology.Topology) []Loss {
	losses := []Loss{}
	for index, r := range shape.Routers {
		if gain := m.evaluateUpgrade(m.addLegacyRouters(nil, index)); gain > 0 {
			losses = append(losses, Loss{r.Name, r.ASN, gain, m.computeShare(gain)})
		}
	}
	slices.SortStableFunc(losses, func(first, second Loss) int { return cmp.Compare(second.RouteCount, first.RouteCount) })
	return losses[:min(len(losses), maxListedLossCount)]
}

// selectUpgrade returns the candidate of at most maxRouterCount routers with the highest gain per router.
// gainsPerRouter holds the latest result of each group of routers.
func (m *fabricModel) selectUpgrade(maxRouterCount int, gainsPerRouter map[string]int) (best []int, bestGain int) {
	candidates := map[string][]int{}
	var keys, evaluatedKeys []string
	var key []byte
	m.visitCandidates(func(indexes []int) {
		key = key[:0]
		for _, index := range indexes {
			key = binary.AppendUvarint(key, uint64(index))
		}
		if len(indexes) > maxRouterCount || candidates[string(key)] != nil {
			return
		}
		candidates[string(key)] = indexes
		if _, isEvaluated := gainsPerRouter[string(key)]; isEvaluated && len(indexes) > 1 {
			evaluatedKeys = append(evaluatedKeys, string(key))
		} else {
			keys = append(keys, string(key))
		}
	})
	slices.SortStableFunc(evaluatedKeys, func(first, second string) int { return cmp.Compare(gainsPerRouter[second], gainsPerRouter[first]) })
	for index, key := range slices.Concat(keys, evaluatedKeys) {
		if index >= len(keys)+shortlistSize && bestGain > 0 {
			break
		}
		indexes := candidates[key]
		gain := m.evaluateUpgrade(indexes)
		gainsPerRouter[key] = gain / len(indexes)
		if gain*max(len(best), 1) > bestGain*len(indexes) {
			best = indexes
			bestGain = gain
		}
	}
	return best, bestGain
}

// visitCandidates visits each legacy router, both ends of each session, and each provider chain.
// One router alone gains nothing for a network that is several legacy hops from an island.
func (m *fabricModel) visitCandidates(visit func(indexes []int)) {
	for index, r := range m.routers {
		if r.isSigning {
			continue
		}
		visit([]int{index})
		for _, s := range r.sessions {
			if s.peer > index && !m.routers[s.peer].isSigning {
				visit([]int{index, s.peer})
			}
		}
	}
	for index := range m.networks {
		m.visitProviderChains(index, visit)
	}
}

// visitProviderChains visits, for each direct or indirect provider of a network, a small set of
// legacy routers whose upgrade would connect the two with signed sessions.
func (m *fabricModel) visitProviderChains(networkIndex int, visit func(indexes []int)) {
	chains := map[int][]int{networkIndex: nil}
	for queue := []int{networkIndex}; len(queue) > 0; queue = queue[1:] {
		for _, a := range m.networks[queue[0]].adjacencies {
			if a.preference != preferenceCustomer {
				continue
			}
			for _, ends := range a.sessions {
				chain := m.addLegacyRouters(chains[queue[0]], ends[:]...)
				if previous, found := chains[a.receiver]; !found || len(chain) < len(previous) {
					chains[a.receiver] = chain
					queue = append(queue, a.receiver)
				}
			}
		}
	}
	for _, provider := range slices.Sorted(maps.Keys(chains)) {
		if len(chains[provider]) > 1 {
			visit(chains[provider])
		}
	}
}

// addLegacyRouters returns the union of indexes and the legacy routers among additions.
func (m *fabricModel) addLegacyRouters(indexes []int, additions ...int) []int {
	for _, index := range additions {
		if !m.routers[index].isSigning && !slices.Contains(indexes, index) {
			indexes = append(slices.Clip(indexes), index)
		}
	}
	return indexes
}
