package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

const day = 24 * time.Hour

// createLedgerReport describes one member with one router, after change.
func createLedgerReport(keyAge time.Duration, change func(*ledger.Summary)) LedgerReport {
	now := time.Now()
	id := model.KeyID{ASN: 64500, SKI: model.SKI{1}}
	summary := ledger.Summary{
		Time:    now,
		Members: []ledger.Member{{ASN: id.ASN, CAKeys: []model.SKI{{2}}, Certification: ledger.Decision{Position: 2, At: now}}},
		Routers: []ledger.Router{{Member: id.ASN, Name: "r1", ActiveSKI: id.SKI}},
		Keys:    ledger.KeyList{{KeyID: id, Member: id.ASN, Router: "r1", PublishedAt: now.Add(-keyAge), ActivatedAt: now.Add(-keyAge)}},
	}
	if change != nil {
		change(&summary)
	}
	return NewLedgerReport(summary)
}

func addEmergency(position uint64, age time.Duration) func(*ledger.Summary) {
	return func(summary *ledger.Summary) {
		request := ledger.Decision{Position: position, At: summary.Time, SuspectedAt: summary.Time.Add(-age)}
		summary.Emergencies = []ledger.Emergency{{Member: 64500, Router: "r1", Request: request}}
	}
}

func createReport(role identity.Role, alarms ...daemon.Alarm) Report {
	return Report{Identity: identity.Identity{Role: role, Name: "n"}, Ready: true, Alarms: alarms}
}

func TestVerdictFollowsTheMostSevereAlarmOfDaemonsAndLedger(t *testing.T) {
	overdue := daemon.Alarm{Code: "ledger_key_overdue", Severity: daemon.SeverityCritical}
	gateHeld := daemon.Alarm{Code: "gate_held", Severity: daemon.SeverityWarning}
	freeze := func(summary *ledger.Summary) {
		summary.Members[0].Freeze = ledger.Decision{Position: 3, At: summary.Time}
	}
	for name, test := range map[string]struct {
		reports  []Report
		ledger   LedgerReport
		expected string
	}{
		"new key":           {nil, createLedgerReport(27*day, nil), "Healthy []"},
		"key near limit":    {nil, createLedgerReport(29*day, nil), "Warning [federation/ledger_key_due]"},
		"overdue key":       {nil, createLedgerReport(31*day, nil), "Critical [federation/ledger_key_overdue]"},
		"freeze":            {nil, createLedgerReport(day, freeze), "Warning [federation/ledger_schedule_frozen]"},
		"emergency":         {nil, createLedgerReport(day, addEmergency(3, time.Minute)), "Warning [federation/ledger_emergency]"},
		"late emergency":    {nil, createLedgerReport(day, addEmergency(3, 2*time.Hour)), "Critical [federation/ledger_emergency]"},
		"earlier enrolment": {nil, createLedgerReport(day, addEmergency(1, 2*time.Hour)), "Healthy []"},
		"no quorum":         {nil, LedgerReport{Error: "no leader"}, "Warning [federation/ledger_unavailable]"},
		"no replica listed": {nil, LedgerReport{Error: "no replica", NotListed: true}, "Healthy []"},
		"not ready":         {[]Report{{Identity: identity.Identity{Name: "n"}}}, LedgerReport{}, "Critical [n/not_ready]"},
		"unreachable": {[]Report{{Identity: identity.Identity{Name: "n"}, Error: "refused"}}, LedgerReport{},
			"Critical [n/unreachable]"},
		"member's replica": {[]Report{{IsLedgerOnly: true}}, createLedgerReport(day, nil), "Healthy []"},
		"member's replica refuses the ledger too": {
			[]Report{{Identity: identity.Identity{Name: "n"}, IsLedgerOnly: true}}, LedgerReport{Error: "forbidden"},
			"Critical [n/unreachable federation/ledger_unavailable]",
		},
		"replicas repeat an alarm": {
			[]Report{createReport(identity.RoleCA, gateHeld), createReport(identity.RoleRepo, overdue),
				createReport(identity.RoleRepo, overdue)},
			createLedgerReport(31*day, nil), "Critical [federation/ledger_key_overdue ca n/gate_held]",
		},
	} {
		verdict := ComputeVerdict(test.reports, test.ledger)
		var alarms []string
		for _, alarm := range verdict.Alarms {
			alarms = append(alarms, alarm.Source+"/"+alarm.Code)
		}
		require.Equal(t, test.expected, fmt.Sprint(verdict.Level, " ", alarms), name)
	}
}

func TestLedgerAlarmsThatNoDaemonReportsGetAnElementOfTheirOwn(t *testing.T) {
	nodes := []daemon.Health{{Ready: true}}
	require.Len(t, ComputeVerdict(nil, LedgerReport{}).AppendFederation(nodes), 1)
	verdict := ComputeVerdict(nil, createLedgerReport(ledger.MaxKeyLifetime+time.Hour, func(*ledger.Summary) {}))
	withFederation := verdict.AppendFederation(nodes)
	require.Len(t, withFederation, 2)
	require.Equal(t, "ledger_key_overdue", withFederation[1].Alarms[0].Code)
	require.Len(t, verdict.AppendFederation(withFederation[1:]), 1)
}
