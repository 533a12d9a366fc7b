package cli

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/storm"
	"pathseal.example/pathseal/internal/lab/inventory"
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
	var labDirectory, host string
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
			if options.RolloverCount < 1 {
				return config.InputErrorf("--rollovers %d is invalid: expected at least 1", options.RolloverCount)
			}
			result, err := runStorm(command, labDirectory, host, options)
			if err != nil {
				return err
			}
			return printAuditedResult(command, result, result.Passed, func(output *textOutput) { formatStormResult(output, result) })
		},
	}
	addSeedFlag(command, &options.Seed)
	options.BatchSignatures = true
	addFormatFlags(command, &options.FormatOptions, "packed, bgpsec or mixed")
	flags := command.Flags()
	flags.IntVar(&options.PrefixCount, "prefixes", 950_000, "number of prefixes")
	flags.IntVar(&options.ChurnRate, "churn-rate", 1000, "ordinary updates per second")
	flags.BoolVar(&options.AllKeys, "all-keys", false, "roll every router's key at once")
	flags.BoolVar(&options.KillRouter, "kill-router", false, "kill a customer of the worst key's router at the peak and start it again")
	flags.BoolVar(&options.CutOff, "cut-off", false, "cut off the host, or on one host the network, of that customer at the storm's peak")
	flags.DurationVar(&options.FaultDuration, "fault-duration", time.Second, "how long --kill-router or --cut-off lasts")
	flags.IntVar(&options.RolloverCount, "rollovers", 1, "number of back-to-back rollovers")
	addTableFlags(command, &options.Fresh, &options.Profile)
	command.MarkFlagsMutuallyExclusive("kill-router", "cut-off")
	command.MarkFlagsMutuallyExclusive("kill-router", "profile-directory")
	flags.BoolVar(&options.Force, "force", false, "start even if the memory estimate exceeds the available memory")
	flags.StringVar(&labDirectory, "lab", "", "use the started lab in `DIR`, which may span several hosts, instead of a temporary one")
	flags.StringVar(&host, "host", "", "with --lab: this machine's `NAME` in the lab's --hosts")
	for _, name := range []string{"prefixes", "signature-format", "max-set-size"} {
		command.MarkFlagsMutuallyExclusive("lab", name)
	}
	return command
}

func addTableFlags(command *cobra.Command, isFresh *bool, profile *storm.ProfileOptions) {
	flags := command.Flags()
	flags.BoolVar(isFresh, "fresh", false, "do not age the tables first")
	flags.StringVar(&profile.Directory, "profile-directory", "", "write CPU profiles, which start with the first rollover, into `DIR`")
	flags.IntVar(&profile.Seconds, "profile-seconds", 2, "length of the CPU profiles")
}

func formatTables(output *textOutput, tables storm.Tables) {
	output.addLine("Format %s, aged for %.0f s: %d signed routes with %d signatures on %d prefix sets.",
		tables.SignatureFormat, tables.AgeingSeconds, tables.SignedRouteCount, tables.StoredSignatureCount, tables.PrefixSetCount)
}

func runStorm(command *cobra.Command, labDirectory, host string, options storm.Options) (*storm.Result, error) {
	if labDirectory == "" {
		return storm.Run(command.Context(), options, newProgress(command))
	}
	m, err := inventory.Load(labDirectory)
	if err != nil {
		return nil, err
	}
	defer m.CloseClients()
	return storm.RunOnLab(command.Context(), m, host, options, newProgress(command))
}

func formatStormResult(output *textOutput, result *storm.Result) {
	output.addLine("Seed %d, %d prefixes, %d cores, backend %s. Rolled %s.",
		result.Seed, result.PrefixCount, result.CoreCount, result.Backend, strings.Join(result.RolledRouters, ", "))
	formatTables(output, result.Tables)
	if len(result.CutOffNodes) > 0 {
		output.addLine("Cut off %s at the peak.", strings.Join(result.CutOffNodes, ", "))
	}
	if result.KilledRouter != "" {
		output.addLine("Killed %s at the peak.", result.KilledRouter)
	}
	output.addLine("%d re-signed routes with %d signatures took %d verifications and %d new signatures.",
		result.UpdateCount, result.SegmentCount, result.VerifyCount, result.SignCount)
	output.addLine("crypto/ecdsa: verify %.0f ns, sign %.0f ns. Router RSS: %s.",
		result.StdlibVerifyNS, result.StdlibSignNS, lab.FormatBytes(result.RSSBytes))
	output.addLine("Re-sign time %.3f s, CPU time %.2f s. Ordinary updates: p99 %.1f ms during the storm, %.1f ms before it.",
		result.ResignSeconds, result.CPUSeconds, result.ChurnP99MS, result.IdleChurnP99MS)
	output.addLine("")
	formatAuditReport(output, result.Audit)
}
