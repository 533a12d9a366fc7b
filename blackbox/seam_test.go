//go:build blackbox

package blackbox

import (
	"slices"
	"sync"
	"testing"
)

// TestSeams runs each constructed ordering on a lab of its own. The seed selects the signature format of each.
func TestSeams(t *testing.T) {
	var mutex sync.Mutex
	totals := map[string]*tally{}
	t.Cleanup(func() { logCounts(t, totals) })
	seed, formats := drawSeed(t), parseFormats(t)
	for index, s := range slices.Concat(recoverySeams, fallbackSeams, authoritySeams, lifetimeSeams) {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			l := &seamLab{lab: lab{test: t}}
			defer l.removeLab()
			l.Cycle = *cycleFlag
			format := formats[(seed+uint64(index))%uint64(len(formats))]
			t.Logf("format %s", format)
			l.recordSeam(s, *binaryFlag, format, seed)
			tallies, loss := judgeSeam(l.copyRecord())
			t.Logf("%s lost %d routes for %.0f router-prefix-seconds, each for at most %.2f s", s.name, loss.withdrawalCount, loss.total.Seconds(), loss.longest.Seconds())
			if reportViolations(t, tallies); !t.Failed() && s.name == corruptedSeamName {
				checkSeamCorruptions(t, l.copyRecord())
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
