package control

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestBenchmarkMeasuresEveryPhaseWithHistory(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a lab")
	}
	var result Result
	labtest.RunJSON(t, &result, "bench", "control", "--scale", "0.02", "--seed", "1", "--history-years", "1", "--idle", "1s",
		"--rollovers", "1")
	require.True(t, result.Passed)
	assert.Equal(t, 72, result.RouterCount)
	assert.InEpsilon(t, 72*5*(365-49)/24.5, result.LedgerEntryCount, 0.05)
	for _, group := range Groups {
		assert.Positive(t, result.Footprints[group].RSSBytes, group)
		assert.Contains(t, result.AllKeys.Costs, group)
	}
	assert.Greater(t, result.Footprints[groupFederationCache].SocketCount, result.RouterCount, "every router has a session")
	assert.Positive(t, result.Scheduled.MedianSeconds)
	assert.Positive(t, result.Emergency.MedianSeconds)
	assert.Positive(t, result.Order.MedianSeconds)
	assert.Positive(t, result.Restarts.ReplicaRSSBytes)
	assert.Positive(t, result.Restarts.TermCount)
	assert.Positive(t, result.Restarts.MaxSocketCount)
}
