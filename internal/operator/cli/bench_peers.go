package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/routerbench"
)

func newBenchPeersCommand() *cobra.Command {
	var options routerbench.PeersOptions
	command := &cobra.Command{
		Use:   "peers",
		Short: "Measure how long table-wide events pause one router with many peers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("customers") {
				options.CustomerCount = options.PeerCount / 10
			}
			result, err := routerbench.RunPeers(command.Context(), options, newProgress(command))
			if err != nil {
				return err
			}
			return printResult(command, result, func(output *textOutput) { formatPeersResult(output, result) })
		},
	}
	addSeedFlag(command, &options.Seed)
	addFormatFlags(command, &options.FormatOptions, "packed or bgpsec")
	flags := command.Flags()
	flags.IntVar(&options.RouteCount, "prefixes", 950_000, "number of prefixes")
	flags.IntVar(&options.PeerCount, "peers", 500, "number of peers")
	flags.IntVar(&options.CustomerCount, "customers", 0, "how many of the peers receive the full table (default: a tenth)")
	return command
}

func formatPeersResult(output *textOutput, result *routerbench.PeersResult) {
	output.addLine("Seed %d, %d prefixes, %d peers, of which %d are customers.",
		result.Seed, result.RouteCount, result.PeerCount, result.CustomerCount)
	output.addRow("EVENT", "SECONDS", "CPU SECONDS", "LONGEST PAUSE MS", "RSS")
	for _, event := range result.Events {
		output.addRow(event.Name, fmt.Sprintf("%.2f", event.Seconds), fmt.Sprintf("%.2f", event.CPUSeconds),
			fmt.Sprintf("%.1f", event.MaxPauseMS), lab.FormatBytes(event.RSSBytes))
	}
}
