package audit

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/node/api"
)

// Report is the result of an audit.
type Report struct {
	Passed bool `json:"passed"`
	// Promises is keyed by "P1" to "P5".
	Promises  map[string]checker.CheckCounts `json:"promises"`
	Rollovers []api.Rollover                 `json:"rollovers"`
	// Violations holds the earliest violations of each promise.
	Violations []checker.Violation `json:"violations,omitempty"`
	// Warnings holds the earliest of WarningCount anomalies that violate no promise.
	Warnings     []checker.Violation                  `json:"warnings,omitempty"`
	WarningCount int                                  `json:"warning_count"`
	Exemptions   map[checker.Reason]checker.Exemption `json:"excused,omitempty"`
	// ExemptedShare is the fraction of the transitions checked for P2 that were exempted.
	ExemptedShare float64 `json:"exempted_share"`
	// RouteLossSeconds holds, by cause, the router-prefix-seconds without a route.
	RouteLossSeconds map[checker.Reason]float64 `json:"route_loss_seconds"`
	Forgeries        []checker.ForgeryResult    `json:"forgeries,omitempty"`
	Signatures       SignatureSample            `json:"signatures"`
	// CutOffRouteCount counts selected routes that stale routers kept on a revoked
	// key beyond two cycles; LegacyExposedRouteCount counts their exports to legacy peers.
	CutOffRouteCount        int `json:"cut_off_route_count"`
	LegacyExposedRouteCount int `json:"legacy_exposed_route_count"`
	// SkippedTableCount counts the routers whose tables were not read, because a fault was in effect.
	SkippedTableCount int `json:"skipped_table_count"`
	// LongestBacklogSeconds is the length of the longest checker.Backlog.
	LongestBacklogSeconds float64 `json:"longest_backlog_seconds"`
	// ErasedLogSeconds bounds the router-seconds whose records power losses have erased.
	ErasedLogSeconds float64     `json:"erased_log_seconds"`
	AuditSeconds     float64     `json:"audit_seconds"`
	StepSeconds      StepSeconds `json:"step_seconds"`
	// Since is Options.Since.
	Since time.Time `json:"since,omitzero"`
}

// StepSeconds divides Report.AuditSeconds.
type StepSeconds struct {
	Scan   float64 `json:"scan"`
	Trace  float64 `json:"trace"`
	Logs   float64 `json:"logs"`
	Tables float64 `json:"tables"`
}

// SignatureSample says which signatures the audit verified again.
type SignatureSample struct {
	// PrefixOneIn is the share of prefixes that routers record with signatures.
	PrefixOneIn   int `json:"prefix_one_in"`
	RecordedCount int `json:"recorded_count"`
	VerifiedCount int `json:"verified_count"`
}

func newReport(findings *checker.Findings, history *checker.History, prefixOneIn int) *Report {
	slices.SortFunc(findings.Forgeries, func(a, b checker.ForgeryResult) int { return cmp.Compare(a.ID, b.ID) })
	report := &Report{
		Passed: true, Promises: map[string]checker.CheckCounts{}, Rollovers: history.ListRollovers(),
		Violations: findings.Violations, Warnings: findings.Warnings, WarningCount: findings.WarningCount,
		Exemptions: map[checker.Reason]checker.Exemption{}, RouteLossSeconds: map[checker.Reason]float64{}, Forgeries: findings.Forgeries,
		ExemptedShare:    float64(findings.ExemptedTransitionCount) / float64(max(findings.Counts[checker.P2].Checked, 1)),
		Signatures:       SignatureSample{max(prefixOneIn, 1), findings.RecordedSignatureCount, findings.VerifiedSignatureCount},
		CutOffRouteCount: findings.CutOffRouteCount, LegacyExposedRouteCount: findings.LegacyExposedRouteCount,
	}
	for promise := range checker.PromiseCount {
		report.Promises[promise.String()] = findings.Counts[promise]
		report.Passed = report.Passed && findings.Counts[promise].Violations == 0
	}
	for reason := range checker.ReasonCount {
		if exemption := findings.Exemptions[reason]; exemption.Count > 0 {
			report.Exemptions[reason] = exemption
		}
		if seconds := findings.LossSeconds[reason]; seconds > 0 {
			report.RouteLossSeconds[reason] = seconds
		}
	}
	return report
}
