package rib

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/transition"
)

const (
	modelSetSize  = 40
	modelSetCount = 3
	modelHopCount = 3
)

// packedModelRoute is a packed route as plain values. The zero value stands for none.
type packedModelRoute struct {
	state        model.RouteState
	set          packed.SetHash
	hops         [modelHopCount]bgpsec.Hop
	attestations [modelHopCount]packed.Attestation
}

type packedModel struct {
	random  *rand.Rand
	tx      *Tx
	sources [2]*Source
	// Set n has the prefixes from n*modelSetSize/2 on, so neighbours overlap.
	routes [2][(modelSetCount + 1) * modelSetSize / 2]packedModelRoute
}

func makeModelSet(number int) *packed.Set {
	var members []bgp.Prefix
	for position := range modelSetSize {
		members = append(members, makePrefix(number*modelSetSize/2+position))
	}
	encoding := packed.AppendSet(nil, members)
	return &packed.Set{Hash: packed.HashSet(encoding), Encoding: encoding}
}

func (m *packedModel) drawRoute(set *packed.Set) (route packedModelRoute) {
	states := []model.RouteState{model.RouteValid, model.RouteValid, model.RouteValid, model.RouteInvalid, model.RouteFiltered}
	route.state = states[m.random.IntN(len(states))]
	route.set = set.Hash
	for hop := range route.hops {
		route.hops[hop] = bgpsec.Hop{ASN: uint32(hop + 1), PCount: 1, SKI: [20]byte{byte(m.random.IntN(2))}}
		route.attestations[hop] = packed.Attestation{Members: packed.Bitmap{1<<modelSetSize - 1}, Signature: [64]byte{byte(m.random.IntN(3))}}
	}
	return route
}

func (m *packedModel) drawMembers() packed.Bitmap {
	return packed.Bitmap{(m.random.Uint64() | m.random.Uint64()) >> (64 - modelSetSize + m.random.IntN(modelSetSize))}
}

func (m *packedModel) announceSet(sourceNumber, setNumber int) {
	tx := m.tx
	source := m.sources[sourceNumber]
	set := makeModelSet(setNumber)
	route := m.drawRoute(set)
	members := m.drawMembers()
	received := &policy.Attributes{Hops: route.hops[:]}
	accepted := received
	reason := policy.ReasonAccepted
	if route.state == model.RouteFiltered {
		accepted = nil
		reason = policy.ReasonPrefixFilter
	}
	path := tx.InternPath(source, received, accepted)
	setID := tx.InternSet(set, modelSetSize)
	group := tx.AddGroup(path, reason, setID, route.attestations[:])
	for position := range members.Positions(modelSetSize) {
		number := setNumber*modelSetSize/2 + int(position)
		tx.Announce(source, &Announcement{
			Prefix: makePrefix(number), Path: path, State: route.state, Reason: reason, Member: Member{group, position},
		})
		m.routes[sourceNumber][number] = route
	}
	tx.ReleaseGroup(group)
	tx.ReleaseSet(setID)
	tx.ReleasePath(path)
}

// resignSet applies up to four re-signs of one set in one transaction. They often have no common member.
func (m *packedModel) resignSet(t *testing.T, sourceNumber, setNumber int) {
	set := makeModelSet(setNumber)
	setID := m.tx.FindSet(&set.Hash)
	if setID == 0 {
		return
	}
	var resigns, expected []PackedResign
	var named packed.Bitmap
	for range 1 + m.random.IntN(4) {
		next := m.drawRoute(set)
		next.attestations[0].Members[0] &^= 1 << m.random.IntN(modelSetSize)
		resign := PackedResign{
			Set: setID, IsVerified: m.random.IntN(8) > 0, Members: m.drawMembers(),
			Hops: next.hops[:], Attestations: next.attestations[:1+m.random.IntN(modelHopCount)],
		}
		if m.random.IntN(4) > 0 {
			resign.Members.Subtract(&named)
		}
		named.Merge(&resign.Members)
		resigns = append(resigns, resign)
		expected = append(expected, m.predictResign(resign, set, m.routes[sourceNumber][setNumber*modelSetSize/2:]))
	}
	for position := 0; position < len(resigns); {
		position += m.tx.ResignPacked(m.sources[sourceNumber], resigns[position:], &Set{})
	}
	m.tx.FinishResigns()
	require.Equal(t, expected, resigns)
}

// predictResign applies a re-sign to the routes of its set, and returns it as ResignPacked must leave it.
func (*packedModel) predictResign(resign PackedResign, set *packed.Set, routes []packedModelRoute) PackedResign {
	changedCount := len(resign.Attestations)
	for position := range new(resign.Members).Positions(modelSetSize) {
		route := &routes[position]
		keepsState := route.state == model.RouteFiltered || route.state == model.RouteValid && resign.Attestations[0].Members.Contains(position)
		if !resign.IsVerified || !keepsState || route.set != set.Hash || !slices.Equal(route.hops[changedCount:], resign.Hops[changedCount:]) {
			continue
		}
		resign.Members.Remove(position)
		copy(route.hops[:], resign.Hops)
		copy(route.attestations[:], resign.Attestations)
		if route.state == model.RouteValid {
			resign.ValidCount++
		}
	}
	return resign
}

