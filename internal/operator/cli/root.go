// Package cli owns the pathseal command line: commands, flags, output and exit codes.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router"
)

// The exit codes.
const (
	exitSuccess  = 0
	exitFailure  = 1 // a failure or a violated promise
	exitBadInput = 2 // bad usage, or a config.InputError
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "pathseal",
		Short:         "A BGPsec routing fabric whose routers replace their signing keys while live",
		Version:       daemon.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool("json", false, "print the result as JSON")
	addSection(root, "Evaluation", newDemoCommand(), newLabCommand(), newPlanCommand(),
		newGroupCommand("bench", "Measure performance", newBenchCryptoCommand(), newBenchIngestCommand(), newBenchStormCommand(),
			newBenchPeersCommand(), newBenchCustomersCommand(), newBenchEmergencyCommand(), newBenchFailuresCommand(),
			newBenchRouteServerCommand(), newBenchTimelineCommand(),
			newBenchControlCommand()))
	addSection(root, "Operation", newRolloverCommand(), newKeyCommand(), newScheduleCommand(), newROACommand(), newASPACommand(),
		newRouteCommand(), newPeerCommand(), newViewCommand(), newHealthCommand(), newDashboardCommand())
	addSection(root, "Daemons", newGroupCommand("router", "Run a BGP router", newRunCommand(router.Run)),
		newCacheCommand(), newCACommand(), newRepoCommand())
	addSection(root, "Deployment", newJoinCommand(), newTokenCommand(), newFederationCommand(), newMemberCommand(),
		newTLSCommand(), newConfigCommand())
	return root
}

// addSection adds commands to root under one heading of its help.
func addSection(root *cobra.Command, heading string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: heading, Title: heading + ":"})
	for _, command := range commands {
		command.GroupID = heading
	}
	root.AddCommand(commands...)
}

// Execute runs one command line and returns its exit code.
func Execute(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := NewRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	prepareCommands(root, &started)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	_, _ = fmt.Fprintln(stderr, "pathseal:", escapeControls(err.Error(), "\n\t"))
	if !started {
		_, _ = fmt.Fprintf(stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
		return exitBadInput
	}
	status := httpapi.GetStatus(err)
	if errors.As(err, new(*config.InputError)) || status == http.StatusBadRequest || status == http.StatusNotFound {
		return exitBadInput
	}
	return exitFailure
}

// prepareCommands makes each command set *started once cobra has accepted its
// arguments, and makes each command group refuse an unknown subcommand.
func prepareCommands(parent *cobra.Command, started *bool) {
	for _, command := range parent.Commands() {
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				*started = true
				return run(command, arguments)
			}
		} else if !command.Runnable() {
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		prepareCommands(command, started)
	}
}

// newGroupCommand returns a command that only holds subcommands.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary}
	command.AddCommand(subcommands...)
	return command
}

// newRunCommand returns the "run --config FILE" subcommand of a role.
func newRunCommand(run func(ctx context.Context, configPath string) error) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "run --config FILE",
		Short: "Run the daemon in the foreground until SIGTERM or SIGINT",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := daemon.QueueReloadSignals(command.Context())
			defer stop()
			return run(ctx, configPath)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "configuration `FILE`")
	requireFlags(command, "config")
	return command
}

// requireFlags marks flags of command as mandatory.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err) // The flag is not defined.
		}
	}
}
