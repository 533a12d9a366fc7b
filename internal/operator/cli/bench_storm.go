package cli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/storm"
	"pathseal.example/pathseal/internal/node/config"
)

// addSeedFlag adds a --seed whose default differs in every run.
func addSeedFlag(command *cobra.Command, seed *uint64) {
	command.Flags().Uint64Var(seed, "seed", 0, "seed of the workload (default: a new one)")
	*seed = uint64(rand.Uint32())
}

const maxChurnRate = 100_000

func newBenchStormCommand() *cobra.Command {
	var options storm.Options
	command := &cobra.Command{
		Use:   "storm",
		Short: "Time the rollover of the worst key on the storm preset under route churn",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPrefixCount(command, options.PrefixCount); err != nil {
				return err
			}
			if options.ChurnRate < 1 || options.ChurnRate > maxChurnRate {
				return config.InputErrorf("--churn-rate %d is invalid: expected 1 to %d", options.ChurnRate, maxChurnRate)
			}
			result, err := storm.Run(command.Context(), options, newProgress(command))
			if err != nil {
				return err
			}
			err = printResult(command, result, func(output *textOutput) { formatStormResult(output, result) })
			if err == nil && !result.Passed {
				return errors.New("a promise was violated")
			}
			return err
		},
	}
	addSeedFlag(command, &options.Seed)
	flags := command.Flags()
	flags.IntVar(&options.PrefixCount, "prefixes", 950_000, "number of prefixes")
	flags.IntVar(&options.ChurnRate, "churn-rate", 1000, "ordinary updates per second")
	flags.BoolVar(&options.AllKeys, "all-keys", false, "roll every router's key at once")
	flags.BoolVar(&options.KillRouter, "kill-router", false, "kill the busiest router at the storm's peak and start it again")
	flags.BoolVar(&options.Force, "force", false, "start even if the memory estimate exceeds the available memory")
	return command
}

func formatStormResult(output *textOutput, result *storm.Result) {
	output.addLine("Seed %d, %d prefixes, %d cores, backend %s. Rolled %s.",
		result.Seed, result.PrefixCount, result.CoreCount, result.Backend, strings.Join(result.RolledRouters, ", "))
	if result.KilledRouter != "" {
		output.addLine("Killed %s at the peak.", result.KilledRouter)
	}
	output.addLine("%d re-signed UPDATEs with %d signatures took %d verifications and %d new signatures.",
		result.UpdateCount, result.SegmentCount, result.VerifyCount, result.SignCount)
	output.addLine("crypto/ecdsa: verify %.0f ns, sign %.0f ns. Router RSS: %s. Idle update p99: %.1f ms.\n",
		result.StdlibVerifyNS, result.StdlibSignNS, lab.FormatBytes(result.RSSBytes), result.IdleChurnP99MS)
	output.addRow("MEASURE", "VALUE", "LIMIT", "RATIO", "MET")
	addTarget := func(name string, value float64) {
		target := result.Targets[name]
		output.addRow(name, fmt.Sprintf("%.2f", value), fmt.Sprintf("%.2f", target.Limit), fmt.Sprintf("%.2f", target.Ratio), formatYesNo(target.Met))
	}
	addTarget("resign_seconds", result.ResignSeconds)
	addTarget("cpu_seconds", result.CPUSeconds)
	addTarget("churn_p99_ms", result.ChurnP99MS)
	output.addLine("")
	formatAuditReport(output, result.Audit)
}
