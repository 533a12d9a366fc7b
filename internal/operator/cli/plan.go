package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/planner"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/router"
)

func newPlanCommand() *cobra.Command {
	var options lab.TopologyOptions
	var routerCount int
	command := &cobra.Command{
		Use:   "plan (--topology INPUT_DIR | --preset NAME)",
		Short: "Compute the share of signed routes and the routers to upgrade next",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if routerCount < 0 {
				return config.InputErrorf("--add %d is invalid: expected at least 0", routerCount)
			}
			if err := checkPrefixCount(command, options.PrefixCount); err != nil {
				return err
			}
			shape, err := options.LoadTopology(newProgress(command))
			if err != nil {
				return err
			}
			plan, err := planner.CreatePlan(command.Context(), shape, options.PreferSigned == router.PreferSignedAfterPathLength,
				routerCount)
			if err != nil {
				return err
			}
			return printResult(command, plan, func(output *textOutput) { formatPlan(output, plan) })
		},
	}
	addTopologyFlags(command, &options)
	command.Flags().IntVar(&routerCount, "add", 10, "select up to `N` legacy routers to upgrade")
	return command
}

func formatPlan(output *textOutput, plan *planner.Result) {
	formatShare := func(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) }
	output.addLine("%s of %d learned best routes are signed.", formatShare(plan.SignedShare), plan.LearnedRouteCount)
	output.addLine("ASPAs of the networks with a signing router stop %s of forged paths, and those of all networks %s.",
		formatShare(plan.ForgedStoppedShare), formatShare(plan.MaxForgedStoppedShare))
	if len(plan.Losses) > 0 {
		output.addLine("\nMost signatures are lost at these legacy routers:")
		output.addRow("ROUTER", "ASN", "ROUTES", "SHARE")
		for _, loss := range plan.Losses {
			output.addRow(loss.Router, loss.ASN, loss.RouteCount, formatShare(loss.Share))
		}
	}
	if len(plan.Steps) > 0 {
		output.addLine("\nUpgrading %d routers raises the signed share to %s, and the stopped forged paths to %s:", len(plan.Routers),
			formatShare(plan.PlannedSignedShare), formatShare(plan.PlannedForgedStoppedShare))
		output.addRow("STEP", "GAIN", "SIGNED", "ROUTERS")
		for index, step := range plan.Steps {
			output.addRow(index+1, formatShare(step.Gain), formatShare(step.SignedShare), strings.Join(step.Routers, ", "))
		}
	}
}
