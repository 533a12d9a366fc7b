package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab/bench/timeline"
	"pathseal.example/pathseal/internal/lab/inventory"
)

func newBenchTimelineCommand() *cobra.Command {
	var options timeline.Options
	const summary = "Show where the time of a rollover goes, on a started lab"
	command := newManifestCommand("timeline DIR", summary, func(command *cobra.Command, m *inventory.Inventory) error {
		result, err := timeline.Run(command.Context(), m, options, newProgress(command))
		if err != nil {
			return err
		}
		hasPassed := options.SkipAudit || result.Audit.Passed
		return printAuditedResult(command, result, hasPassed, func(output *textOutput) { formatTimelineResult(output, result) })
	})
	addTableFlags(command, &options.Fresh, &options.Profile)
	command.Flags().StringSliceVar(&options.Jobs, "jobs", timeline.JobNames,
		"run these jobs in turn, each any of "+strings.Join(timeline.JobNames, ", "))
	command.Flags().BoolVar(&options.SkipAudit, "skip-audit", false, "leave the audit to a later 'pathseal lab audit'")
	return command
}

func formatTimelineResult(output *textOutput, result *timeline.Result) {
	formatSeconds := func(seconds float64) string { return fmt.Sprintf("%.3f", seconds) }
	formatShares := func(s timeline.Shares) string {
		return fmt.Sprintf("%.0f/%.0f/%.0f/%.0f", 100*(s.Routers+s.Caches+s.CAs+s.Replicas), 100*s.Sending, 100*s.Disk, 100*(s.Idle+s.Steal))
	}
	output.addLine("Seconds until 50%%, 90%% and all of the routers had finished. SHARES is the percentage of the cores of the routers' hosts")
	output.addLine("that was computing/sending/on disk/waiting, from the previous phase's 90%% to this one's.")
	for _, job := range result.Jobs {
		output.addLine("")
		output.addLine("Job %s: shares %s", job.Name, formatShares(job.Usage.Fabric))
		if delays := job.UpdateDelays; delays.Count > 0 {
			output.addLine("An update reaches a router after a median of %.3f s; p99 %.3f s.", delays.P50, delays.P99)
			continue
		}
		output.addRow("PHASE", "ROUTERS", "50%", "90%", "ALL", "SHARES", "LAST", "ITS CPU TIME", "ITS HOST")
		for _, phase := range job.Phases {
			shares := "-"
			if phase.Usage != nil {
				shares = formatShares(phase.Usage.Fabric)
			}
			output.addRow(phase.Name, phase.Count, formatSeconds(phase.P50), formatSeconds(phase.P90), formatSeconds(phase.Max), shares,
				phase.Last.Node, fmt.Sprintf("%.1fx", phase.Last.CPURatio), formatShares(phase.Last.Shares))
		}
	}
	if result.Audit != nil {
		output.addLine("")
		formatAuditReport(output, result.Audit)
	}
}
