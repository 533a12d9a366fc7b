package policy

import (
	"hash/maphash"
	"regexp/syntax"
	"slices"
	"strings"
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
)

// pathMatcher evaluates the as_path and as_path_contains conditions of one policy's rules. All
// peers and both directions share it, so it evaluates a path once while pathResults has the result.
type pathMatcher struct {
	rules     []*rule
	automaton *pathAutomaton
	// expressionRules has the bits of the rules with as_path.
	expressionRules uint64
	// seed keeps the results of different matchers apart in pathResults.
	seed maphash.Seed
}

// pathResult is an entry of a lock-free cache. check is the hash of the path XOR rules, so an entry
// that two writers have mixed matches no path. The hash has 64 bits and a secret seed.
type pathResult struct{ check, rules atomic.Uint64 }

// pathResults is a set-associative cache of 16 MiB, of which only the pages in use are resident.
// A set fills one cache line. See journal/as-path-rules.md.
var pathResults [1 << 18][4]pathResult

// compilePathExpression compiles an RE2 expression in which "_" is a space or either end.
func compilePathExpression(expression string) (*syntax.Prog, error) {
	parsed, err := syntax.Parse(strings.ReplaceAll(expression, "_", "(?:^| |$)"), syntax.Perl)
	if err != nil {
		return nil, err
	}
	return syntax.Compile(parsed.Simplify())
}

// newPathMatcher returns nil if no rule has a condition for it.
func newPathMatcher(rules []*rule) *pathMatcher {
	if !slices.ContainsFunc(rules, func(r *rule) bool { return r.asPath != nil || r.asnRanges != nil }) {
		return nil
	}
	m := &pathMatcher{rules: rules, seed: maphash.MakeSeed()}
	programs := make([]*syntax.Prog, len(rules))
	for index, r := range rules {
		programs[index] = r.asPath
		if r.asPath != nil {
			m.expressionRules |= 1 << index
		}
	}
	m.automaton = newPathAutomaton(programs)
	return m
}

// findExcludedRules returns the bits of the rules with a condition that the route's path fails.
func (m *pathMatcher) findExcludedRules(route *Attributes) uint64 {
	path := route.ASPath
	if len(route.Hops) > 0 {
		path = bgpsec.AppendASPath(make([]byte, 0, 128), route.Hops)
	}
	hash := maphash.Bytes(m.seed, path)
	set := &pathResults[hash%uint64(len(pathResults))]
	replaced := &set[hash>>62]
	for index := range set {
		check := set[index].check.Load()
		rules := set[index].rules.Load()
		if check^rules == hash {
			return rules
		}
		if check == 0 {
			replaced = &set[index]
			break
		}
	}
	rules := m.evaluatePath(bgp.AppendASNs(make([]uint32, 0, 32), path))
	replaced.rules.Store(rules)
	replaced.check.Store(hash ^ rules)
	return rules
}

func (m *pathMatcher) evaluatePath(asns []uint32) (excluded uint64) {
	if m.expressionRules != 0 {
		excluded = m.expressionRules &^ m.automaton.matchPath(asns)
	}
	for index, r := range m.rules {
		if r.asnRanges != nil && !r.containsAnyASN(asns) {
			excluded |= 1 << index
		}
	}
	return excluded
}
