package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/control"
	"pathseal.example/pathseal/internal/node/config"
)

const (
	maxHistoryYears         = 10
	maxControlRolloverCount = 1000
)

func newBenchControlCommand() *cobra.Command {
	var options control.Options
	command := &cobra.Command{
		Use:   "control",
		Short: "Measure the repository and caches under the load of thousands of lightweight members",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			switch {
			case options.HistoryYears < 0 || options.HistoryYears > maxHistoryYears:
				return config.InputErrorf("--history-years %d is invalid: expected 0 to %d", options.HistoryYears, maxHistoryYears)
			case options.RolloverCount < 1 || options.RolloverCount > maxControlRolloverCount:
				return config.InputErrorf("--rollovers %d is invalid: expected 1 to %d", options.RolloverCount, maxControlRolloverCount)
			case options.IdleDuration < time.Second || options.IdleDuration > time.Hour:
				return config.InputErrorf("--idle %s is invalid: expected 1s to 1h", options.IdleDuration)
			}
			result, err := control.Run(command.Context(), options, newProgress(command))
			if err != nil {
				return err
			}
			return printAuditedResult(command, result, result.Passed, func(output *textOutput) { formatControlResult(output, result) })
		},
	}
	addSeedFlag(command, &options.Seed)
	flags := command.Flags()
	flags.Float64Var(&options.Scale, "scale", 0.1, "size of the federation, as a multiple `F` of the continental preset")
	flags.IntVar(&options.HistoryYears, "history-years", 0, "start with a ledger of `N` years of rollovers")
	flags.DurationVar(&options.IdleDuration, "idle", time.Minute, "how long to measure the idle load")
	flags.IntVar(&options.RolloverCount, "rollovers", 5, "number of scheduled rollovers, and of emergencies")
	flags.StringSliceVar(&options.Skipped, "skip", nil, "leave out the `PHASES` all-keys, order or restarts")
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "write CPU and heap profiles to `DIR`")
	flags.BoolVar(&options.HostedCAs, "hosted-cas", false, "make every network a member with a hosted CA, and measure that process")
	flags.BoolVar(&options.Force, "force", false, "start even if the memory estimate exceeds the available memory")
	return command
}

func formatControlResult(output *textOutput, result *control.Result) {
	output.addLine("Seed %d: %d members, %d signing routers, %d entries of history. Each row is one process.",
		result.Seed, result.MemberCount, result.RouterCount, result.LedgerEntryCount)
	output.addRow("PROCESS", "RSS", "SOCKETS", "IDLE CORES", "CPU MS/ROLLOVER", "KB READ", "KB WRITTEN", "CPU MS/EMERGENCY", "CPU S/ALL KEYS")
	for _, group := range slices.Concat(control.Groups, control.HostingGroups) {
		footprint, scheduled := result.Footprints[group], result.Scheduled.Costs[group]
		if footprint.RSSBytes == 0 {
			continue
		}
		output.addRow(group, lab.FormatBytes(footprint.RSSBytes), footprint.SocketCount, fmt.Sprintf("%.3f", result.Idle[group].CPUSeconds),
			fmt.Sprintf("%.0f", 1000*scheduled.CPUSeconds), fmt.Sprintf("%.0f", scheduled.ReadBytes/1000),
			fmt.Sprintf("%.0f", scheduled.WrittenBytes/1000), fmt.Sprintf("%.0f", 1000*result.Emergency.Costs[group].CPUSeconds),
			fmt.Sprintf("%.1f", result.AllKeys.Costs[group].CPUSeconds*float64(result.RouterCount)))
	}
	output.addLine("")
	output.addRow("ROLLOVERS", "MEDIAN S", "MAX S", "INCOMPLETE", "RAFT TERMS")
	addRollovers := func(name string, r control.Rollovers) {
		if r.Costs != nil {
			output.addRow(name, fmt.Sprintf("%.2f", r.MedianSeconds), fmt.Sprintf("%.2f", r.MaxSeconds), r.IncompleteCount, r.TermCount)
		}
	}
	addRollovers("scheduled", result.Scheduled)
	addRollovers("emergency", result.Emergency)
	addRollovers("all keys at once", result.AllKeys)
	addRollovers("federation-wide emergency", result.Order)
	if h := result.Hosting; h != nil {
		output.addLine("")
		output.addLine("Emergencies revoke after %.2f s, and after %.2f s beside another member's flood of %.0f requests a second.",
			h.RevocationSeconds, h.FloodedRevocationSeconds, h.FloodRequestsPerSecond)
		for index, start := range []control.HostingStart{h.Restart, h.Takeover} {
			output.addLine("%s starts every CA in %.1f s and %.0f s of CPU, with at most %s and %d sockets. An emergency revokes after %.2f s.",
				[]string{"A restart", "A takeover"}[index], start.Seconds, start.CPUSeconds, lab.FormatBytes(start.Peak.RSSBytes),
				start.Peak.SocketCount, start.RevocationSeconds)
		}
	}
	if r := result.Restarts; r != (control.Restarts{}) {
		output.addLine("")
		output.addLine("A follower restarts in %.1f s, with %s.", r.ReplicaSeconds, lab.FormatBytes(r.ReplicaRSSBytes))
		output.addLine("All caches restart in %.1f s, with %.0f kB for each. A full download is %.0f kB.",
			r.CachesSeconds, r.CacheBytes/1000, r.FullDownloadBytes/1000)
		output.addLine("All nodes restart in %.1f s and %d Raft terms, with at most %d sockets at a replica.",
			r.AllSeconds, r.TermCount, r.MaxSocketCount)
	}
}
