//go:build blackbox

package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

var intervalNames = []string{
	"minority_replicas", "quorum_loss", "lagging_caches", "ca_faults", "router_restart", "total_outage",
	"router_disks", "cut_off", "no_key_or_view", "emergencies", "mixed", "format_change",
}

// plan is what a fault interval does. Its faults run concurrently, and its rollovers repeat while they last.
type plan struct {
	faultInterval
	random *rand.Rand
	faults []string
	// emergencies maps a router's name to the flags of its emergency rollovers.
	emergencies map[string]string
	// signers is in random order. The first four get scheduled rollovers.
	signers []*router
}

// addFault adds a fault that starts within the first cycle and lasts between minCycles and maxCycles.
func (p *plan) addFault(minCycles, maxCycles float64, format string, values ...any) {
	p.faults = append(p.faults, fmt.Sprintf(format, values...)+
		fmt.Sprintf(" --at %.2f --duration %.2f", 0.1+0.9*p.random.Float64(), minCycles+(maxCycles-minCycles)*p.random.Float64()))
}

func (p *plan) addRandomFault(maxCycles float64, role string, name any) {
	p.addFault(0.05, maxCycles, selectRandom(p.random, "crash --node %s:%v", "crash --node %s:%v --disk wiped",
		"crash --node %s:%v --disk restored", "pause --node %s:%v", "partition --isolated %s:%v"), role, name)
}

func (l *lab) planInterval(name string, random *rand.Rand) *plan {
	signers := shuffleCopy(random, l.Topology.listSigners())
	replicas := random.Perm(5)
	p := &plan{faultInterval: faultInterval{Name: name}, random: random, signers: signers}
	first, second := signers[0], signers[1]
	addStaleness := func(asn uint32) {
		p.addFault(2, 3, "cache_staleness --caches %d,backup-0,backup-1 --max-age 1.5", asn)
	}
	switch name {
	case "minority_replicas":
		p.Lossless, p.Reachable = true, true
		p.addRandomFault(2.5, "replica", replicas[0])
		p.addFault(0.05, 2, "crash --node replica:%d --disk %s", replicas[1], selectRandom(random, "wiped", "restored"))
		p.addRandomFault(3, "cache", first.ASN)
	case "format_change":
		p.Lossless, p.Reachable = true, true
	case "quorum_loss":
		p.Lossless = true
		format := selectRandom(random, "crash --node replica:%d", "pause --node replica:%d", "partition --isolated replica:%d")
		for _, replica := range replicas[:3+random.IntN(3)] {
			p.addFault(3.5, 4, format, replica)
		}
	case "lagging_caches":
		p.Lossless = true
		addStaleness(selectRandom(random, signers...).ASN)
		p.addRandomFault(2, "replica", replicas[0])
		p.addFault(0.2, 0.5, "pause --node router:%s", selectRandom(random, signers...).Name)
	case "ca_faults":
		p.Lossless, p.Reachable = true, true
		p.addRandomFault(2, "ca", "ta")
		p.addRandomFault(1, "ca", originASN)
		hasFault := map[uint32]bool{}
		for _, signer := range signers[:4] {
			if !hasFault[signer.ASN] {
				p.addRandomFault(1, "ca", signer.ASN)
			}
			hasFault[signer.ASN] = true
		}
	case "router_restart":
		restarted := selectRandom(random, signers...)
		p.Lossless, p.RestartedRouter = true, restarted.Name
		// The router returns to its own cache only, which may be behind the view that it had.
		startCycle := 0.8 + random.Float64()
		for node, cycleCount := range map[string]float64{"router:" + restarted.Name: 0.02, "cache:backup-0": 0.3, "cache:backup-1": 0.3} {
			p.faults = append(p.faults, fmt.Sprintf("crash --node %s --at %.2f --duration %.2f", node, startCycle, cycleCount))
		}
		p.faults = append(p.faults, fmt.Sprintf("partition --isolated cache:%d --scope repository --duration %.2f", restarted.ASN,
			startCycle+0.2))
	case "total_outage":
		p.Lossless = true
		for _, n := range l.nodes {
			if n.Role != "router" {
				isLost := n.Role != "repo" || n.ID == fmt.Sprint("replica:", replicas[0]) || n.ID == fmt.Sprint("replica:", replicas[1])
				p.addFault(1, 1.5, "crash --node %s --disk %s", n.ID,
					map[bool]string{false: "intact", true: selectRandom(random, "intact", "wiped", "restored")}[isLost])
			}
		}
	case "no_key_or_view":
		p.faults = []string{
			"partition --scope view --duration 4.5 --isolated router:" + signers[5].Name,
			"crash --at 0.2 --duration 0.02 --node router:" + signers[5].Name,
		}
	case "router_disks":
		p.addFault(0.05, 2, "crash --node router:%s --disk restored", first.Name)
		p.addFault(0.05, 2, "crash --node router:%s --disk wiped", second.Name)
		p.addRandomFault(2, "ca", first.ASN)
	case "cut_off":
		p.addFault(3, 4, "partition --isolated router:%s --scope view", signers[4].Name)
		p.faults = append(p.faults, "partition --scope cache_router --duration 4 --isolated router:"+signers[3].Name)
		p.addFault(2, 4, selectRandom(random, "partition --isolated as:%d", "pause --node as:%d",
			"partition --isolated cache:%d,cache:backup-0,cache:backup-1 --scope repository"), second.ASN)
	case "emergencies":
		p.Reachable = true
		p.emergencies = map[string]string{first.Name: "", second.Name: "--all-keys", signers[4].Name: "--quarantine"}
	case "mixed":
		p.emergencies = map[string]string{first.Name: selectRandom(random, "", "--all-keys")}
		p.addRandomFault(3, "replica", replicas[0])
		p.addRandomFault(3, "replica", replicas[1])
		p.addRandomFault(2, "ca", first.ASN)
		p.addRandomFault(3, "router", selectRandom(random, first, second).Name)
		addStaleness(signers[2].ASN)
	}
	return p
}

