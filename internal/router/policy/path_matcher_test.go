package policy

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
)

func drawExpression(random *rand.Rand, depth int) string {
	atoms := []string{"1", "2", "12", "0", "_", "_", " ", "^", "$", ".", ".*", `\b`, `\B`, `\d+`, "[^1]", "[1-3]", "(?m:^)", "x"}
	if depth == 0 {
		return atoms[random.IntN(len(atoms))]
	}
	formats := []string{"%s%s", "%s%s", "%s%s", "(%s|%s)", "(%s)*%s", "%s(%s)+?", "(%s){2,3}%s"}
	return fmt.Sprintf(formats[random.IntN(len(formats))], drawExpression(random, depth-1), drawExpression(random, random.IntN(depth)))
}

func drawPath(random *rand.Rand) (asns []uint32) {
	for range random.IntN(6) {
		asns = append(asns, []uint32{random.Uint32N(4), random.Uint32N(23), random.Uint32()}[random.IntN(3)])
	}
	return asns
}

// compareWithRegexp matches pathCount paths on each of four goroutines.
func compareWithRegexp(t *testing.T, expressions []string, seed uint64, pathCount int) *pathAutomaton {
	var programs []*syntax.Prog
	var references []*regexp.Regexp
	for _, expression := range expressions {
		program, err := compilePathExpression(expression)
		require.NoError(t, err)
		programs = append(programs, program)
		references = append(references, regexp.MustCompile(strings.ReplaceAll(expression, "_", "(?:^| |$)")))
	}
	automaton := newPathAutomaton(programs)
	var group sync.WaitGroup
	for stream := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, stream))
			for range pathCount {
				asns := drawPath(random)
				text := strings.Trim(fmt.Sprint(asns), "[]")
				matched := automaton.matchPath(asns)
				for index, reference := range references {
					if reference.MatchString(text) != (matched>>index&1 != 0) {
						t.Errorf("%q on %q: the result is %d", expressions[index], text, matched>>index&1)
						return
					}
				}
			}
		})
	}
	group.Wait()
	return automaton
}

func TestAutomatonAgreesWithRegexp(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 9))
		var expressions []string
		for range maxRuleCount {
			expressions = append(expressions, drawExpression(random, 1+random.IntN(3)))
		}
		compareWithRegexp(t, expressions, seed, 30)
	}
}

func TestAutomatonOfExponentialSizeStaysBoundedAndCorrect(t *testing.T) {
	automaton := compareWithRegexp(t, []string{"[0-4].{24}$"}, 1, 5000)
	assert.LessOrEqual(t, len(automaton.states), maxStateCount)
}

func TestPathIsEvaluatedOnceForAllPeersAndBothDirections(t *testing.T) {
	library, err := NewLibrary(nil, []Config{
		{Name: "first", Rules: []RuleConfig{{ASPath: "_7$", Action: actionReject}}},
		{Name: "shared", Rules: []RuleConfig{{ASPath: "_64510$", Action: actionReject}}},
	})
	require.NoError(t, err)
	source := newTestSession(RoleCustomer)
	target := newTargetSession(RoleCustomer)
	source.Import.Chain, err = library.NewChain([]string{"shared"})
	require.NoError(t, err)
	target.Export.Chain, err = library.NewChain([]string{"first", "shared"})
	require.NoError(t, err)
	route := newTestRoute([]uint32{remoteASN, 64510})
	require.Equal(t, reasonFirstRule, source.getReason(route))

	// From now on, an evaluation would find no match.
	library.policies["shared"].paths.automaton = newPathAutomaton(nil)
	signed := &Attributes{Hops: []bgpsec.Hop{{ASN: remoteASN, PCount: 1}, {ASN: 64510, PCount: 1}}}
	_, exporter := target.Bind(target.Session)
	assert.Equal(t, Match{rules: 0b10}, exporter.Match(route))
	assert.Equal(t, Match{rules: 0b10}, exporter.Match(signed))
	assert.Equal(t, Match{}, exporter.Match(newTestRoute([]uint32{remoteASN, 1, 64510})))
}
