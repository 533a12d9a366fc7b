package rollover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// DryRunInput is what the driver has found out for a dry run.
type DryRunInput struct {
	Request api.RolloverRequest
	Survey  api.Survey
	// ProbeRoundTime is how long the routers took to answer the survey.
	ProbeRoundTime time.Duration
	// SignerError is why a call to the router has just failed, or nil.
	SignerError error
	// NeedsOperator means that a person must enrol or switch the key of an external router.
	NeedsOperator bool
}

// ListSurveyedKeys returns the keys that a rollover would revoke, and the position of its stage gate.
func (m *Machine) ListSurveyedKeys() (keys []model.KeyID, position model.Position) {
	for _, ski := range m.listCompromisedKeys() {
		keys = append(keys, model.KeyID{ASN: m.FindKey(ski).ASN, SKI: ski})
	}
	for _, key := range m.formerKeys {
		if key.isUnrevoked() {
			keys = append(keys, model.KeyID{ASN: key.ASN, SKI: key.SKI})
		}
	}
	if standby := m.findKeyInState(api.KeyStandby); standby != nil {
		position = standby.Position
	}
	return keys, position
}

// prediction is a rollover that has not started.
type prediction struct {
	DryRunInput
	machine *Machine
	cycle   model.Cycle
	// standby is nil if the rollover needs a new key.
	standby *Key
	oldSKI  model.SKI
	oldKey  *Key
	// isKeyLacking means that a router of the island lacks the new key and may not get it.
	isKeyLacking bool
}

// PredictRollover returns the effects of a request without changing the machine.
func (m *Machine) PredictRollover(input DryRunInput, now time.Time) api.DryRun {
	survey, request := input.Survey, input.Request
	p := prediction{DryRunInput: input, machine: m, cycle: m.Policy.Cycle, isKeyLacking: survey.CutOffCount > 0}
	standby := m.findKeyInState(api.KeyStandby)
	if standby != nil && standby.IsAcknowledged() && !discardsStandby(request, standby) {
		p.standby = standby
		p.isKeyLacking = survey.Evidence.BlockingRouterCount > 0 || !survey.Evidence.HasIslands && !survey.Evidence.IsConfirmedByAll()
	}
	if key := cmp.Or(m.findSigningKey(), m.findFormerSigningKey()); key != nil {
		p.oldSKI, p.oldKey = key.SKI, key
	}
	stage := p.estimateStage(now)
	drain := p.estimateDrain()
	purge := p.estimatePurge()
	return api.DryRun{
		Router: m.routerName, Emergency: request.Emergency, OldSKI: p.oldSKI,
		DependentRouteCount: survey.RouteCount, DependentRouterCount: survey.DependentCount,
		UncountedRouterCount: survey.UncountedCount + max(survey.Evidence.NonReportingCount-survey.SilentCount, 0),
		EstimatedSeconds:     (stage + drain + purge).Seconds(),
		StageSeconds:         stage.Seconds(), DrainSeconds: drain.Seconds(), PurgeSeconds: purge.Seconds(),
		IsRateMeasured: survey.IsRateMeasured, Risks: p.listRisks(now),
	}
}

// estimateViewDelay returns how long a publication takes to reach every router: the shortest earlier purge, or else a probe round.
func (p prediction) estimateViewDelay() time.Duration {
	var shortest float64
	for _, r := range p.machine.Rollovers {
		if len(r.RevokedSKIs) > 0 && r.IsFinished() && r.BlockingRouterCount+r.NonReportingCount == 0 {
			shortest = min(cmp.Or(shortest, r.PurgeSeconds), r.PurgeSeconds)
		}
	}
	return cmp.Or(convertSeconds(shortest), p.ProbeRoundTime)
}

func (p prediction) estimateStage(now time.Time) time.Duration {
	evidence := p.Survey.Evidence
	delay := p.ProbeRoundTime
	var age time.Duration
	if p.standby != nil {
		age = now.Sub(p.standby.AcknowledgedAt)
	} else {
		delay += p.estimateViewDelay()
	}
	switch {
	case p.Request.Quarantine, (!p.isKeyLacking || p.Survey.CutOffCount == 0) && evidence.NonReportingCount == 0:
		return delay
	case p.Request.Emergency && p.isStaged(now):
		return delay
	case p.Request.Emergency:
		return max(delay, p.cycle.EmergencyStageTimeout()-age)
	case !p.isKeyLacking || p.Survey.CutOffCount == 0 || p.Request.AllowFallback || !p.machine.hasUsableKey():
		return max(delay, p.cycle.FreshnessLimit()-age)
	}
	wait := p.machine.computeStageOverride(now.Add(-age)).Sub(now)
	if p.Survey.SilentCount == p.Survey.CutOffCount {
		wait = min(wait, p.machine.Policy.ManifestLifetime-age)
	}
	return max(delay, wait)
}

func (p prediction) isStaged(now time.Time) bool {
	return p.standby != nil && p.machine.isStaged(p.standby, now)
}

func (p prediction) skipsDrain() bool {
	isFormerKey := p.oldKey != nil && p.oldKey == p.machine.findFormerSigningKey()
	return p.Request.Quarantine || p.Request.Emergency && (p.SignerError != nil || isFormerKey)
}

