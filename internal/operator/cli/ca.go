package cli

import (
	"context"
	"errors"
	"strings"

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

func newDecommissionRouterCommand() (command *cobra.Command) {
	command = newCAFileCommand("decommission-router NAME", "Remove a signing router", 1,
		func(configPath string, arguments []string) (string, error) {
			return "Removed. After 'pathseal config reload ca', the CA drains and revokes the router's keys.",
				enrolment.DecommissionRouter(command.Context(), configPath, arguments[0])
		})
	return command
}

func newEnrolRouterCommand() *cobra.Command {
	var router ca.RouterConfig
	command := newCAFileCommand("enrol-router NAME (HOST:PORT | --dials-ca | --external)", "Add a signing router, by TLS name and API address",
		2,
		func(configPath string, arguments []string) (string, error) {
			router.Name = arguments[0]
			router.Address = strings.Join(arguments[1:], "")
			nextStep := "the CA delivers the router's first key"
			if router.External {
				nextStep = "certify the router's key with 'pathseal rollover enrol'"
			}
			return "Enrolled. After 'pathseal config reload ca', " + nextStep + ".", enrolment.EnrolRouter(configPath, router)
		})
	command.Args = cobra.RangeArgs(1, 2)
	command.Flags().BoolVar(&router.DialsCA, "dials-ca", false, "the router connects to the CA, so it needs no inbound port")
	command.Flags().BoolVar(&router.External, "external", false, "the router is another vendor's and generates its own keys")
	command.Flags().Var((*asnFlag)(&router.ASN), "asn", "the router's AS number, if it is an additional one of the member")
	command.Flags().BoolVar(&router.StandardRTR, "standard-rtr", false, "the router uses standard RTR caches and cannot report")
	return command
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
