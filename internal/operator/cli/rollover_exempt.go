package cli

import (
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newRolloverExemptCommand() *cobra.Command {
	var duration time.Duration
	var isEnding bool
	var reason string
	command := newFleetCommand("exempt [ROUTER]", "Exempt a router from the gates as the federation, or list the exemptions",
		cobra.MaximumNArgs(1), func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			switch hasDuration := command.Flags().Changed("for"); {
			case len(arguments) == 0 && !hasDuration && !isEnding:
				return listExemptions(command, daemons)
			case len(arguments) == 0 || hasDuration == isEnding:
				return config.InputErrorf("expected a router, and either --for or --end")
			case hasDuration && (duration <= 0 || duration > ledger.MaxExemption):
				return config.InputErrorf("--for is %s, expected a positive duration of at most %s", duration, ledger.MaxExemption)
			}
			exemption, err := daemons.ExemptRouter(command.Context(), arguments[0], duration, reason)
			if err != nil {
				return err
			}
			return printResult(command, exemption, func(output *textOutput) {
				if isEnding {
					output.addLine("the gates wait for %s of AS%d again", exemption.Router, exemption.ASN)
				} else {
					output.addLine("the gates skip %s of AS%d until %s; it may lose routes", exemption.Router, exemption.ASN,
						exemption.Until.UTC().Format(time.RFC3339))
				}
			})
		})
	command.Flags().DurationVar(&duration, "for", 0, "`DURATION` of the exemption, such as 24h")
	command.Flags().BoolVar(&isEnding, "end", false, "end the router's exemption")
	addReasonFlag(command, &reason)
	return command
}

func listExemptions(command *cobra.Command, daemons *fleet.Fleet) error {
	exemptions, err := daemons.ListExemptions(command.Context())
	return printRows(command, exemptions, err, func(output *textOutput) {
		output.addRow("ROUTER", "ASN", "ENDS", "ACTOR", "REASON")
		for _, exemption := range exemptions {
			output.addRow(exemption.Router, exemption.ASN, formatRelativeTime(exemption.Until), exemption.Actor, exemption.Reason)
		}
	})
}
