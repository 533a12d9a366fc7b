package cli

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	rolloverRetryDelay = 250 * time.Millisecond
	// A wait is first reported after minNoticeInterval, and again when its text changes or after maxNoticeInterval.
	minNoticeInterval = 900 * time.Millisecond
	maxNoticeInterval = 30 * time.Second
	// rolloverPollTimeout is how long a CA may take to answer a long-poll before another process of it is tried.
	rolloverPollTimeout = 10 * time.Second
)

func newRolloverStartCommand() *cobra.Command {
	var request api.RolloverRequest
	var wait, isDryRun bool
	command := newFleetCommand("start ROUTER", "Start a rollover", cobra.ExactArgs(1),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			if (request.AllKeys || request.Quarantine) && !request.Emergency {
				return config.InputErrorf("--all-keys and --quarantine require --emergency")
			}
			if !request.SuspectedAt.IsZero() && !request.Emergency {
				return config.InputErrorf("--suspected-at requires --emergency")
			}
			ctx := command.Context()
			request.Router = arguments[0]
			request.ID = fmt.Sprintf("%016x", rand.Uint64())
			authority, err := daemons.FindRouterCA(ctx, request.Router)
			if err != nil {
				return err
			}
			if isDryRun {
				return runDryRun(command, authority, request)
			}
			request.Position = authority.RequestPosition
			rollover := api.Rollover{ID: request.ID, Router: request.Router}
			err = authority.Post(ctx, api.PathRollovers, request, &rollover)
			follower := rolloverFollower{request: request, authority: authority, reporter: newProgress(command)}
			switch {
			case wait && httpapi.GetStatus(err) == http.StatusGatewayTimeout:
				follower.printLine(rollover, err.Error())
			case err != nil:
				return err
			case !wait && rollover.Phase != api.PhasePreempted:
				return printResult(command, rollover, func(output *textOutput) {
					output.addLine("Started %s rollover %s of %s (phase %s).", getRolloverKind(rollover), rollover.ID, rollover.Router,
						rollover.Phase)
				})
			}
			rollover, err = follower.followRollover(ctx, rollover)
			if err != nil {
				return err
			}
			return printFinishedRollover(command, rollover)
		})
	flags := command.Flags()
	flags.BoolVar(&request.Emergency, "emergency", false, "switch at once and revoke the earlier keys on a deadline")
	flags.BoolVar(&request.AllKeys, "all-keys", false, "also discard the standby key")
	flags.BoolVar(&request.Quarantine, "quarantine", false, "revoke the router's keys and deliver no new one")
	addJustificationFlags(command, &request.Justification)
	flags.BoolVar(&wait, "wait", false, "show the progress, and return when the rollover has finished")
	flags.BoolVar(&isDryRun, "dry-run", false,
		"change nothing; show the dependent routes, the time and the risks, and fail if there are risks")
	return command
}

// rolloverFollower reports the progress of one rollover.
type rolloverFollower struct {
	// namedCount holdouts of namedPhase were the last to be printed.
	namedPhase string
	namedCount int

	// request is repeated, unchanged, at a CA that has taken over without it.
	request   api.RolloverRequest
	authority *fleet.Endpoint
	reporter  *progress.Reporter

	phase, notice         string
	printedAt             time.Time
	wasRevocationReported bool
}

// followRollover polls until rollover ends. It continues across a restart or takeover of the CA.
func (f *rolloverFollower) followRollover(ctx context.Context, rollover api.Rollover) (api.Rollover, error) {
	for f.reportProgress(rollover); !rollover.IsFinished(); {
		latest, err := f.pollRollover(ctx, rollover)
		switch status := httpapi.GetStatus(err); {
		case err == nil:
			rollover = latest
			f.reportProgress(rollover)
		case status != 0 && status < http.StatusInternalServerError && status != http.StatusConflict:
			// The cause is not wrapped: a 404 here is a failure, not bad input.
			return rollover, fmt.Errorf("rollover %s (see 'rollover list'): %s", rollover.ID, err.Error())
		case clock.Sleep(ctx, rolloverRetryDelay):
			f.reportNotice(rollover, fmt.Sprintf("retrying: %v", err), "")
		case rollover.Durable:
			return rollover, fmt.Errorf("interrupted: rollover %s continues at the CA", rollover.ID)
		default:
			return rollover, fmt.Errorf("interrupted: rollover %s continues at the CA, but is not durable yet", rollover.ID)
		}
	}
	return rollover, nil
}

