//go:build blackbox

package blackbox

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"
)

// faultCase is a constructed ordering of faults and commands, at a caveat of the manual or between two
// recovery procedures. It runs on its own lab under churn, and may lose no route unless it claims so.
type faultCase struct {
	name      string
	initFlags string
	// caSettings is prepended to the configuration of every CA.
	caSettings string
	// hasCheckerNetworks adds the members whose keys sign injected routes.
	hasCheckerNetworks bool
	// hasOnlyLegacyObservers leaves the island without a foreign peer.
	hasOnlyLegacyObservers bool
	// isCovered adds coveringPrefix to network b.
	isCovered bool
	// prefixCount replaces the 600 prefixes of network a, and cycleFactor multiplies the cycle, unless they are 0.
	prefixCount, cycleFactor int
	// needsNamespace runs the lab in a network namespace of its own.
	needsNamespace bool
	// configure, unless it is nil, edits the lab's files before its start.
	configure func(*caseLab)
	run       func(*caseLab)
}

// Networks of buildCaseTopology.
const asnA, asnB, asnC, asnD, asnLegacy = firstASN, firstASN + 1, firstASN + 2, firstASN + 3, firstASN + 4

// buildCaseTopology returns a tree, in which no lost route has an alternative: a, c and the legacy router l are
// customers of b, and d of c. With route reflectors, a and c attach to two clients of the reflectors b and b2.
func buildCaseTopology(script faultCase) *topology {
	t := newTopology()
	t.HasOnlyLegacyObservers = script.hasOnlyLegacyObservers
	a, b, c := t.addRouter("a", asnA, true), t.addRouter("b", asnB, true), t.addRouter("c", asnC, true)
	providerOfA, providerOfC := b, b
	if strings.Contains(script.initFlags, "--route-reflectors") {
		t.addRouter("b2", asnB, true)
		providerOfA, providerOfC = t.addRouter("b3", asnB, true), t.addRouter("b4", asnB, true)
	}
	t.addLink(providerOfA, a, false)
	t.addLink(providerOfC, c, false)
	t.addLink(c, t.addRouter("d", asnD, true), false)
	t.addLink(b, t.addRouter("l", asnLegacy, false), false)
	for asn, prefixCount := range map[uint32]int{asnA: cmp.Or(script.prefixCount, 600), asnB: 20, asnC: 20, asnD: 40, asnLegacy: 20} {
		t.addPrefixes(asn, prefixCount)
	}
	if script.isCovered {
		t.addPrefix(asnB, coveringPrefix)
	}
	if script.hasCheckerNetworks {
		t.addCheckerNetworks()
	}
	return t
}

// caseLab is a lab that a fault case's script drives.
type caseLab struct {
	lab
	ctx context.Context
	// random follows the seed, and belongs to the goroutine of the script.
	random *rand.Rand
	// undoFunctions holds the result of each startFaults.
	undoFunctions []func()
	probeCount    int
	// keepsRelay makes cutOffRouters block only the caches.
	keepsRelay bool
	// federationSKIs lists the keys that the federation has revoked.
	federationSKIs []string
	// unrecordedSKIs lists the keys of a revoked member whose entries "repo recover" has lost. No CA may restore those.
	unrecordedSKIs []string
}

var authorityPathPattern = regexp.MustCompile(`\.\./\.\./networks/as\d+`)

func (l *caseLab) recordCase(c faultCase, binary, format string, seed uint64) {
	l.Topology = buildCaseTopology(c)
	l.Cycle *= time.Duration(max(c.cycleFactor, 1))
	l.Topology.assignFormats(format, rand.New(rand.NewPCG(seed, 0)))
	l.random = rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(format+c.name)))))
	var cancel context.CancelFunc
	l.ctx, cancel = context.WithCancel(context.Background())
	defer l.stopLab(cancel)
	defer l.undoFaults()
	l.createLab(l.ctx, binary, c.initFlags)
	for _, n := range l.nodes {
		if n.Role != "ca" || n.HostedBy != "" {
			continue
		}
		settings := c.caSettings + "\n" + string(l.readFile(n.ConfigFile))
		if strings.HasSuffix(n.ID, "-standby") { // On a second host, it has its own copy of the authority directory.
			l.copyFiles(filepath.Join(getNodeDirectory(n.ID), authorityPathPattern.FindString(settings)),
				getNodeDirectory(n.ID)+"/authority")
			settings = authorityPathPattern.ReplaceAllString(settings, "authority")
		}
		l.writeFile(n.ConfigFile, settings)
	}
	if c.configure != nil {
		c.configure(l)
	}
	l.requireCommand("lab up lab")
	l.recordCheckpoint()
	start := time.Now()
	random := rand.New(rand.NewPCG(1, 0))
	churnContext, stopChurn := context.WithCancel(l.ctx)
	defer stopChurn()
	var churn sync.WaitGroup
	l.startTask(&churn, func() { repeatUntilDone(churnContext, 4*pollInterval, func() { l.churnRoute(random) }) })
	l.delaysLinks.Store(true)
	c.run(l)
	l.undoFaults()
	stopChurn()
	churn.Wait()
	l.delaysLinks.Store(false)
	l.recordCheckpoint()
	l.checkLedger()
	appendEntry(&l.recorder, &l.Intervals, faultInterval{span: span{start, time.Now()}, Name: c.name})
}

