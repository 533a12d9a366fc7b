package cli

import (
	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newKeyCommand() *cobra.Command {
	return newGroupCommand("key", "Inspect and revoke router keys",
		newFleetCommand("list [ROUTER]", "List router keys", cobra.MaximumNArgs(1), listKeys),
		newFleetCommand("show SKI", "Show a key's owner, state, history and dependent routes", cobra.ExactArgs(1), showKey),
		newKeyReportCommand(), newKeyRevokeCommand())
}

func listKeys(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
	keys, err := queryRouterRows(command.Context(), daemons, arguments, api.PathKeys, func(key api.Key) string { return key.Router })
	return printRows(command, keys, err, func(output *textOutput) {
		output.addRow("SKI", "ASN", "ROUTER", "STATE", "ACTIVATED", "EXPIRES")
		for _, key := range keys {
			output.addRow(key.SKI, key.ASN, key.Router, key.State, formatRelativeTime(key.ActivatedAt), formatRelativeTime(key.ExpiresAt))
		}
	})
}
