package cli

import (
	"cmp"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/enrolment"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/rpki"
)

func newRepoCommand() *cobra.Command {
	return newGroupCommand("repo", "Run and administer the replicated repository", newRunCommand(repo.Run),
		newRepoInitCommand(), newRepoStatusCommand(), newRepoRecoverCommand(), newRepoReplaceCommand())
}

func isReplica(node identity.Identity) bool { return node.Role == identity.RoleRepo }

// newStoppedReplicaCommand returns a command that changes a data directory and prints its new status.
func newStoppedReplicaCommand(usage, summary string, run func(*repo.Config) error) *cobra.Command {
	var configPath string
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := repo.LoadConfig(configPath)
		if err != nil {
			return err
		}
		if err := run(settings); err != nil {
			return err
		}
		return printStoppedReplica(command, configPath)
	}
	command.Flags().StringVar(&configPath, "config", "", "configuration `FILE` of a stopped replica")
	requireFlags(command, "config")
	return command
}

func newRepoInitCommand() *cobra.Command {
	var trustAnchorPath string
	command := newStoppedReplicaCommand("init --config FILE --trust-anchor FILE",
		"Create an empty repository on one replica; the others copy it at the first start",
		func(settings *repo.Config) error {
			text, err := config.ReadText(trustAnchorPath, rpki.MaxObjectSize)
			if err != nil {
				return err
			}
			block, _ := pem.Decode(text)
			if block == nil {
				return config.NewFileError(trustAnchorPath, errors.New("expected a certificate in PEM"))
			}
			options := repo.InitOptions{ReplicaNames: settings.ListReplicaNames(), TrustAnchor: block.Bytes, Epoch: repo.NewEpoch()}
			membersDirectory, configErr := enrolment.FindMembersDirectory(filepath.Dir(trustAnchorPath))
			options.Successions, err = anchor.LoadSuccessions(membersDirectory)
			if initErr := repo.Init(options, settings.DataDirectory.String()); initErr != nil {
				return errors.Join(initErr, configErr, err) // The trust anchor's first key needs no successions.
			}
			return nil
		})
	command.Flags().StringVar(&trustAnchorPath, "trust-anchor", "", "`FILE` with the trust anchor certificate in PEM")
	requireFlags(command, "trust-anchor")
	return command
}

func newRepoRecoverCommand() *cobra.Command {
	var absentNames []string
	command := newStoppedReplicaCommand("recover --config FILE [--without NAME,...]",
		"Start a new epoch from one stopped replica; writes that it lacks are lost",
		func(settings *repo.Config) error { return repo.Recover(settings, absentNames) })
	command.Flags().StringSliceVar(&absentNames, "without", nil, "`NAME` of a replica that cannot be started now")
	return command
}

func newRepoStatusCommand() *cobra.Command {
	var configPath string
	command := newFleetCommand("status", "Show the phase, leader and log position of each replica", cobra.NoArgs,
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			replicas, err := fleet.Query(command.Context(), daemons, isReplica, func(endpoint *fleet.Endpoint) ([]api.RepoStatus, error) {
				var status api.RepoStatus
				if err := endpoint.Get(command.Context(), api.PathRepoStatus, &status); err != nil {
					return nil, err
				}
				return []api.RepoStatus{status}, nil
			})
			return printReplicas(command, replicas, err)
		})
	queryDaemons := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if configPath != "" {
			return printStoppedReplica(command, configPath)
		}
		return queryDaemons(command, arguments)
	}
	command.Flags().StringVar(&configPath, "config", "", "read the data directory of the stopped replica with this configuration `FILE`")
	return command
}

func newRepoReplaceCommand() *cobra.Command {
	return newFleetCommand("replace OLD_NAME NEW_NAME", "Retire a replica permanently and admit its successor", cobra.ExactArgs(2),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			replacement := api.ReplicaReplacement{OldName: arguments[0], NewName: arguments[1]}
			replicas, err := fleet.Query(command.Context(), daemons, isReplica, func(endpoint *fleet.Endpoint) ([]*fleet.Endpoint, error) {
				return []*fleet.Endpoint{endpoint}, nil
			})
			for _, replica := range replicas {
				if replica.GetIdentity().Name == replacement.OldName {
					continue
				}
				var status api.RepoStatus
				err = replica.Post(command.Context(), api.PathRepoReplace, replacement, &status)
				if err == nil {
					return printResult(command, status, func(output *textOutput) {
						output.addLine("%s is retired. Change its [[replica]] table to %s on every replica and reload them; "+
							"then start %[2]s with an empty data directory.",
							replacement.OldName, replacement.NewName)
					})
				} else if httpapi.GetStatus(err)/100 == 4 {
					break
				}
			}
			return cmp.Or(err, config.InputErrorf("--server must name a replica other than %q", replacement.OldName))
		})
}

func printStoppedReplica(command *cobra.Command, configPath string) error {
	settings, err := repo.LoadConfig(configPath)
	if err != nil {
		return err
	}
	status, err := repo.ReadStatus(settings)
	if errors.Is(err, durable.ErrLocked) {
		return fmt.Errorf("%w; use --server for a running replica", err)
	} else if err != nil {
		return err
	}
	return printReplicas(command, []api.RepoStatus{status}, nil)
}

func printReplicas(command *cobra.Command, replicas []api.RepoStatus, queryErr error) error {
	return printRows(command, replicas, queryErr, func(output *textOutput) {
		output.addRow("REPLICA", "PHASE", "LEADER", "EPOCH", "SERIAL", "LOG TERM", "LOG INDEX", "MEMBERS", "ROUTERS", "OBJECTS")
		for _, replica := range replicas {
			output.addRow(replica.Name, replica.Phase, cmp.Or(replica.Leader, emptyCell), replica.Epoch, replica.Serial,
				replica.LastLogTerm, replica.LastLogIndex, replica.MemberCount, replica.RouterCount, replica.ObjectCount)
		}
		for _, replica := range replicas {
			if replica.Reason != "" {
				output.addLine("%s: %s", replica.Name, replica.Reason)
			}
		}
	})
}
