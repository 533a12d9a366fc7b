package ca_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestOnlyTheHostThatConfiguredAFreezeLiftsIt(t *testing.T) {
	f := startFixture(t, 1, nil)
	for _, isRestored := range []bool{false, true} {
		f.memberSettings.Freeze = true
		require.NoError(t, f.reloadMember())
		f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its ledger entries follow that of the freeze.
		f.member.stopDaemon()
		if isRestored {
			f.member.replaceDisk("")
		}
		f.memberSettings.Freeze = false
		f.member.startDaemon()
		f.waitUntilIdle()
		require.Equal(t, isRestored, queryMember[api.Freeze](f, api.PathFreeze).Frozen)
		f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone)
	}
	require.NoError(t, f.postRequest(api.PathFreeze, api.Freeze{}, nil))
	require.False(t, queryMember[api.Freeze](f, api.PathFreeze).Frozen)
}

func TestRouterKeepsItsASNFromATakeoverUntilAReload(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.installCertificate(f.changeResources(testPrefix, additionalASN))
	f.addRouterOfAdditionalASN()
	ski := f.fabric.getStatus("r2").SigningSKI
	f.member.replaceDisk("")
	f.memberSettings.Routers[1].ASN = 0
	f.member.startDaemon()
	f.waitUntilIdle()
	require.Equal(t, ski, f.fabric.getStatus("r2").SigningSKI)
	f.waitForAlarm("router_asn_differs")
	require.NoError(t, f.reloadMember())
	f.waitUntil("the key is replaced", func() bool { return !f.fabric.hasKey(ski) })
}

func TestKeyQueryIncludesTheNamedKeyOfARemovedRouter(t *testing.T) {
	f := startFixture(t, 2, nil)
	ski := f.fabric.getStatus("r2").SigningSKI
	f.memberSettings.Routers = f.memberSettings.Routers[:1]
	require.NoError(t, f.reloadMember())
	f.fabric.wipeRouter("r2")
	f.waitUntilIdle()
	f.waitUntil("the key is listed", func() bool {
		keys := queryMember[[]api.Key](f, api.PathKeys+"?include_ski="+ski.String())
		return slices.ContainsFunc(keys, func(key api.Key) bool { return key.SKI == ski })
	})
}
