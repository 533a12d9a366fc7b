//go:build blackbox

package blackbox

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// isolateFromCAs points the CAs of a router at a closed port of the lab's host. BGP and RTR continue.
func (l *caseLab) isolateFromCAs(routerName string) (heal func()) {
	originals := map[node]string{}
	header := "[[router]]\nname = '" + routerName + "'\n"
	for _, n := range l.nodes {
		if settings := string(l.readFile(n.ConfigFile)); strings.Contains(settings, header) {
			originals[n] = settings
			l.writeFile(n.ConfigFile, strings.Replace(settings, header, header+"address = '"+l.host+":16999'\n# ", 1))
			l.requireCommand("config reload ca %s", n.Name)
		}
	}
	return func() {
		for n, settings := range originals {
			l.writeFile(n.ConfigFile, settings)
			l.requireCommand("config reload ca %s", n.Name)
		}
	}
}

// revokeMemberA revokes the network of router a, whose routes must then continue unsigned.
func (l *caseLab) revokeMemberA() {
	defer l.startClaim(claimLossPermitted, "a")()
	skis := l.listKeys("a", "active", "standby")
	l.requireCommand("federation revoke lab/federation --asn 64500")
	l.claimRevocations(skis...)
	time.Sleep(l.Cycle + deliveryAllowance)
}

var authorityFilesOfA = []string{"networks/as64500/rpki-key.pem", "networks/as64500/rpki-cert.pem", "networks/as64500/tls-authority.json",
	"nodes/ca-64500/data"}

// enrolMemberAAgain follows "Enrol again after a compromise".
func (l *caseLab) enrolMemberAAgain() {
	restart := l.crashNodes("ca:64500")
	l.removeFiles(authorityFilesOfA...)
	l.requireCommand("member request lab/networks/as64500 --asn 64500 --output request.json")
	l.requireCommand("federation certify lab/federation request.json --asn 64500 --prefix 10.0.0.0/12,2001:db8::/36 --output response.json")
	l.requireCommand("member install lab/networks/as64500 response.json")
	for identity, output := range map[string]string{
		"operator lab": "networks/as64500/operator", "ca ca-64500": "nodes/ca-64500/tls", "cache cache-64500": "nodes/cache-64500/tls",
		"router a": "nodes/router-a/tls",
	} {
		l.requireCommand("tls issue lab/networks/as64500 %s --output lab/%s", identity, output)
	}
	restart()
}

func (l *caseLab) expectNotDurable(arguments string) {
	var err error
	waitUntil(commandTimeout, func() bool { // A restarted CA may not be listening yet.
		err = l.runCommand(nil, "%s", arguments)
		return err == nil || !strings.HasSuffix(strings.TrimSpace(err.Error()), "connection refused")
	})
	l.recordOutcome("a request that is not durable fails", err != nil && strings.Contains(err.Error(), "not durable yet"), "error %v", err)
}

// replaceTLSRoot follows "Replace the TLS root". A lab records no enrolment requests, so it certifies in place of renewing.
func (l *caseLab) replaceTLSRoot() {
	l.requireCommand("federation replace-tls-root lab/federation")
	authorities := map[uint32]string{0: "lab/federation"}
	for _, r := range l.Topology.listSigners() {
		authorities[r.ASN] = fmt.Sprint("lab/networks/as", r.ASN)
		l.requireCommand("member request %s --asn %d --output request.json", authorities[r.ASN], r.ASN)
		l.requireCommand("federation certify lab/federation request.json --replace --asn %d "+
			"--prefix 10.%d.0.0/12,2001:db8:%x::/36 --output response.json",
			r.ASN, (r.ASN-firstASN)<<4, (r.ASN-firstASN)<<12)
		l.requireCommand("member install %s response.json", authorities[r.ASN])
		l.removeFiles("../request.json", "../response.json")
	}
	for _, n := range l.nodes {
		if authorities[n.ASN] != "" {
			l.requireCommand("tls issue %s %s %s --output lab/%s/tls", authorities[n.ASN], n.Role, n.Name, getNodeDirectory(n.ID))
		}
	}
	// The legacy network is no member and cannot renew, so the old root is not retired.
}

