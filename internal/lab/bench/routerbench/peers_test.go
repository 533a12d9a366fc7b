package routerbench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
)

func TestPeersBenchmarkMeasuresEveryEvent(t *testing.T) {
	var result PeersResult
	labtest.RunJSON(t, &result, "bench", "peers", "--prefixes", "2001", "--peers", "12", "--customers", "3", "--seed", "1")
	require.Len(t, result.Events, 8)
	for _, measured := range result.Events {
		require.Positive(t, measured.MaxPauseMS, measured.Name)
		require.Positive(t, measured.RSSBytes, measured.Name)
	}
}
