package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/health"
)

const healthPollInterval = 250 * time.Millisecond

func newHealthCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := newFleetCommand("health", "Show the readiness and alarms of daemons; fail unless all are ready and have no critical alarm",
		cobra.NoArgs,
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			if waitTimeout > 0 {
				return waitForReadiness(command, daemons, time.Now().Add(waitTimeout))
			}
			return showVerdict(command, daemons)
		})
	command.Flags().DurationVar(&waitTimeout, "wait", 0,
		"wait up to this long for all daemons to be ready; alarms then do not fail the command")
	return command
}

func waitForReadiness(command *cobra.Command, daemons *fleet.Fleet, deadline time.Time) error {
	for ctx := command.Context(); ; {
		nodes, _, err := queryHealth(ctx, daemons)
		if err == nil || !time.Now().Before(deadline) || !clock.Sleep(ctx, healthPollInterval) {
			return printRows(command, nodes, err, func(output *textOutput) {
				addHealthTable(output, nodes)
				for _, node := range nodes {
					for _, alarm := range node.Alarms {
						addAlarmLine(output, health.Alarm{Alarm: alarm, Source: fmt.Sprint(node.Identity.Role, " ", node.Identity.Name)})
					}
				}
			})
		}
	}
}

func showVerdict(command *cobra.Command, daemons *fleet.Fleet) error {
	ledgerReport := make(chan health.LedgerReport, 1)
	go func() { ledgerReport <- health.FetchLedgerReport(command.Context(), daemons) }()
	nodes, reports, queryErr := queryHealth(command.Context(), daemons)
	verdict := health.ComputeVerdict(reports, <-ledgerReport)
	var err error
	if verdict.Level == health.LevelCritical {
		err = errors.Join(queryErr, errors.New(verdict.Summary))
	}
	return printRows(command, verdict.AppendFederation(nodes), err, func(output *textOutput) {
		addHealthTable(output, nodes)
		for _, alarm := range verdict.Alarms {
			addAlarmLine(output, alarm)
		}
		output.addLine("%s: %s.", verdict.Level, verdict.Summary)
	})
}

func addHealthTable(output *textOutput, nodes []daemon.Health) {
	output.addRow("ROLE", "NAME", "ASN", "READY", "STARTED", "VERSION", "ALARMS")
	for _, node := range nodes {
		output.addRow(node.Identity.Role, node.Identity.Name, node.Identity.ASN, formatYesNo(node.Ready),
			formatRelativeTime(node.StartTime), cmp.Or(node.Version, emptyCell), len(node.Alarms))
	}
}

func addAlarmLine(output *textOutput, alarm health.Alarm) {
	output.addLine("%s: %s %s: %s", alarm.Source, alarm.Severity, alarm.Code, alarm.Text)
}

// queryHealth returns the daemons that answered, a report for every daemon, and an error unless all are ready.
func queryHealth(ctx context.Context, daemons *fleet.Fleet) (nodes []daemon.Health, reports []health.Report, err error) {
	answers := make([]daemon.Health, len(daemons.Endpoints))
	failures := make([]error, len(daemons.Endpoints))
	daemons.VisitEndpoints(func(index int, endpoint *fleet.Endpoint) { answers[index], failures[index] = endpoint.FetchHealth(ctx) })
	nodes = []daemon.Health{}
	for index, answer := range answers {
		reports = append(reports, health.NewReport(daemons, daemons.Endpoints[index], answer, failures[index]))
		if failures[index] != nil {
			continue
		}
		nodes = append(nodes, answer)
		if !answer.Ready {
			failures[index] = fmt.Errorf("%s %s is not ready", answer.Identity.Role, answer.Identity.Name)
		}
	}
	for index, report := range reports {
		if report.IsLedgerOnly && len(nodes) > 0 {
			failures[index] = nil
		}
	}
	return nodes, reports, errors.Join(failures...)
}
