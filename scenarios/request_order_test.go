package scenarios

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/operator/compliance"
)

// caPair is the active CA of AS64502 and its standby.
type caPair struct{ first, standby publishingMember }

func startCAPair(t *testing.T) caPair {
	first := startPublishingMember(t, "--standby-cas")
	return caPair{first, publishingMember{first.testLab, first.FindNode("ca:64502-standby")}}
}

// runAtBoth runs a command of the member's operator, who lists both CAs.
func (p caPair) runAtBoth(arguments ...string) labtest.Result {
	servers := p.first.node.APIAddress + "," + p.standby.node.APIAddress
	return labtest.RunCommand(p.first.t,
		append(arguments, "--json", "--server", servers, "--credentials", p.first.GetOperatorDirectory(64502))...)
}

// startAtBoth is runAtBoth in the background. It returns once the first CA has a rollover in progress.
func (p caPair) startAtBoth(arguments ...string) <-chan labtest.Result {
	result := make(chan labtest.Result, 1)
	go func() { result <- p.runAtBoth(arguments...) }()
	testutil.WaitUntil(p.first.t, labTimeout, "the first CA has the request", func() bool {
		return p.first.getRouterStatus("r4").Current != nil
	})
	return result
}

func (m publishingMember) cutFromRepository() (heal func()) {
	return m.blockConnections(func(connection inventory.Connection) bool {
		return connection.Source == m.node.ID && connection.Kind == inventory.KindPublication
	})
}

func (m publishingMember) takeOver() {
	testutil.WaitForSuccess(m.t, labTimeout, func() error { return m.Post(m.t.Context(), m.node, api.PathLease, nil, nil) })
	testutil.WaitForSuccess(m.t, labTimeout, m.checkActive)
}

// getRouterStatus returns the zero status if the CA does not answer or does not list the router.
func (m publishingMember) getRouterStatus(name string) api.RolloverStatus {
	var statuses []api.RolloverStatus
	_ = m.Get(m.t.Context(), m.node, api.PathRollovers, &statuses)
	if index := slices.IndexFunc(statuses, func(status api.RolloverStatus) bool { return status.Router == name }); index >= 0 {
		return statuses[index]
	}
	return api.RolloverStatus{}
}

func TestOnlyARequestMadeAfterAQuarantineLiftsIt(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	p := startCAPair(t)
	p.first.cutFromRepository()
	earlier := p.startAtBoth("rollover", "start", "r4")
	require.NoError(t, p.first.supervisor.PauseNodes(t.Context(), p.first.node))
	quarantine := p.runAtBoth("rollover", "start", "r4", "--emergency", "--quarantine", "--wait")
	require.Zero(t, quarantine.ExitCode, quarantine.Stderr)

	// The broken connection makes the earlier command repeat its request at the standby.
	p.first.killNode(p.first.node)
	result := testutil.ReceiveValue(t, labTimeout, earlier)
	require.Equal(t, 1, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stderr, "after this request was made")
	require.True(t, p.standby.getRouterStatus("r4").Quarantined)

	later := p.runAtBoth("rollover", "start", "r4", "--wait")
	require.Zero(t, later.ExitCode, later.Stderr)
	require.NotZero(t, p.standby.getRouterStatus("r4").ActiveSKI)
}

func TestEmergencyAtACutOffCAMovesToItsSuccessor(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	t.Parallel()
	for name, reachesRouter := range map[string]bool{"after the switch": true, "before the switch": false} {
		t.Run(name, func(t *testing.T) { checkEmergencyAtACutOffCA(t, reachesRouter) })
	}
}

