package cli

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

const caRolloverPollInterval = 200 * time.Millisecond

func newCARolloverCommand() *cobra.Command {
	var request api.CARolloverRequest
	var stagingPeriod time.Duration
	var shouldWait, isStatusOnly bool
	command := newFleetCommand("rollover [NAME]", "Replace a CA's own key (RFC 6489); NAME is a CA's name or ASN", cobra.MaximumNArgs(1),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			ctx := command.Context()
			asn, err := selectCANetwork(ctx, daemons, strings.Join(arguments, ""))
			if err != nil {
				return err
			}
			authority, err := daemons.FindActiveCA(ctx, asn)
			if err != nil {
				return err
			}
			if command.Flags().Changed("staging") {
				request.StagingSeconds = new(stagingPeriod.Seconds())
			}
			var status api.CARollover
			if isStatusOnly {
				err = authority.Get(ctx, api.PathCARollover, &status)
			} else {
				err = authority.Post(ctx, api.PathCARollover, request, &status)
			}
			if err == nil && (request.Reason != "" && status.Reason == "" || !request.SuspectedAt.IsZero() && status.SuspectedAt.IsZero()) {
				printWarnings(command, "--reason and --suspected-at are not recorded: the CA or a replica runs an earlier release")
			}
			if err == nil && shouldWait {
				status, err = waitForCARollover(command, daemons, status)
			}
			if err != nil {
				return err
			}
			return printResult(command, status, func(output *textOutput) { describeCARollover(output, status) })
		})
	flags := command.Flags()
	flags.BoolVar(&shouldWait, "wait", false, "wait until the rollover is done or, for the trust anchor, needs --finish")
	flags.BoolVar(&isStatusOnly, "status", false, "show the latest rollover and start none")
	flags.BoolVar(&request.Finish, "finish", false, "withdraw the trust anchor's old key")
	flags.DurationVar(&stagingPeriod, "staging", 0, "time between the certification of the new key and its first use")
	addJustificationFlags(command, &request.Justification)
	for _, flag := range []string{"staging", "reason", "suspected-at"} {
		command.MarkFlagsMutuallyExclusive("status", "finish", flag)
	}
	return command
}

// selectCANetwork returns the network of the one CA that name selects. The trust anchor must be named.
func selectCANetwork(ctx context.Context, daemons *fleet.Fleet, name string) (uint32, error) {
	number := strings.TrimPrefix(strings.TrimPrefix(strings.ToLower(name), "ca:"), "as")
	isSelected := func(node identity.Identity) bool {
		if node.IsFederation() {
			return node.Role == identity.RoleCA && (name == node.Name || name == "trust-anchor")
		}
		return node.Role == identity.RoleCA && (name == "" || name == node.Name || number == strconv.FormatUint(uint64(node.ASN), 10))
	}
	asns, err := fleet.Query(ctx, daemons, isSelected, func(authority *fleet.Endpoint) ([]uint32, error) {
		return []uint32{authority.GetIdentity().ASN}, nil
	})
	slices.Sort(asns)
	asns = slices.Compact(asns)
	switch {
	case len(asns) == 1:
		return asns[0], nil
	case len(asns) > 1:
		return 0, config.InputErrorf("%d networks have such a CA: name one by its ASN", len(asns))
	case err != nil:
		return 0, err
	case name == "":
		return 0, config.InputErrorf("none of the daemons is a member's CA; the federation's is named trust-anchor")
	default:
		return 0, config.InputErrorf("none of the daemons is a CA with the name or ASN %q", name)
	}
}

// waitForCARollover follows a rollover across restarts of its CA and takeovers by a standby.
func waitForCARollover(command *cobra.Command, daemons *fleet.Fleet, status api.CARollover) (api.CARollover, error) {
	ctx := command.Context()
	reporter := newProgress(command)
	var err error
	for shown := ""; status.IsInProgress() && status.Phase != api.CAPhaseDistribute; {
		line := fmt.Sprintf("%s: waiting for %s", status.Phase, status.WaitingFor)
		if err != nil {
			line = fmt.Sprintf("%s: waiting for the CA to answer", status.Phase)
		}
		if line != shown {
			reporter.Printf("%s", line)
			shown = line
		}
		if !clock.Sleep(ctx, caRolloverPollInterval) {
			return status, fmt.Errorf("the rollover continues: %w", ctx.Err())
		}
		var authority *fleet.Endpoint
		var latest api.CARollover
		authority, err = daemons.FindActiveCA(ctx, status.ASN)
		if err == nil {
			err = authority.Get(ctx, api.PathCARollover, &latest)
		}
		switch {
		case httpapi.GetStatus(err) == http.StatusForbidden:
			return status, err
		case err == nil && latest.NewSKI != status.NewSKI:
			return status, fmt.Errorf("the CA no longer has the rollover to key %s", status.NewSKI)
		case err == nil:
			status = latest
		}
	}
	return status, nil
}

func describeCARollover(output *textOutput, status api.CARollover) {
	subject := fmt.Sprintf("AS%d", status.ASN)
	if status.ASN == identity.FederationASN {
		subject = "Trust anchor"
	}
	switch status.Phase {
	case "":
		output.addLine("%s: no CA key rollover has been started", subject)
	case api.CAPhaseDone:
		output.addLine("%s: CA key rollover done %s: key %s replaced %s", subject, formatRelativeTime(status.PhaseStartedAt), status.NewSKI,
			status.OldSKI)
	default:
		output.addLine("%s: CA key %s is replacing %s", subject, status.NewSKI, status.OldSKI)
		output.addLine("Phase %s: waiting for %s", status.Phase, status.WaitingFor)
	}
}
