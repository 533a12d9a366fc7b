//go:build interop

package interop

import "fmt"

func (w *workspace) startBIRD() {
	const n = birdNetwork
	routes := map[bool]string{}
	for _, prefix := range n.listPrefixes() {
		routes[prefix.Addr().Is4()] += fmt.Sprintf("route %s blackhole; ", prefix)
	}
	text := fmt.Sprintf(`log stderr all;
router id %s;
protocol device {}
protocol static { ipv4; %s}
protocol static { ipv6; %s}
`, n.getAddress(), routes[true], routes[false]) + formatBIRDForgery()
	for _, peer := range []network{n - 1, n + 1} {
		text += fmt.Sprintf(`protocol bgp {
	local %s port %s as %d;
	neighbor %s port %[2]s as %[5]d;
	strict bind; multihop; connect delay time 1; connect retry time 1;
	ipv4 { import all; export all; };
	ipv6 { import all; export all; next hop address %s; };
}
`, n.getAddress(), bgpPort, n.getASN(), peer.getAddress(), peer.getASN(), n.getIPv6NextHop())
	}
	w.startDaemon("bird", programBIRD, "-f", "-c", w.writeFile("bird.conf", text), "-s", w.resolvePath("bird.ctl"))
}

func (w *workspace) startFRR() {
	const n = frrNetwork
	text := fmt.Sprintf(`route-map NEXT_HOP permit 1
 set ip next-hop %s
 set ipv6 next-hop global %s
router bgp %d
 bgp router-id %[1]s
 bgp log-neighbor-changes
 no bgp ebgp-requires-policy
 no bgp network import-check
`, n.getAddress(), n.getIPv6NextHop(), n.getASN())
	statements := map[bool]string{}
	for _, peer := range []network{n - 1, n + 1} {
		for _, setting := range []string{fmt.Sprint("remote-as ", peer.getASN()), "port " + bgpPort,
			"update-source " + n.getAddress(), "ebgp-multihop", "timers connect 1"} {
			text += fmt.Sprintf(" neighbor %s %s\n", peer.getAddress(), setting)
		}
		for _, isIPv4 := range []bool{true, false} {
			statements[isIPv4] += fmt.Sprintf("  neighbor %s activate\n  neighbor %[1]s route-map NEXT_HOP out\n", peer.getAddress())
		}
	}
	for _, prefix := range n.listPrefixes() {
		statements[prefix.Addr().Is4()] += fmt.Sprintf("  network %s\n", prefix)
	}
	text += fmt.Sprintf(" address-family ipv4 unicast\n%s exit-address-family\n address-family ipv6 unicast\n%s exit-address-family\n",
		statements[true], statements[false])
	w.startFRRWith(n.getAddress(), text)
}

func (w *workspace) startFRRWith(address, text string) {
	w.writeFile("frr/vtysh.conf", "")
	w.startDaemon("frr", programFRR, "--config_file", w.writeFile("frr/bgpd.conf", text), "--no_zebra", "--skip_runas",
		"--listenon", address, "--bgp_port", bgpPort, "--vty_port", "0", "--vty_socket", w.resolvePath("frr"),
		"--socket", w.resolvePath("frr/zserv.api"), "--pid_file", w.resolvePath("frr/bgpd.pid"), "--log", "stdout")
}
