package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newRolloverCommand() *cobra.Command {
	return newGroupCommand("rollover", "Replace a router's signing key and follow the progress",
		newRolloverStartCommand(), newRolloverStatusCommand(),
		newFleetCommand("history [ROUTER]", "Show who rolled or revoked which key", cobra.MaximumNArgs(1), showRolloverHistory),
		newFleetCommand("list [ROUTER]", "List every rollover with its keys, times and result", cobra.MaximumNArgs(1), listRollovers),
		newRolloverEnrolCommand(), newRolloverExemptCommand(),
		newFleetCommand("confirm ROUTER SKI", "Record that an external router has switched to a key", cobra.ExactArgs(2), confirmSwitch))
}

func newRolloverStatusCommand() *cobra.Command {
	var showsOrder bool
	command := newFleetCommand("status [ROUTER | --all]", "Show keys, rollover phases and the routers that hold a gate", cobra.MaximumNArgs(1),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			switch {
			case !showsOrder:
				return showRolloverStatus(command, daemons, arguments)
			case len(arguments) > 0:
				return config.InputErrorf("expected either a router or --all")
			}
			return showOrderStatus(command, daemons)
		})
	command.Flags().BoolVar(&showsOrder, "all", false, "show the progress of the latest federation-wide emergency, by member")
	return command
}

// queryRouterRows returns the rows at path of every member CA or, if arguments
// names a router, only that router's rows.
func queryRouterRows[T any](
	ctx context.Context, daemons *fleet.Fleet, arguments []string, path string, getRouter func(T) string,
) ([]T, error) {
	if len(arguments) == 0 {
		return fleet.QueryList[T](ctx, daemons, fleet.IsMemberCA, path)
	}
	authority, err := daemons.FindRouterCA(ctx, arguments[0])
	if err != nil {
		return nil, err
	}
	rows := []T{}
	err = authority.Get(ctx, path, &rows)
	name, _ := fleet.SplitRouterName(arguments[0])
	return slices.DeleteFunc(rows, func(row T) bool { return getRouter(row) != name }), err
}

func showRolloverStatus(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
	statuses, err := queryRouterRows(command.Context(), daemons, arguments, api.PathRollovers,
		func(status api.RolloverStatus) string { return status.Router })
	return printRows(command, statuses, err, func(output *textOutput) {
		output.addRow("ROUTER", "ASN", "ACTIVE KEY", "ACTIVATED", "DUE", "STANDBY", "PHASE")
		for _, status := range statuses {
			due := formatRelativeTime(status.DueAt)
			standby := abbreviateSKI(status.StandbySKI)
			phase := "idle"
			if status.Overdue {
				due = "OVERDUE"
			} else if status.DueAt.After(status.OverdueAt) {
				due = "overdue " + formatRelativeTime(status.OverdueAt)
			}
			if status.Frozen {
				due += " (frozen)"
			}
			if status.Quarantined {
				phase = "quarantined"
			} else if status.ReplacementSuspended {
				phase = "suspended"
			} else if !status.RevokedSigningSKI.IsZero() {
				phase = "key revoked"
			}
			if status.StandbyStaged {
				standby += " (staged)"
			}
			if current := status.Current; current != nil {
				phase = fmt.Sprintf("%s (%s, started %s)", current.Phase, getRolloverKind(*current), formatRelativeTime(current.StartedAt))
			}
			output.addRow(status.Router, status.ASN, abbreviateSKI(status.ActiveSKI), formatRelativeTime(status.ActivatedAt), due, standby,
				phase)
		}
		for _, status := range statuses {
			addStatusDetails(output, status)
		}
	})
}

