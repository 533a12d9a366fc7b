package cli

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/enrolment"
)

// newHostingCommand returns a command that works on the federation's directory and its hosting processes.
func newHostingCommand(usage, summary string, run func(*cobra.Command, *enrolment.Federation, *enrolment.Hosts) error) *cobra.Command {
	var addresses []string
	command := newFederationSubcommand(usage+" --server HOST:PORT,...", summary, 1,
		func(command *cobra.Command, federation *enrolment.Federation, _ []string) error {
			hosts, err := federation.OpenHosts(command.Context(), addresses)
			if err != nil {
				return err
			}
			defer hosts.Close()
			for _, err := range hosts.Unreachable {
				printWarnings(command, err.Error())
			}
			return run(command, federation, hosts)
		})
	command.Flags().StringSliceVar(&addresses, "server", nil, "API `ADDRESS` of each hosting process; repeat it or separate by commas")
	requireFlags(command, "server")
	return command
}

func newFederationHostCommand() *cobra.Command {
	var asn uint32
	var resources resourceFlags
	var backupDirectory, identityPath, operatorName string
	command := newHostingCommand("host DIR --asn ASN", "Admit a member whose CA the federation runs, or change its resources",
		func(command *cobra.Command, federation *enrolment.Federation, hosts *enrolment.Hosts) error {
			hasOperator := command.Flags().Changed("operator")
			if err := identity.ValidateName(operatorName); hasOperator && err != nil {
				return config.InputErrorf("--operator: %w", err)
			}
			if backupDirectory == "" {
				certify := func(change enrolment.ResourceChange) error { return hosts.HostMember(command.Context(), asn, change) }
				if err := resources.certifyMember(command, federation, asn, certify); err != nil {
					return err
				}
				if hasOperator {
					return printFirstToken(command, hosts, asn, operatorName)
				}
				return printMessage(command, "AS%d is hosted.", asn)
			}
			identities, err := enrolment.ReadIdentities(identityPath)
			if err == nil {
				err = hosts.ImportMember(command.Context(), asn, backupDirectory, identities...)
			}
			if err != nil {
				return err
			}
			return printMessage(command, "AS%d has a hosted CA, which takes over after 'ca takeover' or when the member's own stops.", asn)
		})
	addASNFlag(command, &asn)
	resources.addFlags(command)
	command.Flags().StringVar(&operatorName, "operator", "", "print a token with which the member's operator `NAME` joins")
	command.Flags().StringVar(&backupDirectory, "backup", "", "take the keys of an existing member from this `DIR` of 'ca backup'")
	command.Flags().StringVar(&identityPath, "identity", "", "`FILE` with the private age key of an encrypted backup")
	for _, name := range []string{"prefix", "prefix-file", "additional-asn", "replace", "operator"} {
		command.MarkFlagsMutuallyExclusive("backup", name)
	}
	return command
}

// printFirstToken names every process of --server in the token, also one that is down.
func printFirstToken(command *cobra.Command, hosts *enrolment.Hosts, asn uint32, operatorName string) error {
	request := api.JoinTokenRequest{Role: identity.RoleOperator, Name: operatorName, Lifetime: config.Duration(defaultTokenLifetime)}
	request.Addresses, _ = command.Flags().GetStringSlice("server") // The flag exists.
	token, err := hosts.CreateToken(command.Context(), asn, request)
	if err != nil {
		return err
	}
	return printNewToken(command, token, request.Addresses)
}

func newFederationExportCommand() *cobra.Command {
	var asn uint32
	var backupDirectory string
	var recipientTexts []string
	command := newHostingCommand("export DIR --asn ASN --recipient KEY --output BACKUP_DIR", "Write a hosted member's keys for 'ca restore'",
		func(command *cobra.Command, _ *enrolment.Federation, hosts *enrolment.Hosts) error {
			recipients, err := enrolment.ParseRecipients(recipientTexts)
			if err == nil {
				err = hosts.ExportMember(command.Context(), asn, backupDirectory, recipients...)
			}
			if err != nil {
				return err
			}
			return printMessage(command, "Encrypted backup written.")
		})
	addASNFlag(command, &asn)
	addOutputFlag(command, &backupDirectory, "new `DIR` for the encrypted backup")
	command.Flags().StringArrayVar(&recipientTexts, "recipient", nil, "the member's public age `KEY`, from 'ca backup-key'")
	requireFlags(command, "recipient")
	return command
}

func newFederationReleaseCommand() *cobra.Command {
	var asn uint32
	command := newHostingCommand("release DIR --asn ASN", "Delete the hosted keys of a member that runs its own CA or is revoked",
		func(command *cobra.Command, _ *enrolment.Federation, hosts *enrolment.Hosts) error {
			if err := hosts.ReleaseMember(command.Context(), asn); err != nil {
				return err
			}
			return printMessage(command, "The keys of AS%d are deleted at %s.", asn, strings.Join(hosts.Addresses, ", "))
		})
	addASNFlag(command, &asn)
	return command
}

func newFederationHostedCommand() *cobra.Command {
	return newHostingCommand("hosted DIR", "List the hosted members, with the state and the alarms of each CA",
		func(command *cobra.Command, _ *enrolment.Federation, hosts *enrolment.Hosts) error {
			members := slices.DeleteFunc(hosts.Members, func(member api.HostedMember) bool { return member.State == api.HostedReleased })
			return printResult(command, members, func(output *textOutput) {
				output.addRow("ASN", "STATE", "READY", "ALARMS", "ERROR")
				for _, member := range members {
					output.addRow(member.ASN, member.State, formatYesNo(member.Ready), cmp.Or(strings.Join(member.Alarms, ","), emptyCell),
						cmp.Or(member.Error, emptyCell))
				}
			})
		})
}
