package report

import (
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
)

// All connections of b are reset at once. It keeps running, and retains the routes of a.
func TestKnownIssueRouterWhoseConnectionsAreResetLeavesItsIsland(t *testing.T) {
	f := newIslandFixture()
	f.sendReport("a", "b")
	f.sendReport("b", "a")
	f.setCacheSession("b", "cache", true)
	f.sendReport("a", "b:retained")
	f.now = f.now.Add(2 * maxReportSkew)
	testutil.ExpectKnownIssue(t, strings.Contains(f.listAwaited(), "b"))
}
