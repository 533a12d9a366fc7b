package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/ca/hosting"
	"pathseal.example/pathseal/internal/ca/member"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/enrolment"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newCACommand() *cobra.Command {
	return newGroupCommand("ca", "Run and maintain a certificate authority", newRunCommand(runCA), newEnrolRouterCommand(),
		newDecommissionRouterCommand(), newBackupKeyCommand(), newBackupCommand(), newRestoreCommand(), newCARolloverCommand(),
		newCAStatusCommand(), newCATakeoverCommand(), newCAApplyConfigCommand(), newKeyStoreCommand())
}

// runCA starts no trust anchor that would ignore what the `federation` commands write.
func runCA(ctx context.Context, configPath string) error {
	settings, err := ca.LoadConfig(configPath)
	if err != nil {
		return err
	}
	if settings.HostedDirectory != "" {
		return hosting.Run(ctx, settings, member.Role)
	}
	// ErrUnknownMembersDirectory concerns another file than configPath, and the commands report it themselves.
	if err := enrolment.CheckMembersDirectory(settings); err != nil && !errors.Is(err, enrolment.ErrUnknownMembersDirectory) {
		return err
	}
	return ca.Roles{TrustAnchor: anchor.Role, Member: member.Role}.Run(ctx, configPath)
}

// newCAFileCommand returns a command that works on a CA's files and, on success, prints the message that run returns.
func newCAFileCommand(
	usage, summary string, argumentCount int, run func(configPath string, arguments []string) (string, error),
) *cobra.Command {
	var configPath string
	command := &cobra.Command{Use: usage + " --config FILE", Short: summary, Args: cobra.ExactArgs(argumentCount)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		message, err := run(configPath, arguments)
		if err != nil {
			return err
		}
		return printMessage(command, "%s", message)
	}
	command.Flags().StringVar(&configPath, "config", "", "the CA's configuration `FILE`")
	requireFlags(command, "config")
	return command
}

func newScheduleCommand() *cobra.Command {
	return newGroupCommand("schedule", "Freeze and resume automatic rollovers",
		newScheduleSubcommand("freeze", "Start no automatic rollover; running, manual and emergency ones continue",
			&api.Freeze{Frozen: true}),
		newScheduleSubcommand("resume", "Resume automatic rollovers", &api.Freeze{}),
		newScheduleSubcommand("status", "Show whether each CA's schedule is frozen", nil))
}

// newScheduleSubcommand returns a command that applies change, unless it is nil, and prints the state.
func newScheduleSubcommand(name, summary string, change *api.Freeze) *cobra.Command {
	type scheduleRow struct {
		ASN uint32 `json:"asn"`
		api.Freeze
	}
	command := newFleetCommand(name, summary, cobra.NoArgs, func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
		ctx := command.Context()
		visitCAs := fleet.UpdateActiveCAs[scheduleRow]
		if change == nil {
			visitCAs = fleet.QueryActiveCAs[scheduleRow]
		}
		rows, err := visitCAs(ctx, daemons, fleet.IsMemberCA, func(authority *fleet.Endpoint) (rows []scheduleRow, err error) {
			row := scheduleRow{ASN: authority.GetIdentity().ASN}
			if change == nil {
				err = authority.Get(ctx, api.PathFreeze, &row.Freeze)
			} else {
				request := *change
				request.Position = authority.RequestPosition
				err = authority.Post(ctx, api.PathFreeze, request, &row.Freeze)
			}
			if err != nil {
				return nil, err
			}
			return []scheduleRow{row}, nil
		})
		if len(rows) == 0 && err == nil {
			return config.InputErrorf("none of the daemons is a member's CA")
		}
		return printRows(command, rows, err, func(output *textOutput) {
			output.addRow("ASN", "FROZEN")
			for _, row := range rows {
				output.addRow(row.ASN, formatYesNo(row.Frozen))
			}
		})
	})
	if change != nil {
		addReasonFlag(command, &change.Reason)
	}
	return command
}
