package scenarios

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

// runDryRun returns the result and its risks by code, and requires exit code 1 exactly if there are any.
func (l *testLab) runDryRun(router string, flags ...string) (result api.DryRun, risks map[string]api.Risk) {
	l.t.Helper()
	output := l.runCommand(append([]string{"rollover", "start", router, "--dry-run", "--json"}, flags...)...)
	require.NoError(l.t, json.Unmarshal([]byte(output.Stdout), &result), output.Stderr)
	require.Equal(l.t, min(len(result.Risks), 1), output.ExitCode)
	risks = map[string]api.Risk{}
	for _, risk := range result.Risks {
		risks[risk.Code] = risk
	}
	return result, risks
}

func TestDryRunCountsRoutesAndNamesRisksWithoutChangingAnything(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStarWithStrictRouter(t)
	before := getRolloverStatus(t, star.Inventory, "a")
	for _, flags := range [][]string{nil, {"--emergency"}} {
		result, risks := star.runDryRun("a", flags...)
		assert.Empty(t, risks)
		assert.Equal(t, before.ActiveSKI, result.OldSKI)
		assert.Equal(t, 2*starPrefixCount, result.DependentRouteCount, "the routes at b and c")
		assert.Zero(t, result.UncountedRouterCount)
		assert.Positive(t, result.EstimatedSeconds)
	}
	assert.Regexp(t, `dependent routes +200 at 2 routers`, star.runCommand("rollover", "start", "a", "--dry-run").Stdout)
	_, risks := star.runDryRun("a", "--emergency", "--quarantine")
	assert.Contains(t, risks, api.RiskNoDrain)

	heal := star.cutOffRouters("router:b")
	result, risks := star.runDryRun("a")
	assert.Equal(t, map[string]string{"b": api.CauseSilent}, mapCauses(risks[api.RiskCutOffRouters].Routers))
	assert.Equal(t, starPrefixCount, result.DependentRouteCount)
	assert.Equal(t, 1, result.UncountedRouterCount)
	assert.Greater(t, result.EstimatedSeconds, (2 * starCycle).Seconds())
	heal()

	heal = star.isolateExceptBGP("router:a")
	_, risks = star.runDryRun("a", "--emergency")
	assert.Contains(t, risks, api.RiskUnreachableSigner)
	heal()

	after := getRolloverStatus(t, star.Inventory, "a")
	assert.Nil(t, after.Current)
	assert.Equal(t, before.Last.ID, after.Last.ID)
	assert.Equal(t, before.StandbySKI, after.StandbySKI)
	star.waitForBest(api.BestCounts{Valid: starPrefixCount}, "b", "c")
}
