//go:build blackbox

package blackbox

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
)

// The checker signs as originASN and senderASN, with the keys of two routers that have no links.
const (
	firstASN          = 64500
	originASN         = 64600
	senderASN         = 64601
	signedObserverASN = 65001
	legacyObserverASN = 65002
	packedObserverASN = 65003
	originRouter      = "origin"
	senderRouter      = "sender"
	networkCount      = 8
	// largestPrefixCount makes one network's routes span several of a router's batches. It is at most 4,096.
	largestPrefixCount = 1100
)

// Local preferences by the source of a route.
const (
	fromProvider = iota + 1
	fromPeer
	fromCustomer
	fromOwnNetwork
)

type router struct {
	Name    string
	ASN     uint32
	Signing bool
	// StartsPacked is the router's signature format before any formatChange.
	StartsPacked bool
	ID           netip.Addr
	// Neighbours maps the name of each eBGP peer to the local preference of its routes.
	Neighbours map[string]int
}

type topology struct {
	Routers []*router
	// Origins holds the stable prefixes, which no churn or injection touches.
	Origins map[netip.Prefix]uint32
	// Format is the argument of assignFormats.
	Format string
	// HasOnlyLegacyObservers gives each router one observer, signedObserverASN, which then does not offer BGPsec.
	// Any other observer is a foreign peer, so the gates of its island wait two cycles.
	HasOnlyLegacyObservers bool
	files                  map[string]string
}

