//go:build interop

package interop

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/bgp"
)

var devicePattern = regexp.MustCompile(`dev (\w+)`)

// waitForDevices waits until the kernel's route to prefix has one hop through each of the sorted devices.
func (h *host) waitForDevices(prefix string, expected ...string) {
	h.t.Helper()
	family := map[bool]string{false: "-4", true: "-6"}[strings.Contains(prefix, ":")]
	waitForValue(h.workspace, "the devices of "+prefix, fmt.Sprint(expected), func() string {
		var devices []string
		for _, match := range devicePattern.FindAllStringSubmatch(h.readIP(family+" route show proto 201 "+prefix), -1) {
			devices = append(devices, match[1])
		}
		slices.Sort(devices)
		return fmt.Sprint(devices)
	})
}

func TestKernelRouteFollowsTheEqualRoutes(t *testing.T) {
	r := startBorderRouter(t, kernelSettings+"max_paths = 4\n")
	for prefix, format := range map[string]string{remotePrefix: "198.19.%d.2", remotePrefixIPv6: "2001:db8:ff:%d::2"} {
		r.primary.announceRoute(prefix, fmt.Sprintf(format, 1), bgp.Attributes{})
		r.internal.announceRoute(prefix, fmt.Sprintf(format, 4), bgp.Attributes{ASPath: encodePath(64509), HasLocalPref: true, LocalPref: 100})
		r.waitForDevices(prefix, "primary")
		r.backup.announceRoute(prefix, fmt.Sprintf(format, 2), bgp.Attributes{})
		r.waitForDevices(prefix, "backup", "primary")
		r.backup.announceRoute(prefix, fmt.Sprintf(format, 2), bgp.Attributes{ASPath: encodePath(64502, 64502)})
		r.waitForDevices(prefix, "primary")
		r.backup.announceRoute(prefix, fmt.Sprintf(format, 2), bgp.Attributes{})
		r.waitForDevices(prefix, "backup", "primary")
		r.customer.announceRoute(prefix, fmt.Sprintf(format, 3), bgp.Attributes{})
		r.waitForDevices(prefix, "customer")
		r.customer.withdrawRoute(prefix)
		r.waitForDevices(prefix, "backup", "primary")
	}

	// The comparison that repairs one route leaves the other as it is.
	writeCount := r.fetchKernelWriteCount()
	r.runIP("route replace " + remotePrefix + " via 198.19.1.2 proto 201 metric 2010")
	r.waitForDevices(remotePrefix, "backup", "primary")
	r.runIP("route delete " + remotePrefix)
	r.waitForDevices(remotePrefix, "backup", "primary")
	waitForValue(r.workspace, "the kernel write count", writeCount+2, r.fetchKernelWriteCount)

	r.backup.runIP("link set dev router down")
	r.waitForDevices(remotePrefix, "primary")
	r.waitForDevices(remotePrefixIPv6, "primary")
}

func TestTableMovesBetweenBackupGroupsAndMultipath(t *testing.T) {
	r := startBorderRouter(t, kernelSettings+"max_paths = 2\n")
	groups := generateTable(rand.New(rand.NewPCG(1, 0)), groupedRouteCount, drawUsualPrefix)
	r.loadTablesWithBackups()
	r.backup.sendMessages(encodeTable(groups, []uint32{64502}, "198.19.2.2", "2001:db8:ff:2::2"))
	r.waitForRouteCount("dev primary weight 1 ", groupedRouteCount)
	r.waitForIPCount("nexthop", "proto 201", 0)
	assert.NoError(t, r.primary.connection.Close())
	r.waitForRouteCount("dev primary", 0)
	r.checkGateways(groups, "198.19.2.2", "2001:db8:ff:2::2")
}

func TestMaxPathsLimitsTheRoutesOfBIRDProviders(t *testing.T) {
	t.Parallel()
	router, settings := newWorkspace(t).addHost("router"), kernelSettings+"max_paths = 2\n"
	var providers []*host
	for index, name := range []string{"first", "second", "third"} {
		provider, asn := router.connectHost(router.addHost(name), index+1), 64501+index
		provider.startBIRDWith(fmt.Sprint("10.0.0.", index+2), "protocol static { ipv4; route "+remotePrefix+" blackhole; }\n"+
			formatBIRDPeer("border", asn, fmt.Sprintf("198.19.%d.1", index+1), 64500, "ipv4 { import all; export all; };"))
		settings += formatPeer(name, fmt.Sprintf("198.19.%d.2", index+1), asn, `role = "provider"`)
		providers = append(providers, provider)
	}
	router.startRouter("10.0.0.1", settings)
	waitForValue(router.workspace, "the routes from third", 1, func() int { return router.fetchPeer("third").Received.Unsigned })
	router.waitForDevices(remotePrefix, "first", "second")
	providers[1].queryBIRD("disable border")
	router.waitForDevices(remotePrefix, "first", "third")
}
