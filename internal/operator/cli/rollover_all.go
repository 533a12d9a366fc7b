package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// allRoutersOptions are the flags of `rollover start --all`.
type allRoutersOptions struct {
	isSet, isAsFederation bool
	members               []uint32
	duration              time.Duration
}

func (o *allRoutersOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&o.isSet, "all", false, "with --emergency: replace every key of your routers, the standbys too")
	flags.BoolVar(&o.isAsFederation, "as-federation", false, "with --all: order every member to do so by a deadline")
	flags.Func("member", "with --as-federation: only the member `ASN`; repeat it or separate by commas", func(text string) error {
		for field := range strings.SplitSeq(text, ",") {
			asn, err := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(field), "AS"), 10, 32)
			if err != nil || asn == 0 {
				return fmt.Errorf("expected an AS number from 1 to %d", uint32(math.MaxUint32))
			}
			o.members = append(o.members, uint32(asn))
		}
		return nil
	})
	flags.DurationVar(&o.duration, "deadline", 0,
		"with --as-federation: `DURATION` until the trust anchor revokes the keys that are left (default three cycles, normally 30m)")
}

func (o *allRoutersOptions) checkFlags(command *cobra.Command, request api.RolloverRequest, routers []string) error {
	switch hasDeadline := command.Flags().Changed("deadline"); {
	case o.isSet == (len(routers) > 0):
		return config.InputErrorf("expected either routers or --all")
	case o.isSet && (!request.Emergency || request.Quarantine):
		return config.InputErrorf("--all requires --emergency, and excludes --quarantine")
	case o.isAsFederation && !o.isSet:
		return config.InputErrorf("--as-federation requires --all")
	case (len(o.members) > 0 || hasDeadline) && !o.isAsFederation:
		return config.InputErrorf("--member and --deadline require --as-federation")
	case hasDeadline && o.duration <= 0:
		return config.InputErrorf("--deadline is %s, expected a positive duration", o.duration)
	}
	return nil
}

// runOwnEmergencies starts an emergency of each router that the caller operates. A CA that does not answer does not stop the others'.
func runOwnEmergencies(command *cobra.Command, daemons *fleet.Fleet, request api.RolloverRequest, isDryRun, wait bool) error {
	if !daemons.HasMemberCredentials() && daemons.GetMemberCredentials == nil {
		return config.InputErrorf("the federation has no routers of its own; add --as-federation to order every member")
	}
	request.AllKeys = true
	reporter := newProgress(command)
	followers, listErr := fleet.UpdateActiveCAs(command.Context(), daemons, fleet.IsMemberCA,
		func(authority *fleet.Endpoint) (followers []*rolloverFollower, err error) {
			var statuses []api.RolloverStatus
			err = authority.Get(command.Context(), api.PathRollovers, &statuses)
			for _, status := range statuses {
				if status.Quarantined || status.QuarantinePending { // A rollover would lift the quarantine.
					reporter.Printf("%s", escapeControls(status.Router+": skipped, because it is quarantined and has no key", ""))
				} else {
					followers = append(followers, newRolloverFollower(daemons, authority, request, status.Router, reporter))
				}
			}
			return followers, err
		})
	switch {
	case len(followers) == 0:
		return cmp.Or(listErr, errors.New("no CA lists a router that has a key"))
	case isDryRun:
		return errors.Join(runDryRuns(command, followers), listErr)
	}
	return errors.Join(runRollovers(command, followers, wait), listErr)
}

func runFederationEmergency(command *cobra.Command, daemons *fleet.Fleet, request api.OrderRequest, wait bool) error {
	if daemons.HasMemberCredentials() {
		return config.InputErrorf("--as-federation needs the credentials of a federation operator")
	}
	progress, err := daemons.StartOrder(command.Context(), request)
	if err != nil {
		return err
	}
	if wait && !request.DryRun {
		progress, err = daemons.FollowOrder(command.Context(), progress, newOrderReporter(command))
	}
	err = cmp.Or(printResult(command, progress, func(output *textOutput) { addOrderProgress(output, &progress) }), err)
	if count := len(progress.ListManualMembers()); err == nil && request.DryRun && count > 0 {
		return fmt.Errorf("%d members would have to act by hand; nothing was changed", count)
	} else if count := progress.CountUnknownCAs(); err == nil && request.DryRun && count > 0 {
		return fmt.Errorf("the CAs of %d members may have stopped; repeat the dry run in 30 seconds", count)
	}
	return err
}

