//go:build blackbox

package blackbox

import (
	"os"
	"slices"
	"sync"
	"testing"
)

// TestFaultCases runs each constructed ordering on a lab of its own. The seed selects the signature format of each.
func TestFaultCases(t *testing.T) {
	var mutex sync.Mutex
	totals := map[string]*tally{}
	t.Cleanup(func() { logCounts(t, totals) })
	seed, formats := drawSeed(t), parseFormats(t)
	for index, c := range slices.Concat(recoveryCases, fallbackCases, authorityCases, lifetimeCases,
		ledgerCases, originCases, retirementCases, formatCases, kernelCases) {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			format := formats[(seed+uint64(index))%uint64(len(formats))]
			t.Logf("format %s", format)
			if c.needsNamespace && os.Getenv(namespaceVariable) == "" {
				runInNamespace(t, format)
				return
			}
			l := &caseLab{lab: lab{test: t}}
			if c.needsNamespace {
				l.runIP("link set lo up")
			}
			defer l.removeLab()
			l.Cycle = *cycleFlag
			l.recordCase(c, *binaryFlag, format, seed)
			tallies, loss := checkCase(l.copyRecord())
			t.Logf("%s lost %d routes for %.0f router-prefix-seconds, each for at most %.2f s", c.name, loss.withdrawalCount, loss.total.Seconds(), loss.longest.Seconds())
			if reportViolations(t, tallies); !t.Failed() && c.name == corruptedCaseName {
				checkCaseCorruptions(t, l.copyRecord())
			}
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
