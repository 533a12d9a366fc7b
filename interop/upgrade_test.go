//go:build interop

package interop

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
)

// TestRollingUpgradeNeitherLeaksNorLosesARoute upgrades the two routers of one AS in turn. Each has
// a provider and a customer, and on its upgrade gets local preferences that rank the provider above the customer.
func TestRollingUpgradeNeitherLeaksNorLosesARoute(t *testing.T) {
	previousBinary := testutil.GetPreviousBinary(t)
	t.Parallel()
	w := newWorkspace(t)
	routers := []*host{w.addHost("first"), w.addHost("second")}
	routers[0].connectHost(routers[1], 9)
	settings := []string{originateSettings + formatPeer("second", "198.19.9.2", 64500), formatPeer("first", "198.19.9.1", 64500)}
	routerIDs, roles := []string{"10.0.0.1", "10.0.0.2"}, []string{"provider", "customer"}
	var neighbors []*host
	for index, digit := range []string{"1", "2", "3", "4"} {
		neighbor := routers[index/2].connectHost(w.addHost(roles[index%2]+digit), index+1)
		neighbor.startBIRDWith("10.9.0."+digit,
			formatBIRDOrigin("198.18."+digit+".0/24")+formatBIRDPeer("pathseal", 64501+index, "198.19."+digit+".1", 64500,
				"graceful restart on; debug { routes }; ipv4 { import all; export where source = RTS_STATIC; };"))
		settings[index/2] += formatPeer(neighbor.name, "198.19."+digit+".2", 64501+index, "role = '"+roles[index%2]+"'",
			"#import_policies = ['"+roles[index%2]+"']")
		neighbors = append(neighbors, neighbor)
	}
	checkNeighbors := func() {
		for _, router := range routers {
			waitForValue(w, "the synchronized peers and queued prefixes", [2]int{3, 0}, func() [2]int {
				var peers []api.Peer
				var counts [2]int
				router.runCommand(&peers, "peer list router")
				for _, peer := range peers {
					counts[0], counts[1] = counts[0]+min(peer.AdvertisedCount, 1), counts[1]+peer.QueuedCount
				}
				return counts
			})
		}
		for index, digits := range []string{"024", "0134", "024", "0123"} {
			var expected []string
			for _, digit := range digits {
				expected = append(expected, "198.18."+string(digit)+".0/24")
			}
			waitForValue(w, "the table of "+neighbors[index].name, expected, func() []string {
				return neighbors[index].listBIRDPrefixes("pathseal")
			})
		}
	}
	currentBinary := routers[0].binary
	for index, router := range routers {
		router.binary = previousBinary
		router.startRouter(routerIDs[index], settings[index])
	}
	checkNeighbors()
	for index, router := range routers {
		router.stopProcess()
		router.binary = currentBinary
		router.startRouter(routerIDs[index], strings.ReplaceAll(settings[index], "#", "")+
			"[[policy]]\nname = 'provider'\nrule = [{ set_local_pref = 500 }]\n"+
			"[[policy]]\nname = 'customer'\nrule = [{ set_local_pref = 50 }]\n")
		checkNeighbors()
	}
	// A route that was lost, or leaked for any time, has been removed.
	for _, neighbor := range neighbors {
		log := readFile(t, w.resolvePath(neighbor.name+".log"))
		assert.Contains(t, log, "> added")
		assert.NotContains(t, log, "> removed")
	}
}
