package cli

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/operator/enrolment"
)

func newMemberCommand() *cobra.Command {
	var asn uint32
	var requestPath, keyStore string
	request := &cobra.Command{
		Use:   "request DIR --asn ASN --output FILE",
		Short: "Create the member's keys if needed, and a request for the federation", Args: cobra.ExactArgs(1),
	}
	request.RunE = func(command *cobra.Command, arguments []string) error {
		if err := enrolment.WriteRequest(arguments[0], requestPath, asn, keyStore); err != nil {
			return err
		}
		return printWrittenFiles(command, requestPath)
	}
	addASNFlag(request, &asn)
	addKeyStoreFlag(request, &keyStore)
	addOutputFlag(request, &requestPath, "request `FILE` to send to the federation")

	install := &cobra.Command{Use: "install DIR RESPONSE_FILE", Short: "Install the federation's response", Args: cobra.ExactArgs(2)}
	install.RunE = func(command *cobra.Command, arguments []string) error {
		directory := arguments[0]
		if err := enrolment.InstallResponse(directory, arguments[1]); err != nil {
			return err
		}
		return printWrittenFiles(command, filepath.Join(directory, ca.CertificateFileName), filepath.Join(directory, ca.TALFileName),
			tlsauthority.GetTrustFile(directory))
	}
	return newGroupCommand("member", "Join a federation and renew the membership", request, install)
}
