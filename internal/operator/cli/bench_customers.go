package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/routerbench"
)

func newBenchCustomersCommand() *cobra.Command {
	var options routerbench.CustomersOptions
	command := &cobra.Command{
		Use:   "customers",
		Short: "Time the key switch of one router that signs a full table to many customers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := routerbench.RunCustomers(command.Context(), options, newProgress(command))
			if err != nil {
				return err
			}
			return printResult(command, result, func(output *textOutput) { formatCustomersResult(output, result) })
		},
	}
	addSeedFlag(command, &options.Seed)
	options.BatchSignatures = true
	addFormatFlags(command, &options.FormatOptions, "packed or bgpsec")
	command.Flags().IntVar(&options.RouteCount, "prefixes", 950_000, "number of prefixes")
	command.Flags().IntVar(&options.CustomerCount, "customers", 300, "number of signed customers")
	command.Flags().BoolVar(&options.IsMerged, "merged", false, mergedFlagUsage)
	return command
}

func formatCustomersResult(output *textOutput, result *routerbench.CustomersResult) {
	output.addLine("Seed %d, %d prefixes, %d customers, format %s.",
		result.Seed, result.RouteCount, result.CustomerCount, result.SignatureFormat)
	output.addRow("TRANSFER", "SECONDS", "CPU SECONDS", "OUTPUT", "RSS")
	addTransfer := func(name string, t routerbench.Transfer) {
		output.addRow(name, fmt.Sprintf("%.2f", t.Seconds), fmt.Sprintf("%.2f", t.CPUSeconds),
			lab.FormatBytes(int64(t.OutputBytes)), lab.FormatBytes(t.RSSBytes))
	}
	addTransfer("load", result.Load)
	addTransfer("rollover", result.Rollover)
}
