package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca/history"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func addJustificationFlags(command *cobra.Command, justification *api.Justification) {
	addReasonFlag(command, &justification.Reason)
	command.Flags().Func("suspected-at", "`TIME` in RFC 3339 at which the compromise was first suspected; the emergency's hour starts then",
		func(text string) (err error) {
			justification.SuspectedAt, err = parsePastTime(text)
			return err
		})
}

// checkSuspicionRecorded fails if authority has revoked the key ski without recording suspectedAt, as a CA without a ledger does.
func checkSuspicionRecorded(ctx context.Context, authority *fleet.Endpoint, ski model.SKI, suspectedAt time.Time) error {
	if suspectedAt.IsZero() || !lacksLedger(ctx, authority) {
		return nil
	}
	return fmt.Errorf("%s has accepted the request, but its release does not record --suspected-at or --reason; "+
		"after its upgrade, run 'pathseal key revoke %s --suspected-at %s'", authority, ski, suspectedAt.Format(time.RFC3339))
}

// checkRevocationRecorded fails if authority has ignored a `key revoke`, as a CA without a ledger does for a key that it has retired.
func checkRevocationRecorded(ctx context.Context, authority *fleet.Endpoint, ski model.SKI) error {
	var events []api.KeyEvent
	if !lacksLedger(ctx, authority) || authority.Get(ctx, api.PathHistory, &events) != nil {
		return nil //nolint:nilerr // The request itself has succeeded.
	}
	index := history.NewIndex()
	for _, event := range events {
		index.AddEvent(event)
	}
	if _, isRecorded := index.ListEmergencyKeys()[ski]; isRecorded {
		return nil
	}
	return fmt.Errorf("the key was already revoked, and the release of %s does not record it as stolen; "+
		"after its upgrade, run 'pathseal key revoke %s' again", authority, ski)
}

// lacksLedger reports whether authority answers as a CA of a release without a ledger.
func lacksLedger(ctx context.Context, authority *fleet.Endpoint) bool {
	var status api.LeaseStatus
	return authority.Get(ctx, api.PathLease, &status) == nil && len(status.Repository) == 0
}

func addReasonFlag(command *cobra.Command, reason *string) {
	command.Flags().Func("reason", "`TEXT` that the federation's ledger keeps with the decision", func(text string) error {
		*reason = text
		return ledger.ValidateReason(text)
	})
}

func parsePastTime(text string) (time.Time, error) {
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return instant, errors.New("expected an RFC 3339 time, such as 2027-01-08T13:05:00Z")
	}
	if instant.After(time.Now()) {
		return instant, errors.New("the time is in the future")
	}
	return instant.UTC(), nil
}
