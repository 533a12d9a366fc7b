package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

func TestRouterRaisesNoViewAlarmDuringViewWait(t *testing.T) {
	h := newHarness(t, time.Second)
	h.startRouter()
	time.Sleep(5 * h.config.Cycle.Duration() / 10) // The monitor runs at each poll interval.
	for _, alarm := range getJSON[daemon.Health](h, daemon.HealthPath).Alarms {
		assert.NotContains(t, []string{"view_stale", "not_signing", "bgpsec_disabled"}, alarm.Code)
	}
}

func TestRouterRaisesViewAlarmsWhenViewWaitEnds(t *testing.T) {
	h := newHarness(t, time.Hour) // No poll interval ends during the test.
	h.config.ViewWait = config.Duration(100 * time.Millisecond)
	h.startRouter()
	for _, code := range []string{"view_stale", "not_signing", "bgpsec_disabled"} {
		h.waitForRoutingAlarm(code, true)
	}
}
