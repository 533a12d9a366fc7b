package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	maxConcurrentSearchCount = 128
	rolloverRetryDelay       = 250 * time.Millisecond
	// A wait is first reported after minNoticeInterval, and again when its text changes or after maxNoticeInterval.
	minNoticeInterval = 900 * time.Millisecond
	maxNoticeInterval = 30 * time.Second
	// rolloverPollTimeout is how long a CA may take to answer a long-poll before another process of it is tried.
	rolloverPollTimeout = 10 * time.Second
	// standbyTimeout is how long only standbys may answer. It outlasts the longest lease, so the holder is then an unlisted CA.
	standbyTimeout = 2 * time.Minute
)

var errRepetitionRefused = errors.New("the CA refused the repeated request")

func newRolloverStartCommand() *cobra.Command {
	var request api.RolloverRequest
	var wait, isDryRun bool
	var all allRoutersOptions
	command := newFleetCommand("start ROUTER... | --all", "Start a rollover of each router",
		func(command *cobra.Command, arguments []string) error {
			return all.checkFlags(command, request, arguments)
		},
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			if (request.AllKeys || request.Quarantine) && !request.Emergency {
				return config.InputErrorf("--all-keys and --quarantine require --emergency")
			}
			if request.AllowFallback && request.Emergency {
				return config.InputErrorf("--allow-fallback applies only without --emergency, which waits for no cut-off router")
			}
			if !request.SuspectedAt.IsZero() && !request.Emergency {
				return config.InputErrorf("--suspected-at requires --emergency")
			}
			if isDryRun && len(arguments) > 1 {
				return config.InputErrorf("--dry-run takes one router, not %d", len(arguments))
			}
			if all.isAsFederation {
				return runFederationEmergency(command, daemons, api.OrderRequest{
					Members: all.members, DurationSeconds: all.duration.Seconds(), DryRun: isDryRun, Justification: request.Justification,
				}, wait)
			} else if all.isSet {
				return runOwnEmergencies(command, daemons, request, isDryRun, wait)
			}
			followers, err := createFollowers(command, daemons, request, arguments)
			switch {
			case err != nil:
				return err
			case isDryRun:
				return runDryRun(command, followers[0].authority, followers[0].request)
			case len(followers) > 1:
				return runRollovers(command, followers, wait)
			}
			defer startEmergencyRecording(command.Context(), followers)()
			rollover, err := followers[0].runRollover(command.Context(), wait)
			if err != nil {
				return err
			}
			err = printResult(command, rollover, func(output *textOutput) { addRolloverResult(output, rollover, wait) })
			return cmp.Or(err, followers[0].checkResult(command.Context(), rollover))
		})
	flags := command.Flags()
	flags.BoolVar(&request.Emergency, "emergency", false, "switch at once and revoke the earlier keys on a deadline")
	flags.BoolVar(&request.AllKeys, "all-keys", false, "also discard the standby key")
	flags.BoolVar(&request.Quarantine, "quarantine", false, "revoke the router's keys and deliver no new one")
	flags.BoolVar(&request.AllowFallback, "allow-fallback", false,
		"do not wait for cut-off routers or peers that do not re-sign, in earlier rollovers either; their routes can be lost")
	all.addFlags(command)
	addJustificationFlags(command, &request.Justification)
	flags.BoolVar(&wait, "wait", false, "show the progress, and return when the rollover has finished")
	flags.BoolVar(&isDryRun, "dry-run", false,
		"change nothing; show the dependent routes, the time and the risks, and fail if there are risks")
	return command
}

