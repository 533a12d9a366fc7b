package cli

import (
	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newCAApplyConfigCommand() *cobra.Command {
	return newFleetCommand("apply-config NAME", "Make a member's routers, ROAs, ASPAs and freeze equal to a CA's loaded configuration",
		cobra.ExactArgs(1),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			isMemberCA := func(node identity.Identity) bool {
				return node.Role == identity.RoleCA && node.ASN != identity.FederationASN
			}
			matches, err := fleet.Query(command.Context(), daemons, isMemberCA, func(endpoint *fleet.Endpoint) ([]*fleet.Endpoint, error) {
				if name := arguments[0]; name != endpoint.GetIdentity().Name && name != endpoint.Address {
					return nil, nil
				}
				return []*fleet.Endpoint{endpoint}, nil
			})
			if len(matches) == 0 && err != nil {
				return err
			} else if len(matches) != 1 {
				return config.InputErrorf("%d members' CAs are named %q, expected 1; 'ca status' lists their names and addresses",
					len(matches), arguments[0])
			}
			var result api.ConfigChanges
			if err := matches[0].Post(command.Context(), api.PathConfigApply, nil, &result); err != nil {
				return err
			}
			return printRows(command, result.Changes, nil, func(output *textOutput) {
				output.addRow("CHANGE")
				for _, change := range result.Changes {
					output.addRow(change)
				}
			})
		})
}
