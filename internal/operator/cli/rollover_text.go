package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// maxListedRouters bounds the routers that one line names.
const maxListedRouters = 3

func getRolloverKind(rollover api.Rollover) string {
	if rollover.Emergency {
		return "emergency"
	}
	return "scheduled"
}

func formatTimestamp(timestamp time.Time) string {
	if timestamp.IsZero() {
		return emptyCell
	}
	return timestamp.UTC().Format(time.RFC3339)
}

// joinClauses joins the clauses that are not empty.
func joinClauses(clauses ...string) string {
	return strings.Join(slices.DeleteFunc(clauses, func(clause string) bool { return clause == "" }), "; ")
}

// describeRouters names the first few of count routers after prefix, or returns "" if there are none.
func describeRouters(prefix string, routers []api.BlockingRouter, count int) string {
	var descriptions []string
	for _, router := range routers[:min(maxListedRouters, len(routers))] {
		descriptions = append(descriptions, describeRouter(router))
	}
	if omittedCount := count - len(descriptions); omittedCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("%d more", omittedCount))
	}
	if len(descriptions) == 0 {
		return ""
	}
	return prefix + " " + strings.Join(descriptions, ", ")
}

func describeRouter(router api.BlockingRouter) string {
	return fmt.Sprintf("%s of AS%d (%s)", router.Router, router.ASN, router.Reason)
}

func describeWait(rollover api.Rollover) string {
	if drain := rollover.Drain; rollover.Phase == api.PhaseDrain && rollover.WaitCause == api.WaitBlockingRouters && drain != nil &&
		drain.RouteCount > 0 {
		return fmt.Sprintf("%d of %d routes left, %.0f routes/s", drain.RouteCount, drain.PeakRouteCount, drain.RoutesPerSecond)
	}
	return rollover.WaitReason
}

func describeDeadline(deadline time.Time) string {
	if deadline.IsZero() {
		return "no deadline"
	}
	return "deadline " + formatRelativeTime(deadline)
}

func describeRevocationDelay(rollover api.Rollover) string {
	revokedAt := rollover.RevocationAcknowledgedAt
	text := fmt.Sprintf("after %.1f s", revokedAt.Sub(cmp.Or(rollover.RequestedAt, rollover.StartedAt)).Seconds())
	if !rollover.SuspectedAt.IsZero() {
		text += fmt.Sprintf(" (%.1f s since the suspicion or the first attempt)", revokedAt.Sub(rollover.SuspectedAt).Seconds())
	}
	return text
}

var switchResultTexts = map[string]string{
	api.SwitchUnsigned:    "the router's view lacked the new key, so its routes became unsigned",
	api.SwitchTimeout:     "the router had not switched at the deadline",
	api.SwitchUnreachable: "the router was unreachable",
	api.SwitchWithheld:    "the router was quarantined or removed",
}

func describeNewKey(rollover api.Rollover) string {
	description := "none delivered"
	if !rollover.NewSKI.IsZero() {
		description = rollover.NewSKI.String()
	}
	return joinClauses(description, switchResultTexts[rollover.SwitchResult])
}

// describeSigner says that the router did not learn of its revocation, or returns "". It may have switched since.
func describeSigner(rollover api.Rollover) string {
	if rollover.SignerNotStopped {
		return "the router could not be told to stop"
	}
	return ""
}

// describeDrainResult gives a re-sign time only if the routers confirmed the end of the re-sign.
func describeDrainResult(rollover api.Rollover) string {
	if rollover.SwitchResult == api.SwitchUnreachable && rollover.DrainResult != api.DrainUnconfirmed {
		return "no re-sign"
	}
	switch rollover.DrainResult {
	case api.DrainStalled:
		return fmt.Sprintf("drain stalled and ended after %.1f s", rollover.ResignSeconds)
	case api.DrainTimeout:
		return "drain ended at its deadline"
	case api.DrainUnsigned:
		return "drain ended with routes that were not re-signed"
	case api.DrainUnconfirmed, api.DrainOverridden, api.DrainInterrupted:
		return "drain " + rollover.DrainResult
	}
	if rollover.ResignSeconds == 0 {
		return "no re-sign"
	}
	return fmt.Sprintf("re-sign %.1f s", rollover.ResignSeconds)
}
