package scenarios

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

func TestValidatorWithoutKeysRejectsWrongOriginsAndLeavesSignedRoutes(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for name, table := range map[string]string{"cache": "[[cache]]\ntransport = 'tcp'", "roa_source": "[[roa_source]]"} {
		t.Run(name, func(t *testing.T) {
			star := initStar(t, false)
			validator, err := rtrtest.StartCache(rtr.ServerOptions{})
			require.NoError(t, err)
			t.Cleanup(validator.Close)
			validator.SetData(nil, []roa.Payload{{Prefix: netip.MustParsePrefix("198.51.100.0/24"), MaxLength: 24, ASN: 64999}})
			star.editConfig("router:b", "[[peer]]", fmt.Sprintf("%s\naddress = %q\n\n[[peer]]", table, validator.Address))
			labtest.UpLab(t, star.Inventory)
			star.watchRoutes("b", "c", "l")

			heal := star.cutOffRouters("router:b")
			star.waitForRouter("b", "a view three cycles old", func(status api.RouterStatus) bool {
				return status.View.AgeSeconds > 3*starCycle.Seconds()
			})
			star.waitForBest(api.BestCounts{Stale: starPrefixCount}, "b")
			heal()

			labtest.RunJSON(t, nil, "route", "announce", "l", "198.51.100.0/24", "--lab", star.Directory)
			star.waitForRouter("b", "one invalid route", func(status api.RouterStatus) bool { return status.Routes.Received.Invalid == 1 })
			labtest.RunJSON(t, nil, "route", "withdraw", "l", "198.51.100.0/24", "--lab", star.Directory)
			star.checkRecovery()
		})
	}
}

func TestLongRestartTimeDoesNotKeepRevokedRoutesAtLegacyPeer(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := initStar(t, false)
	for _, id := range []string{"router:b", "router:l"} {
		star.editConfig(id, "restart_time = ", "restart_time = '1h' # ")
	}
	labtest.UpLab(t, star.Inventory)
	star.crashNode("router:b")
	star.rollKey("a", "--emergency")
	star.waitForBest(api.BestCounts{}, "c", "l")
}
