//go:build blackbox

package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"
)

// seam is a constructed ordering of faults and commands, at a caveat of the manual or between two
// recovery procedures. It runs on its own lab under churn, and may lose no route unless it claims so.
type seam struct {
	name      string
	initFlags string
	// caSettings is prepended to the configuration of every CA.
	caSettings string
	// hasCheckerNetworks adds the members whose keys sign injected routes.
	hasCheckerNetworks bool
	run                func(*seamLab)
}

// Networks of buildSeamTopology.
const asnA, asnB, asnC, asnD, asnLegacy = firstASN, firstASN + 1, firstASN + 2, firstASN + 3, firstASN + 4

// buildSeamTopology returns a tree, in which no lost route has an alternative: a, c and the legacy router l are
// customers of b, and d of c. With hasReflectors, a and c attach to two clients of the reflectors b and b2.
func buildSeamTopology(hasReflectors bool) *topology {
	t := newTopology()
	a, b, c := t.addRouter("a", asnA, true), t.addRouter("b", asnB, true), t.addRouter("c", asnC, true)
	providerOfA, providerOfC := b, b
	if hasReflectors {
		t.addRouter("b2", asnB, true)
		providerOfA, providerOfC = t.addRouter("b3", asnB, true), t.addRouter("b4", asnB, true)
	}
	t.addLink(providerOfA, a, false)
	t.addLink(providerOfC, c, false)
	t.addLink(c, t.addRouter("d", asnD, true), false)
	t.addLink(b, t.addRouter("l", asnLegacy, false), false)
	for asn, prefixCount := range map[uint32]int{asnA: 600, asnB: 20, asnC: 20, asnD: 40, asnLegacy: 20} {
		t.addPrefixes(asn, prefixCount)
	}
	return t
}

// seamLab is a lab that a seam's script drives.
type seamLab struct {
	lab
	ctx context.Context
	// undoFunctions holds the result of each startFaults.
	undoFunctions []func()
	probeCount    int
}

var authorityPathPattern = regexp.MustCompile(`\.\./\.\./networks/as\d+`)

func (l *seamLab) recordSeam(s seam, binary, format string, seed uint64) {
	if l.Topology = buildSeamTopology(strings.Contains(s.initFlags, "--route-reflectors")); s.hasCheckerNetworks {
		l.Topology.addCheckerNetworks()
	}
	l.Topology.assignFormats(format, rand.New(rand.NewPCG(seed, 0)))
	var cancel context.CancelFunc
	l.ctx, cancel = context.WithCancel(context.Background())
	defer l.stopLab(cancel)
	defer l.undoFaults()
	l.createLab(l.ctx, binary, s.initFlags)
	for _, n := range l.nodes {
		if n.Role != "ca" {
			continue
		}
		settings := s.caSettings + "\n" + string(l.readFile(n.ConfigFile))
		if strings.HasSuffix(n.ID, "-standby") { // On a second host, it has its own copy of the authority directory.
			l.copyFiles(filepath.Join(getNodeDirectory(n.ID), authorityPathPattern.FindString(settings)), getNodeDirectory(n.ID)+"/authority")
			settings = authorityPathPattern.ReplaceAllString(settings, "authority")
		}
		l.writeFile(n.ConfigFile, settings)
	}
	l.requireCommand("lab up lab")
	l.recordCheckpoint()
	start, random := time.Now(), rand.New(rand.NewPCG(1, 0))
	churnContext, stopChurn := context.WithCancel(l.ctx)
	defer stopChurn()
	var churn sync.WaitGroup
	churn.Go(func() { repeatUntilDone(churnContext, 4*pollInterval, func() { l.churnRoute(random) }) })
	l.delaysLinks.Store(true)
	s.run(l)
	l.undoFaults()
	stopChurn()
	churn.Wait()
	l.delaysLinks.Store(false)
	l.recordCheckpoint()
	appendEntry(&l.recorder, &l.Episodes, episode{span: span{start, time.Now()}, Name: s.name})
}

func getNodeDirectory(nodeID string) string { return "nodes/" + strings.Replace(nodeID, ":", "-", 1) }

func (l *seamLab) logStep(format string, values ...any) {
	l.test.Logf("%s %s", formatTime(time.Now()), fmt.Sprintf(format, values...))
}

func (l *seamLab) requireCommand(format string, values ...any) {
	l.logStep(format, values...)
	l.requireSuccess(l.runCommand(nil, format, values...))
}

func (l *seamLab) convertCycles(cycleCount float64) time.Duration {
	return time.Duration(cycleCount * float64(l.Cycle))
}

func (l *seamLab) sleepCycles(cycleCount float64) { time.Sleep(l.convertCycles(cycleCount)) }

// copyFiles replaces destination with a copy of source that keeps the file modes.
func (l *seamLab) copyFiles(source, destination string) {
	l.removeFiles(destination)
	command := exec.Command("cp", "-a", source, destination)
	command.Dir = filepath.Join(l.directory, "lab")
	l.requireSuccess(command.Run())
}

func (l *seamLab) removeFiles(names ...string) {
	for _, name := range names {
		l.requireSuccess(os.RemoveAll(filepath.Join(l.directory, "lab", name)))
	}
}

// startFaults runs "lab fault" with format for each target. The faults last until undo is called or the seam ends.
func (l *seamLab) startFaults(format string, targets ...string) (undo func()) {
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
func (l *seamLab) undoFaults() {
	var group sync.WaitGroup
	for _, undo := range l.undoFunctions {
		group.Go(undo)
	}
	group.Wait()
}

func (l *seamLab) crashNodes(nodeIDs ...string) (restart func()) {
	return l.startFaults("crash --node %s", nodeIDs...)
}

// cutOffRouters partitions routers from their caches. BGP and key delivery continue.
func (l *seamLab) cutOffRouters(names ...string) (heal func()) {
	return l.startFaults("partition --scope cache_router --isolated router:%s", names...)
}

// loseWrites runs write, and then recovers the repository from the only disk that lacks its effects.
// It calls duringOutage, unless that is nil, while no replica runs.
func (l *seamLab) loseWrites(write, duringOutage func()) {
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
	l.clients.Go(restartSurvivor)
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
