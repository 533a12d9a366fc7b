package policy

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChainKnowsWhetherItMayRejectUnsignedRoutes(t *testing.T) {
	for rules, expected := range map[string]bool{
		`{path_state = "unsigned", action = "reject"}`:                                               true,
		`{path_state = "valid", action = "accept"}, {action = "reject"}`:                             true,
		`{path_state = "unsigned", set_local_pref = 1}, {min_as_path_length = 9, action = "reject"}`: false,
		`{min_as_path_length = 9, action = "reject"}, {path_state = "valid", action = "accept"}`:     false,
	} {
		chain := newTestChain(t, rules)
		assert.Equal(t, expected, chain.mayRejectUnsigned(), rules)
	}
}
