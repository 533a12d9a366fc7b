package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/routerbench"
)

const mergedFlagUsage = "give the aged packed table one attestation per set, path and hop"

func newBenchIngestCommand() *cobra.Command {
	var options routerbench.IngestOptions
	command := &cobra.Command{
		Use:   "ingest",
		Short: "Measure the CPU time and memory of one router that forwards a full table",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := routerbench.RunIngest(command.Context(), options, newProgress(command))
			if err != nil {
				return err
			}
			return printResult(command, result, func(output *textOutput) { formatIngestResult(output, result) })
		},
	}
	addSeedFlag(command, &options.Seed)
	addFormatFlags(command, &options.FormatOptions, "packed or bgpsec")
	flags := command.Flags()
	flags.IntVar(&options.RouteCount, "prefixes", 950_000, "number of routes")
	flags.StringVar(&options.Only, "only", "", "run only the `WORKLOAD` signed, aged or unsigned")
	flags.BoolVar(&options.IsMerged, "merged", false, mergedFlagUsage)
	flags.BoolVar(&options.ROAs, "roas", false, "validate origins against a ROA for every prefix")
	flags.BoolVar(&options.ASPAs, "aspas", false, "verify paths against 80,000 ASPAs, and then time their changes")
	flags.StringVar(&options.BIRDPath, "bird", "", "also give the unsigned workload to the BIRD 2 executable at `PATH`")
	return command
}

func formatIngestResult(output *textOutput, result *routerbench.IngestResult) {
	output.addLine("Seed %d, %d routes, backend %s.", result.Seed, result.RouteCount, result.Backend)
	output.addRow("WORKLOAD", "SECONDS", "CPU SECONDS", "ROUTES/CPU SECOND", "RSS", "BYTES/ROUTE")
	var aspaLines []string
	addMeasurement := func(name string, m routerbench.Measurement) {
		if m.Seconds > 0 {
			output.addRow(name, fmt.Sprintf("%.2f", m.Seconds), fmt.Sprintf("%.2f", m.CPUSeconds), int(m.RoutesPerCPUSecond),
				lab.FormatBytes(m.RSSBytes), int(m.BytesPerRoute))
		}
		if times := m.ASPA; times.RejectedCount > 0 {
			aspaLines = append(aspaLines, fmt.Sprintf("%s: %d routes are withdrawn %.2f s after one ASPA changes, and %.2f s after all arrive.",
				name, times.RejectedCount, times.ChangeSeconds, times.LoadSeconds))
		}
	}
	addMeasurement("signed", result.Signed)
	addMeasurement("aged, BGPsec", result.AgedBGPsec)
	addMeasurement("aged, packed", result.AgedPacked)
	addMeasurement("unsigned", result.Unsigned)
	addMeasurement("unsigned, BIRD", result.BIRD)
	for _, line := range aspaLines {
		output.addLine("%s", line)
	}
	if result.Signed.Seconds > 0 {
		output.addLine("Signed ingest is %.1fx the crypto/ecdsa ceiling of %.0f routes per CPU second.",
			result.Signed.RoutesPerCPUSecond/result.StdlibCeiling, result.StdlibCeiling)
	}
	if result.Unsigned.Seconds > 0 && result.BIRD.Seconds > 0 {
		output.addLine("Unsigned ingest takes %.2fx the CPU time and %.2fx the memory of BIRD.",
			result.Unsigned.CPUSeconds/result.BIRD.CPUSeconds, result.Unsigned.BytesPerRoute/result.BIRD.BytesPerRoute)
	}
}
