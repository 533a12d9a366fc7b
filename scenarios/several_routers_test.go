package scenarios

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

func TestOneCommandRollsSeveralRoutersOrNoneAfterBadInput(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := startStarWithStrictRouter(t)
	before := getRolloverStatus(t, star.Inventory, "a")
	for _, arguments := range [][]string{{"a", "unknown"}, {"a", "b", "a"}, {"a", "b", "--dry-run"}} {
		assert.Equal(t, 2, star.runCommand(append([]string{"rollover", "start"}, arguments...)...).ExitCode, arguments)
	}
	after := getRolloverStatus(t, star.Inventory, "a")
	assert.Nil(t, after.Current)
	assert.Equal(t, before.Last.ID, after.Last.ID)

	output := star.runCommand("rollover", "start", "b", "a", "--wait", "--json")
	require.Zero(t, output.ExitCode, output.Stderr)
	var rollovers []api.Rollover
	require.NoError(t, json.Unmarshal([]byte(output.Stdout), &rollovers))
	require.Len(t, rollovers, 2)
	for index, router := range []string{"b", "a"} {
		assert.Equal(t, api.PhaseDone, rollovers[index].Phase)
		assert.Equal(t, rollovers[index].NewSKI, getRolloverStatus(t, star.Inventory, router).ActiveSKI)
	}
}
