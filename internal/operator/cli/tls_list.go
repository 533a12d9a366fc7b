package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newTLSListCommand() *cobra.Command {
	return newFleetCommand("list", "List the TLS certificates that the CAs know, with their expiries", cobra.NoArgs,
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			isCA := func(node identity.Identity) bool { return node.Role == identity.RoleCA }
			certificates, err := fleet.QueryList[api.TLSCertificate](command.Context(), daemons, isCA, api.PathTLSCertificates)
			if err == nil && len(certificates) == 0 {
				return config.InputErrorf("no CA is among the daemons")
			}
			return printRows(command, certificates, err, func(output *textOutput) {
				output.addRow("NETWORK", "ROLE", "NAME", "KEY", "STATE", "EXPIRES", "RENEWAL DUE")
				for _, certificate := range certificates {
					network := fmt.Sprint("AS", certificate.ASN)
					if certificate.IsFederation() {
						network = "federation"
					}
					output.addRow(network, certificate.Role, cmp.Or(certificate.Name, emptyCell), cmp.Or(fmt.Sprintf("%.12s", certificate.Key), emptyCell),
						certificate.State, formatRelativeTime(certificate.ExpiresAt), formatRelativeTime(certificate.RenewalDueAt))
				}
			})
		})
}
