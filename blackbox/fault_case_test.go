//go:build blackbox

package blackbox

import (
	"flag"
	"os"
	"slices"
	"sync"
	"testing"
)

var caseFormatsFlag = flag.String("case-formats", "packed,bgpsec", "the signature formats in which each fault case runs")

// TestFaultCases runs each constructed ordering in each format, on a lab of its own.
func TestFaultCases(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	totals := map[string]*tally{}
	t.Cleanup(func() { logCounts(t, totals) })
	seed := drawSeed(t)
	cases := slices.Concat(recoveryCases, fallbackCases, authorityCases, lifetimeCases,
		ledgerCases, originCases, retirementCases, formatCases, kernelCases, revocationCases, islandCases, requestCases)
	cases = append(cases, listRelayedCases(cases)...)
	for _, format := range parseFormats(t, *caseFormatsFlag) {
		for _, c := range cases {
			t.Run(format+"/"+c.name, func(t *testing.T) {
				t.Parallel()
				if c.needsNamespace && os.Getenv(namespaceVariable) == "" {
					runInNamespace(t, format)
					return
				}
				tallies := runCase(t, c, format, seed)
				mutex.Lock()
				defer mutex.Unlock()
				for name, result := range tallies {
					if totals[name] != nil {
						result.checkedCount += totals[name].checkedCount
					}
					totals[name] = result
				}
			})
		}
	}
}

func runCase(t *testing.T, c faultCase, format string, seed uint64) map[string]*tally {
	l := &caseLab{lab: lab{test: t}}
	if c.needsNamespace {
		l.runIP("link set lo up")
	}
	defer l.removeLab()
	l.Cycle = *cycleFlag
	l.recordCase(c, *binaryFlag, format, seed)
	tallies, loss := checkCase(l.copyRecord())
	t.Logf("%s/%s lost %d routes for %.0f router-prefix-seconds, each for at most %.2f s",
		format, c.name, loss.withdrawalCount, loss.total.Seconds(), loss.longest.Seconds())
	reportViolations(t, tallies)
	if !t.Failed() && c.name == corruptedCaseName {
		checkCaseCorruptions(t, l.copyRecord())
	}
	return tallies
}
