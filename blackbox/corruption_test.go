//go:build blackbox

package blackbox

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"
)

// editEntries replaces *list with a copy in which edit has changed each entry.
func editEntries[T any](list *[]T, edit func(*T)) {
	*list = slices.Clone(*list)
	for index := range *list {
		edit(&(*list)[index])
	}
}

// corruptions maps a check to a change that turns a passing record into that of a faulty product.
var corruptions = map[string]func(*record){
	"P1 every sent signed path verifies": func(r *record) {
		r.Updates = slices.Clone(r.Updates)
		u := &r.Updates[slices.IndexFunc(r.Updates, func(u update) bool { return len(u.Hops) > 1 })]
		u.Hops = u.Hops[:1]
	},
	"P1 every shown signed path verifies": func(r *record) {
		editEntries(&r.Samples, func(s *sample) {
			editEntries(&s.Routes, func(route *shownRoute) { route.PrefixSet = []netip.Prefix{s.Prefix, s.Prefix} })
		})
	},
	"P1 a forgery is never sent on": func(r *record) {
		editEntries(&r.Injections, func(route *injection) { route.Mutation = mutations[0] })
	},
	"P2 no route is dropped, downgraded or moved": func(r *record) {
		r.Updates = slices.Clone(r.Updates)
		r.Updates[slices.IndexFunc(r.Updates, func(u update) bool {
			return len(u.Hops) > 0 && r.Topology.Origins[u.Prefix] != 0 && r.findInterval(u.Time).Name == "minority_replicas"
		})].Hops = nil
	},
	unsignedUpdateCheck: func(r *record) {
		index := slices.IndexFunc(r.Updates, func(u update) bool {
			return u.LargeCommunities != "" && r.Topology.Origins[u.Prefix] != 0 && r.findInterval(u.Time).Name == "quorum_loss"
		})
		r.Updates = slices.Insert(slices.Clone(r.Updates), index, r.Updates[index])
	},
	"P3 reads are linearizable in one session": func(r *record) {
		r.Reads = slices.Clone(r.Reads)
		r.Reads[len(r.Reads)-1].Serial--
	},
	"P3 an acknowledged revocation is in every later read": func(r *record) {
		editEntries(&r.Rollovers, func(result *rollover) { result.OldSKI = result.NewSKI })
	},
	"P4 a revoked route is withdrawn or its router is stale": func(r *record) {
		r.Updates = slices.DeleteFunc(slices.Clone(r.Updates),
			func(u update) bool { return u.Prefix == r.Injections[0].Prefix && u.Hops == nil })
	},
	"P4 a view that is two cycles old is flagged": func(r *record) {
		editEntries(&r.Samples, func(s *sample) { s.View.State = "fresh" })
	},
	checkDataAge: func(r *record) {
		editEntries(&r.Transfers, func(response *transfer) {
			if !response.Reset {
				response.Changes = nil
			}
		})
	},
	checkSerialOrder: func(r *record) {
		for _, response := range slices.Backward(r.Transfers) {
			if slices.ContainsFunc(response.Changes, func(change keyChange) bool { return !change.Announce }) {
				response.Changes = slices.Clone(response.Changes)
				for index := range response.Changes {
					response.Changes[index].Announce = !response.Changes[index].Announce
				}
				r.Transfers = append(slices.Clip(r.Transfers), response)
				return
			}
		}
	},
	"RTR lacks a key only after its revocation was requested": func(r *record) {
		// The first response omits the key that the first rollover replaces later.
		r.Transfers = slices.Clone(r.Transfers)
		first := &r.Transfers[slices.IndexFunc(r.Transfers, func(response transfer) bool { return len(response.Changes) > 0 })]
		first.Changes = slices.DeleteFunc(slices.Clone(first.Changes), func(change keyChange) bool {
			return strings.HasPrefix(change.Key, r.Rollovers[0].OldSKI)
		})
	},
	"P2 no route is marked invalid": func(r *record) {
		editEntries(&r.Samples, func(s *sample) {
			editEntries(&s.Peers, func(peer *peerStatus) { peer.Received.Invalid = 1 })
		})
	},
	"P5 every prefix has the modelled path and state": func(r *record) {
		r.Updates = slices.DeleteFunc(slices.Clone(r.Updates),
			func(u update) bool { return u.Observer.ASN == signedObserverASN && u.ASPath != nil && u.Hops == nil })
	},
}

// checkCorruptions shows that the checker can fail on the record of this round.
func checkCorruptions(t *testing.T, passing record) {
	// Sixteen stable prefixes suffice, and keep the repeated checking short.
	complete := passing.Topology
	passing.Topology = &topology{Routers: complete.Routers, Origins: map[netip.Prefix]uint32{}}
	for prefix, asn := range complete.Origins {
		if octets := prefix.Addr().AsSlice(); octets[1]%16 == 0 && octets[2] < 2 {
			passing.Topology.Origins[prefix] = asn
		}
	}
	passing.Updates = slices.DeleteFunc(slices.Clone(passing.Updates), func(u update) bool {
		return complete.Origins[u.Prefix] != passing.Topology.Origins[u.Prefix]
	})
	for name, corruptRecord := range corruptions {
		corrupted := passing
		corruptRecord(&corrupted)
		if result := checkRecord(corrupted)[name]; result == nil || result.violationCount == 0 {
			t.Errorf("check %q passed a corrupted record, expected a violation", name)
		}
	}
}

// corruptedCaseName is a fault case whose record has a quarantine and revocations.
const corruptedCaseName = "backup_predates_two_ca_keys_and_quarantine"

func backdateClaims(r *record) {
	editEntries(&r.Claims, func(c *claim) { c.Start = time.Time{} })
}

var caseCorruptions = map[string]func(*record){
	"P3 no cache serves a key that was reported as revoked": backdateClaims,
	"P4 no route is valid two cycles after a revocation":    backdateClaims,
	"a quarantined router gets no key":                      backdateClaims,
	"P2 no route is lost": func(r *record) {
		r.Updates = append(slices.Clone(r.Updates), update{Time: r.Intervals[0].End, Observer: observer{"d", signedObserverASN},
			Prefix: netip.MustParsePrefix("10.0.0.0/24")})
	},
}

func checkCaseCorruptions(t *testing.T, passing record) {
	for name, corruptRecord := range caseCorruptions {
		corrupted := passing
		corruptRecord(&corrupted)
		if tallies, _ := checkCase(corrupted); tallies[name] == nil || tallies[name].violationCount == 0 {
			t.Errorf("check %q passed a corrupted record, expected a violation", name)
		}
	}
}
