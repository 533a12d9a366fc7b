package report

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNewLeaderTellsCutOffRouterFromDeadOne(t *testing.T) {
	f := newIslandFixture()
	f.now = f.now.Add(3 * testCycle)
	f.sendReport("a", "b")
	assert.Equal(t, "a b", f.listAwaited(), "only the session of a shows that b runs")
}

func TestSilentRoutersBehindAForeignPeerAreAwaited(t *testing.T) {
	for name, test := range map[string]struct {
		peersOfB, peersOfC []string
		expected           string
	}{
		"silent pair":                   {[]string{"c", "foreign"}, []string{"b"}, "a b c"},
		"session with a has ended":      {[]string{"a", "foreign"}, nil, "a b"},
		"behind a dead router":          {[]string{"a", "c"}, []string{"b", "foreign"}, "a b c"},
		"pair with reporting peer only": {[]string{"a", "c"}, []string{"b"}, "a"},
	} {
		f := newIslandFixture()
		f.sendReport("b", test.peersOfB...)
		f.sendReport("c", test.peersOfC...)
		f.now = f.now.Add(3 * testCycle)
		f.sendReport("a", "foreign")
		assert.Equal(t, test.expected, f.listAwaited(), name)
	}
}