func (f *rolloverFollower) pollRollover(ctx context.Context, known api.Rollover) (latest api.Rollover, err error) {
	pollContext, cancel := context.WithTimeout(ctx, rolloverPollTimeout)
	defer cancel()
	path := fmt.Sprintf("%s/%s?phase=%s&holdout_count=%d", api.PathRollovers, url.PathEscape(known.ID), known.Phase, known.HoldoutCount)
	err = f.authority.Get(pollContext, path, &latest)
	if httpapi.GetStatus(err) == http.StatusNotFound {
		err = f.authority.Post(ctx, api.PathRollovers, f.request, &latest)
	}
	if err != nil || latest.Phase == known.Phase {
		f.authority.RefreshActive(ctx)
	}
	return latest, err
}

func (f *rolloverFollower) reportProgress(rollover api.Rollover) {
	if !f.wasRevocationReported {
		for _, ski := range rollover.RevokedSKIs {
			f.wasRevocationReported = true
			f.printLine(rollover, fmt.Sprintf("revoked key %s: the repository acknowledged it at %s, %s", ski,
				formatTimestamp(rollover.RevocationAcknowledgedAt), describeRevocationDelay(rollover)))
		}
	}
	if rollover.Phase != f.phase && !rollover.IsFinished() {
		f.phase, f.notice = rollover.Phase, ""
		f.printLine(rollover, rollover.Phase)
	}
	notice, details := describeWait(rollover), describeDeadline(rollover.Deadline)
	if rollover.Phase == api.PhasePurge {
		notice = joinClauses("the old key is revoked", notice)
	}
	if rollover.HoldoutCount <= maxListedRouters {
		details = joinClauses(describeRouters("held by", rollover.Holdouts, rollover.HoldoutCount), details)
	}
	if notice != "" {
		f.reportNotice(rollover, notice, details)
	}
}

// reportNotice limits the rate of the lines about a wait. details contains durations, so its change causes no line.
func (f *rolloverFollower) reportNotice(rollover api.Rollover, notice, details string) {
	// A short phase could otherwise end without ever naming the routers that held it.
	count := rollover.HoldoutCount
	hasNewHoldouts := count > 0 && count <= maxListedRouters && (f.namedPhase != rollover.Phase || count < f.namedCount)
	if hasNewHoldouts {
		f.namedPhase, f.namedCount = rollover.Phase, count
	}
	if elapsed := time.Since(f.printedAt); hasNewHoldouts || elapsed >= maxNoticeInterval || notice != f.notice &&
		elapsed >= minNoticeInterval {
		f.notice = notice
		f.printLine(rollover, cmp.Or(rollover.Phase, api.PhaseQueued)+": "+joinClauses(notice, details))
	}
}

func (f *rolloverFollower) printLine(rollover api.Rollover, text string) {
	f.printedAt = time.Now()
	f.reporter.Printf("%s", escapeControls(rollover.Router+": "+text, ""))
}

func printFinishedRollover(command *cobra.Command, rollover api.Rollover) error {
	err := printResult(command, rollover, func(output *textOutput) {
		output.addLine("%s: %s rollover %s after %.1f s", rollover.Router, getRolloverKind(rollover), rollover.Phase, rollover.TotalSeconds)
		if rollover.Phase == api.PhasePreempted {
			return
		}
		if !rollover.OldSKI.IsZero() {
			output.addRow("  old key", rollover.OldSKI)
		}
		output.addRow("  new key", describeNewKey(rollover))
		output.addLine("  stage %.1f s, %s, purge %.1f s", rollover.StageSeconds, describeDrainResult(rollover), rollover.PurgeSeconds)
		if rollover.SignerNotStopped {
			output.addLine("  warning: %s", describeSigner(rollover))
		}
		if rollover.SkippedCount > 0 {
			output.addLine("  %s", describeRouters("the drain was not confirmed by", rollover.Skipped, rollover.SkippedCount))
		}
		if rollover.HoldoutCount > 0 {
			output.addLine("  %s", describeRouters("the revocation was not confirmed by", rollover.Holdouts, rollover.HoldoutCount))
		}
		if rollover.Emergency && rollover.NonReportingCount > 0 {
			output.addLine("  routers that cannot report (%d) may accept the old key for two more cycles", rollover.NonReportingCount)
		}
	})
	if err == nil && rollover.Phase == api.PhasePreempted {
		return fmt.Errorf("rollover %s was pre-empted by an emergency rollover or by the router's removal", rollover.ID)
	}
	return err
}