func selectRandom[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func shuffleCopy[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func newTopology() *topology {
	return &topology{Origins: map[netip.Prefix]uint32{},
		files: map[string]string{"links.csv": "router_a,router_b\n", "routers.csv": "name,asn,signing\n"}}
}

func (t *topology) addRow(file, format string, values ...any) {
	t.files[file] += fmt.Sprintf(format+"\n", values...)
}

// addCheckerNetworks adds the two members whose keys sign injected routes.
func (t *topology) addCheckerNetworks() {
	t.addRow("routers.csv", "%s,%d,true\n%s,%d,true", originRouter, originASN, senderRouter, senderASN)
	t.addRow("pfx2as.txt", "10.200.0.0\t16\t%d\n10.200.0.0\t16\t%d", originASN, senderASN)
}

func (t *topology) addRouter(name string, asn uint32, signing bool) *router {
	r := &router{Name: name, ASN: asn, Signing: signing, Neighbours: map[string]int{}}
	t.Routers = append(t.Routers, r)
	t.addRow("routers.csv", "%s,%d,%t", name, asn, signing)
	return r
}

// addLink makes lower a customer of upper, or its peer.
func (t *topology) addLink(upper, lower *router, isPeering bool) {
	relationship := -1
	upper.Neighbours[lower.Name], lower.Neighbours[upper.Name] = fromCustomer, fromProvider
	if isPeering {
		relationship, upper.Neighbours[lower.Name], lower.Neighbours[upper.Name] = 0, fromPeer, fromPeer
	}
	t.addRow("as-rel.txt", "%d|%d|%d", upper.ASN, lower.ASN, relationship)
	t.addRow("links.csv", "%s,%s", upper.Name, lower.Name)
}

func (t *topology) addPrefixes(asn uint32, prefixCount int) {
	index := int(asn - firstASN)
	for number := range prefixCount {
		prefix := netip.MustParsePrefix(fmt.Sprintf("10.%d.%d.0/24", index<<4|number>>8, number&0xff))
		if number%5 == 4 {
			prefix = netip.MustParsePrefix(fmt.Sprintf("2001:db8:%x::/48", index<<12|number))
		}
		t.addPrefix(asn, prefix)
	}
}

func (t *topology) addPrefix(asn uint32, prefix netip.Prefix) {
	t.Origins[prefix] = asn
	t.addRow("pfx2as.txt", "%s\t%d\t%d", prefix.Addr(), prefix.Bits(), asn)
}

// generateTopology returns a provider hierarchy with peerings, one legacy network and one mixed network.
func generateTopology(random *rand.Rand) *topology {
	t := newTopology()
	t.addCheckerNetworks()
	order := random.Perm(networkCount - 1)
	legacyIndex := order[0] + 1
	mixedIndex := order[1] + 1
	largestIndex := random.IntN(networkCount)
	var networks [networkCount][]*router
	for index := range networks {
		asn := uint32(firstASN + index)
		for position := range 2 {
			if position == 0 || index == mixedIndex || random.IntN(3) == 0 {
				signing := index != legacyIndex && (index != mixedIndex || position == 0)
				networks[index] = append(networks[index], t.addRouter(fmt.Sprint("r", len(t.Routers)+1), asn, signing))
			}
		}
		for rank, distance := range random.Perm(min(index, 3)) {
			if rank > 0 && random.IntN(2) == 0 {
				continue
			}
			upper, lower := selectRandom(random, networks[index-1-distance]...), selectRandom(random, networks[index]...)
			t.addLink(upper, lower, rank > 0 && random.IntN(2) == 0)
		}
		prefixCount := 8 << random.IntN(5)
		if index == largestIndex {
			prefixCount = largestPrefixCount
		}
		t.addPrefixes(asn, prefixCount)
	}
	return t
}

func (t *topology) findRouter(name string) *router {
	return t.Routers[slices.IndexFunc(t.Routers, func(r *router) bool { return r.Name == name })]
}

func (t *topology) listSigners() []*router {
	return slices.DeleteFunc(slices.Clone(t.Routers), func(r *router) bool { return !r.Signing })
}

// hasSignedLink reports whether signing routers of the two networks have a session.
func (t *topology) hasSignedLink(asnA, asnB uint32) bool {
	for _, a := range t.Routers {
		for _, b := range t.Routers {
			if a.ASN == asnA && b.ASN == asnB && a.Signing && b.Signing && a.Neighbours[b.Name] != 0 {
				return true
			}
		}
	}
	return false
}

// modelRoute is a route in the model of the documented selection rules.
type modelRoute struct {
	preference, signed, external int
	senderID                     netip.Addr
	asPath                       []uint32
	// firstSigner names the router that added the origin's hop.
	firstSigner string
}

func compareRoutes(x, y modelRoute) int {
	return cmp.Or(x.preference-y.preference, x.signed-y.signed, len(y.asPath)-len(x.asPath), x.external-y.external,
		y.senderID.Compare(x.senderID), slices.Compare(x.asPath, y.asPath))
}

// computeBestRoutes returns, by router name, the converged route to the prefixes of network asn.
func (t *topology) computeBestRoutes(asn uint32) map[string]modelRoute {
	best := map[string]modelRoute{}
	for {
		previous := maps.Clone(best)
		for _, receiver := range t.Routers {
			candidates := []modelRoute{{}}
			if receiver.ASN == asn {
				candidates[0] = modelRoute{preference: fromOwnNetwork, signed: 1}
			}
			for _, sender := range t.Routers {
				route := best[sender.Name]
				preference := receiver.Neighbours[sender.Name]
				route.senderID = sender.ID
				if !sender.Signing || !receiver.Signing {
					route.signed = 0
				}
				if len(route.asPath) == 0 {
					route.firstSigner = sender.Name
				}
				switch {
				case sender == receiver || route.preference == 0 || slices.Contains(route.asPath, receiver.ASN):
				case sender.ASN == receiver.ASN && route.external == 1:
					route.external = 0
					candidates = append(candidates, route)
				case preference == fromProvider || preference != 0 && route.preference >= fromCustomer:
					route.preference, route.external, route.asPath = preference, 1, append([]uint32{sender.ASN}, route.asPath...)
					candidates = append(candidates, route)
				}
			}
			best[receiver.Name] = slices.MaxFunc(candidates, compareRoutes)
		}
		if maps.EqualFunc(previous, best, func(x, y modelRoute) bool {
			return compareRoutes(x, y) == 0 &&
				x.firstSigner == y.firstSigner
		}) {
			return best
		}
	}
}
