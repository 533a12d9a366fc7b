package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/operator/fleet"
)

const maxListedDependents = 10

func showKey(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
	key, err := daemons.DescribeKey(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	return printResult(command, key, func(output *textOutput) {
		output.addLine("Key %s of %s in AS%d is %s.", key.SKI, cmp.Or(key.Router, "an unnamed router"), key.ASN, key.State)
		if key.Member != key.ASN {
			output.addLine("The CA of AS%d certified it.", key.Member)
		}
		addTime := func(label string, instant time.Time, remark string) {
			if !instant.IsZero() {
				output.addRow(label, formatTimestamp(instant), formatRelativeTime(instant), remark)
			}
		}
		addTime("Published", key.PublishedAt, "")
		addTime("Activated", key.ActivatedAt, map[bool]string{true: "at the earliest"}[key.ActivationEstimated])
		addTime("Retired", key.RetiredAt, "")
		addTime("Suspected", key.SuspectedAt, "")
		addTime("Revoked", key.RevokedAt, joinClauses(string(key.Cause), key.RevokedBy, key.Reason))
		addTime("Expires", key.ExpiresAt, "")
		if len(key.Rollovers) > 0 {
			output.addLine("")
			output.addRow("ROLLOVER STARTED", "EMERGENCY", "PHASE", "OLD KEY", "NEW KEY", "ACTOR")
		}
		for _, r := range key.Rollovers {
			output.addRow(formatRelativeTime(r.StartedAt), formatYesNo(r.Emergency), r.Phase, abbreviateSKI(r.OldSKI),
				abbreviateSKI(r.NewSKI), r.Actor)
		}
		if key.RolloverError != "" {
			output.addLine("\nIts rollovers are not shown: %s", multiline(key.RolloverError))
		}
		output.addLine("\n%d routes at %d of %d routers depend on it.", key.DependentRouteCount, len(key.Dependents), key.RouterCount)
		for _, dependent := range key.Dependents[:min(len(key.Dependents), maxListedDependents)] {
			output.addRow("  "+dependent.Router, fmt.Sprintf("AS%d", dependent.ASN), dependent.RouteCount)
		}
		if count := len(key.AcceptingRouters); count > 0 {
			output.addLine("It is still accepted at %d of %d routers.", count, key.RouterCount)
		}
		for _, router := range key.AcceptingRouters[:min(len(key.AcceptingRouters), maxListedDependents)] {
			output.addRow("  "+router.Router, fmt.Sprintf("AS%d", router.ASN))
		}
		if key.CountError != "" {
			output.addLine("That count is incomplete: %s", multiline(key.CountError))
		}
	})
}
