package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/enrolment"
)

func newTLSCommand() *cobra.Command {
	return newGroupCommand("tls", "Issue and revoke the TLS credentials of nodes and operators", newTLSIssueCommand(),
		newTLSRevokeCommand())
}

func newTLSIssueCommand() *cobra.Command {
	var outputDirectory string
	var hosts []string
	command := &cobra.Command{
		Use: "issue DIR ROLE NAME --output DIR", Args: cobra.ExactArgs(3),
		Short: "Issue or renew the credentials of a router, cache, ca, repo or operator",
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		files, err := enrolment.IssueCredentials(arguments[0], outputDirectory, identity.Role(arguments[1]), arguments[2], hosts)
		if err != nil {
			return err
		}
		if holder, certifiedHosts, _ := files.ReadHolder(); holder.Role == identity.RoleRepo && len(certifiedHosts) == 0 {
			printWarnings(command, "the certificate names no host, so standard validators refuse this replica; see --host")
		}
		return printWrittenFiles(command, files.CAFile.String(), files.CertFile.String(), files.KeyFile.String())
	}
	addOutputFlag(command, &outputDirectory, "`DIR` for ca.pem, cert.pem and key.pem")
	command.Flags().StringSliceVar(&hosts, "host", nil,
		"DNS `NAME` or IP address at which standard validators reach a replica (default: those of its previous certificate)")
	return command
}

func newTLSRevokeCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use: "revoke DIR ROLE NAME", Short: "Revoke all credentials issued so far for one identity", Args: cobra.ExactArgs(3),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory := arguments[0]
		role := identity.Role(arguments[1])
		name := arguments[2]
		isRecorded, err := enrolment.RevokeCredentials(command.Context(), directory, role, name)
		if err != nil {
			return err
		}
		if !isRecorded {
			printWarnings(command, fmt.Sprintf("%s has no record of credentials for %s %q: check the name, unless another host issued them",
				directory, role, name))
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		if err := enrolment.WaitForPublication(ctx, directory); err != nil {
			return fmt.Errorf("the revocation is recorded but not confirmed after %s: "+
				"it is published once a CA runs on %s and reaches the repository: %w", timeout, directory, err)
		}
		return printMessage(command, "Revoked. The repository has acknowledged the revocation of %s %s.", role, name)
	}
	addAcknowledgementFlag(command, &timeout)
	return command
}

func addAcknowledgementFlag(command *cobra.Command, timeout *time.Duration) {
	command.Flags().DurationVar(timeout, "wait", 30*time.Second, "time limit for the repository's acknowledgement")
}