func checkEmergencyAtACutOffCA(t *testing.T, reachesRouter bool) {
	p := startCAPair(t)
	leakedSKI := p.first.getRouterStatus("r4").ActiveSKI
	p.first.blockConnections(func(connection inventory.Connection) bool {
		return connection.Source == p.first.node.ID && (connection.Kind == inventory.KindPublication || !reachesRouter)
	})
	results := p.startAtBoth("rollover", "start", "r4", "--emergency", "--wait")
	requestedBy := time.Now()
	result := testutil.ReceiveValue(t, labTimeout, results)
	require.Zero(t, result.ExitCode, result.Stderr)
	var emergency api.Rollover
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &emergency))
	require.Equal(t, api.PhaseDone, emergency.Phase)
	require.NotZero(t, emergency.RevocationAcknowledgedAt)
	p.standby.waitForKeyState(leakedSKI, api.KeyRevoked)
	// After a switch, the successor may have drained and revoked the leaked key before the request has moved.
	if !reachesRouter {
		require.Equal(t, leakedSKI, emergency.OldSKI)
	}

	var report compliance.Report
	p.first.runJSON(&report, "key", "report")
	require.Len(t, report.Emergencies, 1)
	require.True(t, report.Emergencies[0].StartedAt.Before(requestedBy), "the hour starts at the first request")
	require.Equal(t, leakedSKI, report.Emergencies[0].SKI)
	for _, ski := range []model.SKI{leakedSKI, emergency.OldSKI} {
		revoked := findReportedKey(t, report, ski)
		require.Equal(t, ledger.CauseEmergency, revoked.Cause)
		require.Contains(t, revoked.Actor, "/operator/")
	}
}

func findReportedKey(t *testing.T, report compliance.Report, ski model.SKI) compliance.Entry {
	index := slices.IndexFunc(report.Keys, func(key compliance.Entry) bool { return key.SKI == ski })
	require.GreaterOrEqual(t, index, 0, "the report lacks key %s", ski)
	return report.Keys[index]
}

func TestKeyThatALostEmergencyReplacedIsNotRetired(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	p := startCAPair(t)
	leakedSKI := p.first.getRouterStatus("r4").ActiveSKI
	p.first.cutFromRepository()
	// The request goes to the first CA only, so it never moves.
	request := api.RolloverRequest{Router: "r4", Emergency: true}
	go func() { _ = p.first.Post(t.Context(), p.first.node, api.PathRollovers, request, nil) }()
	testutil.WaitUntil(t, labTimeout, "the first CA has switched the router", func() bool {
		current := p.first.getRouterStatus("r4").Current
		return current != nil && !current.SigningSwitchedAt.IsZero()
	})
	p.first.killNode(p.first.node)
	p.standby.takeOver()
	p.standby.waitForKeyState(leakedSKI, api.KeyRevoked)

	var report compliance.Report
	p.first.runJSON(&report, "key", "report")
	require.Equal(t, ledger.CauseUnknown, findReportedKey(t, report, leakedSKI).Cause)
}

func TestHourOfARequestIncludesItsWaitForTheStandby(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	t.Parallel()
	for name, formatArguments := range map[string]func(model.SKI) []string{
		"emergency":  func(model.SKI) []string { return []string{"rollover", "start", "r4", "--emergency", "--wait"} },
		"revocation": func(ski model.SKI) []string { return []string{"key", "revoke", ski.String()} },
	} {
		t.Run(name, func(t *testing.T) {
			p := startCAPair(t)
			arguments := formatArguments(p.first.getRouterStatus("r4").ActiveSKI)
			heal := p.standby.cutFromRepository()
			p.first.killNode(p.first.node)
			results := make(chan labtest.Result, 1)
			go func() { results <- p.runAtBoth(arguments...) }()
			time.Sleep(3 * time.Second)
			healedAt := time.Now()
			heal()
			result := testutil.ReceiveValue(t, labTimeout, results)
			require.Zero(t, result.ExitCode, result.Stderr)
			var report compliance.Report
			p.first.runJSON(&report, "key", "report")
			require.Len(t, report.Emergencies, 1)
			require.True(t, report.Emergencies[0].StartedAt.Before(healedAt), "%+v", report.Emergencies[0])
		})
	}
}

func TestEarlierRequestDoesNotEndALaterFreeze(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	var before api.LeaseStatus
	require.NoError(t, m.Get(t.Context(), m.node, api.PathLease, &before))
	require.NoError(t, m.Post(t.Context(), m.node, api.PathFreeze, api.Freeze{Frozen: true}, nil))
	err := m.Post(t.Context(), m.node, api.PathFreeze, api.Freeze{Position: &before.LedgerPosition}, nil)
	require.Equal(t, http.StatusPreconditionFailed, httpapi.GetStatus(err))
	require.True(t, m.getRouterStatus("r4").Frozen)
	require.NoError(t, m.Post(t.Context(), m.node, api.PathFreeze, api.Freeze{}, nil))
	require.False(t, m.getRouterStatus("r4").Frozen)
}
