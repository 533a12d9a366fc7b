package cli

import (
	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newFederationOriginsCommand() *cobra.Command {
	return newFleetCommand("origins", "List the members whose last ROAs the trust anchor publishes", cobra.NoArgs,
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			authority, err := daemons.FindTrustAnchor(command.Context())
			if err != nil {
				return err
			}
			var rows []api.RetainedOrigins
			err = authority.Get(command.Context(), api.PathOrigins, &rows)
			return printRows(command, rows, err, func(output *textOutput) {
				output.addRow("ASN", "CAUSE", "PAYLOADS")
				for _, row := range rows {
					output.addRow(row.ASN, row.Cause, row.PayloadCount)
				}
			})
		})
}

func newFederationEndOriginsCommand() *cobra.Command {
	var request api.OriginsEnd
	command := newFleetCommand("end-origins --asn ASN", "Withdraw the ROAs that the trust anchor publishes for a member", cobra.NoArgs,
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			authority, err := daemons.FindTrustAnchor(command.Context())
			if err != nil {
				return err
			}
			var ended api.RetainedOrigins
			if err := authority.Post(command.Context(), api.PathOriginsEnd, request, &ended); err != nil {
				return err
			}
			return printResult(command, ended, func(output *textOutput) {
				output.addLine("Withdrew %d ROA payloads of AS%d. Its prefixes inside another network's ROA are now origin-invalid.",
					ended.PayloadCount, ended.ASN)
			})
		})
	addASNFlag(command, &request.ASN)
	command.Flags().StringVar(&request.Reason, "reason", "", "`TEXT` for the ledger")
	return command
}