// runInterval reports whether the lab converged afterwards.
func (l *lab) runInterval(p *plan) bool {
	p.Start = time.Now()
	l.test.Logf("%s %s: faults %q, emergencies %q", formatTime(p.Start), p.Name, p.faults, p.emergencies)
	ctx, cancel := context.WithCancel(context.Background())
	l.delaysLinks.Store(p.Name != "no_key_or_view") // That interval checks reachability at a fixed time.
	var faults, workload sync.WaitGroup
	l.startTask(&faults, func() { time.Sleep(2 * l.Cycle) })
	for _, arguments := range p.faults {
		l.startTask(&faults, func() { l.applyFault(arguments) })
	}
	if p.Name == "no_key_or_view" {
		l.startTask(&faults, func() {
			l.rollKey(p.signers[4].Name, "--emergency --quarantine")
			time.Sleep(max(deliveryAllowance, 4*l.Cycle-time.Since(p.Start)))
			appendEntry(&l.recorder, &l.Checkpoints, checkpoint{Time: time.Now(), DuringFault: true})
			l.rollKey(p.signers[4].Name, "")
		})
	}
	if p.Name == "format_change" {
		// Signers in a rollover and idle ones change. One keeps the other format for the remaining intervals of a mixed lab.
		for index, signer := range p.signers[2:6] {
			l.startTask(&faults, func() {
				changeCount := 2
				if index == 0 && l.Topology.Format == formatMixed {
					changeCount++
				}
				for range changeCount {
					time.Sleep(l.Cycle * time.Duration(index+2) / 5)
					l.toggleFormat(signer.Name)
				}
			})
		}
	}
	startWorkload := func(maxInterval time.Duration, step func()) {
		interval := pollInterval + time.Duration(p.random.Int64N(int64(maxInterval)))
		l.startTask(&workload, func() {
			time.Sleep(interval)
			repeatUntilDone(ctx, interval, step)
		})
	}
	for _, signer := range p.signers[:4] {
		startWorkload(l.Cycle/3, func() { l.rollKey(signer.Name, "") })
	}
	for _, signer := range p.signers {
		if flags, found := p.emergencies[signer.Name]; found {
			startWorkload(l.Cycle, func() {
				l.rollKey(signer.Name, "--emergency "+flags)
				if flags == "--quarantine" {
					l.rollKey(signer.Name, "")
				}
			})
		}
	}
	startWorkload(l.Cycle, func() {
		key := l.readSigningKey(originRouter)
		if l.rollKey(originRouter, "--emergency") {
			l.injectValidRoutes(p.signers[:1], key) // New routes under the revoked key.
			l.injectValidRoutes(p.signers, l.readSigningKey(originRouter))
		}
	})
	if p.random.IntN(2) == 0 || p.Name == "emergencies" { // An unknown key makes caches refresh, so some intervals have none.
		l.startTask(&workload, func() {
			for _, replaces := range []bool{false, true} {
				l.injectForgeries(p.signers[2:4], replaces)
			}
		})
	}
	churnRandom := rand.New(rand.NewPCG(p.random.Uint64(), 0))
	startWorkload(pollInterval, func() { l.churnRoute(churnRandom) })
	faults.Wait()
	cancel()
	workload.Wait()
	l.delaysLinks.Store(false)
	// A CA that lost its disk drains exposed keys, which the injected routes would block. The manual
	// has the operator repeat an unfinished emergency.
	if p.Name == "ca_faults" || p.Name == "total_outage" {
		for start := time.Now(); !l.rollKey(originRouter, "--emergency") && time.Since(start) < commandTimeout; {
			time.Sleep(pollInterval)
		}
	}
	converged := l.recordCheckpoint()
	p.End = time.Now()
	appendEntry(&l.recorder, &l.Intervals, p.faultInterval)
	return converged
}

// churnRoute announces a more-specific prefix at a random router, changes its prepending and withdraws it.
func (l *lab) churnRoute(random *rand.Rand) {
	r := selectRandom(random, l.Topology.Routers...)
	prefix := fmt.Sprintf("10.%d.0.%d/28", (r.ASN-firstASN)<<4, random.IntN(16)<<4)
	for prependCount := range 2 {
		_ = l.runCommand(nil, "route announce %s %s --prepend %d", r.Name, prefix, prependCount) // The router may be down.
	}
	for start := time.Now(); l.runCommand(nil, "route withdraw %s %s", r.Name, prefix) != nil && time.Since(start) < commandTimeout; {
		time.Sleep(pollInterval)
	}
}
