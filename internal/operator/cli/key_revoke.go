package cli

import (
	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newKeyRevokeCommand() *cobra.Command {
	var request api.KeyRevocation
	var isAsFederation bool
	command := newFleetCommand("revoke SKI", "Revoke one key now; routes that still depend on it are withdrawn", cobra.ExactArgs(1),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) (err error) {
			request.SKI, err = parseSKI(arguments[0])
			if err != nil {
				return err
			}
			key, err := daemons.RevokeKey(command.Context(), request, isAsFederation)
			if err != nil {
				return err
			}
			return printResult(command, key, func(output *textOutput) {
				output.addLine("Revoked key %s of AS%d.", key.SKI, key.ASN)
				if isAsFederation {
					output.addLine("A router that signed with it continues unsigned until its CA gives it a key. " +
						"'pathseal key show' counts the routes that still depend on it.")
				} else if key.IsUnconfirmedByCA {
					output.addLine("Its CA has not confirmed that. Until it does, standard validators accept the key, " +
						"and a router that signed with it continues unsigned.")
				}
			})
		})
	command.Flags().BoolVar(&isAsFederation, "as-federation", false,
		"revoke any member's key with the federation's credentials, without that member's CA")
	addJustificationFlags(command, &request.Justification)
	return command
}
