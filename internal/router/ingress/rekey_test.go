package ingress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

func TestCompactResignThatChangesOnlyAnSKIIsInvalid(t *testing.T) {
	for changedHop := range 2 {
		f := newFixture(t)
		prefix := makePrefix(0)
		getStates := func() (states rib.StateCounts) {
			f.table.Read(func(tx *rib.ReadTx) { states = tx.GetCounts(f.source).States })
			return states
		}
		path := signPath(prefix, 0, 0)
		f.announcePath(t, prefix, path, nil)
		require.Equal(t, rib.StateCounts{model.RouteValid: 1}, getStates())

		// The hop names another key of the view and keeps its signature. Later hops sign over that correctly.
		path.Hops[changedHop].SKI[0] = 1
		for hop := range changedHop {
			signHop(path, hop, prefix)
		}
		require.NoError(t, f.applyResigns(append([]byte{0}, encodeGroup(prefix, path, changedHop+1)...)))
		require.Equal(t, rib.StateCounts{model.RouteInvalid: 1}, getStates(), "changed hop %d", changedHop)
	}
}