// newOrderReporter returns a function that prints what has changed, and reports whether the order has finished.
func newOrderReporter(command *cobra.Command) func(*api.OrderProgress) bool {
	reporter := newProgress(command)
	printedCauses := map[uint32]string{}
	var printedLine string
	return func(progress *api.OrderProgress) bool {
		if printedLine == "" {
			reporter.Printf("%s", describeOrder(progress))
		}
		for _, member := range progress.ListManualMembers() {
			if printedCauses[member.ASN] != member.ManualCause {
				printedCauses[member.ASN] = member.ManualCause
				reporter.Printf("AS%d must act by hand: %s", member.ASN, escapeControls(describeManualAction(member), ""))
			}
		}
		if line := describeOrderCounts(progress); line != printedLine {
			printedLine = line
			reporter.Printf("%s", line)
		}
		return progress.IsFinished()
	}
}

func showOrderStatus(command *cobra.Command, daemons *fleet.Fleet) error {
	progress, err := daemons.FetchOrderProgress(command.Context(), "")
	if err != nil {
		return err
	}
	return printResult(command, progress, func(output *textOutput) {
		if progress.ID == "" {
			output.addLine("The federation has ordered no emergency.")
		} else {
			addOrderProgress(output, &progress)
		}
		for _, earlier := range progress.EarlierUnfinished {
			output.addLine("")
			output.addLine("An earlier order is unfinished.")
			addOrderProgress(output, &earlier)
		}
	})
}

func describeOrder(progress *api.OrderProgress) string {
	text := fmt.Sprintf("Order %s of %s", progress.ID, formatTimestamp(progress.Request.At))
	if progress.ID == "" {
		text = "Dry run; nothing was changed"
	} else if progress.IsRepeated {
		text += " has the same arguments and is in progress, so no other was started (give another --reason for that)"
	}
	return fmt.Sprintf("%s. Routers stop signing with the remaining keys at %s, and the repository revokes them at %s.",
		text, formatTimestamp(progress.SigningStopsAt), formatTimestamp(progress.Deadline))
}

func describeOrderCounts(progress *api.OrderProgress) string {
	doneCount := 0
	for _, member := range progress.Progress {
		if member.State == api.MemberDone {
			doneCount++
		}
	}
	text := fmt.Sprintf("%d of %d keys are revoked, %d of them at the deadline; %d of %d members are done",
		progress.KeyCount-progress.RemainingKeyCount, progress.KeyCount, progress.OverdueKeyCount, doneCount, len(progress.Progress))
	if count := progress.CountUnknownCAs(); count > 0 {
		text += fmt.Sprintf("; whether the CAs of %d members run is unknown, because a replica does not answer or has just started", count)
	}
	return text
}

func describeManualAction(member api.MemberProgress) string {
	switch member.ManualCause {
	case api.ManualStoppedCA:
		return "no CA of it reaches the repository; start or restore one"
	case api.ManualPreviousCA:
		return "its CA runs v0.3.0; upgrade it, or run 'pathseal rollover start ROUTER... --emergency --all-keys'"
	case api.ManualExternalRouter:
		return fmt.Sprintf("switch the external routers %s to new keys; see 'pathseal rollover status'",
			strings.Join(member.ExternalRouters, ", "))
	}
	return emptyCell
}

func addOrderProgress(output *textOutput, progress *api.OrderProgress) {
	output.addLine("%s", describeOrder(progress))
	output.addRow("MEMBER", "STATE", "ROUTERS", "KEYS", "LEFT", "AT DEADLINE", "REVOKED AFTER", "BY HAND")
	// The members that must act come last, where a terminal keeps them.
	for _, member := range slices.SortedStableFunc(slices.Values(progress.Progress), func(x, y api.MemberProgress) int {
		return cmp.Or(cmp.Compare(x.ManualCause, y.ManualCause), cmp.Compare(min(x.RemainingKeyCount, 1), min(y.RemainingKeyCount, 1)))
	}) {
		revokedAfter := emptyCell
		if member.RemainingKeyCount == 0 {
			revokedAfter = formatEstimate(member.RevokedSeconds)
		}
		output.addRow(fmt.Sprint("AS", member.ASN), member.State, member.RouterCount, member.KeyCount, member.RemainingKeyCount,
			member.OverdueKeyCount, revokedAfter, describeManualAction(member))
	}
	output.addLine("%s.", describeOrderCounts(progress))
}