// createFollowers finds every router's CA before any rollover starts, so that a wrong name starts none.
func createFollowers(
	command *cobra.Command, daemons *fleet.Fleet, template api.RolloverRequest, routers []string,
) ([]*rolloverFollower, error) {
	var names []string
	for _, router := range routers {
		name, _ := fleet.SplitRouterName(router)
		if slices.Contains(names, name) {
			return nil, config.InputErrorf("router %q is listed twice", name)
		}
		names = append(names, name)
	}
	followers := make([]*rolloverFollower, len(routers))
	reporter := newProgress(command)
	searches, ctx := errgroup.WithContext(command.Context())
	searches.SetLimit(maxConcurrentSearchCount)
	for index, router := range routers {
		searches.Go(func() error {
			authority, err := daemons.FindRouterCA(ctx, router)
			if err != nil {
				return err
			}
			followers[index] = newRolloverFollower(daemons, authority, template, names[index], reporter)
			return nil
		})
	}
	return followers, searches.Wait()
}

// runRollovers runs the rollovers concurrently, and prints the result of each that has one even if others fail.
func runRollovers(command *cobra.Command, followers []*rolloverFollower, wait bool) error {
	defer startEmergencyRecording(command.Context(), followers)()
	results := make([]api.Rollover, len(followers))
	failures := make([]error, len(followers))
	var group sync.WaitGroup
	for index, follower := range followers {
		group.Go(func() { results[index], failures[index] = follower.runRollover(command.Context(), wait) })
	}
	group.Wait()
	rollovers := []api.Rollover{}
	for index, err := range failures {
		if err == nil {
			rollovers = append(rollovers, results[index])
			err = followers[index].checkResult(command.Context(), results[index])
		}
		if err != nil {
			// The cause is not wrapped: after other rollovers have started, no failure counts as bad input.
			failures[index] = fmt.Errorf("%s: %s", followers[index].request.Router, err.Error())
		}
	}
	err := printResult(command, rollovers, func(output *textOutput) {
		for _, rollover := range rollovers {
			addRolloverResult(output, rollover, wait)
		}
	})
	return errors.Join(append(failures, err)...)
}

// rolloverFollower reports the progress of one rollover.
type rolloverFollower struct {
	// namedCount blocking routers of namedPhase were the last to be printed.
	namedPhase string
	namedCount int

	// request is repeated, with its age, at a CA that has restarted or taken over without it.
	request   api.RolloverRequest
	daemons   *fleet.Fleet
	authority *fleet.Endpoint
	reporter  *progress.Reporter
	// hasReturned is set at the end of runRollover.
	hasReturned atomic.Bool

	phase, notice         string
	printedAt             time.Time
	wasRevocationReported bool
	// recordReportedAt is when IsOldKeyRevoked was printed, or zero.
	recordReportedAt time.Time
}

func newRolloverFollower(
	daemons *fleet.Fleet, authority *fleet.Endpoint, request api.RolloverRequest, router string, reporter *progress.Reporter,
) *rolloverFollower {
	request.Router, request.ID, request.Position = router, fmt.Sprintf("%016x", rand.Uint64()), authority.RequestPosition
	return &rolloverFollower{request: request, daemons: daemons, authority: authority, reporter: reporter}
}

// runRollover starts the rollover and, if wait is set, follows it to its end.
func (f *rolloverFollower) runRollover(ctx context.Context, wait bool) (api.Rollover, error) {
	defer f.hasReturned.Store(true)
	rollover := api.Rollover{ID: f.request.ID, Router: f.request.Router}
	err := f.authority.Post(ctx, api.PathRollovers, f.request, &rollover)
	switch {
	case wait && isRequestUndecided(err):
		f.printLine(rollover, err.Error())
	case f.request.Emergency && httpapi.GetStatus(err) == http.StatusGatewayTimeout:
		return f.waitForRevocationRecord(ctx, err)
	case f.request.Emergency && err != nil && httpapi.GetStatus(err) == 0:
		return rollover, fmt.Errorf("the emergency may be lost and its key still valid, so repeat the command: %w", err)
	case err != nil, !wait && rollover.Phase != api.PhasePreempted:
		return rollover, err
	}
	rollover, err = f.followRollover(ctx, rollover)
	for err == nil && wait && rollover.SuccessorID != "" {
		f.printLine(rollover, fmt.Sprintf("key %s is replaced too, because the router and its CA have restarted together since its creation",
			rollover.NewSKI))
		successor := &rolloverFollower{request: f.request, daemons: f.daemons, authority: f.authority, reporter: f.reporter}
		successor.request.ID = rollover.SuccessorID
		rollover, err = successor.followRollover(ctx, api.Rollover{ID: rollover.SuccessorID, Router: rollover.Router})
	}
	return rollover, err
}

