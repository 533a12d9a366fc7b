package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
)

const traceRequestTimeout = 10 * time.Second

func newLabStatusCommand() *cobra.Command {
	var includeNodes bool
	command := newManifestCommand("status DIR", "Show whether the lab has converged, and its resource usage",
		func(command *cobra.Command, m *inventory.Inventory) error {
			return printLabStatus(command, lab.GetStatus(command.Context(), m, includeNodes))
		})
	command.Flags().BoolVar(&includeNodes, "nodes", false, "also list every node")
	return command
}

func printLabStatus(command *cobra.Command, status lab.Status) error {
	return printResult(command, status, func(output *textOutput) {
		if status.Converged {
			output.addLine("The lab has converged.")
		} else {
			output.addLine("The lab has not converged:%s", multiline(supervisor.FormatConditions(status.UnmetConditions)))
		}
		output.addLine("%d of %d processes are running. %d of %d routers (%d signing) reach all %d prefixes.", status.ProcessCount,
			status.NodeCount, status.FullTableRouterCount, status.RouterCount, status.SigningRouterCount, status.PrefixCount)
		if status.ProcessCount == 0 {
			return
		}
		best := status.Best
		output.addLine("Best routes: %d valid, %d stale, %d retired, %d unsigned, %d local.\n",
			best.Valid, best.Stale, best.Retired, best.Unsigned, best.Local)
		addUsageRow := func(name string, usage lab.Usage) {
			output.addRow(name, usage.ProcessCount, usage.ThreadCount, lab.FormatBytes(usage.RSSBytes),
				fmt.Sprintf("%.1f s", usage.CPUSeconds))
		}
		output.addRow("ROLE", "PROCESSES", "THREADS", "RSS", "CPU")
		for _, role := range slices.Sorted(maps.Keys(status.Roles)) {
			addUsageRow(role, status.Roles[role])
		}
		addUsageRow("total", status.Usage)
		for index, node := range status.Nodes {
			if index == 0 {
				output.addLine("")
				output.addRow("NODE", "STATE", "PID", "RSS", "CPU")
			}
			output.addRow(node.ID, node.State, node.PID, lab.FormatBytes(node.RSSBytes), fmt.Sprintf("%.1f s", node.CPUSeconds))
		}
	})
}

func newLabTraceCommand() *cobra.Command {
	var source string
	command := &cobra.Command{
		Use:   "trace DIR --from ROUTER ADDRESS",
		Short: "Follow the next hops to an address and show each hop's route",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			daemons, err := openLabFleet(arguments[0], traceRequestTimeout)
			if err != nil {
				return err
			}
			defer daemons.Close()
			trace, err := lab.TraceRoute(command.Context(), daemons, source, arguments[1])
			if err != nil {
				return err
			}
			err = printResult(command, trace, func(output *textOutput) {
				output.addRow("HOP", "ROUTER", "ASN", "PREFIX", "STATE", "AS PATH")
				for index, hop := range trace.Hops {
					output.addRow(index+1, hop.Router, hop.ASN, hop.Prefix, hop.State,
						cmp.Or(strings.Trim(fmt.Sprint(hop.ASPath), "[]"), emptyCell))
				}
			})
			if err == nil && !trace.Reached {
				return fmt.Errorf("%s is unreachable from %s: %s", trace.Destination, source, trace.Failure)
			}
			return err
		},
	}
	command.Flags().StringVar(&source, "from", "", "the `ROUTER` at which the trace starts")
	requireFlags(command, "from")
	return command
}

func newLabKeysCommand() *cobra.Command {
	return newManifestCommand("keys DIR", "Rank the signing routers by the routes that depend on their keys",
		func(command *cobra.Command, m *inventory.Inventory) error {
			if err := supervisor.NewClient(m).CheckRunning(command.Context()); err != nil {
				return err
			}
			ranks, err := lab.RankKeys(command.Context(), m)
			if err != nil {
				return err
			}
			return printResult(command, ranks, func(output *textOutput) {
				output.addRow("ROUTER", "ASN", "KEY", "ROUTES (ESTIMATE)")
				for _, rank := range ranks {
					output.addRow(rank.Router, rank.ASN, abbreviateSKI(rank.SKI), rank.RouteCount)
				}
			})
		})
}
