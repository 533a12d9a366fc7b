package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

func addJustificationFlags(command *cobra.Command, justification *api.Justification) {
	addReasonFlag(command, &justification.Reason)
	command.Flags().Func("suspected-at", "`TIME` in RFC 3339 at which the compromise was first suspected; the emergency's hour starts then",
		func(text string) (err error) {
			justification.SuspectedAt, err = parsePastTime(text)
			return err
		})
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
