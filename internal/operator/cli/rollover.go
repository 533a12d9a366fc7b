package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	rolloverPollInterval   = 100 * time.Millisecond
	rolloverNoticeInterval = 5 * time.Second
	maxListedHoldouts      = 3
)

func newRolloverCommand() *cobra.Command {
	return newGroupCommand("rollover", "Replace a router's signing key and follow the progress",
		newRolloverStartCommand(),
		newFleetCommand("status [ROUTER]", "Show keys, rollover phases and the routers that hold a gate", cobra.MaximumNArgs(1), showRolloverStatus),
		newFleetCommand("history [ROUTER]", "Show who rolled or revoked which key", cobra.MaximumNArgs(1), showRolloverHistory))
}

func newRolloverStartCommand() *cobra.Command {
	var request api.RolloverRequest
	var wait bool
	command := newFleetCommand("start ROUTER", "Start a rollover", cobra.ExactArgs(1), func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
		if (request.AllKeys || request.Quarantine) && !request.Emergency {
			return config.InputErrorf("--all-keys and --quarantine require --emergency")
		}
		ctx := command.Context()
		request.Router = arguments[0]
		authority, err := daemons.FindRouterCA(ctx, request.Router)
		if err != nil {
			return err
		}
		var rollover api.Rollover
		if err := authority.Post(ctx, api.PathRollovers, request, &rollover); err != nil {
			return err
		}
		if !wait {
			return printResult(command, rollover, func(output *textOutput) {
				output.addLine("Started %s rollover %s of %s (phase %s).", getRolloverKind(rollover.Emergency), rollover.ID, rollover.Router, rollover.Phase)
			})
		}
		if rollover, err = followRollover(ctx, authority, rollover, newProgress(command)); err != nil {
			return err
		}
		return printFinishedRollover(command, rollover)
	})
	flags := command.Flags()
	flags.BoolVar(&request.Emergency, "emergency", false, "switch at once and revoke the earlier keys on a deadline")
	flags.BoolVar(&request.AllKeys, "all-keys", false, "also discard the standby key")
	flags.BoolVar(&request.Quarantine, "quarantine", false, "revoke the router's keys and deliver no new one")
	flags.BoolVar(&wait, "wait", false, "return when the rollover has finished")
	return command
}

// followRollover polls until rollover ends. It continues across a restart of the CA.
func followRollover(ctx context.Context, authority *fleet.Endpoint, rollover api.Rollover, reporter *progress.Reporter) (api.Rollover, error) {
	reportedPhase, noticeTime := "", time.Now()
	for !rollover.IsFinished() {
		if rollover.Phase != reportedPhase {
			reportedPhase, noticeTime = rollover.Phase, time.Now()
			reporter.Printf("%s: %s", rollover.Router, rollover.Phase)
		}
		select {
		case <-ctx.Done():
			return rollover, fmt.Errorf("interrupted: rollover %s continues at the CA", rollover.ID)
		case <-time.After(rolloverPollInterval):
		}
		var latest api.Rollover
		err := authority.Get(ctx, api.PathRollovers+"/"+url.PathEscape(rollover.ID), &latest)
		notice := fmt.Sprintf("retrying: %v", err)
		if status := httpapi.GetStatus(err); status != 0 && status < http.StatusInternalServerError {
			// The cause is not wrapped: a 404 here is a failure, not bad input.
			return rollover, fmt.Errorf("cannot follow rollover %s (see 'rollover status'): %s", rollover.ID, err.Error())
		} else if err == nil {
			rollover, notice = latest, describeHoldouts(latest, maxListedHoldouts)
		}
		if notice != "" && time.Since(noticeTime) >= rolloverNoticeInterval {
			noticeTime = time.Now()
			reporter.Printf("%s: %s: %s", rollover.Router, rollover.Phase, escapeControls(notice, ""))
		}
	}
	return rollover, nil
}

func printFinishedRollover(command *cobra.Command, rollover api.Rollover) error {
	err := printResult(command, rollover, func(output *textOutput) {
		output.addLine("%s: %s rollover %s after %.1f s", rollover.Router, getRolloverKind(rollover.Emergency), rollover.Phase, rollover.TotalSeconds)
		if !rollover.OldSKI.IsZero() {
			output.addRow("  old key", rollover.OldSKI)
		}
		if rollover.NewSKI.IsZero() {
			output.addRow("  new key", "none delivered")
		} else {
			output.addRow("  new key", rollover.NewSKI)
		}
		output.addLine("  stage %.1f s, re-sign %.1f s, purge %.1f s", rollover.StageSeconds, rollover.ResignSeconds, rollover.PurgeSeconds)
		if rollover.HoldoutCount > 0 {
			output.addLine("  the purge ended at its deadline, %s", describeHoldouts(rollover, maxListedHoldouts))
		}
	})
	if err == nil && rollover.Phase == api.PhasePreempted {
		return fmt.Errorf("rollover %s was pre-empted by an emergency rollover", rollover.ID)
	}
	return err
}

