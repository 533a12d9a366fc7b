package compliance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
)

// A CA that resumes after the deadline can read the order before the leader's revocations, and then starts the order's emergency.
func TestOrderedEmergencyThatStartsAfterItsKeyEndedHasNoRow(t *testing.T) {
	summary := newSummary()
	revokeActiveKey(&summary, ledger.CauseEmergency, 38.98)
	summary.Keys[1].WithdrawnAt = getDay(39)
	expected := BuildReport(summary, getDay(30), summary.Time).Emergencies
	require.Len(t, expected, 1)

	late := ledger.Emergency{
		Member: memberASN, Router: "a", KeyID: summary.Keys[1].KeyID, Request: newDecision(39.5), Finish: newDecision(39.501),
	}
	late.ID, late.Request.SuspectedAt = (&ledger.Order{ID: "o"}).FormatEmergencyID("a"), getDay(38.98)
	summary.Emergencies = append(summary.Emergencies, late)
	require.Equal(t, expected, BuildReport(summary, getDay(30), summary.Time).Emergencies)

	summary.Emergencies[1].ID = "0123456789abcdef"
	require.Len(t, BuildReport(summary, getDay(30), summary.Time).Emergencies, 2, "an operator's emergency keeps its row")
}