// isRequestUndecided reports whether err means that the request is not durable yet, or that its CA has stopped.
func isRequestUndecided(err error) bool {
	disconnections := []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.ECONNREFUSED, syscall.EPIPE}
	return slices.Contains([]int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, httpapi.GetStatus(err)) ||
		slices.ContainsFunc(disconnections, func(target error) bool { return errors.Is(err, target) })
}

func (f *rolloverFollower) checkResult(ctx context.Context, rollover api.Rollover) error {
	return checkNotPreempted(rollover)
}

// followRollover polls until rollover ends, or lacks only a leader. It continues across a restart or takeover of the CA.
func (f *rolloverFollower) followRollover(ctx context.Context, rollover api.Rollover) (api.Rollover, error) {
	refusedSince := time.Now()
	for f.reportProgress(rollover); !rollover.IsFinished(); {
		latest, err := f.pollRollover(ctx, rollover)
		status := httpapi.GetStatus(err)
		if status != http.StatusConflict {
			refusedSince = time.Now()
		}
		switch hasTimedOut := time.Since(refusedSince) > standbyTimeout; {
		case err == nil:
			rollover = latest
			f.reportProgress(rollover)
			if isRevokedWithoutLeader(rollover) && !f.recordReportedAt.IsZero() && time.Since(f.recordReportedAt) > leaderTimeout {
				return rollover, nil
			}
		case status == http.StatusConflict && !rollover.Durable && !errors.Is(err, errRepetitionRefused) &&
			(hasTimedOut || !f.authority.CanFollowTakeover()):
			return rollover, fmt.Errorf("rollover %s may be lost, so repeat the command at the active CA: %s", rollover.ID, err.Error())
		case hasTimedOut, errors.Is(err, errRepetitionRefused),
			status != 0 && status < http.StatusInternalServerError && status != http.StatusConflict:
			// The cause is not wrapped: a 404 here is a failure, not bad input.
			return rollover, fmt.Errorf("rollover %s (see 'rollover list'): %s", rollover.ID, err.Error())
		case clock.Sleep(ctx, rolloverRetryDelay):
			f.reportNotice(rollover, fmt.Sprintf("retrying: %v", err), "")
		case rollover.Phase == "":
			return rollover, fmt.Errorf("interrupted: no CA has confirmed rollover %s, so the request may have no effect; repeat it", rollover.ID)
		case rollover.Durable:
			return rollover, fmt.Errorf("interrupted: rollover %s continues at the CA", rollover.ID)
		default:
			return rollover, fmt.Errorf("interrupted: rollover %s continues at the CA, but is not durable yet; repeat it", rollover.ID)
		}
	}
	return rollover, nil
}

func (f *rolloverFollower) pollRollover(ctx context.Context, known api.Rollover) (latest api.Rollover, err error) {
	pollContext, cancel := context.WithTimeout(ctx, rolloverPollTimeout)
	defer cancel()
	path := fmt.Sprintf("%s/%s?phase=%s&holdout_count=%d", api.PathRollovers, url.PathEscape(known.ID), known.Phase, known.BlockingRouterCount)
	err = f.authority.Get(pollContext, path, &latest)
	if httpapi.GetStatus(err) == http.StatusNotFound {
		request := f.request
		if request.Emergency {
			request.AgeSeconds = time.Since(f.authority.SearchStartedAt).Seconds()
		}
		err = f.authority.Post(ctx, api.PathRollovers, request, &latest)
		if known.Phase == "" && httpapi.GetStatus(err) == http.StatusConflict { // A standby would have refused the poll too.
			return latest, fmt.Errorf("%w: %w", errRepetitionRefused, err)
		}
	}
	if err != nil || latest.Phase == known.Phase {
		f.authority.RefreshActive(ctx)
	}
	return latest, err
}

