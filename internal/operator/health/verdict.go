// Package health owns the verdict on a set of daemons, which "pathseal health" and the dashboard both give.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// Level is the overall state of the daemons.
type Level string

// The levels, which are those of the most severe alarm.
const (
	LevelHealthy  Level = "Healthy"
	LevelWarning  Level = "Warning"
	LevelCritical Level = "Critical"
)

// Report is what one daemon said about its health.
type Report struct {
	// Identity has only a Name, the address, for a daemon that has never answered.
	identity.Identity
	// Error is why the daemon has not answered.
	Error  string         `json:"error,omitempty"`
	Ready  bool           `json:"ready"`
	Alarms []daemon.Alarm `json:"alarms,omitempty"`
	// IsLedgerOnly marks a replica that a member has listed. A member may read its ledger but not its health.
	IsLedgerOnly bool `json:"-"`
}

// Alarm is an alarm of one daemon, or of the federation.
type Alarm struct {
	daemon.Alarm
	Source string `json:"source"`
}

// Verdict is the result of ComputeVerdict.
type Verdict struct {
	Level   Level  `json:"level"`
	Summary string `json:"summary"`
	// Alarms has the critical ones first.
	Alarms []Alarm `json:"alarms"`
}

const (
	// federationSource is the Source of the alarms about the ledger, which every replica raises alike.
	federationSource    = "federation"
	federationAlarmCode = "ledger_"
)

// ComputeVerdict combines the daemons' alarms with what the ledger says about members whose daemons are not among them.
func ComputeVerdict(reports []Report, ledgerReport LedgerReport) Verdict {
	alarms := []Alarm{}
	federationAlarms := ledgerReport.listAlarms(reports)
	for _, report := range reports {
		for _, alarm := range report.listAlarms(ledgerReport) {
			if report.Role == identity.RoleRepo && strings.HasPrefix(alarm.Code, federationAlarmCode) {
				federationAlarms = slices.Insert(federationAlarms, 0, alarm)
			} else {
				alarms = append(alarms, Alarm{alarm, strings.TrimSpace(string(report.Role) + " " + report.Name)})
			}
		}
	}
	slices.SortStableFunc(federationAlarms, func(left, right daemon.Alarm) int {
		return cmp.Or(cmp.Compare(right.Code, left.Code), compareSeverities(left, right))
	})
	for _, alarm := range slices.CompactFunc(federationAlarms, func(left, right daemon.Alarm) bool { return left.Code == right.Code }) {
		alarms = slices.Insert(alarms, 0, Alarm{alarm, federationSource})
	}
	slices.SortStableFunc(alarms, func(left, right Alarm) int { return compareSeverities(left.Alarm, right.Alarm) })

	criticalCount := slices.IndexFunc(alarms, func(alarm Alarm) bool { return alarm.Severity != daemon.SeverityCritical })
	switch {
	case len(alarms) == 0:
		return Verdict{LevelHealthy, formatCount(len(reports), "daemon") + " answered, with no alarm", alarms}
	case criticalCount == 0:
		return Verdict{LevelWarning, formatCount(len(alarms), "warning"), alarms}
	case criticalCount < 0:
		return Verdict{LevelCritical, formatCount(len(alarms), "critical alarm"), alarms}
	}
	return Verdict{LevelCritical, formatCount(criticalCount, "critical alarm") + ", " + formatCount(len(alarms)-criticalCount,
		"warning"), alarms}
}

// AppendFederation returns nodes and, if the federation has alarms that none of them reports, a further element with those.
func (v Verdict) AppendFederation(nodes []daemon.Health) []daemon.Health {
	federation := daemon.Health{Identity: identity.Identity{Name: federationSource}, Ready: true}
	for _, alarm := range v.Alarms {
		isReported := slices.ContainsFunc(nodes, func(node daemon.Health) bool { return slices.Contains(node.Alarms, alarm.Alarm) })
		if alarm.Source == federationSource && !isReported {
			federation.Alarms = append(federation.Alarms, alarm.Alarm)
		}
	}
	if len(federation.Alarms) == 0 {
		return nodes
	}
	return append(slices.Clip(nodes), federation)
}

func (r Report) listAlarms(ledgerReport LedgerReport) []daemon.Alarm {
	switch {
	case r.IsLedgerOnly && ledgerReport.Error == "":
		return nil
	case r.IsLedgerOnly:
		return []daemon.Alarm{{Code: alarmUnreachable, Severity: daemon.SeverityCritical, Text: "the replica does not serve the ledger"}}
	case r.Error != "":
		return []daemon.Alarm{{Code: alarmUnreachable, Severity: daemon.SeverityCritical, Text: r.Error}}
	case !r.Ready:
		return append([]daemon.Alarm{{Code: alarmNotReady, Severity: daemon.SeverityCritical, Text: "the daemon is not ready"}}, r.Alarms...)
	}
	return r.Alarms
}

// compareSeverities orders critical alarms first.
func compareSeverities(left, right daemon.Alarm) int {
	ranks := map[daemon.Severity]int{daemon.SeverityCritical: -1}
	return ranks[left.Severity] - ranks[right.Severity]
}

func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
