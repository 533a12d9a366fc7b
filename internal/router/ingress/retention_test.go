package ingress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

func TestRetentionForADeferringStandardPeerEndsAtTheDeferralDeadline(t *testing.T) {
	f := newFixture(t)
	options := &f.pipeline.options
	options.RestartTime, options.IsRelayOnly = 10*time.Millisecond, func(*bgp.Session) bool { return false }
	f.announceRoutes(t, 1)
	require.Equal(t, 1, f.countRoutes(model.RouteValid))
	deferralDeadline := clock.Now() + 100*time.Millisecond
	f.runPaused(func() {
		f.table.Update(0, func(tx *rib.Tx) { tx.RetainRoutes(f.source) })
		f.session.Remote.Restarting = true
		f.retention = retention{deadline: clock.Now() + time.Hour, deferralDeadline: deferralDeadline, initialUpdateCount: f.GetUpdateCount()}
		f.setRetentionTimer(options.RestartTime)
	})
	require.Eventually(t, func() bool { return f.countRoutes(model.RouteValid) == 0 }, time.Minute, time.Millisecond)
	require.GreaterOrEqual(t, clock.Now(), deferralDeadline)
}
