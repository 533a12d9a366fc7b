package rib

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/transition"
)

func drawRoute(random *rand.Rand, source *Source, usesMED bool) *modelRoute {
	draw := func(limit int) byte { return byte(random.IntN(limit)) }
	route := &modelRoute{state: model.RouteUnsigned, source: source}
	if draw(2) == 0 {
		state := []model.RouteState{model.RouteValid, model.RouteValid, model.RouteInvalid, model.RoutePending}[draw(4)]
		route = makeSignedRoute(source, state, [][3]byte{{1, draw(2), draw(9)}, {2, draw(3), draw(9)}}[:1+draw(2)]...)
	} else {
		route.ASPath = bgp.AppendPrepended(nil, nil, 1+uint32(draw(200)), 1+int(draw(3)))
	}
	route.Header = policy.Header{LocalPref: uint32(draw(2)), PathLength: uint16(draw(2)), Origin: draw(2), NeighborASN: uint32(draw(2))}
	route.NextHop.Address[0] = draw(4)
	if usesMED {
		route.MED = uint32(draw(3))
		route.Flags = policy.FlagMED
	}
	return route
}

// selectByElimination is the decision process as RFC 4271 words it. Routes are in order of router ID.
// It returns the sources that only the router ID separates, and so the selected one first.
func selectByElimination(routes []*modelRoute, preferSignedAfterLength bool, unresolvable map[policy.NextHop]bool) (sources []*Source) {
	routes = slices.DeleteFunc(slices.Clone(routes), func(route *modelRoute) bool { return route == nil || unresolvable[route.NextHop] })
	steps := []func(left, right *modelRoute) bool{
		func(left, right *modelRoute) bool { return left.LocalPref > right.LocalPref },
		func(left, right *modelRoute) bool { return left.state > right.state },
		func(left, right *modelRoute) bool { return left.PathLength < right.PathLength },
		func(left, right *modelRoute) bool { return left.Origin < right.Origin },
		func(left, right *modelRoute) bool {
			return left.NeighborASN == right.NeighborASN && left.MED < right.MED
		},
		func(left, right *modelRoute) bool { return !left.source.isInternal && right.source.isInternal },
	}
	if preferSignedAfterLength {
		steps[1], steps[2] = steps[2], steps[1]
	}
	for _, isBetter := range steps {
		routes = slices.DeleteFunc(slices.Clone(routes), func(route *modelRoute) bool {
			return slices.ContainsFunc(routes, func(other *modelRoute) bool { return isBetter(other, route) })
		})
	}
	for _, route := range routes {
		sources = append(sources, route.source)
	}
	return sources
}

const modelSourceCount = 6

// modelPrefix holds the routes to one prefix, by source.
type modelPrefix struct{ usable, latest [modelSourceCount]*modelRoute }

func (p *modelPrefix) storeRoute(sourceNumber int, route *modelRoute) {
	p.latest[sourceNumber] = route
	if route != nil && route.state.IsUsable() {
		p.usable[sourceNumber] = route
	} else if route == nil || route.state != model.RoutePending {
		p.usable[sourceNumber] = nil
	}
}

var modelKey = model.KeyID{ASN: 2, SKI: model.SKI{1}}

func (m *modelRoute) hasModelKey() bool {
	return m != nil && len(m.Hops) == 2 && m.Hops[1].SKI == modelKey.SKI
}

func (p *modelPrefix) invalidateModelKey() {
	for number, route := range p.usable {
		if route.hasModelKey() {
			route.state = model.RouteInvalid
			p.usable[number] = nil
		}
	}
}

func TestTableAgreesWithModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			checkAgainstModel(t, rand.New(rand.NewPCG(seed, 0)), seed%2 == 0, seed >= 2)
		})
	}
}

