package egress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

func TestPausedSenderChangesNoDefaultRoute(t *testing.T) {
	sender := &Sender{pipeline: &Pipeline{}, workerCount: 1, defaults: defaultRoutes{isPending: true}}
	sender.export.Store(&policy.Export{})
	rib.NewTable().Update(0, func(tx *rib.Tx) {
		for _, isPaused := range []bool{true, false} {
			sender.pipeline.pausedSources = map[*rib.Source]bool{sender.source: isPaused}
			require.Equal(t, isPaused, sender.planWork(&tx.ReadTx, 0).defaultExport == nil)
		}
	})
}
