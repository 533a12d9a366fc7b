package cli

import (
	"strings"

	"github.com/spf13/cobra"
)

// commandDetails holds, by command path, what the help and docs/commands.md say after a command's summary.
var commandDetails = map[string]string{
	"ca enrol-router": "With --config it adds a [[router]] table, and keeps the rest of the file.",
	"ca decommission-router": "Its keys are drained and then revoked. With --config it replaces the [[router]] table,\n" +
		"and keeps the rest of the file.",
	"cache refresh": "It returns once the read is validated.",
	"config apply": "It needs no credentials, and reads the result from reload-result.json in the data directory.\n" +
		"'systemctl reload' runs it.",
	"config reload": "It does what SIGHUP does, and reports whether each daemon accepted its file.\n" +
		"After a refused or closed connection, it reloads the selected daemons once more.",
	"federation certify": "It also answers a member again for the same keys and resources.\n" +
		"A request from a new authority directory revokes the earlier TLS credentials.",
	"key revoke": "It returns once a majority of the replicas has the revocation, even without a leader or the key's CA.",
	"rollover start": "A rollover queues behind a running one of the same router. Several routers roll concurrently,\n" +
		"with any flag but --dry-run. An unknown name starts none. If one fails, the others continue and the exit code is 1.\n" +
		"--wait continues across a restart or takeover of the CA, and exits with 1 if an emergency pre-empts the rollover.\n" +
		"--all skips quarantined routers. For several routers, --json prints an array. With --as-federation it prints\n" +
		"id, deadline, key_count, remaining_key_count, overdue_key_count and, in progress, one element per member.",
	"route show":    "An address selects its longest match.",
	"route summary": "It also counts the best routes that have lost their signatures.",
}

// NewRootCommand returns the tree of all commands, with their details.
func NewRootCommand() *cobra.Command {
	root := newRootCommand()
	for path, details := range commandDetails {
		command, unmatched, err := root.Find(strings.Fields(path))
		if err != nil || len(unmatched) > 0 {
			panic("commandDetails names the unknown command " + path)
		}
		command.Long = command.Short + ".\n\n" + details
	}
	return root
}