func (m *packedModel) withdrawRoute(sourceNumber, number int) {
	if index, found := m.tx.FindPrefix(makePrefix(number), 0); found {
		m.tx.Withdraw(m.sources[sourceNumber], index)
	}
	m.routes[sourceNumber][number] = packedModelRoute{}
}

func (m *packedModel) loadRoute(source *Source, number int) (loaded packedModelRoute) {
	index, found := m.tx.FindPrefix(makePrefix(number), 0)
	if !found {
		return loaded
	}
	if route := m.tx.GetLatest(source, index); route.Group != 0 {
		var attributes policy.Attributes
		m.tx.LoadReceived(route.Path, &attributes)
		loaded.state = route.State
		loaded.set = m.tx.GetSetHash(m.tx.GetGroupSet(route.Group))
		copy(loaded.hops[:], attributes.Hops)
		copy(loaded.attestations[:], m.tx.AppendAttestations(nil, route.Group, modelHopCount))
	}
	return loaded
}

// checkTable compares every route, and the counts of keys, sets and attestations.
func (m *packedModel) checkTable(t *testing.T) {
	usable := map[model.KeyID]int32{}
	sets := map[packed.SetHash]bool{}
	attestations := map[uint32]bool{}
	for sourceNumber, source := range m.sources {
		for number, route := range m.routes[sourceNumber] {
			if loaded := m.loadRoute(source, number); loaded != route {
				require.Equal(t, route, loaded, "prefix %d", number)
			}
			for hop := 0; hop < modelHopCount && route.state != model.RouteAbsent; hop++ {
				index, _ := m.tx.FindPrefix(makePrefix(number), 0)
				sets[route.set] = true
				attestations[m.tx.getGroup(m.tx.GetLatest(source, index).Group).getAttestations()[hop]] = true
				if route.state == model.RouteValid {
					usable[model.KeyID{ASN: route.hops[hop].ASN, SKI: route.hops[hop].SKI}]++
				}
			}
		}
	}
	for _, id := range m.tx.ListKeysInUse() {
		require.Equal(t, usable[id], m.tx.GetKeyUsage(id).UsableCount)
	}
	usage := m.tx.GetStatistics().Usage
	require.Equal(t, []int{len(usable), len(sets), len(attestations)}, []int{len(m.tx.ListKeysInUse()), usage.SetCount, usage.SignatureCount})
}

func TestPackedRoutesAgreeWithModel(t *testing.T) {
	table, tx, _ := newTestTable(t)
	m := &packedModel{random: rand.New(rand.NewPCG(7, 0)), tx: tx, sources: [2]*Source{tx.AddSource("a", false), tx.AddSource("b", false)}}
	for step := range 3000 {
		sourceNumber, setNumber := m.random.IntN(2), m.random.IntN(modelSetCount)
		switch choice := m.random.IntN(10); {
		case step%500 == 0:
			tx.words.startEvacuation()
			table.Sweep(transition.CauseLocal, WholeTable(), (*Tx).evacuateRoutes)
		case step%50 == 0:
			for _, arena := range tx.listPackedArenas() {
				if m.random.IntN(3) > 0 {
					arena.startEvacuation()
				}
			}
			table.evacuatePacked()
			for _, arena := range tx.listPackedArenas() {
				require.False(t, slices.ContainsFunc(arena.pages, func(p page) bool { return p.isEvacuating && p.liveWords > 0 }))
			}
		case choice < 3:
			m.announceSet(sourceNumber, setNumber)
		case choice < 8:
			m.resignSet(t, sourceNumber, setNumber)
		default:
			m.withdrawRoute(sourceNumber, m.random.IntN(len(m.routes[0])))
		}
		m.checkTable(t)
	}
	for number := range m.routes[0] {
		m.withdrawRoute(0, number)
		m.withdrawRoute(1, number)
	}
	require.Zero(t, tx.GetStatistics().Usage)
	for _, arena := range tx.listArenas() {
		require.Zero(t, arena.liveWords)
	}
}

func TestMembersWithoutARouteGetNoIndex(t *testing.T) {
	_, tx, _ := newTestTable(t)
	m := &packedModel{random: rand.New(rand.NewPCG(1, 0)), tx: tx, sources: [2]*Source{tx.AddSource("a", false)}}
	m.announceSet(0, 0)
	require.Less(t, tx.GetCounts(m.sources[0]).PrefixCount, modelSetSize)
	require.EqualValues(t, tx.GetCounts(m.sources[0]).PrefixCount, tx.GetIndexLimit())
}
