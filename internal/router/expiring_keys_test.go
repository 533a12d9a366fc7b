package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

func TestLongTimersWithdrawRetiredRoutesEarlyFromPeersThatHaveThemUnsigned(t *testing.T) {
	const cycle = 3 * time.Minute
	h := newHarness(t, cycle)
	h.config.HoldTime, h.config.RestartTime = new(config.Duration(cycle)), config.Duration(cycle/2)
	newKey := newTestKey(t, originASN)
	upstream, signed, standard := h.startRetirementFabric()
	upstream.announceRoutes(0, 3, h.originKey, h.upstreamKey)
	upstream.announceRoutes(3, 4, h.upstreamKey)
	standard.waitForRoutes(4, h.key)

	// The timers take 1.75 cycles, and the routes stay retired for another 1.25.
	h.retireOriginKey(time.Now().Add(-cycle/4), newKey)
	standard.waitForRoutes(1, h.key)
	assert.Equal(t, api.BestCounts{Valid: 1, Retired: 3}, h.getStatus().Routes.Best)

	upstream.announceRoutes(0, 2, newKey, h.upstreamKey)
	standard.waitForRoutes(3, h.key)
	signed.waitForRoutes(4, h.key)
	assert.Zero(t, readField(signed, &signed.withdrawalCount))
}

func TestAlternativeReplacesARetiredRouteThatIsWithheld(t *testing.T) {
	const cycle = 3 * time.Minute
	h := newHarness(t, cycle)
	h.config.HoldTime, h.config.RestartTime = new(config.Duration(cycle)), config.Duration(cycle/2)
	newKey := newTestKey(t, originASN)
	upstream, backup, standard := h.startRetirementFabric()
	upstream.announceRoutes(0, 3, h.originKey, h.upstreamKey)
	backup.announceUnsigned(0, 1)
	h.waitForReceived(api.ReceivedCounts{Valid: 3, Unsigned: 1})
	standard.waitForRoutes(3, h.key)

	h.retireOriginKey(time.Now().Add(-cycle/4), newKey)
	standard.waitForRoutes(1, nil)
	assert.Equal(t, 2, readField(standard, &standard.withdrawalCount))
	assert.Equal(t, []uint32{routerASN, signedASN}, standard.getRoute(0).asPath)

	backup.announceUnsigned(1, 2)
	standard.waitForRoutes(2, nil)
	backup.send(bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(0)}))
	standard.waitForRoutes(1, nil)
	assert.Equal(t, api.BestCounts{Retired: 3}, h.getStatus().Routes.Best)

	upstream.announceRoutes(0, 3, newKey, h.upstreamKey)
	standard.waitForRoutes(3, h.key)
}

func TestDefaultTimersWithdrawNoRetiredRouteEarly(t *testing.T) {
	cycle := model.Cycle(10 * time.Minute)
	assert.Zero(t, cycle.ComputeEarlyWithdrawal(cycle.DefaultHoldTime()+cycle.DefaultRestartTime()*3/2))
	assert.Equal(t, 90*time.Second, cycle.ComputeEarlyWithdrawal(3*time.Minute+cycle.DefaultRestartTime()*3/2))
}
