//go:build blackbox

package blackbox

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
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

// TestRound runs every episode on two random labs, one with push and one without.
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
			for _, name := range slices.Sorted(maps.Keys(tallies)) {
				result := tallies[name]
				if t.Logf("%8d checked: %s", result.checkedCount, name); result.violationCount > 0 {
					t.Errorf("%d VIOLATIONS: %s\n%s", result.violationCount, name, strings.Join(result.examples, "\n"))
				}
			}
			if !t.Failed() && *episodesFlag == strings.Join(episodeNames, ",") {
				checkCorruptions(t, r)
			}
			if !t.Failed() {
				l.requireSuccess(os.RemoveAll(l.directory))
				return
			}
			encoded, err := json.Marshal(r)
			l.requireSuccess(cmp.Or(err, os.WriteFile(filepath.Join(l.directory, "record.json"), encoded, 0o600)))
			t.Logf("the lab and record.json are in %s", l.directory)
		})
	}
}

func recordRound(l *lab, random *rand.Rand, push bool) record {
	var err error
	l.binary, err = filepath.Abs(*binaryFlag)
	l.requireSuccess(err)
	l.directory, err = os.MkdirTemp("", "pathseal-blackbox-")
	l.requireSuccess(err)
	l.Cycle, l.Topology = *cycleFlag, generateTopology(random)
	ctx, cancel := context.WithCancel(context.Background())
	defer func() {
		cancel()
		l.requireSuccess(l.runCommand(nil, "lab down lab"))
		l.clients.Wait()
	}()
	l.startLab(ctx, push)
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
