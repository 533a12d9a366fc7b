package planner

import (
	"math/rand/v2"
	"slices"

	"pathseal.example/pathseal/internal/rpki/aspa"
)

// maxForgeryCount bounds the simulated forgeries. A topology with more is sampled.
const maxForgeryCount = 2000

// forgery is an unsigned route that attacker sends to all its neighbours, with the path "attacker victim". The two have no session.
type forgery struct{ attacker, victim int }

// forgeryModel counts the networks that accept forged routes. In its paths a network's ASN is its index plus 1.
type forgeryModel struct {
	*fabricModel
	forgeries []forgery
	// unprotectedCounts holds the result of countAccepting for each forgery without any ASPA.
	unprotectedCounts []int
}

func newForgeryModel(fabric *fabricModel) *forgeryModel {
	m := &forgeryModel{fabricModel: fabric}
	random := rand.New(rand.NewPCG(1, 1)) //nolint:gosec // The sample must be reproducible.
	victims := random.Perm(len(m.networks))[:min(len(m.networks), maxForgeryCount)]
	for _, victim := range victims {
		attackers := slices.DeleteFunc(random.Perm(len(m.networks)), func(attacker int) bool {
			return attacker == victim ||
				slices.ContainsFunc(m.networks[attacker].adjacencies, func(a *adjacency) bool { return a.receiver == victim })
		})
		for _, attacker := range attackers[:min(len(attackers), maxForgeryCount/len(victims))] {
			m.forgeries = append(m.forgeries, forgery{attacker, victim})
			m.unprotectedCounts = append(m.unprotectedCounts, m.countAccepting(forgery{attacker, victim}, nil))
		}
	}
	return m
}

// computeStoppedShare returns the fraction of the acceptances of forged routes that ASPAs prevent. The signing routers verify,
// and the networks that have one publish or, with includesLegacyNetworks, all networks.
func (m *forgeryModel) computeStoppedShare(includesLegacyNetworks bool) float64 {
	var records []aspa.Record
	for index, n := range m.networks {
		if n.signingRouterCount == 0 && !includesLegacyNetworks {
			continue
		}
		record := aspa.Record{Customer: uint32(index + 1)}
		for _, a := range n.adjacencies {
			if a.preference == preferenceCustomer {
				record.Providers = append(record.Providers, uint32(a.receiver+1))
			}
		}
		slices.Sort(record.Providers)
		records = append(records, record)
	}
	table := aspa.NewTable(records)
	var totalCount, stoppedCount int
	for index, forged := range m.forgeries {
		totalCount += m.unprotectedCounts[index]
		if _, isProtected := table.FindRecord(uint32(forged.victim + 1)); isProtected {
			stoppedCount += m.unprotectedCounts[index] - m.countAccepting(forged, table)
		}
	}
	return float64(stoppedCount) / float64(max(totalCount, 1))
}

// countAccepting returns the number of networks that the forged route reaches, if no genuine route competes with it.
// Each passes on its most preferred and then shortest one, so they are visited in that order.
func (m *forgeryModel) countAccepting(forged forgery, table *aspa.Table) (count int) {
	routes := slices.Repeat([]bestRoute{{preference: preferenceUnreachable}}, len(m.networks))
	senders := make([]int, len(m.networks))
	routes[forged.attacker], routes[forged.victim], senders[forged.attacker] = bestRoute{}, bestRoute{}, forged.victim
	networksByLength := [][]int{{forged.attacker}}
	for phase := preferenceCustomer; phase < preferenceUnreachable; phase++ {
		for length := 0; length < len(networksByLength); length++ {
			for _, sender := range networksByLength[length] {
				for _, a := range m.networks[sender].adjacencies {
					if routes[a.receiver].preference != preferenceUnreachable || a.extendRoute(routes[sender]).preference != phase ||
						table != nil && m.rejectsPath(a, senders, forged.victim, table) {
						continue
					}
					if length+1 == len(networksByLength) {
						networksByLength = append(networksByLength, nil)
					}
					networksByLength[length+1] = append(networksByLength[length+1], a.receiver)
					routes[a.receiver], senders[a.receiver] = bestRoute{phase, length + 1}, sender
					count++
				}
			}
		}
	}
	return count
}

// rejectsPath reports whether every session of a rejects the sender's path. senders leads from each network towards victim.
func (m *forgeryModel) rejectsPath(a *adjacency, senders []int, victim int, table *aspa.Table) bool {
	if slices.ContainsFunc(a.sessions, func(ends [2]int) bool { return !m.routers[ends[1]].isSigning }) {
		return false
	}
	path := make([]uint32, 0, 16)
	for index := a.sender; index != victim; index = senders[index] {
		path = append(path, uint32(index+1))
	}
	direction := aspa.Upstream
	if a.preference == preferenceProvider {
		direction = aspa.Downstream
	}
	return table.VerifyPath(append(path, uint32(victim+1)), direction) == aspa.Invalid
}
