package scenarios

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

func TestScheduledSwitchWaitsForACutOffRouterUntilItHealsOrDies(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	t.Parallel()
	for _, name := range []string{"a", "b", "c"} {
		t.Run(name+" is cut off", func(t *testing.T) {
			star := startStar(t, false)
			star.watchRoutes("b", "l")
			heal := star.cutOffRouters("router:" + name)
			signingSKI := star.rollKey("a").NewSKI
			id := star.startRollover()
			assert.Contains(t, star.waitForAlarm(star.FindNode("ca:64500"), "gate_held").Text, ": "+name+" of AS")
			assert.Contains(t, star.runCommand("rollover", "status", "a").Stdout, "the switch waits for "+name+" of AS")
			assert.Equal(t, signingSKI, getRolloverStatus(t, star.Inventory, "a").ActiveSKI)
			for _, receiver := range []string{"b", "c"} {
				expected := api.BestCounts{Valid: starPrefixCount}
				if receiver == name {
					expected = api.BestCounts{Stale: starPrefixCount}
				}
				star.waitForBest(expected, receiver)
			}
			if name == "c" {
				star.crashNode("router:c")
			} else {
				heal()
			}
			result := star.waitForResult(id)
			assert.False(t, result.Overridden)
			assert.Equal(t, api.SwitchSigning, result.SwitchResult)
		})
	}
}
