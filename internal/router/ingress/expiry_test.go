package ingress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

func TestPredecessorOutlastsItsTimeoutOnlyWhileKeysAreAdded(t *testing.T) {
	const timeout = 10 * time.Millisecond
	f := newFixture(t)
	prefix := makePrefix(0)
	f.pipeline.options.PredecessorTimeout = timeout
	hasExpired := func() (hasExpired bool) {
		f.table.Update(0, func(tx *rib.Tx) { hasExpired = tx.GetCounts(f.source).States[model.RouteValid] == 0 })
		return hasExpired
	}
	f.announcePath(t, prefix, signPath(prefix, 0, 0), nil)
	resumeExpiry := f.pipeline.SuspendPredecessorExpiry()
	f.announcePath(t, prefix, signPath(prefix, unknownKeyNumber, 0), []byte{0xe0, 200, 1, 0})
	require.Never(t, hasExpired, 20*timeout, timeout)
	resumeExpiry()
	require.Eventually(t, hasExpired, time.Minute, timeout)
}
