package rollover

import (
	"fmt"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

// wait is why an unfinished rollover stays in its phase. deadline is zero if time alone does not end it.
type wait struct {
	cause, reason string
	deadline      time.Time
}

func (m *Machine) describeWait(r *Rollover, now time.Time) wait {
	switch {
	case !m.recovered:
		return wait{cause: api.WaitRepository, reason: "the CA has not reached the repository since its start"}
	case r.Phase == api.PhaseQueued:
		return m.describeQueueWait(r)
	case r.Phase == api.PhaseStage:
		return m.describeStageWait(r, now)
	case r.Phase == api.PhaseDrain:
		return m.describeDrainWait(r, now)
	case r.Phase == api.PhaseRevoke:
		reason := "the repository has not acknowledged the revocation, so routers may still accept the key"
		return wait{cause: api.WaitRepository, reason: reason}
	case r.Phase == api.PhasePurge && r.Emergency && m.awaitsStopCommand():
		return wait{api.WaitRouter, "the router's stop_command has not returned", m.computePurgeDeadline(r)}
	case r.Phase == api.PhasePurge:
		return m.describeGateWait(r, "applied the revocation", m.computePurgeDeadline(r), now)
	case r.Phase == api.PhasePublish && (!m.Policy.External || !m.NeedsKey()):
		return wait{cause: api.WaitRepository, reason: "the repository has not acknowledged the new certificate"}
	}
	result := m.describeRouterWait(r)
	if r.Emergency {
		result.deadline = m.computeSwitchDeadline(r)
	}
	return result
}

var (
	requestWait = wait{cause: api.WaitRepository, reason: "the repository has not acknowledged the request"}
	contactWait = wait{cause: api.WaitRouter, reason: "the router has not answered its CA"}
)

func (m *Machine) describeQueueWait(r *Rollover) wait {
	switch {
	case m.Quarantined && !r.Durable:
		return requestWait
	case !m.contact.observed:
		return contactWait
	}
	return wait{cause: api.WaitEarlierRollover, reason: "an earlier rollover has not revoked its key"}
}

func (m *Machine) describeRouterWait(r *Rollover) wait {
	switch {
	case r.Phase == api.PhasePublish:
		return wait{cause: api.WaitKeyRequest, reason: DescribeEnrolment(m.routerName)}
	case m.Policy.External:
		reason := fmt.Sprintf("switch the router to key %s and re-advertise its routes, then run 'pathseal rollover confirm %s %[1]s'",
			r.NewSKI, m.routerName)
		return wait{cause: api.WaitConfirmation, reason: reason}
	case !m.contact.reachable:
		return contactWait
	}
	return wait{cause: api.WaitRouter, reason: "the router has not switched to the new key"}
}

// DescribeEnrolment tells an operator how to supply the next key of an external router.
func DescribeEnrolment(routerName string) string {
	return fmt.Sprintf("generate a key on the router, then run 'pathseal rollover enrol %s REQUEST_FILE'", routerName)
}

func (m *Machine) describeStageWait(r *Rollover, now time.Time) wait {
	if standby := m.findKeyInState(api.KeyStandby); standby != nil && !m.isStageGateOpen(r, standby, now) {
		return m.describeStageGateWait(r, standby, now)
	}
	if !r.maySwitch() {
		return requestWait
	}
	result := contactWait
	if r.Emergency {
		result.deadline = m.computeContactDeadline(r)
	}
	return result
}

func (m *Machine) describeStageGateWait(r *Rollover, standby *Key, now time.Time) wait {
	result := m.describeGateWait(r, "confirmed the new key", m.computeStageGateDeadline(r, standby), now)
	switch evidence := r.evidence; {
	case result.cause == api.WaitRepository:
	case m.awaitsFallback(r, standby) && len(evidence.Awaited) > 0:
		if evidence.CountUnprotected() == 0 && evidence.HoldoutCount > 0 && now.Before(m.computeStageDeadline(standby)) {
			break // The key may still be on its way to them.
		}
		result.cause = api.WaitNoFallback
		result.reason = fmt.Sprintf("%d of %d routers have not confirmed the new key and may still carry routes: %s",
			evidence.AwaitedCount, evidence.EnrolledCount, joinRouterNames(evidence.Awaited))
	case m.awaitsFallback(r, standby):
		result.cause = api.WaitNoFallback
		result.reason = fmt.Sprintf("%d of %d routers have not confirmed the new key, and %d may lose routes that become unsigned",
			evidence.EnrolledCount-evidence.ConfirmedCount, evidence.EnrolledCount, evidence.CountUnprotected())
	case r.StageDeadline.IsZero():
		result.deadline = m.computeStageDeadline(standby)
	}
	return result
}

// joinRouterNames names the first few routers.
func joinRouterNames(routers []api.Holdout) string {
	var names []string
	for _, router := range selectStoredRouters(routers) {
		names = append(names, fmt.Sprintf("%s of AS%d", router.Router, router.ASN))
	}
	return strings.Join(names, ", ")
}

func (m *Machine) describeDrainWait(r *Rollover, now time.Time) wait {
	if findFirst(m.listRetiringKeys(r), func(key *Key) bool { return key.drain.isPaused }) != nil {
		return wait{cause: api.WaitRouter, reason: "a router still signs with the old key, and its switch to a new one is pending"}
	}
	// The gate is not queried during its fixed wait, so the age of the evidence means nothing.
	isSuspended := func(key *Key) bool { return !key.drain.drainedAt.IsZero() && key.drain.probe.Wave == 0 }
	if !r.Emergency && findFirst(m.listRetiringKeys(r), func(key *Key) bool { return key.isRetired() && !isSuspended(key) }) == nil {
		return describeFixedWait(r.evidence, m.computeFixedWaitEnd(r))
	}
	result := m.describeGateWait(r, "confirmed that no route depends on the old key", time.Time{}, now)
	awaitsProbes := func(key *Key) bool {
		return key.isRetired() && key.drain.drainedAt.IsZero() && now.Before(key.drain.resumedAt.Add(time.Duration(m.Policy.Cycle)/2))
	}
	if !r.Emergency && result.cause == api.WaitRepository && findFirst(m.listRetiringKeys(r), awaitsProbes) != nil {
		result = wait{cause: api.WaitHoldouts, reason: "routers are probed only every three cycles while one of v0.2.0 may depend on the old key"}
	}
	switch {
	case r.Emergency:
		result.deadline, _ = m.computeEmergencyDrainDeadline(r)
	case result.cause == api.WaitNonReporting:
		result.deadline = m.computeFixedWaitEnd(r)
	case result.cause == api.WaitHoldouts:
		for _, key := range m.listRetiringKeys(r) {
			if deadline, _ := m.computeDrainDeadline(r, key); key.isRetired() && key.drain.evidence.HasMajorityAnswered() {
				result.deadline = clock.SelectLater(result.deadline, deadline)
			}
		}
	}
	return result
}

// describeGateWait explains r's latest evidence. condition completes "routers have not ...".
func (m *Machine) describeGateWait(r *Rollover, condition string, deadline, now time.Time) wait {
	switch evidence := r.evidence; {
	case now.Sub(r.evidenceAt) > time.Duration(m.Policy.Cycle)/2:
		return wait{api.WaitRepository, "the repository has not sent the routers' reports", deadline}
	case evidence.IsMajoritySilent():
		reason := fmt.Sprintf("%d of %d routers are silent; check the caches and their connections to the repository",
			evidence.EnrolledCount-evidence.ReportedCount, evidence.EnrolledCount)
		return wait{api.WaitMajoritySilent, reason, deadline}
	case evidence.HoldoutCount > 0:
		reason := fmt.Sprintf("%d of %d routers have not %s", evidence.HoldoutCount, evidence.EnrolledCount, condition)
		return wait{api.WaitHoldouts, reason, deadline}
	case evidence.NonReportingCount > 0:
		return describeFixedWait(evidence, deadline)
	}
	return wait{api.WaitHoldouts, "the routers have not answered the confirming wave", deadline}
}

func describeFixedWait(evidence api.GateEvidence, deadline time.Time) wait {
	count := evidence.NonReportingCount + evidence.SkippedCount
	return wait{api.WaitNonReporting, fmt.Sprintf("fixed wait for routers that cannot report (%d)", count), deadline}
}