func (f *rolloverFollower) reportProgress(rollover api.Rollover) {
	if isDelayed := !rollover.Durable || f.phase == api.PhaseRevoke; rollover.IsOldKeyRevoked && isDelayed && f.recordReportedAt.IsZero() {
		f.recordReportedAt = time.Now()
		f.printLine(rollover, fmt.Sprintf("revoked key %s: a majority of the replicas has its record; "+
			"the rollover finishes once they have a leader and its CA has published the CRL", rollover.OldSKI))
	}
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
	notice := describeWait(rollover)
	details := describeDeadline(rollover.Deadline)
	if rollover.Phase == api.PhasePurge {
		notice = joinClauses("the old key is revoked", notice)
	}
	if rollover.BlockingRouterCount <= maxListedRouters {
		details = joinClauses(describeRouters("held by", rollover.BlockingRouters, rollover.BlockingRouterCount), details)
	}
	if notice != "" {
		f.reportNotice(rollover, notice, details)
	}
}

// reportNotice limits the rate of the lines about a wait. details contains durations, so its change causes no line.
func (f *rolloverFollower) reportNotice(rollover api.Rollover, notice, details string) {
	// A short phase could otherwise end without ever naming the routers that held it.
	count := rollover.BlockingRouterCount
	hasNewBlockingRouters := count > 0 && count <= maxListedRouters && (f.namedPhase != rollover.Phase || count < f.namedCount)
	if hasNewBlockingRouters {
		f.namedPhase, f.namedCount = rollover.Phase, count
	}
	if elapsed := time.Since(f.printedAt); hasNewBlockingRouters || elapsed >= maxNoticeInterval || notice != f.notice &&
		elapsed >= minNoticeInterval {
		f.notice = notice
		f.printLine(rollover, cmp.Or(rollover.Phase, api.PhaseQueued)+": "+joinClauses(notice, details))
	}
}

func (f *rolloverFollower) printLine(rollover api.Rollover, text string) {
	f.printedAt = time.Now()
	f.reporter.Printf("%s", escapeControls(rollover.Router+": "+text, ""))
}

func addRolloverResult(output *textOutput, rollover api.Rollover, hasWaited bool) {
	if isRevokedWithoutLeader(rollover) && (hasWaited || !rollover.Durable) {
		output.addLine("%s: revoked key %s, and switched to key %s. Rollover %s is not finished, because its CA has not published the CRL; "+
			"until then, standard validators accept the old key. 'pathseal health' shows whether a leader or the CA's key store is missing.",
			rollover.Router, rollover.OldSKI, rollover.NewSKI, rollover.ID)
		return
	}
	if !hasWaited && rollover.Phase != api.PhasePreempted {
		output.addLine("Started %s rollover %s of %s (phase %s).", getRolloverKind(rollover), rollover.ID, rollover.Router, rollover.Phase)
		return
	}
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
		output.addLine("  warning: %s", describeSigner(rollover)+", and may still sign with the revoked key")
	}
	if rollover.SkippedCount > 0 {
		output.addLine("  %s", describeRouters("the drain was not confirmed by", rollover.Skipped, rollover.SkippedCount))
	}
	if rollover.BlockingRouterCount > 0 {
		output.addLine("  %s", describeRouters("the revocation was not confirmed by", rollover.BlockingRouters, rollover.BlockingRouterCount))
	}
	if rollover.Emergency && rollover.NonReportingCount > 0 {
		output.addLine("  routers that cannot report (%d) may accept the old key for two more cycles", rollover.NonReportingCount)
	}
}

func checkNotPreempted(rollover api.Rollover) error {
	if rollover.Phase == api.PhasePreempted {
		return fmt.Errorf("rollover %s was pre-empted by an emergency rollover or by the router's removal", rollover.ID)
	}
	return nil
}
