package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// maxConcurrentDryRunCount stays within the count probes that the repository admits for one network.
const maxConcurrentDryRunCount = 8

// runDryRun prints what request would do, and fails if routes are at risk.
func runDryRun(command *cobra.Command, authority *fleet.Endpoint, request api.RolloverRequest) error {
	var result api.DryRun
	if err := authority.Post(command.Context(), api.PathRolloverDryRun, request, &result); err != nil {
		return err
	}
	err := printResult(command, result, func(output *textOutput) { addDryRun(output, result) })
	if err == nil && len(result.Risks) > 0 {
		return describeRisk(result)
	}
	return err
}

// runDryRuns is runDryRun for several routers. It prints the result of each that has one even if others fail.
func runDryRuns(command *cobra.Command, followers []*rolloverFollower) error {
	results := make([]api.DryRun, len(followers))
	failures := make([]error, len(followers))
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentDryRunCount)
	for index, follower := range followers {
		requests.Go(func() error {
			failures[index] = follower.authority.Post(command.Context(), api.PathRolloverDryRun, follower.request, &results[index])
			if len(results[index].Risks) > 0 {
				failures[index] = describeRisk(results[index])
			}
			return nil
		})
	}
	_ = requests.Wait()
	results = slices.DeleteFunc(results, func(result api.DryRun) bool { return result.Router == "" })
	return printRows(command, results, errors.Join(failures...), func(output *textOutput) {
		for _, result := range results {
			addDryRun(output, result)
		}
	})
}

func describeRisk(result api.DryRun) error {
	return fmt.Errorf("a rollover of %s would put routes at risk; nothing was changed", result.Router)
}

func addDryRun(output *textOutput, result api.DryRun) {
	output.addLine("%s: dry run of a rollover (%s); nothing was changed", result.Router,
		getRolloverKind(api.Rollover{Emergency: result.Emergency}))
	routes := fmt.Sprintf("%d at %d routers", result.DependentRouteCount, result.DependentRouterCount)
	if result.UncountedRouterCount > 0 {
		routes += fmt.Sprintf(", without %d routers that did not answer or cannot report", result.UncountedRouterCount)
	}
	estimate := fmt.Sprintf("%s (stage %s, drain %s, purge %s)", formatEstimate(result.EstimatedSeconds),
		formatEstimate(result.StageSeconds), formatEstimate(result.DrainSeconds), formatEstimate(result.PurgeSeconds))
	if !result.IsRateMeasured && result.DependentRouteCount > 0 {
		estimate += "; no router has measured its re-sign rate yet"
	}
	if !result.OldSKI.IsZero() {
		output.addRow("  key", result.OldSKI)
	}
	output.addRow("  dependent routes", routes)
	output.addRow("  estimated time", estimate)
	if len(result.Risks) == 0 {
		output.addRow("  risks", "none")
	}
	for _, risk := range result.Risks {
		output.addLine("  risk %s: %s", risk.Code, risk.Reason)
		for _, router := range risk.Routers {
			output.addLine("    %s", joinClauses(describeRouter(router), router.NextStep))
		}
		if omittedCount := risk.RouterCount - len(risk.Routers); omittedCount > 0 {
			output.addLine("    and %d more", omittedCount)
		}
	}
}

func formatEstimate(seconds float64) string {
	if seconds < 60 {
		return fmt.Sprintf("%.1f s", seconds)
	}
	return (time.Duration(seconds) * time.Second).String()
}
