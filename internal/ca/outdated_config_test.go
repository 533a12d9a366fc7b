package ca_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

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

func TestSuccessorKeepsAFreezeThatFollowsItsUnloadedEdit(t *testing.T) {
	f := startFixture(t, 1, nil)
	setFreeze := func(isFrozen bool) {
		f.memberSettings.Freeze = isFrozen
		require.NoError(t, f.reloadMember())
		f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its ledger entries follow that of the reload.
	}
	setFreeze(true)
	firstHost := f.member.copyStoppedDisk()
	f.member.replaceDisk("")
	f.member.startDaemon()
	f.waitUntilIdle()
	setFreeze(false)
	setFreeze(true)
	f.member.replaceDisk(firstHost)
	f.memberSettings.Freeze = false
	f.member.startDaemon()
	f.waitUntilIdle()
	require.True(t, queryMember[api.Freeze](f, api.PathFreeze).Frozen)
}

func TestCAWithoutTheMembersStateDoesNotDenyAFreeze(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.postRequest(api.PathFreeze, api.Freeze{Frozen: true}, nil))
	f.replica.stopDaemon()
	f.member.replaceDisk("")
	f.member.startDaemon()
	var err error
	f.waitUntil("the CA answers", func() bool {
		err = f.operator.Get(t.Context(), f.member.formatURL(api.PathFreeze), nil)
		return err == nil || httpapi.GetStatus(err) != 0
	})
	require.Equal(t, http.StatusServiceUnavailable, httpapi.GetStatus(err))
}
