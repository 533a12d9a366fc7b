//go:build blackbox

package blackbox

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"
)

// applyRandomFaults crashes, pauses and partitions one of the named nodes at a time, until deadline.
// It calls between, unless that is nil, after each fault.
func (l *caseLab) applyRandomFaults(group *sync.WaitGroup, deadline time.Time, role string, names []string, between func(*rand.Rand)) {
	random := rand.New(rand.NewPCG(l.random.Uint64(), 0))
	l.startTask(group, func() {
		for time.Now().Before(deadline) {
			p := &plan{random: random}
			p.addRandomFault(2.5, role, selectRandom(random, names...))
			l.logStep("%s", p.faults[0])
			l.applyFault(p.faults[0])
			if between != nil {
				between(random)
			}
		}
	})
}

var replicaIndices = []string{"0", "1", "2", "3", "4"}

// runRequestsUnderFaults has the operators send requests for duration, while their CAs and one replica at a time fail.
// Each element of further is a role, followed by the names of its nodes that fail too.
func (l *caseLab) runRequestsUnderFaults(duration time.Duration, further ...[]string) {
	a, c, d := l.newMemberClient(asnA), l.newMemberClient(asnC), l.newMemberClient(asnD)
	finish := l.startRequests(a, c, d)
	var faults sync.WaitGroup
	deadline := time.Now().Add(duration)
	if l.findNodeIndex("ca:hosted") >= 0 {
		l.applyRandomFaults(&faults, deadline, "ca", []string{"hosted", "hosted-standby"}, func(random *rand.Rand) {
			// It fails at the active process.
			_ = l.runCommand(nil, "ca takeover --credentials lab/federation/operator --server %s", selectRandom(random, a.servers...))
		})
	} else {
		for _, client := range []*memberClient{a, c, d} {
			l.applyRandomFaults(&faults, deadline, "ca", []string{fmt.Sprint(client.asn), fmt.Sprint(client.asn, "-standby")},
				func(random *rand.Rand) { _ = client.runAt(selectRandom(random, client.servers...), nil, "ca takeover") })
		}
	}
	l.applyRandomFaults(&faults, deadline, "replica", replicaIndices, func(*rand.Rand) { l.sleepCycles(0.5) })
	for _, nodes := range further {
		l.applyRandomFaults(&faults, deadline, nodes[0], nodes[1:], nil)
	}
	faults.Wait()
	finish()
}

// startOwnCA follows "From a hosted CA to its own" for network a, up to the takeover.
func (l *caseLab) startOwnCA(address, hostingFlags string) (kill func(), recipient string) {
	var key struct{ Recipient string }
	l.requireSuccess(l.runCommand(&key, "ca backup-key backup.key"))
	l.requireCommand("federation export %s --recipient %s --output export", hostingFlags, key.Recipient)
	var replicas []string
	for _, n := range l.nodes {
		if n.Role == "repo" {
			replicas = append(replicas, "'"+n.APIAddress+"'")
		}
	}
	l.requireSuccess(os.Mkdir(l.directory+"/lab/own", 0o700))
	l.writeFile("own/ca.toml", fmt.Sprintf("asn = %d\ncycle = '%s'\napi_listen = '%s'\nrepository = [%s]\ndata_directory = 'data'\n"+
		"key_file = 'rpki-key.pem'\ncertificate_file = 'rpki-cert.pem'\n"+
		"tls = { ca_file = 'tls/ca.pem', cert_file = 'tls/cert.pem', key_file = 'tls/key.pem' }\n",
		asnA, l.Cycle, address, strings.Join(replicas, ", ")))
	l.requireCommand("ca restore export --config lab/own/ca.toml --identity backup.key")
	l.requireCommand("tls issue lab/own ca own --output lab/own/tls")
	command := l.buildCommand(l.ctx, "ca run --config lab/own/ca.toml")
	l.requireSuccess(command.Start())
	return func() {
		_ = command.Process.Kill() // Wait fails in either case.
		_ = command.Wait()
		l.writeFile("own/daemon.log", fmt.Sprint(command.Stderr))
	}, key.Recipient
}

// expectSuccess repeats a command that a fault of a replica may fail.
func (l *caseLab) expectSuccess(format string, values ...any) {
	l.logStep(format, values...)
	var err error
	holds := waitUntil(3*l.Cycle, func() bool {
		err = l.runCommand(nil, format, values...)
		return err == nil
	})
	l.recordOutcome("each step of a move succeeds", holds, "error %v", err)
}

