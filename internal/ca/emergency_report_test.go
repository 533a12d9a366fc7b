package ca_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/compliance"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestEmergencyIsNotDoneWhileTheLedgerLacksItsEnd(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.fabric.blockPhases(api.PhasePurge)
	id := f.runRollover(api.RolloverRequest{Emergency: true}, api.PhasePurge).ID
	f.replica.stopDaemon()
	f.waitUntil("the purge has reached its deadline", func() bool {
		statuses := queryMember[[]api.RolloverStatus](f, api.PathRollovers)
		return len(statuses) == 1 && statuses[0].Current == nil
	})
	pending := queryMember[api.Rollover](f, api.PathRollovers+"/"+id)
	require.Equal(t, api.PhasePurge, pending.Phase)
	require.Equal(t, api.WaitRepository, pending.WaitCause)

	f.replica.startDaemon()
	f.waitForPhase(id, api.PhaseDone)
	client := publication.NewClient(f.federation.IssueCredentials(testASN, identity.RoleOperator, "test"), f.memberSettings.Repository,
		testCycle)
	defer client.Close()
	summary, err := client.ReadLedgerSummary(t.Context(), ledger.SummaryQuery{})
	require.NoError(t, err)
	report := compliance.BuildReport(summary, time.Time{}, time.Time{})
	require.Len(t, report.Emergencies, 1)
	require.True(t, report.Compliant, "emergencies: %+v; missing: %+v", report.Emergencies, report.Missing)
}
