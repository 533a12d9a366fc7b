package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

const healthPollInterval = 250 * time.Millisecond

func newHealthCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := newFleetCommand("health", "Show the readiness and alarms of daemons; fail unless all are ready and have no critical alarm",
		cobra.NoArgs,
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			ctx, deadline := command.Context(), time.Now().Add(waitTimeout)
			nodes, err := queryHealth(ctx, daemons)
			for err != nil && ctx.Err() == nil && time.Now().Before(deadline) {
				time.Sleep(healthPollInterval)
				nodes, err = queryHealth(ctx, daemons)
			}
			if waitTimeout == 0 {
				err = errors.Join(err, checkCriticalAlarms(nodes))
			}
			return printRows(command, nodes, err, func(output *textOutput) {
				output.addRow("ROLE", "NAME", "ASN", "READY", "STARTED", "VERSION", "ALARMS")
				for _, node := range nodes {
					output.addRow(node.Identity.Role, node.Identity.Name, node.Identity.ASN, formatYesNo(node.Ready),
						formatRelativeTime(node.StartTime), cmp.Or(node.Version, emptyCell), len(node.Alarms))
				}
				for _, node := range nodes {
					for _, alarm := range node.Alarms {
						output.addLine("%s %s: %s %s: %s", node.Identity.Role, node.Identity.Name, alarm.Severity, alarm.Code, alarm.Text)
					}
				}
			})
		})
	command.Flags().DurationVar(&waitTimeout, "wait", 0,
		"wait up to this long for all daemons to be ready; alarms then do not fail the command")
	return command
}

func queryHealth(ctx context.Context, daemons *fleet.Fleet) ([]daemon.Health, error) {
	nodes, err := fleet.Query(ctx, daemons, identity.AcceptAny, func(endpoint *fleet.Endpoint) ([]daemon.Health, error) {
		health, err := endpoint.FetchHealth(ctx)
		if err != nil {
			return nil, err
		}
		return []daemon.Health{health}, nil
	})
	for _, node := range nodes {
		if !node.Ready {
			err = errors.Join(err, fmt.Errorf("%s %s is not ready", node.Identity.Role, node.Identity.Name))
		}
	}
	return nodes, err
}

func checkCriticalAlarms(nodes []daemon.Health) error {
	count := 0
	for _, node := range nodes {
		if slices.ContainsFunc(node.Alarms, func(alarm daemon.Alarm) bool { return alarm.Severity == daemon.SeverityCritical }) {
			count++
		}
	}
	if count > 0 {
		return fmt.Errorf("%d of %d daemons have a critical alarm", count, len(nodes))
	}
	return nil
}
