package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/inventory"
)

var promiseSummaries = [checker.PromiseCount]string{
	"only correctly signed paths are valid",
	"a scheduled rollover changes no route",
	"acknowledged publications survive",
	"revoked keys go within two cycles",
	"unsigned routes stay reachable",
}

func newLabAuditCommand() *cobra.Command {
	var options audit.Options
	command := &cobra.Command{
		Use:   "audit DIR",
		Short: "Check promises P1 to P5 against everything that a running lab has recorded",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			m, err := inventory.Load(arguments[0])
			if err != nil {
				return err
			}
			defer m.CloseClients()
			options.Progress = newProgress(command)
			report, err := audit.Run(command.Context(), m, options)
			if err != nil {
				return err
			}
			return printAuditReport(command, report)
		},
	}
	command.Flags().BoolVar(&options.AllSignatures, "all-signatures", false, "verify every recorded signature instead of a sample")
	command.Flags().TimeVar(&options.Since, "since", time.Time{}, []string{time.RFC3339Nano},
		"judge only what happened from this RFC 3339 `TIME` on")
	return command
}

// printAuditReport prints report and returns an error if a promise was violated.
func printAuditReport(command *cobra.Command, report *audit.Report) error {
	return printAuditedResult(command, report, report.Passed, func(output *textOutput) { formatAuditReport(output, report) })
}

func formatAuditReport(output *textOutput, report *audit.Report) {
	output.addRow("PROMISE", "CHECKED", "VIOLATIONS")
	for promise := range checker.PromiseCount {
		counts := report.Promises[promise.String()]
		output.addRow(fmt.Sprintf("%s %s", promise, promiseSummaries[promise]), counts.Checked, counts.Violations)
	}
	if len(report.Exemptions)+len(report.RouteLossSeconds) > 0 {
		output.addLine("")
		output.addRow("CAUSE", "TRANSITIONS EXEMPTED", "PREFIXES LOST", "ROUTER-PREFIX-SECONDS LOST")
		for reason := range checker.ReasonCount {
			if exemption, seconds := report.Exemptions[reason], report.RouteLossSeconds[reason]; exemption.Count > 0 || seconds > 0 {
				output.addRow(reason, exemption.Count, exemption.LostPrefixCount, fmt.Sprintf("%.3f", seconds))
			}
		}
	}
	if len(report.Forgeries) > 0 {
		output.addLine("")
		output.addRow("INJECTED UPDATE", "RECEIVER", "PREFIX", "EXPECTED", "OUTCOME")
		for _, forgery := range report.Forgeries {
			output.addRow(forgery.ID, forgery.Receiver, forgery.Prefix, forgery.Expected, forgery.Outcome)
		}
	}
	output.addLine("\nRollovers finished: %d", len(report.Rollovers))
	if !report.Since.IsZero() {
		output.addLine("Judged since: %s", report.Since.Format(time.RFC3339))
	}
	output.addLine("Transitions exempted: %.2f%%", 100*report.ExemptedShare)
	output.addLine("Signatures verified again: %d of %d recorded, on 1 in %d prefixes",
		report.Signatures.VerifiedCount, report.Signatures.RecordedCount, report.Signatures.PrefixOneIn)
	if report.CutOffRouteCount > 0 {
		output.addLine("Routes kept on a revoked key: %d at cut-off routers, %d at their legacy peers", report.CutOffRouteCount,
			report.LegacyExposedRouteCount)
	}
	if report.SkippedTableCount > 0 {
		output.addLine("Tables not read because a fault is in effect: %d", report.SkippedTableCount)
	}
	if report.LongestBacklogSeconds > 0 {
		output.addLine("UPDATEs were late by up to %.0f s: the lab may have too few cores", report.LongestBacklogSeconds)
	}
	if report.ErasedLogSeconds > 0 {
		output.addLine("Logs erased by power losses: at most %.0f router-seconds", report.ErasedLogSeconds)
	}
	formatViolations(output, "Warning", report.Warnings)
	if omittedCount := report.WarningCount - len(report.Warnings); omittedCount > 0 {
		output.addLine("Further warnings: %d", omittedCount)
	}
	formatViolations(output, "Violation", report.Violations)
	if report.Passed {
		output.addLine("Audit passed.")
	} else {
		output.addLine("Audit FAILED.")
	}
}

func formatViolations(output *textOutput, label string, violations []checker.Violation) {
	for _, violation := range violations {
		location := violation.Router
		if violation.Prefix.IsValid() {
			location += " " + violation.Prefix.String()
		}
		output.addLine("%s %s at %s, %s: %s", label, violation.Promise, violation.Time.Local().Format("15:04:05.000"), location,
			violation.Cause)
	}
}

// printAuditedResult is printResult for an audited run, and returns an error unless hasPassed is true.
func printAuditedResult(command *cobra.Command, result any, hasPassed bool, formatText func(*textOutput)) error {
	err := printResult(command, result, formatText)
	if err == nil && !hasPassed {
		return errors.New("a promise was violated")
	}
	return err
}
