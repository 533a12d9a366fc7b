package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab/bench/failures"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
)

const (
	maxFailureRolloverCount = 50_000
	maxFailureDuration      = 6 * time.Hour
)

func newBenchFailuresCommand() *cobra.Command {
	var options failures.Options
	var labDirectory string
	command := &cobra.Command{
		Use:   "failures",
		Short: "Time many rollovers while a share of all nodes has failed",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.RolloverCount < 1 || options.RolloverCount > maxFailureRolloverCount {
				return config.InputErrorf("--rollovers %d is invalid: expected 1 to %d", options.RolloverCount, maxFailureRolloverCount)
			}
			if options.Duration < time.Second || options.Duration > maxFailureDuration {
				return config.InputErrorf("--duration %s is invalid: expected 1s to %s", options.Duration, maxFailureDuration)
			}
			result, err := runFailures(command, labDirectory, options)
			if err != nil {
				return err
			}
			return printAuditedResult(command, result, result.Passed, func(output *textOutput) { formatFailuresResult(output, result) })
		},
	}
	addSeedFlag(command, &options.Seed)
	addFormatFlags(command, &options.FormatOptions, "packed, bgpsec or mixed")
	flags := command.Flags()
	flags.IntVar(&options.RolloverCount, "rollovers", 200, "number of rollovers")
	flags.DurationVar(&options.Duration, "duration", 4*time.Minute, "period in which the rollovers are requested")
	flags.BoolVar(&options.IsFederationWide, "federation-wide", false, "time one federation-wide emergency instead of the rollovers")
	flags.BoolVar(&options.IsWithoutFaults, "no-faults", false, "measure the same workload while no node has failed")
	flags.BoolVar(&options.BFD, "bfd", false, "run BFD on every BGP link, and fail routers' hosts instead of their processes")
	command.MarkFlagsMutuallyExclusive("federation-wide", "rollovers")
	flags.BoolVar(&options.Force, "force", false, "start even if the memory estimate exceeds the available memory")
	flags.StringVar(&labDirectory, "lab", "", "use the started lab in `DIR`, which may span several hosts, instead of a temporary one")
	for _, name := range []string{"signature-format", "max-set-size", "bfd"} {
		command.MarkFlagsMutuallyExclusive("lab", name)
	}
	return command
}

func runFailures(command *cobra.Command, labDirectory string, options failures.Options) (*failures.Result, error) {
	if labDirectory == "" {
		return failures.Run(command.Context(), options, newProgress(command))
	}
	m, err := inventory.Load(labDirectory)
	if err != nil {
		return nil, err
	}
	defer m.CloseClients()
	return failures.RunOnLab(command.Context(), m, options, newProgress(command))
}

func formatOrderSummary(output *textOutput, order *failures.OrderSummary) {
	output.addRow("MEMBERS", "COUNT", "MEDIAN", "P99", "SLOWEST")
	addSummary := func(name string, summary failures.MemberSummary) {
		output.addRow(name, summary.Count, fmt.Sprintf("%.2f", summary.MedianSeconds), fmt.Sprintf("%.2f", summary.P99Seconds),
			fmt.Sprintf("%.2f", summary.MaxSeconds))
	}
	addSummary("answering", order.Answering)
	addSummary("all", order.All)
	output.addLine("%d keys, %d of them revoked only at the deadline.", order.KeyCount, order.OverdueKeyCount)
}

func formatRolloverSummaries(output *textOutput, result *failures.Result) {
	output.addRow("ROLLOVERS", "COUNT", "MEDIAN", "P99")
	addSummary := func(name string, summary failures.Summary) {
		output.addRow(name, summary.Count, fmt.Sprintf("%.2f", summary.MedianSeconds), fmt.Sprintf("%.2f", summary.P99Seconds))
	}
	addSummary("scheduled", result.Scheduled)
	addSummary("emergency", result.Emergency)
}

func formatFailuresResult(output *textOutput, result *failures.Result) {
	output.addLine("Seed %d, %d routers, %d faults. Seconds from the request to the acknowledged revocation:",
		result.Seed, result.RouterCount, result.FaultCount)
	if result.FederationWide != nil {
		formatOrderSummary(output, result.FederationWide)
	} else {
		formatRolloverSummaries(output, result)
	}
	output.addLine("")
	formatAuditReport(output, result.Audit)
}