func getRolloverKind(emergency bool) string {
	if emergency {
		return "emergency"
	}
	return "scheduled"
}

func describeHoldouts(rollover api.Rollover, maxCount int) string {
	var descriptions []string
	for _, holdout := range rollover.Holdouts[:min(maxCount, len(rollover.Holdouts))] {
		descriptions = append(descriptions, fmt.Sprintf("%s of AS%d (%s)", holdout.Router, holdout.ASN, holdout.Reason))
	}
	if omittedCount := rollover.HoldoutCount - len(descriptions); omittedCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("%d more", omittedCount))
	}
	if len(descriptions) == 0 {
		return ""
	}
	return "held by " + strings.Join(descriptions, ", ")
}

// queryRouterRows returns the rows at path of every member CA or, if arguments
// names a router, only that router's rows.
func queryRouterRows[T any](ctx context.Context, daemons *fleet.Fleet, arguments []string, path string, getRouter func(T) string) ([]T, error) {
	if len(arguments) == 0 {
		return fleet.QueryList[T](ctx, daemons, fleet.IsMemberCA, path)
	}
	authority, err := daemons.FindRouterCA(ctx, arguments[0])
	if err != nil {
		return nil, err
	}
	rows := []T{}
	err = authority.Get(ctx, path, &rows)
	return slices.DeleteFunc(rows, func(row T) bool { return getRouter(row) != arguments[0] }), err
}

func showRolloverStatus(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
	statuses, err := queryRouterRows(command.Context(), daemons, arguments, api.PathRollovers, func(status api.RolloverStatus) string { return status.Router })
	return printRows(command, statuses, err, func(output *textOutput) {
		output.addRow("ROUTER", "ASN", "ACTIVE KEY", "ACTIVATED", "DUE", "STANDBY", "PHASE")
		for _, status := range statuses {
			due, standby, phase := formatRelativeTime(status.DueAt), abbreviateSKI(status.StandbySKI), "idle"
			if status.Overdue {
				due = "OVERDUE"
			}
			if status.Frozen {
				due += " (frozen)"
			}
			if status.Quarantined {
				phase = "quarantined"
			}
			if status.StandbyStaged {
				standby += " (staged)"
			}
			if current := status.Current; current != nil {
				phase = fmt.Sprintf("%s (%s, started %s)", current.Phase, getRolloverKind(current.Emergency), formatRelativeTime(current.StartedAt))
			}
			output.addRow(status.Router, status.ASN, abbreviateSKI(status.ActiveSKI), formatRelativeTime(status.ActivatedAt), due, standby, phase)
		}
		for _, status := range statuses {
			if status.RouterError != "" {
				output.addLine("%s: unreachable from its CA: %s", status.Router, status.RouterError)
			}
			if current := status.Current; current != nil && len(current.Holdouts) > 0 {
				output.addLine("%s: %s gate %s", status.Router, current.Phase, describeHoldouts(*current, len(current.Holdouts)))
			}
		}
	})
}

func showRolloverHistory(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
	// Every CA is asked, because a decommissioned router has a history but no CA lists it.
	events, err := fleet.QueryList[api.KeyEvent](command.Context(), daemons, fleet.IsMemberCA, api.PathHistory)
	events = slices.DeleteFunc(events, func(event api.KeyEvent) bool { return len(arguments) > 0 && event.Router != arguments[0] })
	slices.SortStableFunc(events, func(left, right api.KeyEvent) int { return left.Time.Compare(right.Time) })
	return printRows(command, events, err, func(output *textOutput) {
		output.addRow("TIME", "ASN", "ROUTER", "EVENT", "KEY", "EMERGENCY", "ACTOR")
		for _, event := range events {
			output.addRow(event.Time.UTC().Format(time.RFC3339), event.ASN, event.Router, event.Type,
				abbreviateSKI(event.SKI), formatYesNo(event.Emergency), cmp.Or(event.Actor, emptyCell))
		}
	})
}