func checkAgainstModel(t *testing.T, random *rand.Rand, afterLength, usesMED bool) {
	table, tx, observer := newTestTable(t)
	tx.SetPreferSignedAfterLength(afterLength)
	var sources [modelSourceCount]*Source
	for number := range sources {
		sources[number] = tx.AddSource(strconv.Itoa(number), number%3 == 0)
		table.SetRouterID(sources[number], netip.AddrFrom4([4]byte{10, 0, 0, byte(number)}))
	}
	reference := make([]modelPrefix, 9000)
	unresolvable := map[policy.NextHop]bool{}
	checkPrefix := func(number int) {
		expected := &reference[number]
		index, found := tx.FindPrefix(makePrefix(number), Index(random.IntN(100)))
		if !found {
			require.Zero(t, *expected)
			return
		}
		equalSources := selectByElimination(expected.usable[:], afterLength, unresolvable)
		require.True(t, tx.GetBest(index).Source == append(equalSources, nil)[0], "selection of prefix %d", number)
		require.True(t, slices.EqualFunc(tx.AppendEqualRoutes(nil, index), equalSources, func(route Route, source *Source) bool {
			return route.Source == source
		}), "equal routes of prefix %d", number)
		for sourceNumber, source := range sources {
			require.Equal(t, expected.latest[sourceNumber], loadRoute(tx, tx.GetLatest(source, index)))
		}
	}
	sweepModelKey := func(change func(*Tx, Index, KeySet)) {
		table.Sweep(transition.CauseKeyRemoved, tx.GetKeyScope(modelKey), func(tx *Tx, index Index) {
			change(tx, index, KeySet{modelKey: true})
		})
	}
	for range 10 {
		for step := range 15000 {
			if step == 7500 {
				tx.SetRetiredKeys([]model.KeyID{modelKey}, true)
			}
			prefixNumber, sourceNumber := random.IntN(1+random.IntN(len(reference))), random.IntN(len(sources))
			var route *modelRoute
			if random.IntN(4) > 0 {
				route = drawRoute(random, sources[sourceNumber], usesMED)
				route.announce(tx, makePrefix(prefixNumber), 0)
			} else if index, found := tx.FindPrefix(makePrefix(prefixNumber), 0); found {
				tx.Withdraw(sources[sourceNumber], index)
			}
			reference[prefixNumber].storeRoute(sourceNumber, route)
			checkPrefix(prefixNumber)
		}
		nextHop := policy.NextHop{Address: [16]byte{1 + byte(random.IntN(3))}}
		table.SetNextHopsResolvable(map[policy.NextHop]bool{nextHop: unresolvable[nextHop]})
		unresolvable[nextHop] = !unresolvable[nextHop]
		var usableCount int32
		retiredCount := 0
		for number := range reference {
			if reference[number].usable[0].hasModelKey() {
				usableCount++
				if reference[number].usable[0].state == model.RouteValid {
					retiredCount++
				}
			}
			reference[number].invalidateModelKey()
		}
		require.Equal(t, usableCount, tx.GetSourceKeyUsage(sources[0], modelKey).UsableCount)
		require.Equal(t, retiredCount, tx.CountRetiredRoutes().BySource[sources[0]])
		sweepModelKey((*Tx).InvalidateDependents)
		require.False(t, tx.HasRetiredRoutes())
		tx.SetRetiredKeys([]model.KeyID{modelKey}, false)
		require.False(t, observer.keysInUse[modelKey])
		tx.words.startEvacuation()
		table.Sweep(transition.CauseLocal, WholeTable(), (*Tx).evacuateRoutes)
		for number := range reference {
			checkPrefix(number)
		}
	}
	for _, source := range sources {
		table.RemoveSource(source)
		require.Zero(t, tx.GetCounts(source))
	}
	require.Zero(t, tx.GetStatistics().Usage)
	for _, arena := range tx.listArenas() {
		require.Zero(t, arena.getUsedPageCount())
	}
}

func TestSetAgreesWithMap(t *testing.T) {
	const limit = 3 * setBlockSize
	random := rand.New(rand.NewPCG(1, 0))
	var sets [3]Set
	var expected [len(sets)][limit]bool
	for range 3000 {
		target := random.IntN(len(sets))
		bound := Index(random.IntN(limit))
		left, right := (target+1)%len(sets), (target+2)%len(sets)
		isAdded := func(Index) bool { return false }
		switch random.IntN(6) {
		case 0:
			sets[target].AddBelow(bound)
			isAdded = func(index Index) bool { return index < bound }
		case 1:
			sets[target].AddSet(&sets[left])
			isAdded = func(index Index) bool { return expected[left][index] }
		case 2:
			sets[target].AddIntersection(&sets[left], &sets[right])
			isAdded = func(index Index) bool { return expected[left][index] && expected[right][index] }
		default:
			for _, index := range sets[target].Take(nil, int(bound)) {
				expected[target][index] = !expected[target][index]
			}
		}
		count := 0
		for index := range Index(limit) {
			expected[target][index] = expected[target][index] || isAdded(index)
			if sets[target].Contains(index) != expected[target][index] {
				t.Fatalf("membership of %d is %t", index, !expected[target][index])
			} else if expected[target][index] {
				count++
			}
		}
		require.Equal(t, count, sets[target].Len())
	}
}

func TestSetReachesEveryMemberWhileItIsRefilled(t *testing.T) {
	var set Set
	random := rand.New(rand.NewPCG(1, 0))
	waiting := map[Index]bool{}
	for range 1000 {
		index := Index(random.IntN(3 * setBlockSize))
		set.Add(index)
		waiting[index] = true
	}
	for range 20 {
		for _, index := range set.Take(nil, 100) {
			delete(waiting, index)
			set.Add(index)
		}
	}
	require.Empty(t, waiting)
}
