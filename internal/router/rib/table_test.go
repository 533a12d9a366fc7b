package rib

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
)

type countingObserver struct {
	bestChangeCount, resignCount int
	keysInUse                    map[model.KeyID]bool
}

func (*countingObserver) OnRouteChange(Change)                          {}
func (*countingObserver) OnKeyDrained(model.KeyID)                      {}
func (o *countingObserver) OnBestChange(Index, Route)                   { o.bestChangeCount++ }
func (o *countingObserver) OnBestResign(Index)                          { o.resignCount++ }
func (o *countingObserver) OnKeyUsageChange(id model.KeyID, inUse bool) { o.keysInUse[id] = inUse }

func newTestTable(t *testing.T, preferSignedAfterLength bool) (*Table, *countingObserver) {
	observer := &countingObserver{keysInUse: map[model.KeyID]bool{}}
	table := NewTable(observer, preferSignedAfterLength)
	t.Cleanup(table.Close)
	return table, observer
}

func makePrefix(number int) bgp.Prefix { return bgp.Prefix{High: uint64(number) << 40, Bits: 24} }

type modelRoute struct {
	Attributes
	state      model.RouteState
	signatures []p256.Signature
	source     *Source
}

func (m *modelRoute) announce(table *Table, index Index) {
	id := table.Intern(&m.Attributes)
	table.Announce(m.source, index, NewRoute(id, m.state), m.signatures, 0)
	table.Release(id)
}

// makeSignedRoute takes an ASN, a key number and a signature number for each hop.
func makeSignedRoute(source *Source, state model.RouteState, hops ...[3]byte) *modelRoute {
	route := &modelRoute{state: state, source: source}
	for _, hop := range hops {
		route.Hops = append(route.Hops, bgpsec.Hop{ASN: uint32(hop[0]), PCount: 1, SKI: [20]byte{hop[1]}})
		route.signatures = append(route.signatures, p256.Signature{hop[2]})
	}
	return route
}

func TestFingerprintDiffersWhenKeyIndexIsReused(t *testing.T) {
	table, _ := newTestTable(t, false)
	var fingerprints [2]uint64
	for keyNumber := range byte(2) {
		id := table.Intern(&makeSignedRoute(nil, model.RouteValid, [3]byte{1, keyNumber, 0}).Attributes)
		fingerprints[keyNumber] = table.GetFingerprint(id)
		table.Release(id)
	}
	if fingerprints[0] == fingerprints[1] {
		t.Fatal("paths with different keys have the same fingerprint")
	}
}

func drawRoute(random *rand.Rand, source *Source, usesMED bool) *modelRoute {
	draw := func(limit int) byte { return byte(random.IntN(limit)) }
	route := &modelRoute{state: model.RouteUnsigned, source: source}
	if draw(2) == 0 {
		state := []model.RouteState{model.RouteValid, model.RouteValid, model.RouteInvalid}[draw(3)]
		route = makeSignedRoute(source, state, [][3]byte{{1, draw(2), draw(9)}, {2, draw(3), draw(9)}}[:1+draw(2)]...)
	} else {
		route.ASPath = bgp.AppendPrepended(nil, nil, 1+uint32(draw(200)), 1+int(draw(3)))
	}
	route.Header = Header{LocalPref: uint32(draw(2)), PathLength: uint16(draw(2)), Origin: draw(2), NeighborASN: uint32(draw(2))}
	if usesMED {
		route.MED, route.Flags = uint32(draw(3)), FlagMED
	}
	return route
}

// selectByElimination is the decision process as RFC 4271 words it. Routes are in order of router ID.
func selectByElimination(routes []*modelRoute, preferSignedAfterLength bool) *Source {
	routes = slices.DeleteFunc(slices.Clone(routes), func(route *modelRoute) bool { return route == nil || !route.state.IsUsable() })
	steps := []func(left, right *modelRoute) bool{
		func(left, right *modelRoute) bool { return left.LocalPref > right.LocalPref },
		func(left, right *modelRoute) bool { return left.state > right.state },
		func(left, right *modelRoute) bool { return left.PathLength < right.PathLength },
		func(left, right *modelRoute) bool { return left.Origin < right.Origin },
		func(left, right *modelRoute) bool {
			return left.NeighborASN == right.NeighborASN && left.MED < right.MED
		},
		func(left, right *modelRoute) bool { return !left.source.internal && right.source.internal },
	}
	if preferSignedAfterLength {
		steps[1], steps[2] = steps[2], steps[1]
	}
	for _, isBetter := range steps {
		routes = slices.DeleteFunc(slices.Clone(routes), func(route *modelRoute) bool {
			return slices.ContainsFunc(routes, func(other *modelRoute) bool { return isBetter(other, route) })
		})
	}
	if len(routes) == 0 {
		return nil
	}
	return routes[0].source
}

