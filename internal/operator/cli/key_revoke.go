package cli

import (
	"context"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/model"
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
			authority, err := findRevokingCA(command.Context(), daemons, request.SKI, isAsFederation)
			if err != nil {
				return err
			}
			var key api.Key
			if err := authority.Post(command.Context(), api.PathKeyRevoke, request, &key); err != nil {
				return err
			}
			err = printResult(command, key, func(output *textOutput) {
				output.addLine("Revoked key %s of AS%d.", key.SKI, key.ASN)
				if isAsFederation {
					output.addLine("A router that signed with it continues unsigned until its CA gives it a key. " +
						"'pathseal key show' counts the routes that still depend on it.")
				}
			})
			return err
		})
	command.Flags().BoolVar(&isAsFederation, "as-federation", false,
		"revoke any member's key at the trust anchor, without that member's CA")
	addJustificationFlags(command, &request.Justification)
	return command
}

func findRevokingCA(ctx context.Context, daemons *fleet.Fleet, ski model.SKI, isAsFederation bool) (*fleet.Endpoint, error) {
	if isAsFederation {
		return daemons.FindTrustAnchor(ctx)
	}
	return daemons.FindKeyCA(ctx, ski)
}
