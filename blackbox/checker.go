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

// checker derives the repository's history from a record, and checks the rest of the record against it.
type checker struct {
	record
	tallies map[string]*tally
	// keys is indexed by SKI. keySets holds the published keys of each serial, indexed by the result of formatKey.
	keys    map[string]*routerKey
	keySets map[int]map[string]*routerKey
	// firstReadAt is, for each serial, the earliest time at which a read had returned it or a later one.
	firstReadAt map[int]time.Time
	// emergencyRequestedAt is, for each key that an emergency revoked, the start of the first such command.
	emergencyRequestedAt map[*routerKey]time.Time
	injected             map[netip.Prefix]injection
	verifiedSignatures   [shardCount]map[string]bool
}

func newChecker(r record) *checker {
	c := &checker{
		record: r, tallies: map[string]*tally{}, keys: map[string]*routerKey{}, keySets: map[int]map[string]*routerKey{},
		firstReadAt: map[int]time.Time{}, emergencyRequestedAt: map[*routerKey]time.Time{}, injected: map[netip.Prefix]injection{},
	}
	for _, route := range r.Injections {
		c.injected[route.Prefix] = route
	}
	return c
}

// checkRecord returns the tally of each check of a round.
func checkRecord(r record) map[string]*tally {
	c := newChecker(r)
	c.checkReads()
	c.checkDocuments()
	c.dateEmergencies()
	c.checkTransfers()
	c.checkRollovers()
	c.verifyUpdates()
	c.checkSamples()
	c.checkUpdates()
	c.checkOwnTrees()
	return c.tallies
}

func formatTime(instant time.Time) string { return instant.UTC().Format("15:04:05.000") }

// checkThat counts one check, and a violation unless holds is true.
func (c *checker) checkThat(name string, holds bool, instant time.Time, format string, values ...any) {
	if c.tallies[name] == nil {
		c.tallies[name] = &tally{}
	}
	t := c.tallies[name]
	t.checkedCount++
	if holds {
		return
	}
	t.violationCount++
	if len(t.examples) < maxExampleCount {
		t.examples = append(t.examples, fmt.Sprintf("%s (%s) ", formatTime(instant), c.findInterval(instant).Name)+fmt.Sprintf(format,
			values...))
	}
}

func (r *record) findInterval(instant time.Time) faultInterval {
	for _, e := range r.Intervals {
		if e.contains(instant) {
			return e
		}
	}
	return faultInterval{}
}

// isSuperseded reports whether a read had returned a later serial before instant.
func (c *checker) isSuperseded(serial int, instant time.Time) bool {
	readAt, found := c.firstReadAt[serial+1]
	return found && readAt.Before(instant)
}
