package ca_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// With 65 routers, the member record has one finished rollover of each.
func TestRepeatedRequestStartsNothingAtACAThatLacksItsRollover(t *testing.T) {
	f := startFixture(t, 65, nil)
	createRequest := func(id string) api.RolloverRequest {
		return api.RolloverRequest{ID: id, Router: "r1", Position: new(queryMember[api.LeaseStatus](f, api.PathLease).LedgerPosition)}
	}
	first := createRequest("first")
	f.runRollover(first, api.PhaseDone)
	withoutPosition := api.RolloverRequest{ID: "without position", Router: "r1"}
	f.runRollover(withoutPosition, api.PhaseDone)
	second := createRequest("second")
	f.runRollover(second, api.PhaseDone)
	f.runRollover(api.RolloverRequest{Router: "r2", Emergency: true}, api.PhaseDone) // Its record has the end of the second rollover.
	f.member.replaceDisk("")
	f.member.startDaemon()
	f.waitUntilIdle()
	signingSKI := f.fabric.getStatus("r1").SigningSKI

	for _, request := range []api.RolloverRequest{first, withoutPosition} {
		err := f.postRequest(api.PathRollovers, request, nil)
		require.Equal(t, http.StatusPreconditionFailed, httpapi.GetStatus(err), err)
	}
	require.Equal(t, signingSKI, f.runRollover(second, api.PhaseDone).NewSKI)
	f.waitUntilIdle()
	require.Equal(t, signingSKI, f.fabric.getStatus("r1").SigningSKI)

	// The CA has every rollover since that position, also when its event log is the only source.
	for _, id := range []string{"a", "b", "c", "d", "e", "f"} {
		second.ID = id
		require.Equal(t, id, f.runRollover(second, api.PhaseDone).ID)
	}
}