func addStatusDetails(output *textOutput, status api.RolloverStatus) {
	if status.RouterError != "" && status.External {
		output.addLine("%s: its command failed: %s", status.Router, status.RouterError)
	} else if status.RouterError != "" {
		output.addLine("%s: unreachable from its CA: %s", status.Router, status.RouterError)
	}
	if !status.RevokedSigningSKI.IsZero() {
		output.addLine("%s: may still sign with the revoked key %s; make it stop signing and re-advertise its routes",
			status.Router, status.RevokedSigningSKI)
	}
	current := status.Current
	if current == nil {
		if status.External && status.StandbySKI.IsZero() && !status.Quarantined {
			output.addLine("%s: has no next key; see 'pathseal rollover enrol --help'", status.Router)
		}
		return
	}
	if !current.Durable && current.WaitCause != "" {
		output.addLine("%s: the request is not durable yet: the repository has not acknowledged it", status.Router)
	}
	output.addLine("%s: %s: %s", status.Router, current.Phase, joinClauses(describeWait(*current), describeDeadline(current.Deadline)))
	for _, blockingRouter := range current.BlockingRouters {
		output.addLine("  held by %s", joinClauses(describeRouter(blockingRouter), blockingRouter.NextStep,
			describeDeadline(blockingRouter.WaitEndsAt)))
	}
	for _, skipped := range current.Skipped {
		output.addLine("  skipped %s", joinClauses(describeRouter(skipped), skipped.NextStep))
	}
	if len(current.NonReporting) > 0 {
		output.addLine("  %s", describeRouters("the island's extent is unknown because of", current.NonReporting, current.NonReportingCount))
	}
	if current.Phase == api.PhaseStage && current.BlockingRouterCount > 0 && !current.Emergency && !current.AllowFallback {
		output.addLine("  %s", describeRouters("the switch waits for", current.BlockingRouters, current.BlockingRouterCount))
		output.addLine("  reconnect or stop them, or risk their routes with 'rollover start %s --allow-fallback'", status.Router)
	}
	if current.BlockingRouterCount > len(current.BlockingRouters) || current.SkippedCount > len(current.Skipped) {
		output.addLine("  in total, %d routers hold the gate and %d are skipped", current.BlockingRouterCount, current.SkippedCount)
	}
}

// splitRouterNetwork removes the network from a router name such as "AS64500/umea" in arguments, and selects the CAs to query.
func splitRouterNetwork(arguments []string) (names []string, include func(identity.Identity) bool) {
	if len(arguments) > 0 {
		name, include := fleet.SplitRouterName(arguments[0])
		return []string{name}, include
	}
	return arguments, fleet.IsMemberCA
}

func listRollovers(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
	ctx := command.Context()
	arguments, include := splitRouterNetwork(arguments)
	path := api.PathKeyHistory + "?" + url.Values{"router": arguments}.Encode()
	var mutex sync.Mutex
	var matches []*fleet.Endpoint
	rollovers, err := fleet.QueryActiveCAs(ctx, daemons, include, func(endpoint *fleet.Endpoint) ([]api.Rollover, error) {
		var history api.KeyHistory
		err := endpoint.Get(ctx, path, &history)
		if len(arguments) > 0 && len(history.Rollovers) > 0 {
			mutex.Lock()
			defer mutex.Unlock()
			matches = append(matches, endpoint)
		}
		return history.Rollovers, err
	})
	if err := daemons.CheckOneNetwork(matches); err != nil {
		return err
	}
	slices.SortStableFunc(rollovers, func(left, right api.Rollover) int { return left.StartedAt.Compare(right.StartedAt) })
	return printRows(command, rollovers, err, func(output *textOutput) {
		output.addRow("STARTED", "ROUTER", "KIND", "OLD KEY", "NEW KEY", "REVOKED", "ACTOR", "RESULT")
		for _, rollover := range rollovers {
			revoked := emptyCell
			result := rollover.Phase
			if !rollover.RevocationAcknowledgedAt.IsZero() && (len(rollover.RevokedSKIs) > 0 || !rollover.OldSKI.IsZero()) {
				revoked = describeRevocationDelay(rollover)
			}
			if rollover.Phase == api.PhaseDone {
				result = joinClauses(result, switchResultTexts[rollover.SwitchResult], describeDrainResult(rollover),
					describeSigner(rollover))
			}
			output.addRow(formatTimestamp(rollover.StartedAt), rollover.Router, getRolloverKind(rollover),
				abbreviateSKI(rollover.OldSKI), abbreviateSKI(rollover.NewSKI), revoked, rollover.Actor, result)
		}
	})
}

func showRolloverHistory(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
	arguments, include := splitRouterNetwork(arguments)
	// Every CA is asked, because a decommissioned router has a history but no CA lists it.
	events, err := fleet.QueryList[api.KeyEvent](command.Context(), daemons, include, api.PathHistory)
	events = slices.DeleteFunc(events, func(event api.KeyEvent) bool { return len(arguments) > 0 && event.Router != arguments[0] })
	slices.SortStableFunc(events, func(left, right api.KeyEvent) int { return left.Time.Compare(right.Time) })
	return printRows(command, events, err, func(output *textOutput) {
		output.addRow("TIME", "ASN", "ROUTER", "EVENT", "KEY", "EMERGENCY", "ACTOR")
		for _, event := range events {
			output.addRow(formatTimestamp(event.Time), event.ASN, event.Router, event.Type,
				abbreviateSKI(event.SKI), formatYesNo(event.Emergency), cmp.Or(event.Actor, emptyCell))
		}
	})
}
