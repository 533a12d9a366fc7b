package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// leaseRow is the lease status of one CA process.
type leaseRow struct {
	ASN     uint32 `json:"asn"`
	Name    string `json:"name"`
	Address string `json:"address"`
	api.LeaseStatus
}

func newLeaseRow(authority *fleet.Endpoint) leaseRow {
	return leaseRow{ASN: authority.GetIdentity().ASN, Name: authority.GetIdentity().Name, Address: authority.Address}
}

func printLeaseRows(command *cobra.Command, rows []leaseRow, queryErr error) error {
	return printRows(command, rows, queryErr, func(output *textOutput) {
		output.addRow("ASN", "CA", "ADDRESS", "STATE", "LEASE HOLDER", "REPOSITORY ERROR")
		for _, row := range rows {
			output.addRow(row.ASN, row.Name, row.Address, row.State, cmp.Or(row.Holder, emptyCell), cmp.Or(row.Error, emptyCell))
		}
	})
}

func newCAStatusCommand() *cobra.Command {
	return newFleetCommand("status", "Show which CAs are active and which are standbys", cobra.NoArgs,
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			rows, err := fleet.QueryWithRetry(command.Context(), daemons, fleet.HasLease, func(authority *fleet.Endpoint) ([]leaseRow, error) {
				row := newLeaseRow(authority)
				if err := authority.Get(command.Context(), api.PathLease, &row.LeaseStatus); err != nil {
					return nil, err
				}
				return []leaseRow{row}, nil
			})
			return printLeaseRows(command, rows, err)
		})
}

func newCATakeoverCommand() *cobra.Command {
	return newFleetCommand("takeover [NAME]", "Make a standby CA the active one without waiting for the lease to expire",
		cobra.MaximumNArgs(1),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			standby, err := daemons.FindStandbyCA(command.Context(), cmp.Or(arguments...))
			if err != nil {
				return err
			}
			row := newLeaseRow(standby)
			if row.LeaseStatus, err = standby.TakeOverLease(command.Context()); err != nil {
				return err
			}
			return printLeaseRows(command, []leaseRow{row}, nil)
		})
}
