package scenarios

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/operator/compliance"
)

func TestScheduledRolloverDoesNotRetireTheKeyOfALostEmergency(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	p := startCAPair(t)
	leakedSKI := p.first.getRouterStatus("r4").ActiveSKI
	// No cache can read the new key, so the scheduled rollover is recorded and does not switch.
	reconnectCaches := p.first.blockConnections(func(connection inventory.Connection) bool { return connection.Kind == inventory.KindRRDP })
	require.NoError(t, p.first.Post(t.Context(), p.first.node, api.PathRollovers, api.RolloverRequest{Router: "r4", AllKeys: true}, nil))
	p.first.cutFromRepository()
	// The request goes to the first CA only, so it never moves.
	request := api.RolloverRequest{ID: "lost", Router: "r4", Emergency: true}
	go func() { _ = p.first.Post(t.Context(), p.first.node, api.PathRollovers, request, nil) }()
	testutil.WaitUntil(t, labTimeout, "the emergency has pre-empted the scheduled rollover", func() bool {
		last := p.first.getRouterStatus("r4").Last
		return last != nil && last.Phase == api.PhasePreempted
	})
	reconnectCaches()
	p.first.waitForAlarm(p.first.node, "revocation_unpublished")
	p.first.killNode(p.first.node)
	p.standby.takeOver()
	p.standby.waitForKeyState(leakedSKI, api.KeyRevoked)

	err := p.standby.Get(t.Context(), p.standby.node, api.PathRollovers+"/"+request.ID, nil)
	require.Equal(t, http.StatusNotFound, httpapi.GetStatus(err))
	var report compliance.Report
	p.first.runJSON(&report, "key", "report")
	require.Equal(t, ledger.CauseUnknown, findReportedKey(t, report, leakedSKI).Cause)
}

func TestSuccessorCarriesOutAQuarantineThatOnlyAnIsolatedCAAccepted(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	p := startCAPair(t)
	leakedSKI := p.first.getRouterStatus("r4").ActiveSKI
	p.first.blockConnections(func(connection inventory.Connection) bool { return connection.Source == p.first.node.ID })
	// The command knows only the first CA, so its request cannot move. That CA names the blocked proxies as its repository.
	servers := p.first.node.APIAddress + "," + p.first.FindNode("replica:0").APIAddress
	result := labtest.RunCommand(t, "rollover", "start", "r4", "--emergency", "--quarantine",
		"--server", servers, "--credentials", p.first.GetOperatorDirectory(64502))
	require.Equal(t, 1, result.ExitCode, result.Stdout)
	p.first.killNode(p.first.node)
	p.standby.takeOver()
	p.standby.waitForKeyState(leakedSKI, api.KeyRevoked)
	require.True(t, p.standby.getRouterStatus("r4").Quarantined)

	var report compliance.Report
	p.first.runJSON(&report, "key", "report")
	require.Equal(t, ledger.CauseEmergency, findReportedKey(t, report, leakedSKI).Cause)
}
