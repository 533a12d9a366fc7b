package cli

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/enrolment"
)

func newMemberCommand() *cobra.Command {
	var asn uint32
	var requestPath string
	request := &cobra.Command{Use: "request DIR --asn ASN --output FILE", Short: "Create the member's keys if needed, and a request for the federation", Args: cobra.ExactArgs(1)}
	request.RunE = func(command *cobra.Command, arguments []string) error {
		if err := enrolment.WriteRequest(arguments[0], requestPath, asn); err != nil {
			return err
		}
		return printWrittenFiles(command, requestPath)
	}
	addASNFlag(request, &asn)
	addOutputFlag(request, &requestPath, "request `FILE` to send to the federation")

	install := &cobra.Command{Use: "install DIR RESPONSE_FILE", Short: "Install the federation's response", Args: cobra.ExactArgs(2)}
	install.RunE = func(command *cobra.Command, arguments []string) error {
		directory := arguments[0]
		if err := enrolment.InstallResponse(directory, arguments[1]); err != nil {
			return err
		}
		return printWrittenFiles(command, filepath.Join(directory, ca.CertificateFileName), filepath.Join(directory, ca.TALFileName), enrolment.GetTrustFile(directory))
	}
	return newGroupCommand("member", "Join a federation and renew the membership", request, install)
}

func newTLSCommand() *cobra.Command {
	var outputDirectory string
	var hosts []string
	issue := &cobra.Command{Use: "issue DIR ROLE NAME --output DIR", Short: "Issue or renew the credentials of a router, cache, ca, repo or operator", Args: cobra.ExactArgs(3)}
	issue.RunE = func(command *cobra.Command, arguments []string) error {
		files, err := enrolment.IssueCredentials(arguments[0], outputDirectory, identity.Role(arguments[1]), arguments[2], hosts)
		if err != nil {
			return err
		}
		return printWrittenFiles(command, files.CAFile.String(), files.CertFile.String(), files.KeyFile.String())
	}
	addOutputFlag(issue, &outputDirectory, "`DIR` for ca.pem, cert.pem and key.pem")
	issue.Flags().StringSliceVar(&hosts, "host", nil, "DNS `NAME` or IP address at which standard validators reach a replica")

	revoke := &cobra.Command{Use: "revoke DIR ROLE NAME", Short: "Revoke all credentials issued so far for one identity", Args: cobra.ExactArgs(3)}
	revoke.RunE = func(command *cobra.Command, arguments []string) error {
		if err := enrolment.RevokeCredentials(arguments[0], identity.Role(arguments[1]), arguments[2]); err != nil {
			return err
		}
		return printMessage(command, "Revoked. Nodes refuse these credentials once their ca_file is a copy of %s.", enrolment.GetTrustFile(arguments[0]))
	}
	return newGroupCommand("tls", "Issue and revoke the TLS credentials of nodes and operators", issue, revoke)
}
