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
	binaryFlag    = flag.String("binary", "../bin/pathseal", "the binary to check")
	seedFlag      = flag.Uint64("seed", 0, "seed of the topologies and faults; 0 draws a new one")
	cycleFlag     = flag.Duration("cycle", 4*time.Second, "the labs' cycle")
	intervalsFlag = flag.String("intervals", strings.Join(intervalNames, ","), "the fault intervals, which run in random order")
	formatsFlag   = flag.String("formats", "packed,bgpsec,mixed,batch", "the signature formats of the random labs")
	initFlagsFlag = flag.String("init-flags", "", "further flags of 'lab init' for the random labs, such as --dial-cas")
)

func drawSeed(t *testing.T) uint64 {
	seed := cmp.Or(*seedFlag, uint64(rand.Uint32()))
	t.Logf("seed %d", seed)
	return seed
}

func parseFormats(t *testing.T, list string) []string {
	formats := strings.Split(list, ",")
	for _, format := range formats {
		if !slices.Contains([]string{formatPacked, formatBatch, formatBGPsec, formatMixed}, format) {
			t.Fatalf("the format is %q, expected packed, batch, bgpsec or mixed", format)
		}
	}
	return formats
}

// TestRound runs every interval on one random lab per signature format. Every second lab has push and standby CAs.
// It does not overlap with TestFaultCases, because these labs miss their deadlines on one core each.
func TestRound(t *testing.T) {
	seed := drawSeed(t)
	for stream, format := range parseFormats(t, *formatsFlag) {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			push := (seed+uint64(stream))%2 == 0
			t.Logf("push %t", push)
			l := &lab{test: t}
			r := recordRound(l, rand.New(rand.NewPCG(seed, uint64(stream))), format, push)
			tallies := checkRecord(r)
			t.Logf("%d routers, %d prefixes, %d rollover commands, %d updates, %d injections, %d requests for packed routes",
				len(r.Topology.Routers), len(r.Topology.Origins), len(r.Rollovers), len(r.Updates), len(r.Injections),
				l.requestCount.Load())
			if slices.Contains(strings.Split(*intervalsFlag, ","), "quorum_loss") && tallies[keyCommunityKnownIssue] == nil {
				t.Error("no UPDATE changed key communities: delete keyCommunityKnownIssue, and its line in knownissues/README.md")
			}
			reportViolations(t, tallies)
			logCounts(t, tallies)
			if format == formatBatch && tallies[ownTreeCheck] == nil {
				t.Error("no router has sent a tree of its own, although all have batch_signatures")
			}
			if !t.Failed() && *intervalsFlag == strings.Join(intervalNames, ",") {
				checkCorruptions(t, r)
			}
			l.removeLab()
		})
	}
}

func recordRound(l *lab, random *rand.Rand, format string, push bool) record {
	l.Cycle, l.Topology = *cycleFlag, generateTopology(random)
	l.Topology.assignFormats(format, random)
	ctx, cancel := context.WithCancel(context.Background())
	defer l.stopLab(cancel)
	l.createLab(ctx, *binaryFlag, fmt.Sprintf("--push=%t --standby-cas=%[1]t %s", push, *initFlagsFlag))
	l.requireSuccess(l.runCommand(nil, "lab up lab"))
	l.injectValidRoutes(l.Topology.listSigners(), l.readSigningKey(originRouter))
	converged := l.recordCheckpoint()
	for _, name := range shuffleCopy(random, strings.Split(*intervalsFlag, ",")) {
		if !slices.Contains(intervalNames, name) {
			l.test.Fatalf("-intervals has %q, expected one of %v", name, intervalNames)
		}
		converged = converged && l.runInterval(l.planInterval(name, random))
	}
	l.readRetirements()
	return l.copyRecord()
}

func reportViolations(t *testing.T, tallies map[string]*tally) {
	for name, result := range tallies {
		if name == keyCommunityKnownIssue {
			t.Logf("%d expected failures: %s", result.violationCount, name)
		} else if result.violationCount > 0 {
			t.Errorf("%d VIOLATIONS: %s\n%s", result.violationCount, name, strings.Join(result.examples, "\n"))
		}
	}
}

func logCounts(t *testing.T, tallies map[string]*tally) {
	for _, name := range slices.Sorted(maps.Keys(tallies)) {
		t.Logf("%8d checked: %s", tallies[name].checkedCount, name)
	}
}