// authorityCases combine leases, backups, revocations of members and replacements of CA keys.
var authorityCases = []faultCase{
	{name: "accepted_emergency_outlives_both_ca_disks", initFlags: "--standby-cas", run: func(l *caseLab) {
		skis := l.listKeys("a", "active", "standby")
		endLoss := l.startClaim(claimLossPermitted, "a")
		restartStandby := l.crashNodes("ca:64500-standby")
		l.requireCommand("rollover start a --emergency --all-keys")
		l.crashNodes("ca:64500")
		l.removeFiles("nodes/ca-64500/data", "nodes/ca-64500-standby/data")
		restartStandby()
		time.Sleep(l.convertCycles(0.6+0.6) + deliveryAllowance) // The takeover and the emergency's deadline.
		l.claimRevocations(skis...)
		l.sleepCycles(1)
		endLoss()
		l.sleepCycles(2)
	}},
	{name: "quarantine_outlives_paused_ca_and_old_disks", initFlags: "--standby-cas", run: func(l *caseLab) {
		l.copyFiles("nodes/router-a/data", "old-disk")
		resume := l.startFaults("pause --node %s", "ca:64500")
		l.sleepCycles(1)
		release := l.quarantineRouter("a")
		l.crashNodes("ca:64500-standby")
		heal := l.startFaults("partition --scope repository --isolated %s", "ca:64500")
		restart := l.crashNodes("router:a")
		l.copyFiles("old-disk", "nodes/router-a/data") // The router forgets the newer lease.
		restart()
		resume()
		l.sleepCycles(2)
		heal()
		l.sleepCycles(3)
		release()
	}},
	{name: "backup_predates_two_ca_keys_and_quarantine", run: func(l *caseLab) {
		l.requireCommand("ca backup backup --config lab/nodes/ca-64500/config.toml")
		l.requireCommand("ca rollover 64500 --wait")
		l.requireCommand("ca rollover 64500 --wait")
		release := l.quarantineRouter("a")
		l.requireCommand("ca rollover 64500 --staging 1h")
		l.sleepCycles(1)
		restart := l.crashNodes("ca:64500")
		l.removeFiles(append(slices.Clone(authorityFilesOfA), "nodes/ca-64500/events.jsonl")...)
		l.requireCommand("ca restore backup --config lab/nodes/ca-64500/config.toml")
		restart()
		l.sleepCycles(3)
		release()
		l.requireCommand("ca rollover 64500 --staging 1s --wait")
		l.requireEmergency("a", "")
	}},
	{name: "anchor_backup_predates_new_keys_and_revocation", run: func(l *caseLab) {
		l.requireCommand("ca backup backup --config lab/nodes/ca-ta/config.toml")
		l.requireCommand("ca rollover 64501 --wait")
		l.revokeMemberA()
		l.requireCommand("ca rollover ta --wait")
		l.requireCommand("ca rollover ta --finish --wait")
		restart := l.crashNodes("ca:ta")
		l.removeFiles("federation/rpki-key.pem", "federation/rpki-cert.pem", "federation/tls-authority.json", "federation/ca.pem",
			"federation/members", "nodes/ca-ta/data")
		l.requireCommand("ca restore backup --config lab/nodes/ca-ta/config.toml")
		restart()
		l.sleepCycles(3)
		l.requireCommand("ca rollover 64501 --wait")
		l.enrolMemberAAgain()
	}},
	{name: "member_is_revoked_between_two_ca_keys", run: func(l *caseLab) {
		l.requireCommand("ca rollover 64500 --staging 8s")
		l.requireCommand("ca rollover ta --wait")
		l.sleepCycles(0.5)
		l.revokeMemberA()
		l.sleepCycles(3)
		l.probeReachability("d")
		l.enrolMemberAAgain()
		l.requireCommand("ca rollover ta --finish --wait")
	}},
	{name: "member_of_cut_off_router_is_revoked", run: func(l *caseLab) {
		heal := l.cutOffRouters("a")
		endLoss := l.startClaim(claimLossPermitted, "a")
		l.revokeMemberA()
		l.crashNodes("router:a")() // It signs with the revoked key until it reconnects or restarts.
		l.sleepCycles(2)
		l.probeReachability("d")
		endLoss()
		heal()
		l.enrolMemberAAgain()
	}},
	{name: "tls_root_is_replaced_during_anchor_key_rollover", run: func(l *caseLab) {
		l.requireCommand("ca rollover 64500 --staging 1h")
		l.requireCommand("ca rollover ta --wait")
		heal := l.cutOffRouters("b")
		l.replaceTLSRoot()
		restart := l.crashNodes("ca:ta", "ca:64500", "cache:64500")
		l.removeFiles("nodes/ca-ta/data", "nodes/ca-64500/data", "nodes/cache-64500/data")
		restart()
		heal()
		l.waitForListeners("ca:ta", "ca:64500")
		l.requireCommand("ca rollover ta --finish --wait")
		l.requireCommand("ca rollover 64500 --staging 1s --wait")
		l.rollPastView("a", "b")
	}},
	{name: "revoked_standby_key_returns_with_ca_disk", run: func(l *caseLab) {
		l.copyFiles("nodes/ca-64500/data", "old-disk")
		ski := l.listKeys("a", "standby")[0]
		l.requireCommand("key revoke %s", ski)
		l.claimRevocations(ski)
		l.cutOffRouters("a") // Its view keeps the revoked key, so it would sign with it.
		heal := l.startFaults("partition --scope repository --isolated %s", "ca:64500")
		restart := l.crashNodes("ca:64500")
		l.copyFiles("old-disk", "nodes/ca-64500/data")
		restart()
		l.expectNotDurable("rollover start a")
		heal()
		l.requireRollover("a", "--allow-fallback")
	}},
	{name: "quarantine_outlives_decommission_and_second_enrolment", run: func(l *caseLab) {
		release := l.quarantineRouter("a")
		original := string(l.readFile("nodes/ca-64500/config.toml"))
		l.requireCommand("ca decommission-router a --config lab/nodes/ca-64500/config.toml")
		l.requireCommand("config reload ca ca-64500")
		l.sleepCycles(1)
		l.requireCommand("federation revoke lab/federation --asn 64500")
		l.writeFile("nodes/ca-64500/config.toml", original)
		l.enrolMemberAAgain()
		l.sleepCycles(4)
		release()
	}},
	{name: "emergency_without_quorum_meets_takeover", initFlags: "--standby-cas", run: func(l *caseLab) {
		skis := l.listKeys("a", "active")
		restart := l.crashNodes("replica:0", "replica:1", "replica:2")
		l.expectNotDurable("rollover start a --emergency")
		l.crashNodes("ca:64500")
		restart()
		isRevoked := waitUntil(republicationTimeout, func() bool {
			return l.runCommand(nil, "key list a") == nil && slices.Contains(l.listKeys("a", "revoked"), skis[0])
		})
		l.recordOutcome("a standby revokes the key that the router has left", isRevoked, "key %s", skis[0])
		l.claimRevocations(skis...)
		l.sleepCycles(2.5)
	}},
	{name: "standby_and_caches_miss_every_key_replacement", initFlags: "--standby-cas --push=false", run: func(l *caseLab) {
		restartStandby := l.crashNodes("ca:64500-standby")
		heal := l.startFaults("partition --scope repository --isolated %s", "cache:64501,cache:backup-0,cache:backup-1")
		l.requireCommand("ca rollover ta --wait")
		l.requireCommand("ca rollover 64500 --wait")
		l.requireCommand("ca rollover ta --finish --wait")
		l.requireCommand("ca rollover 64500")
		l.crashNodes("ca:ta", "ca:64500")
		restartStandby()
		l.sleepCycles(1.5)
		l.requireEmergency("a", "")
		heal()
		l.sleepCycles(3)
	}},
}
