package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/compliance"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newKeyReportCommand() *cobra.Command {
	var fromText, toText string
	var isCSV bool
	command := newFleetCommand("report", "Compare every key's time in use, and every emergency, with the policy", cobra.NoArgs,
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			if isCSV && isJSON(command) {
				return config.InputErrorf("--csv and --json exclude each other")
			}
			now := time.Now().UTC()
			from, to, err := parseReportPeriod(fromText, toText, now)
			if err != nil {
				return err
			}
			summary, err := daemons.FetchLedgerSummary(command.Context(), from)
			if errors.As(err, new(*config.InputError)) {
				return err
			}
			report := compliance.BuildReport(summary, from, to)
			if err != nil {
				report = compliance.BuildFailedReport(err, from, cmp.Or(to, now))
			}
			if isCSV {
				err = report.WriteCSV(command.OutOrStdout())
			} else {
				err = printResult(command, report, func(output *textOutput) { formatKeyReport(output, report) })
			}
			if err != nil || report.Compliant {
				return err
			}
			return fmt.Errorf("compliance is not established: %d limits exceeded, %d unknown durations, %d gaps in the data",
				report.CountEntries(compliance.Exceeded), report.CountEntries(compliance.Unknown), len(report.Missing))
		})
	flags := command.Flags()
	flags.StringVar(&fromText, "from", "", "first `DATE`, as YYYY-MM-DD in UTC or an RFC 3339 time (default: the first key)")
	flags.StringVar(&toText, "to", "", "last `DATE`, inclusive (default: now)")
	flags.BoolVar(&isCSV, "csv", false, "print the report as CSV")
	return command
}

// parseReportPeriod returns a zero time for an empty text. The repository's clock then ends the period.
func parseReportPeriod(fromText, toText string, now time.Time) (from, to time.Time, err error) {
	parseBound := func(flag, text string, dateOffset time.Duration) (time.Time, error) {
		if date, err := time.Parse(time.DateOnly, text); err == nil {
			return date.Add(dateOffset), nil
		}
		instant, err := time.Parse(time.RFC3339, text)
		if err != nil && text != "" {
			return instant, config.InputErrorf("%s %q is invalid: expected YYYY-MM-DD or an RFC 3339 time", flag, text)
		}
		return instant, nil
	}
	from, fromErr := parseBound("--from", fromText, 0)
	to, toErr := parseBound("--to", toText, 24*time.Hour-time.Nanosecond)
	end := clock.SelectEarlier(cmp.Or(to, now), now)
	err = cmp.Or(fromErr, toErr)
	if err == nil && from.After(end) {
		err = config.InputErrorf("--from %s is after the end of the period, %s", fromText, end.Format(time.RFC3339))
	}
	return from, to, err
}

func formatKeyReport(output *textOutput, report *compliance.Report) {
	for rowIndex, row := range report.ListRows() {
		for index, cell := range row {
			if rowIndex == 0 {
				cell = strings.ToUpper(cell)
			}
			row[index] = cmp.Or(cell, emptyCell)
		}
		output.addTextRow(row)
	}
}
