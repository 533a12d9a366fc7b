package planner

import (
	"math/bits"

	"pathseal.example/pathseal/internal/lab/topology"
)

// classSet is a bit set of indexes into fabricModel.classes.
type classSet []uint64

func (s classSet) add(index int) { s[index/64] |= 1 << (index % 64) }

// fabricModel counts the signed best routes of a topology exactly.
//
// The selection steps before "signed over unsigned" do not depend on which routers sign. So each
// adjacency has a fixed set of prefixes for which it ties on those steps, and a network's signing
// routers select a signed route if one arrives on such an adjacency between two signing routers.
type fabricModel struct {
	classes                             []prefixClass
	networks                            []network
	routers                             []router
	learnedRouteCount, signedRouteCount int
	// changes lists what has been added to network.signed, so that evaluateUpgrade can undo it.
	changes []change
}

type network struct {
	routerCount, signingRouterCount int
	adjacencies                     []*adjacency
	// signed holds the originated classes and those whose best route is signed at the signing routers.
	signed            classSet
	signedPrefixCount int
}

// adjacency is one direction between two networks that have sessions.
type adjacency struct {
	sender, receiver int
	// preference is the class of its routes at the receiver.
	preference preference
	eligible   classSet
	// sessions lists pairs of the sender's router and the receiver's.
	sessions           [][2]int
	signedSessionCount int
}

type router struct {
	network   int
	isSigning bool
	sessions  []session
}

type session struct {
	peer              int
	inbound, outbound *adjacency
}

type change struct {
	network, wordIndex, prefixCount int
	word                            uint64
}

func newFabricModel(shape *topology.Topology, isLengthFirst bool) *fabricModel {
	m := &fabricModel{classes: classifyPrefixes(shape.Networks)}
	newSet := func() classSet { return make(classSet, (len(m.classes)+63)/64) }
	networkIndexes := map[uint32]int{}
	routerIndexes := map[string]int{}
	for index, n := range shape.Networks {
		networkIndexes[n.ASN] = index
		m.networks = append(m.networks, network{signed: newSet()})
	}
	for index, r := range shape.Routers {
		routerIndexes[r.Name] = index
		m.routers = append(m.routers, router{network: networkIndexes[r.ASN]})
		m.networks[networkIndexes[r.ASN]].routerCount++
	}
	preferences := map[[2]int]preference{}
	for _, relationship := range shape.Relationships {
		first, second := networkIndexes[relationship.A], networkIndexes[relationship.B]
		preferences[[2]int{first, second}], preferences[[2]int{second, first}] = preferenceProvider, preferenceCustomer
		if relationship.Peering {
			preferences[[2]int{first, second}], preferences[[2]int{second, first}] = preferencePeer, preferencePeer
		}
	}
	adjacencies := map[[2]int]*adjacency{}
	addSession := func(sender, receiver int) *adjacency {
		key := [2]int{m.routers[sender].network, m.routers[receiver].network}
		if adjacencies[key] == nil {
			adjacencies[key] = &adjacency{sender: key[0], receiver: key[1], preference: preferences[key], eligible: newSet()}
			m.networks[key[0]].adjacencies = append(m.networks[key[0]].adjacencies, adjacencies[key])
		}
		adjacencies[key].sessions = append(adjacencies[key].sessions, [2]int{sender, receiver})
		return adjacencies[key]
	}
	for _, link := range shape.Links {
		first, second := routerIndexes[link.RouterA], routerIndexes[link.RouterB]
		forward, reverse := addSession(first, second), addSession(second, first)
		m.routers[first].sessions = append(m.routers[first].sessions, session{second, reverse, forward})
		m.routers[second].sessions = append(m.routers[second].sessions, session{first, forward, reverse})
	}
	for index := range m.classes {
		m.addRoutes(index, isLengthFirst)
	}
	for index, r := range shape.Routers {
		if r.Signing {
			m.upgradeRouter(index)
		}
	}
	return m
}

// setSigning updates the counts of signing routers and signed sessions.
func (m *fabricModel) setSigning(index int, isSigning bool) {
	r := &m.routers[index]
	increment := -1
	if isSigning {
		increment = 1
	}
	r.isSigning = isSigning
	m.networks[r.network].signingRouterCount += increment
	for _, s := range r.sessions {
		if m.routers[s.peer].isSigning {
			s.inbound.signedSessionCount += increment
			s.outbound.signedSessionCount += increment
		}
	}
}

// upgradeRouter makes a legacy router sign.
func (m *fabricModel) upgradeRouter(index int) {
	m.setSigning(index, true)
	m.signedRouteCount += m.networks[m.routers[index].network].signedPrefixCount
	for _, s := range m.routers[index].sessions {
		if !m.routers[s.peer].isSigning {
			continue
		}
		for _, a := range [2]*adjacency{s.inbound, s.outbound} {
			for wordIndex, word := range m.networks[a.sender].signed {
				m.propagateSignedRoutes(a, wordIndex, word)
			}
		}
	}
}

// propagateSignedRoutes offers the classes in one word of a classSet over a.
func (m *fabricModel) propagateSignedRoutes(a *adjacency, wordIndex int, word uint64) {
	receiver := &m.networks[a.receiver]
	word &= a.eligible[wordIndex] &^ receiver.signed[wordIndex]
	if word == 0 {
		return
	}
	prefixCount := 0
	for remaining := word; remaining != 0; remaining &= remaining - 1 {
		prefixCount += m.classes[64*wordIndex+bits.TrailingZeros64(remaining)].prefixCount
	}
	receiver.signed[wordIndex] |= word
	receiver.signedPrefixCount += prefixCount
	m.signedRouteCount += prefixCount * receiver.signingRouterCount
	m.changes = append(m.changes, change{a.receiver, wordIndex, prefixCount, word})
	for _, next := range receiver.adjacencies {
		if next.signedSessionCount > 0 {
			m.propagateSignedRoutes(next, wordIndex, word)
		}
	}
}

// evaluateUpgrade returns how many more best routes would be signed if the legacy routers at indexes signed.
func (m *fabricModel) evaluateUpgrade(indexes []int) (gain int) {
	previousCount := m.signedRouteCount
	m.changes = m.changes[:0]
	for _, index := range indexes {
		m.upgradeRouter(index)
	}
	for _, index := range indexes {
		m.setSigning(index, false)
	}
	for _, c := range m.changes {
		m.networks[c.network].signed[c.wordIndex] &^= c.word
		m.networks[c.network].signedPrefixCount -= c.prefixCount
	}
	gain = m.signedRouteCount - previousCount
	m.signedRouteCount = previousCount
	return gain
}

// computeShare returns routeCount as a fraction of all learned best routes.
func (m *fabricModel) computeShare(routeCount int) float64 {
	return float64(routeCount) / float64(max(m.learnedRouteCount, 1))
}
