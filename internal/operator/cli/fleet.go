package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// fleetOptions are the flags through which an operator command finds daemons.
type fleetOptions struct {
	labDirectory         string
	servers              []string
	credentialsDirectory string
	timeout              time.Duration
}

// newFleetCommand returns an operator command that takes fleetOptions.
func newFleetCommand(
	usage, summary string, checkArguments cobra.PositionalArgs, run func(*cobra.Command, *fleet.Fleet, []string) error,
) *cobra.Command {
	var options fleetOptions
	command := &cobra.Command{Use: usage, Short: summary, Args: checkArguments}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		daemons, finishRenewal, err := options.openFleet(command)
		if err != nil {
			return err
		}
		defer finishRenewal()
		defer daemons.Close()
		daemons.Notify = func(text string) { command.PrintErrln(text) }
		return run(command, daemons, arguments)
	}
	flags := command.Flags()
	flags.StringVar(&options.labDirectory, "lab", "", "lab `DIR` (default $PATHSEAL_LAB)")
	flags.StringSliceVar(&options.servers, "server", nil,
		"API `URL` of a daemon; repeat it or separate by commas (default $PATHSEAL_SERVER, or the file servers of --credentials)")
	flags.StringVar(&options.credentialsDirectory, "credentials", "",
		"`DIR` with an operator's ca.pem, cert.pem and key.pem (default $PATHSEAL_CREDENTIALS, or ~/.config/pathseal)")
	flags.DurationVar(&options.timeout, "request-timeout", time.Minute, "time limit of each request")
	return command
}

// newRouterQueryCommand returns an operator command whose first argument names a router.
func newRouterQueryCommand(
	usage, summary string, argumentCount int, run func(*cobra.Command, *fleet.Endpoint, []string) error,
) *cobra.Command {
	return newFleetCommand(usage, summary, cobra.ExactArgs(argumentCount),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			router, err := daemons.FindRouter(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return run(command, router, arguments[1:])
		})
}

func (o fleetOptions) openFleet(command *cobra.Command) (_ *fleet.Fleet, finishRenewal func(), _ error) {
	if err := o.applyDefaults(); err != nil {
		return nil, nil, err
	}
	credentialsDirectory := o.credentialsDirectory
	switch {
	case (o.labDirectory == "") == (len(o.servers) == 0):
		return nil, nil, config.InputErrorf("set exactly one of --lab (PATHSEAL_LAB) and --server (PATHSEAL_SERVER)")
	case o.timeout <= 0:
		return nil, nil, config.InputErrorf("--request-timeout %s must be positive", o.timeout)
	case o.labDirectory != "":
		daemons, err := openLabFleet(o.labDirectory, o.timeout)
		return daemons, func() {}, err
	case credentialsDirectory == "":
		return nil, nil, config.InputErrorf("--server requires --credentials (PATHSEAL_CREDENTIALS)")
	}
	credentials, err := identity.Load(identity.NewFiles(credentialsDirectory))
	if err != nil {
		return nil, nil, err
	}
	daemons, err := fleet.OpenServers(o.servers, credentials, o.timeout)
	if err != nil {
		return nil, nil, err
	}
	daemons.RememberReplicas(filepath.Join(credentialsDirectory, fleet.ReplicaFileName))
	finishRenewal, err = startRenewal(command, credentials, credentialsDirectory, daemons.Endpoints)
	return daemons, finishRenewal, err
}

// printRows prints the rows that a fleet query returned, and then returns
// queryErr, the failure of the daemons that contributed none.
func printRows[T any](command *cobra.Command, rows []T, queryErr error, formatText func(*textOutput)) error {
	if queryErr != nil && len(rows) == 0 {
		return queryErr
	}
	return cmp.Or(printResult(command, rows, formatText), queryErr)
}

// emptyCell stands for an absent value in a table.
const emptyCell = "-"

func abbreviateSKI(ski model.SKI) string {
	if ski.IsZero() {
		return emptyCell
	}
	return ski.String()[:12]
}

// formatInterval rounds an interval to its two largest units.
func formatInterval(interval time.Duration) string {
	seconds := int(interval.Abs().Seconds())
	switch {
	case seconds >= 86400:
		return fmt.Sprintf("%dd%dh", seconds/86400, seconds%86400/3600)
	case seconds >= 3600:
		return fmt.Sprintf("%dh%dm", seconds/3600, seconds%3600/60)
	default:
		return (time.Duration(seconds) * time.Second).String()
	}
}

func formatRelativeTime(timestamp time.Time) string {
	switch elapsed := time.Since(timestamp); {
	case timestamp.IsZero():
		return emptyCell
	case elapsed < 0:
		return "in " + formatInterval(elapsed)
	default:
		return formatInterval(elapsed) + " ago"
	}
}

func formatYesNo(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}