func (p prediction) estimateDrain() time.Duration {
	duration := convertSeconds(p.Survey.ResignSeconds) + 2*p.ProbeRoundTime
	silenceTimeout := p.machine.Policy.SilenceTimeout
	switch {
	case p.skipsDrain():
		return 0
	case p.Request.Emergency && p.Survey.DrainWait > 0:
		return min(duration+max(p.cycle.EmergencyStallTimeout(), silenceTimeout), p.cycle.EmergencyDrainTimeout())
	case p.Request.Emergency:
		return min(duration, p.cycle.EmergencyDrainTimeout())
	case p.Survey.DrainWait > 0 || p.Survey.Evidence.NonReportingCount > 0:
		return max(duration, p.cycle.FreshnessLimit())
	}
	return duration
}

func (p prediction) estimatePurge() time.Duration {
	if p.Request.Emergency {
		return max(p.estimateViewDelay(), p.Survey.PurgeWait)
	}
	return p.estimateViewDelay()
}

func (p prediction) listRisks(now time.Time) []api.Risk {
	survey := p.Survey
	evidence := p.Survey.Evidence
	isEmergency := p.Request.Emergency
	risks := []api.Risk{}
	addRisk := func(applies bool, code, reason string, routers []api.BlockingRouter, routerCount int) {
		if applies {
			risks = append(risks, api.Risk{Code: code, Reason: reason, Routers: routers, RouterCount: routerCount})
		}
	}
	signerEffect := "the rollover would wait for it"
	cutOffEffect := "they cannot confirm the drain, and the switch would wait for those that lack the new key"
	if p.Request.AllowFallback {
		cutOffEffect = "they cannot confirm the drain, and may lose routes if they lack the new key"
	}
	if isEmergency {
		signerEffect = "it would get no new key and may keep signing with the revoked one"
		cutOffEffect = "they would keep using the revoked key"
	}
	addRisk(p.SignerError != nil, api.RiskUnreachableSigner,
		fmt.Sprintf("the CA cannot reach the router, so %s: %v", signerEffect, p.SignerError), nil, 0)
	addRisk(survey.CutOffCount > 0, api.RiskCutOffRouters, "routers are cut off: "+cutOffEffect, survey.CutOff, survey.CutOffCount)
	addRisk(evidence.IsMajoritySilent(), api.RiskMajoritySilent,
		"most routers are silent, which holds a scheduled drain without a limit", nil, 0)
	addRisk(evidence.DisconnectedCount > 0, api.RiskNoRTRSession,
		"external routers without an RTR session drop routes under a key that they lack",
		evidence.Disconnected, evidence.DisconnectedCount)

	isUnstaged := isEmergency && !p.Request.Quarantine && !p.isStaged(now) && (p.isKeyLacking || evidence.NonReportingCount > 0)
	addRisk(isUnstaged, api.RiskUnstagedKey,
		fmt.Sprintf("the new key would be used after at most %s, when some routers may lack it", p.cycle.EmergencyStageTimeout()), nil, 0)
	earlyRevocation := cmp.Or(p.describeEarlyRevocation(), p.describeUnfinishedDrain())
	addRisk(earlyRevocation != "", api.RiskNoDrain, earlyRevocation, nil, 0)
	addRisk(isEmergency && !p.skipsDrain() && survey.StalledCount > 0, api.RiskStalledSession,
		"BGP sessions are stalled, so the key may be revoked before the re-signs have passed them", survey.Stalled, survey.StalledCount)
	return risks
}

// describeEarlyRevocation returns why an emergency would revoke a key that routes still depend on, or "".
func (p prediction) describeEarlyRevocation() string {
	switch limit := p.cycle.EmergencyDrainTimeout(); {
	case !p.Request.Emergency || p.oldSKI.IsZero():
	case p.SignerError != nil && !p.Request.Quarantine:
		return fmt.Sprintf("unless the router answers, the key would be revoked without a switch within %s, so its routes may be lost", limit)
	case p.skipsDrain():
		return "the key would be revoked without a drain, so its routes would be lost until they arrive unsigned"
	case p.NeedsOperator:
		return fmt.Sprintf("the key would be revoked after %s unless an operator has switched the router to a new one", limit)
	case convertSeconds(p.Survey.ResignSeconds) > limit:
		return fmt.Sprintf("the re-sign needs about %.0f s, but the key would be revoked after %s", p.Survey.ResignSeconds, limit)
	case p.Survey.Evidence.NonReportingCount > p.Survey.SilentCount:
		return "the drain would not wait for the routers that cannot report, so they may lose routes until the re-signs arrive"
	}
	return ""
}

// describeUnfinishedDrain describes the routes that hold an earlier drain which the request can end without a re-sign, or returns "".
func (p prediction) describeUnfinishedDrain() string {
	var keys []*Key
	switch {
	case p.Request.Emergency:
		keys = slices.Concat(p.machine.Keys, p.machine.formerKeys)
	case p.Request.AllowFallback:
		keys = p.machine.Keys
	}
	routeCount := 0
	for _, key := range keys {
		if key.isRetired() {
			routeCount += key.drain.evidence.RouteCount
		}
	}
	if routeCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d routes still depend on the old key of an earlier rollover, and may be lost unless they are re-signed", routeCount)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