func TestTableAgreesWithModel(t *testing.T) {
	for seed := range uint64(4) {
		random, afterLength := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		table, observer := newTestTable(t, afterLength)
		var sources [6]*Source
		for number := range sources {
			sources[number] = table.AddSource(strconv.Itoa(number), number%3 == 0)
			table.SetRouterID(sources[number], netip.AddrFrom4([4]byte{10, 0, 0, byte(number)}))
		}
		reference := make([][len(sources)]*modelRoute, 9000)
		for range 150000 {
			prefixNumber, sourceNumber := random.IntN(len(reference)), random.IntN(len(sources))
			index, _ := table.AddPrefix(makePrefix(prefixNumber), Index(random.IntN(100)))
			if reference[prefixNumber][sourceNumber] = nil; random.IntN(4) == 0 {
				table.Withdraw(sources[sourceNumber], index)
			} else {
				reference[prefixNumber][sourceNumber] = drawRoute(random, sources[sourceNumber], seed >= 2)
				reference[prefixNumber][sourceNumber].announce(table, index)
			}
			if actual, _ := table.GetBest(index); actual != selectByElimination(reference[prefixNumber][:], afterLength) {
				t.Fatalf("seed %d: prefix %d selects source %v", seed, prefixNumber, actual.name)
			}
		}
		key := model.KeyID{ASN: 2, SKI: model.SKI{1}}
		for sourceNumber, source := range sources {
			dependents := slices.Collect(table.FindDependents(source, SlotUsable, []model.KeyID{key}))
			for prefixNumber := range reference {
				if expected := reference[prefixNumber][sourceNumber]; expected != nil {
					index, _ := table.FindPrefix(makePrefix(prefixNumber), 0)
					route := source.GetLatestRoute(index)
					actual := &modelRoute{state: route.State(), source: source, signatures: table.GetSignatures(source, route.Slot(), index)}
					table.Load(route.Attributes(), &actual.Attributes)
					_, isDependent := slices.BinarySearch(dependents, index)
					if !reflect.DeepEqual(actual, expected) || isDependent != (route.State().IsUsable() && len(actual.Hops) == 2 && actual.Hops[1].SKI == key.SKI) {
						t.Fatalf("seed %d: stored %+v (dependent: %t), expected %+v", seed, actual, isDependent, expected)
					}
				}
			}
			table.RemoveSource(source)
		}
		if usage := table.GetUsage(); usage != (Usage{}) || observer.keysInUse[key] {
			t.Errorf("seed %d: an empty table has usage %+v", seed, usage)
		}
	}
}

func TestPendingResignKeepsPredecessorAndRunsNoSelection(t *testing.T) {
	table, observer := newTestTable(t, false)
	source := table.AddSource("peer", false)
	index, _ := table.AddPrefix(makePrefix(1), 0)
	makeSignedRoute(source, model.RouteValid, [3]byte{1, 1, 1}).announce(table, index)
	makeSignedRoute(source, model.RoutePending, [3]byte{1, 2, 2}).announce(table, index)
	if best, _ := table.GetBest(index); best != source || table.GetSignatures(source, SlotUsable, index)[0][0] != 1 {
		t.Fatal("the predecessor of a pending re-sign is not in use")
	}
	makeSignedRoute(source, model.RouteValid, [3]byte{1, 2, 2}).announce(table, index)
	if observer.bestChangeCount != 1 || observer.resignCount != 1 || table.GetUsage() != (Usage{1, 1, 1}) {
		t.Fatalf("observer = %+v, usage = %+v; expected one of each", observer, table.GetUsage())
	}
	makeSignedRoute(source, model.RoutePending, [3]byte{1, 2, 2}, [3]byte{2, 3, 3}).announce(table, index)
	if best, _ := table.GetBest(index); best != nil {
		t.Fatal("a pending route with another path left its predecessor in use")
	}
}

