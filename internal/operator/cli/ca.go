package cli

import (
	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/enrolment"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newCACommand() *cobra.Command {
	var isStandardRTR bool
	enrol := newCAFileCommand("enrol-router NAME HOST:PORT", "Add a signing router, by TLS name and API address", 2,
		"Enrolled. After 'pathseal config reload ca', the CA delivers the router's first key.",
		func(configPath string, arguments []string) error {
			return enrolment.EnrolRouter(configPath, ca.RouterConfig{Name: arguments[0], Address: arguments[1], StandardRTR: isStandardRTR})
		})
	enrol.Flags().BoolVar(&isStandardRTR, "standard-rtr", false, "the router uses standard RTR caches and cannot report")
	return newGroupCommand("ca", "Run and maintain a certificate authority", newRunCommand(ca.Run), enrol,
		newCAFileCommand("decommission-router NAME", "Remove a signing router", 1,
			"Removed. After 'pathseal config reload ca', the CA drains and revokes the router's keys.",
			func(configPath string, arguments []string) error {
				return enrolment.DecommissionRouter(configPath, arguments[0])
			}),
		newCAFileCommand("backup BACKUP_DIR", "Copy the CA's keys, certificates and configuration", 1,
			"Backup written. It holds unencrypted private keys.",
			func(configPath string, arguments []string) error { return enrolment.BackUpCA(configPath, arguments[0]) }),
		newCAFileCommand("restore BACKUP_DIR", "Recreate the CA's missing files from a backup", 1,
			"Restored. Before starting the CA, repeat any enrolment or revocation made after the backup.",
			func(configPath string, arguments []string) error {
				return enrolment.RestoreCA(configPath, arguments[0])
			}))
}

// newCAFileCommand returns a command that works on a CA's files and prints message on success.
func newCAFileCommand(usage, summary string, argumentCount int, message string, run func(configPath string, arguments []string) error) *cobra.Command {
	var configPath string
	command := &cobra.Command{Use: usage + " --config FILE", Short: summary, Args: cobra.ExactArgs(argumentCount)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := run(configPath, arguments); err != nil {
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
		newScheduleSubcommand("freeze", "Start no automatic rollover; running, manual and emergency ones continue", &api.Freeze{Frozen: true}),
		newScheduleSubcommand("resume", "Resume automatic rollovers", &api.Freeze{}),
		newScheduleSubcommand("status", "Show whether each CA's schedule is frozen", nil))
}

// newScheduleSubcommand returns a command that applies change, unless it is nil, and prints the state.
func newScheduleSubcommand(name, summary string, change *api.Freeze) *cobra.Command {
	type scheduleRow struct {
		ASN uint32 `json:"asn"`
		api.Freeze
	}
	return newFleetCommand(name, summary, cobra.NoArgs, func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
		ctx := command.Context()
		rows, err := fleet.Query(ctx, daemons, fleet.IsMemberCA, func(authority *fleet.Endpoint) (rows []scheduleRow, err error) {
			row := scheduleRow{ASN: authority.GetIdentity().ASN}
			if change == nil {
				err = authority.Get(ctx, api.PathFreeze, &row.Freeze)
			} else {
				err = authority.Post(ctx, api.PathFreeze, change, &row.Freeze)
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
}
