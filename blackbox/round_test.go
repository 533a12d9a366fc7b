//go:build blackbox

package blackbox

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	binaryFlag   = flag.String("binary", "../bin/pathseal", "the binary to check")
	seedFlag     = flag.Uint64("seed", 0, "seed of the topologies and faults; 0 draws a new one")
	cycleFlag    = flag.Duration("cycle", 4*time.Second, "the labs' cycle")
	episodesFlag = flag.String("episodes", strings.Join(episodeNames, ","), "the episodes, which run in random order")
)

// TestRound runs every episode on two random labs, one with push and standby CAs and one without.
func TestRound(t *testing.T) {
	seed := cmp.Or(*seedFlag, uint64(rand.Uint32()))
	for stream, push := range []bool{true, false} {
		t.Run(fmt.Sprintf("push=%t", push), func(t *testing.T) {
			t.Parallel()
			t.Logf("seed %d", seed)
			l := &lab{test: t}
			r := recordRound(l, rand.New(rand.NewPCG(seed, uint64(stream))), push)
			tallies := judgeRecord(r)
			t.Logf("%d routers, %d prefixes, %d rollover commands, %d updates, %d injections",
				len(r.Topology.Routers), len(r.Topology.Origins), len(r.Rollovers), len(r.Updates), len(r.Injections))
			reportViolations(t, tallies)
			logCounts(t, tallies)
			if !t.Failed() && *episodesFlag == strings.Join(episodeNames, ",") {
				checkCorruptions(t, r)
			}
			l.removeLab()
		})
	}
}

func recordRound(l *lab, random *rand.Rand, push bool) record {
	l.Cycle, l.Topology = *cycleFlag, generateTopology(random)
	ctx, cancel := context.WithCancel(context.Background())
	defer l.stopLab(cancel)
	l.createLab(ctx, *binaryFlag, fmt.Sprintf("--push=%t --standby-cas=%[1]t", push))
	l.requireSuccess(l.runCommand(nil, "lab up lab"))
	l.injectRoute(l.Topology.listSigners(), l.readSigningKey(originRouter), "", false)
	converged := l.recordCheckpoint()
	for _, name := range shuffleCopy(random, strings.Split(*episodesFlag, ",")) {
		if !slices.Contains(episodeNames, name) {
			l.test.Fatalf("-episodes has %q, expected one of %v", name, episodeNames)
		}
		converged = converged && l.runEpisode(l.planEpisode(name, random))
	}
	return l.copyRecord()
}

func reportViolations(t *testing.T, tallies map[string]*tally) {
	for name, result := range tallies {
		if result.violationCount > 0 {
			t.Errorf("%d VIOLATIONS: %s\n%s", result.violationCount, name, strings.Join(result.examples, "\n"))
		}
	}
}

func logCounts(t *testing.T, tallies map[string]*tally) {
	for _, name := range slices.Sorted(maps.Keys(tallies)) {
		t.Logf("%8d checked: %s", tallies[name].checkedCount, name)
	}
}
