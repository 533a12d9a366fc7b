package rollover

import (
	"fmt"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

// maxEvidenceDelay exceeds the long-poll with which the driver waits for a closed gate's evidence.
const maxEvidenceDelay = 5 * time.Second

const noLeaseReason = "the CA has not reached the repository since its start"

// wait is why an unfinished rollover stays in its phase. deadline is zero if time alone does not end it.
type wait struct {
	cause, reason string
	deadline      time.Time
}

func (m *Machine) describeWait(r *Rollover, now time.Time) wait {
	switch {
	case !m.recovered && r.isExpedited() && r.Phase != api.PhasePurge:
		return wait{api.WaitRepository, noLeaseReason + ", so it revokes the key without a switch", m.computeRecoveryDeadline(r)}
	case !m.recovered:
		return wait{cause: api.WaitRepository, reason: noLeaseReason}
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
		result := wait{cause: api.WaitRepository, reason: "the repository has not acknowledged the new certificate"}
		if r.Emergency {
			result.deadline = m.computePublicationDeadline(r)
		}
		return result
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
	if standby := m.findKeyInState(api.KeyStandby); standby != nil && !m.isStageGateOpen(r, standby, now) &&
		(m.contact.reachable || !r.evidence.IsOpen(m.buildStageQuery(standby, now)) || r.evidenceAt.IsZero()) {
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
	result := m.describeGateWait(r, "confirmed the new key", m.computeStageGateDeadline(r, standby, now), now)
	switch evidence := r.evidence; {
	case !m.awaitsWholeIsland(r):
	case result.cause == api.WaitNonReporting:
		result.deadline = clock.SelectEarlier(result.deadline, m.computeStageDeadline(standby, now))
	case result.cause == api.WaitBlockingRouters && evidence.BlockingRouterCount > 0 && evidence.SilentCount == evidence.BlockingRouterCount:
		result.deadline = clock.SelectEarlier(result.deadline, m.computeViewExpiry(standby))
	case !r.Emergency && !m.isStalled(r.PhaseStartedAt, now):
		result.deadline = time.Time{}
	}
	return result
}

// isStalled reports whether a gate that has not moved since progressAt can no longer be waiting for a failed router's sessions to end.
// Until then, its override is no estimate of its end.
func (m *Machine) isStalled(progressAt, now time.Time) bool {
	return now.Sub(progressAt) >= max(m.Policy.SilenceTimeout, m.Policy.Cycle.PollInterval())
}

// joinRouterNames names the first few routers.
func joinRouterNames(routers []api.BlockingRouter) string {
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
	result := m.describeGateWait(r, "confirmed that no route depends on the old key", time.Time{}, now)
	switch {
	case r.Emergency:
		result.deadline, _ = m.computeEmergencyDrainDeadline(r)
		if fixedWaitEnd := m.computeFixedWaitEnd(r); r.isOrdered() && result.cause == api.WaitNonReporting && now.Before(fixedWaitEnd) {
			result.deadline = clock.SelectEarlier(result.deadline, fixedWaitEnd)
		}
	case result.cause == api.WaitNonReporting:
		result.deadline = m.computeFixedWaitEnd(r)
	case result.cause == api.WaitBlockingRouters && (r.evidence.DependentCount == 0 || m.isStalled(r.progressAt, now)):
		for _, key := range m.listRetiringKeys(r) {
			if key.isRetired() {
				result.deadline = clock.SelectLater(result.deadline, m.estimateDrainEnd(r, key))
			}
		}
	}
	return result
}

// estimateDrainEnd returns when the blocking routers of key's scheduled drain stop holding it, or zero.
func (m *Machine) estimateDrainEnd(r *Rollover, key *Key) (end time.Time) {
	evidence := key.drain.evidence
	if evidence.HasMajorityAnswered() {
		end, _ = m.computeDrainDeadline(r, key)
	}
	if evidence.BlockingRouterCount > 0 && evidence.SilentCount == evidence.BlockingRouterCount {
		skippedAt := clock.SelectLater(r.evidenceAt.Add(evidence.SilentWait), m.computeFixedWaitEnd(r))
		end = clock.SelectEarliestSet(end, skippedAt)
	}
	return end
}

// describeGateWait explains r's latest evidence. condition completes "routers have not ...".
func (m *Machine) describeGateWait(r *Rollover, condition string, deadline, now time.Time) wait {
	switch evidence := r.evidence; {
	case r.evidenceAt.IsZero() && now.Sub(r.PhaseStartedAt) < m.computeEvidenceLifetime():
		return wait{cause: api.WaitBlockingRouters, reason: "the routers have not yet " + condition, deadline: deadline}
	case now.Sub(r.evidenceAt) > time.Duration(m.Policy.Cycle)/2:
		return wait{api.WaitRepository, "the repository has not sent the routers' reports", deadline}
	case evidence.IsMajoritySilent():
		reason := fmt.Sprintf("%d of %d routers are silent; check the caches and their connections to the repository",
			evidence.EnrolledCount-evidence.ReportedCount, evidence.EnrolledCount)
		return wait{api.WaitMajoritySilent, reason, deadline}
	case evidence.BlockingRouterCount > 0:
		reason := fmt.Sprintf("%d of %d routers have not %s", evidence.BlockingRouterCount, evidence.EnrolledCount, condition)
		return wait{api.WaitBlockingRouters, reason, deadline}
	case evidence.NonReportingCount > 0:
		reason := fmt.Sprintf("fixed wait for routers that cannot report (%d)", evidence.NonReportingCount)
		return wait{api.WaitNonReporting, reason, deadline}
	case r.Phase == api.PhaseStage:
		return wait{api.WaitBlockingRouters, "silent routers have not confirmed the new key", deadline}
	case evidence.SkippedCount > 0 && r.isOrdered() && r.Phase == api.PhaseDrain:
		return wait{api.WaitBlockingRouters, "silent routers have not " + condition, deadline}
	}
	return wait{api.WaitBlockingRouters, "the routers have not answered the confirming wave", deadline}
}