// moveMemberOutAndBack moves network a to its own CA and back, and crashes each CA that it leaves.
func (l *caseLab) moveMemberOutAndBack() {
	a, ownAddress := l.newMemberClient(asnA), l.host+":16998"
	hostingFlags := fmt.Sprintf("lab/federation --asn %d --server %s", asnA, strings.Join(a.servers, ","))
	a.servers = append(a.servers, ownAddress)
	finish := l.startRequests(a, l.newMemberClient(asnC), l.newMemberClient(asnD))
	var faults sync.WaitGroup
	l.applyRandomFaults(&faults, time.Now().Add(l.convertCycles(10)), "replica", replicaIndices, func(*rand.Rand) { l.sleepCycles(0.5) })
	l.sleepCycles(2)
	kill, recipient := l.startOwnCA(ownAddress, hostingFlags)
	const takeover = "ca takeover --credentials lab/networks/as64500/operator --server %s"
	l.expectSuccess(takeover, ownAddress)
	l.applyFault("crash --node ca:hosted --duration 1")
	l.sleepCycles(1)
	l.expectSuccess("federation release %s", hostingFlags)
	l.sleepCycles(3)
	l.requireCommand("ca backup import --config lab/own/ca.toml --recipient %s", recipient)
	l.expectSuccess("federation host %s --backup import --identity backup.key", hostingFlags)
	l.sleepCycles(1)
	kill()
	l.sleepCycles(2)
	l.applyFault("crash --node ca:hosted-standby --disk wiped --duration 1")
	l.sleepCycles(1)
	faults.Wait()
	finish()
}

// recoverUnderRequests lets "repo recover" lose two cycles of acknowledged requests, which the running CAs must restore.
func (l *caseLab) recoverUnderRequests() {
	finish := l.startRequests(l.newMemberClient(asnA), l.newMemberClient(asnC), l.newMemberClient(asnD))
	l.sleepCycles(1)
	l.loseWrites(func() { l.sleepCycles(2) }, nil)
	l.waitForRepublication()
	l.restartCaches()
	finish()
}

// requestCases check the answers to operators' commands across takeovers, moves, a recovery and renewals.
var requestCases = []faultCase{
	{name: "requests_meet_takeovers", initFlags: "--standby-cas", run: func(l *caseLab) { l.runRequestsUnderFaults(l.convertCycles(15)) }},
	{name: "requests_meet_takeovers_of_hosted_cas", initFlags: "--standby-cas --hosted-cas --dial-cas", run: func(l *caseLab) {
		l.runRequestsUnderFaults(l.convertCycles(15))
	}},
	{name: "requests_meet_moves_of_a_hosted_member", initFlags: "--standby-cas --hosted-cas", run: (*caseLab).moveMemberOutAndBack},
	{name: "requests_meet_recovery_of_hosted_cas", initFlags: "--standby-cas --hosted-cas --dial-cas", run: (*caseLab).recoverUnderRequests},
	{name: "requests_outlast_certificates", initFlags: "--standby-cas --dial-cas " + shortLifetime, run: (*caseLab).outlastCertificates},
	{name: "requests_outlast_certificates_of_hosted_cas", initFlags: "--standby-cas --hosted-cas --dial-cas " + shortLifetime,
		run: (*caseLab).outlastCertificates},
}

const shortLifetime = "--certificate-lifetime 2m"

// outlastCertificates runs beyond the first certificates of all nodes and memberships. The trust anchor and the caches fail too.
func (l *caseLab) outlastCertificates() {
	a := l.newMemberClient(asnA)
	var token struct{ Token string }
	l.requireSuccess(a.runAtActive(&token, "token create operator renewing"))
	l.requireSuccess(l.runCommand(nil, "join %s --directory renewing", token.Token))
	l.startLoop(l.ctx, l.Cycle, func() { _ = a.listROAsAs("renewing") }) // A fault can fail it.
	l.runRequestsUnderFaults(3*time.Minute, []string{"ca", "ta"}, []string{"cache", "64500", "64502", "backup-0"})
	err := a.listROAsAs("renewing")
	l.recordOutcome("credentials in use outlast their first certificate", err == nil, "error %v", err)
	l.expectFreshViews()
}
