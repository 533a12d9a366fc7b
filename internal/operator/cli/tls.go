package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/enrolment"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newTLSCommand() *cobra.Command {
	return newGroupCommand("tls", "Issue, list and revoke the TLS credentials of nodes and operators", newTLSIssueCommand(),
		newTLSListCommand(), newTLSRevokeCommand())
}

func newTLSIssueCommand() *cobra.Command {
	var outputDirectory string
	var request identity.LeafRequest
	command := &cobra.Command{
		Use: "issue DIR ROLE NAME --output DIR", Args: cobra.ExactArgs(3),
		Short: "Issue credentials with a new key for a router, cache, ca, hosted-ca, repo, operator or viewer",
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Role, request.Name = identity.Role(arguments[1]), arguments[2]
		files, err := enrolment.IssueCredentials(arguments[0], outputDirectory, request)
		if err != nil {
			return err
		}
		if holder, certifiedHosts, _ := files.ReadHolder(); holder.Role == identity.RoleRepo && len(certifiedHosts) == 0 {
			printWarnings(command, "the certificate names no host, so standard validators refuse this replica; see --host")
		}
		return printWrittenFiles(command, files.CAFile.String(), files.CertFile.String(), files.KeyFile.String())
	}
	addOutputFlag(command, &outputDirectory, "`DIR` for ca.pem, cert.pem and key.pem")
	command.Flags().StringSliceVar(&request.Hosts, "host", nil,
		"DNS `NAME` or IP address at which standard validators reach a replica (default: those of its previous certificate)")
	command.Flags().DurationVar(&request.Terms.Lifetime, "lifetime", 0,
		"validity of the certificate and of each renewal (default: a year, and 180 days for a renewal)")
	command.Flags().BoolVar(&request.Terms.NoRenewal, "no-renewal", false, "let the certificate expire")
	return command
}

func newTLSRevokeCommand() *cobra.Command {
	var timeout time.Duration
	var asn uint32
	command := newFleetCommand("revoke [DIR] ROLE NAME",
		"Revoke all credentials issued so far for one identity, in an authority directory or at a member's CA", cobra.RangeArgs(2, 3),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			revocation := api.TLSRevocation{Role: identity.Role(arguments[0]), Name: arguments[1]}
			credentials, err := daemons.GetCredentials()
			if err != nil {
				return err
			} else if asn = cmp.Or(asn, credentials.Identity().ASN); asn == identity.FederationASN {
				return config.InputErrorf("name a member with --asn, or the federation's authority directory before the role")
			}
			authority, err := daemons.FindActiveCA(command.Context(), asn)
			if err != nil {
				return err
			}
			var result api.TLSRevocationResult
			if err := authority.Post(command.Context(), api.PathTLSRevocations, revocation, &result); err != nil {
				return err
			}
			warnOfUnrecordedIdentity(command, authority.String(), revocation, result.IsRecorded)
			return printRevoked(command, revocation)
		})
	revokeAtCA := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 2 {
			return revokeAtCA(command, arguments)
		}
		directory, revocation := arguments[0], api.TLSRevocation{Role: identity.Role(arguments[1]), Name: arguments[2]}
		isRecorded, err := enrolment.RevokeCredentials(command.Context(), directory, revocation.Role, revocation.Name)
		if err != nil {
			return err
		}
		warnOfUnrecordedIdentity(command, directory, revocation, isRecorded)
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		if err := enrolment.WaitForPublication(ctx, directory); err != nil {
			return fmt.Errorf("the revocation is recorded but not confirmed after %s: "+
				"it is published once a CA runs on %s and reaches the repository: %w", timeout, directory, err)
		}
		return printRevoked(command, revocation)
	}
	addAcknowledgementFlag(command, &timeout)
	command.Flags().Var((*asnFlag)(&asn), "asn", "the member's `ASN`, without DIR (default: that of the credentials)")
	return command
}

func warnOfUnrecordedIdentity(command *cobra.Command, source string, revocation api.TLSRevocation, isRecorded bool) {
	if !isRecorded {
		printWarnings(command, fmt.Sprintf("%s has no record of credentials for %s %q: check the name, unless another host issued them",
			source, revocation.Role, revocation.Name))
	}
}

func printRevoked(command *cobra.Command, revocation api.TLSRevocation) error {
	return printMessage(command, "Revoked. The repository has acknowledged the revocation of %s %s.", revocation.Role, revocation.Name)
}

func addAcknowledgementFlag(command *cobra.Command, timeout *time.Duration) {
	command.Flags().DurationVar(timeout, "wait", 30*time.Second, "time limit for the repository's acknowledgement")
}