func TestCountVerifiedHopsRequiresEqualDigestInput(t *testing.T) {
	table, _ := newTestTable(t, false)
	source := table.AddSource("peer", false)
	index, _ := table.AddPrefix(makePrefix(1), 0)
	makeSignedRoute(source, model.RouteValid, [][3]byte{{3, 3, 3}, {2, 2, 2}, {1, 1, 1}}...).announce(table, index)
	for name, test := range map[string]struct {
		hops     [][3]byte
		expected int
	}{
		"unchanged":            {[][3]byte{{3, 3, 3}, {2, 2, 2}, {1, 1, 1}}, 3},
		"middle key":           {[][3]byte{{3, 3, 3}, {2, 9, 2}, {1, 1, 1}}, 1},
		"origin signature":     {[][3]byte{{3, 3, 3}, {2, 2, 2}, {1, 1, 9}}, 0},
		"target of the origin": {[][3]byte{{3, 3, 3}, {9, 2, 2}, {1, 1, 1}}, 0},
		"last hop removed":     {[][3]byte{{2, 2, 2}, {1, 1, 1}}, 1},
		"hop added":            {[][3]byte{{4, 4, 4}, {3, 3, 3}, {2, 2, 2}, {1, 1, 1}}, 2},
		"origin removed":       {[][3]byte{{3, 3, 3}, {2, 2, 2}}, 0},
	} {
		route := makeSignedRoute(source, model.RouteValid, test.hops...)
		if actual := table.CountVerifiedHops(source, index, bgpsec.Path{Hops: route.Hops, Signatures: route.signatures}); actual != test.expected {
			t.Errorf("%s: %d hops are reused, expected %d", name, actual, test.expected)
		}
	}
}

func TestPrefixesOfEveryLengthHaveDistinctIndexes(t *testing.T) {
	table, _ := newTestTable(t, false)
	for _, text := range []string{"255.255.255.255", "0.0.0.0", "::", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"} {
		address := netip.MustParseAddr(text)
		for bits := range address.BitLen() + 1 {
			prefix := bgp.PrefixFrom(netip.PrefixFrom(address, bits).Masked())
			if index, _ := table.AddPrefix(prefix, 0); table.GetPrefix(index) != prefix {
				t.Errorf("prefix %v is stored as %v", prefix, table.GetPrefix(index))
			}
		}
	}
}

func TestChurnReusesOnlyUnreferencedIndexes(t *testing.T) {
	table, _ := newTestTable(t, false)
	source, queue := table.AddSource("peer", false), table.NewSet()
	queuedIndex, _ := table.AddPrefix(makePrefix(0), 0)
	queue.Add(queuedIndex)
	for number := 1; number < 10*initialCapacity; number++ {
		index, _ := table.AddPrefix(makePrefix(number), 0)
		if makeSignedRoute(source, model.RouteInvalid, [3]byte{1, 1, 1}).announce(table, index); number > 1 {
			table.Withdraw(source, index)
		}
	}
	if _, found := table.FindPrefix(makePrefix(1), 0); !found || table.capacity != initialCapacity || table.GetPrefix(queuedIndex) != makePrefix(0) {
		t.Errorf("capacity = %d, invalid route found = %t, queued prefix = %v", table.capacity, found, table.GetPrefix(queuedIndex))
	}
}

func TestSetReachesEveryMemberWhileItIsRefilled(t *testing.T) {
	table, _ := newTestTable(t, false)
	set, random, waiting := table.NewSet(), rand.New(rand.NewPCG(1, 0)), map[Index]bool{}
	for range 1000 {
		index := Index(random.IntN(initialCapacity))
		set.Add(index)
		waiting[index] = true
	}
	for checkpoint, step := set.Checkpoint(), 0; !set.HasPassed(checkpoint); step++ {
		if step > 1000 {
			t.Fatal("the checkpoint is never passed")
		}
		for _, index := range set.Take(nil, 100) {
			delete(waiting, index)
			set.Add(index)
		}
	}
	if len(waiting) > 0 {
		t.Errorf("%d members were not taken before the checkpoint passed", len(waiting))
	}
}
