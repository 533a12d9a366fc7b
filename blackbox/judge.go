//go:build blackbox

package blackbox

import (
	"fmt"
	"net/netip"
	"time"
)

// deliveryAllowance is the time that an UPDATE or a timer may take on a loaded machine.
// Checks of a daemon's answers compare request and response times, and have no allowance.
const deliveryAllowance = 1500 * time.Millisecond

const maxExampleCount = 5

// tally is the result of one check.
type tally struct {
	checkedCount, violationCount int
	examples                     []string
}

// judge derives the repository's history from a record, and checks the rest of the record against it.
type judge struct {
	record
	tallies map[string]*tally
	// keys is indexed by SKI. keySets holds the result of joinKeys for each serial.
	keys    map[string]*routerKey
	keySets map[int]string
	// firstReadAt is, for each serial, the earliest time at which a read had returned it or a later one.
	firstReadAt        map[int]time.Time
	injected           map[netip.Prefix]injection
	verifiedSignatures [shardCount]map[string]bool
}

func newJudge(r record) *judge {
	j := &judge{
		record: r, tallies: map[string]*tally{}, keys: map[string]*routerKey{}, keySets: map[int]string{},
		firstReadAt: map[int]time.Time{}, injected: map[netip.Prefix]injection{},
	}
	for _, route := range r.Injections {
		j.injected[route.Prefix] = route
	}
	return j
}

// judgeRecord returns the tally of each check of a round.
func judgeRecord(r record) map[string]*tally {
	j := newJudge(r)
	j.checkReads()
	j.checkDocuments()
	j.checkTransfers()
	j.checkRollovers()
	j.verifyUpdates()
	j.checkSamples()
	j.checkUpdates()
	return j.tallies
}

func formatTime(instant time.Time) string { return instant.UTC().Format("15:04:05.000") }

// checkThat counts one check, and a violation unless holds is true.
func (j *judge) checkThat(name string, holds bool, instant time.Time, format string, values ...any) {
	if j.tallies[name] == nil {
		j.tallies[name] = &tally{}
	}
	t := j.tallies[name]
	if t.checkedCount++; holds {
		return
	}
	if t.violationCount++; len(t.examples) < maxExampleCount {
		t.examples = append(t.examples, fmt.Sprintf("%s (%s) ", formatTime(instant), j.findEpisode(instant).Name)+fmt.Sprintf(format, values...))
	}
}

func (r *record) findEpisode(instant time.Time) episode {
	for _, e := range r.Episodes {
		if e.contains(instant) {
			return e
		}
	}
	return episode{}
}

// isSuperseded reports whether a read had returned a later serial before instant.
func (j *judge) isSuperseded(serial int, instant time.Time) bool {
	readAt, found := j.firstReadAt[serial+1]
	return found && readAt.Before(instant)
}