func getNodeDirectory(nodeID string) string { return "nodes/" + strings.Replace(nodeID, ":", "-", 1) }

func (l *caseLab) logStep(format string, values ...any) {
	l.test.Logf("%s %s", formatTime(time.Now()), fmt.Sprintf(format, values...))
}

func (l *caseLab) requireCommand(format string, values ...any) {
	l.logStep(format, values...)
	l.requireSuccess(l.runCommand(nil, format, values...))
}

func (l *caseLab) convertCycles(cycleCount float64) time.Duration {
	return time.Duration(cycleCount * float64(l.Cycle))
}

func (l *caseLab) sleepCycles(cycleCount float64) { time.Sleep(l.convertCycles(cycleCount)) }

// copyFiles replaces destination with a copy of source that keeps the file modes.
func (l *caseLab) copyFiles(source, destination string) {
	l.removeFiles(destination)
	command := exec.Command("cp", "-a", source, destination)
	command.Dir = filepath.Join(l.directory, "lab")
	l.requireSuccess(command.Run())
}

func (l *caseLab) removeFiles(names ...string) {
	for _, name := range names {
		l.requireSuccess(os.RemoveAll(filepath.Join(l.directory, "lab", name)))
	}
}

// startFaults runs "lab fault" with format for each target. The faults last until undo is called or the fault case ends.
func (l *caseLab) startFaults(format string, targets ...string) (undo func()) {
	var commands []*exec.Cmd
	undo = sync.OnceFunc(func() {
		l.logStep("undo "+format, targets)
		for _, command := range commands {
			_ = command.Process.Signal(os.Interrupt) // A fault that is not undone fails the convergence check.
		}
		for _, command := range commands {
			_ = command.Wait() // An interrupted command exits with 1.
		}
	})
	l.undoFunctions = append(l.undoFunctions, undo)
	l.logStep(format, targets)
	for _, target := range targets {
		logLength := len(l.readFile("faults.jsonl"))
		command := l.buildCommand(l.ctx, "lab fault lab --duration 10000 "+fmt.Sprintf(format, target))
		l.requireSuccess(command.Start())
		commands = append(commands, command)
		if !waitUntil(commandTimeout, func() bool { return len(l.readFile("faults.jsonl")) > logLength }) {
			l.test.Fatalf("%v recorded no fault", command.Args)
		}
		time.Sleep(pollInterval)
	}
	return undo
}

// undoFaults runs concurrently, because a restarted node may wait for another one.
func (l *caseLab) undoFaults() {
	var group sync.WaitGroup
	for _, undo := range l.undoFunctions {
		l.startTask(&group, undo)
	}
	group.Wait()
}

func (l *caseLab) crashNodes(nodeIDs ...string) (restart func()) {
	return l.startFaults("crash --node %s", nodeIDs...)
}

// cutOffRouters partitions routers from their caches and, unless keepsRelay is set, from the relay. BGP and key delivery continue.
func (l *caseLab) cutOffRouters(names ...string) (heal func()) {
	if l.keepsRelay {
		return l.startFaults("partition --scope cache_router --isolated router:%s", names...)
	}
	return l.startFaults("partition --scope view --isolated router:%s", names...)
}

// loseWrites runs write, and then recovers the repository from the only disk that lacks its effects.
// It calls duringOutage, unless that is nil, while no replica runs.
func (l *caseLab) loseWrites(write, duringOutage func()) {
	restartSurvivor := l.crashNodes("replica:4")
	write()
	lostIDs := []string{"replica:0", "replica:1", "replica:2", "replica:3"}
	restartOthers := l.crashNodes(lostIDs...)
	for _, id := range lostIDs {
		l.removeFiles(getNodeDirectory(id) + "/data")
	}
	if duringOutage != nil {
		duringOutage()
	}
	l.requireCommand("repo recover --config lab/nodes/replica-4/config.toml")
	start := time.Now()
	l.startTask(&l.clients, restartSurvivor)
	restartOthers()
	restartSurvivor()
	appendEntry(&l.recorder, &l.Claims, claim{span{start, time.Now().Add(republicationTimeout)}, claimWritesLost, ""})
}

// waitUntil reports whether isMet returned true within timeout.
func waitUntil(timeout time.Duration, isMet func() bool) bool {
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
