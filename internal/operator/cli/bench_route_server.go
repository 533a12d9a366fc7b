package cli

import (
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/routerbench"
)

func newBenchRouteServerCommand() *cobra.Command {
	var options routerbench.RouteServerOptions
	var maxMemoryGiB uint16
	command := &cobra.Command{
		Use:   "route-server",
		Short: "Time a route server with many clients on unsigned routes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.MaxRSSBytes = int64(maxMemoryGiB) << 30
			result, err := routerbench.RunRouteServer(command.Context(), options, newProgress(command))
			if err != nil {
				return err
			}
			return printResult(command, result, func(output *textOutput) { formatRouteServerResult(output, result) })
		},
	}
	addSeedFlag(command, &options.Seed)
	flags := command.Flags()
	flags.IntVar(&options.RouteCount, "prefixes", 300_000, "number of prefixes")
	flags.IntVar(&options.ClientCount, "clients", 1000, "number of clients")
	flags.TextVar(&options.Address, "address", netip.Addr{},
		"the server's `ADDRESS`, which the clients' follow; all must be local (default: on loopback)")
	flags.StringVar(&options.BIRDPath, "bird", "", "also give the workload to the BIRD 2 executable at `PATH`")
	flags.Uint16Var(&maxMemoryGiB, "max-memory", 0, "fail when a server exceeds this many `GiB` (default: half of the available memory)")
	return command
}

func formatRouteServerResult(output *textOutput, result *routerbench.RouteServerResult) {
	output.addLine("Seed %d, %d clients, %d routes to %d prefixes.", result.Seed, result.ClientCount, result.AnnouncedCount, result.RouteCount)
	output.addRow("SERVER", "PHASE", "SECONDS", "CPU SECONDS", "OUTPUT", "RSS")
	addPhase := func(server, phase string, t routerbench.Transfer) {
		if t.Seconds > 0 {
			output.addRow(server, phase, fmt.Sprintf("%.2f", t.Seconds), fmt.Sprintf("%.2f", t.CPUSeconds),
				lab.FormatBytes(int64(t.OutputBytes)), lab.FormatBytes(t.RSSBytes))
		}
	}
	addPhase("Pathseal", "load", result.Pathseal.Load)
	addPhase("Pathseal", "departure", result.Pathseal.Departure)
	addPhase("BIRD", "load", result.BIRD.Load)
	addPhase("BIRD", "departure", result.BIRD.Departure)
}
