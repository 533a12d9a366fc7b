package checker

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// An emergency stages for at most 0.1 cycle, drains for 0.5 and purges for 2.
const (
	emergencyRevocationCycles = 0.6
	emergencyTotalCycles      = 2.6
)

// rollover is the latest state of a rollover in the CAs' event logs.
type rollover struct {
	api.Rollover
	asn uint32
	// endedAt is endOfTime while the rollover is in progress.
	endedAt time.Time
}

func (h *History) addRolloverEvent(event *api.KeyEvent) {
	siblings := h.rolloversByRouter[event.Rollover.Router]
	index := slices.IndexFunc(siblings, func(r *rollover) bool {
		// A CA that has lost its disk can start a rollover again under the same ID.
		return r.ID == event.Rollover.ID && (r.endedAt.Equal(endOfTime) || r.StartedAt.Equal(event.Rollover.StartedAt))
	})
	if index < 0 {
		index = len(siblings)
		siblings = append(siblings, &rollover{asn: event.ASN, endedAt: endOfTime})
		h.rollovers = append(h.rollovers, siblings[index])
		h.rolloversByRouter[event.Rollover.Router] = siblings
	}
	if r := siblings[index]; r.endedAt.Equal(endOfTime) {
		r.Rollover = *event.Rollover
		if event.Type == api.EventRolloverFinished {
			r.endedAt = event.Time
		}
	}
}

// ListRollovers returns the finished rollovers in the order of their end, other than deliveries of a first key.
func (h *History) ListRollovers() []api.Rollover {
	finished := []api.Rollover{}
	for _, r := range slices.SortedStableFunc(slices.Values(h.rollovers), func(a, b *rollover) int { return a.endedAt.Compare(b.endedAt) }) {
		if r.endedAt.Before(endOfTime) && !r.endedAt.Before(h.since) && (!r.OldSKI.IsZero() || r.Emergency) {
			finished = append(finished, r.Rollover)
		}
	}
	return finished
}

// EvaluateCAs checks what the CAs did and showed up to the time end: a finished rollover revoked its
// keys, an emergency met its deadlines, and a key was listed as revoked only once that was acknowledged.
func EvaluateCAs(history *History, activities Activities, end time.Time) *Findings {
	findings := &Findings{}
	for _, r := range history.rollovers {
		if r.endedAt.Before(history.since) {
			continue
		}
		request := api.RolloverRequest{Emergency: r.Emergency, AllKeys: r.AllKeys, Quarantine: r.Quarantine}
		startedAt := r.StartedAt
		for _, record := range history.rolloverRequests[r.Router] {
			if record.Rollover.ID == r.ID {
				request = *record.Rollover
				startedAt = clock.SelectEarlier(startedAt, record.Time)
			}
		}
		if request.Emergency != r.Emergency {
			findings.addViolation(Violation{Promise: P2, Router: r.Router, Time: r.StartedAt},
				"rollover %s ran with emergency=%v, but was requested with emergency=%v", r.ID, r.Emergency, request.Emergency)
		}
		if r.Phase == api.PhaseDone {
			history.checkRevokedKeys(findings, r, request.AllKeys || request.Quarantine)
		}
		if r.Order != "" {
			startedAt = history.findOrderedStart(r, activities, end)
		}
		if request.Emergency {
			history.checkEmergencyDeadlines(findings, r, Interval{startedAt, end})
		}
	}
	for _, ca := range history.inventory.ListNodes(identity.RoleCA) {
		history.checkListedRevocations(findings, ca)
	}
	return findings
}

// checkRevokedKeys checks the acknowledgements. EvaluateReplica then finds each on the CRL.
func (h *History) checkRevokedKeys(findings *Findings, r *rollover, includesStandby bool) {
	// A recovering CA can retire exposed keys and leave the active one.
	replacesActiveKey := r.Emergency || !r.NewSKI.IsZero()
	order := h.findOrder(r)
	for _, k := range h.keysByASN[r.asn] {
		if order != nil && k.SKI != r.OldSKI && !k.publication.wasRequestedBy(order.Request.At.Add(-h.clockSkew)) {
			continue // An order leaves the keys that are newer than itself.
		}
		wasActive := replacesActiveKey && !k.activatedAt.IsZero() && k.activatedAt.Before(r.StartedAt)
		wasStandby := includesStandby && k.publication.isAcknowledged() && k.publication.acknowledgedAt.Before(r.StartedAt)
		if k.SKI != r.OldSKI && (k.router != r.Router || k.SKI == r.NewSKI || !wasActive && !wasStandby) {
			continue
		}
		findings.Counts[P4].Checked++
		if !k.revocation.wasAcknowledgedBy(r.endedAt.Add(h.clockSkew)) {
			findings.addViolation(Violation{Promise: P4, Router: r.Router, Time: r.endedAt},
				"rollover %s is done, but key %s is not revoked", r.ID, k.SKI)
		}
	}
}

func (h *History) checkEmergencyDeadlines(findings *Findings, r *rollover, period Interval) {
	period.End = clock.SelectEarlier(period.End, r.endedAt)
	revokedAt := period.End
	if !r.RevocationAcknowledgedAt.IsZero() {
		revokedAt = r.RevocationAcknowledgedAt
	}
	for _, step := range []struct {
		name       string
		end        time.Time
		cycleCount float64
	}{{"revoked", revokedAt, emergencyRevocationCycles}, {"finished", period.End, emergencyTotalCycles}} {
		findings.Counts[P4].Checked++
		limit := h.scaleCycle(step.cycleCount)
		allowed := limit + 2*h.processingTime
		start := h.findCARecovery(r.asn, period.Start, step.end, allowed)
		// At a short cycle the minimum wait for a publication can delay the switch by more than 0.2 cycle. The drain then keeps its 0.5.
		stage := time.Duration(r.StageSeconds * float64(time.Second))
		waitedUntil := clock.SelectEarlier(r.PublicationAcknowledgedAt, r.StartedAt.Add(model.MinPublicationTimeout))
		if stage > h.cycle/5 && waitedUntil.Sub(period.Start) > h.cycle/10 && r.PublicationAcknowledgedAt.Sub(start) <= allowed {
			start = clock.SelectLater(start, clock.SelectEarlier(waitedUntil, r.StartedAt.Add(stage-h.cycle/10)))
		}
		if elapsed := step.end.Sub(start); elapsed > allowed {
			findings.addViolation(Violation{Promise: P4, Router: r.Router, Time: step.end},
				"emergency %s had not %s after %s with a running CA and a repository quorum; the deadline is %s",
				r.ID, step.name, elapsed.Round(time.Millisecond), limit)
		}
	}
}

// findCARecovery returns start, or a cycle after the last fault until end that involved a replica or
// a CA of network asn. That cycle covers an election, the expiry of a lease and a retry.
// Of a fault that leaves a quorum only the start and end count, and only before allowed has elapsed.
func (h *History) findCARecovery(asn uint32, start, end time.Time, allowed time.Duration) time.Time {
	return h.findRecovery(asn, start, end, allowed, func(node *inventory.Node) bool {
		return node.Role == identity.RoleRepo || node.Role == identity.RoleCA && node.ASN == asn
	})
}

// findRepositoryRecovery is findCARecovery for the faults that involved a replica.
func (h *History) findRepositoryRecovery(start, end time.Time, allowed time.Duration) time.Time {
	return h.findRecovery(0, start, end, allowed, func(node *inventory.Node) bool { return node.Role == identity.RoleRepo })
}

func (h *History) findRecovery(asn uint32, start, end time.Time, allowed time.Duration, isNeeded func(*inventory.Node) bool) time.Time {
	var electionTimes []time.Time
	for _, f := range h.faults {
		if f.Start.After(end) || f.Scope == scopeCacheRouter || f.Scope == scopeView || !slices.ContainsFunc(f.Nodes, func(id string) bool {
			node := h.inventory.FindNode(id)
			return node != nil && isNeeded(node)
		}) {
			continue
		}
		// A quorum that was lost just before f may need every replica to return.
		if slices.ContainsFunc(h.cas[asn], func(ca *inventory.Node) bool {
			return !h.ReachedQuorum(ca.ID, f.Start.Add(-h.cycle), clock.SelectEarlier(f.End, end))
		}) {
			start = clock.SelectLater(start, f.End.Add(h.cycle))
		} else {
			electionTimes = append(electionTimes, f.Start, f.End)
		}
	}
	for _, period := range h.labDown {
		if !period.Start.After(end) {
			start = clock.SelectLater(start, period.End)
		}
	}
	slices.SortFunc(electionTimes, time.Time.Compare)
	for _, electionTime := range electionTimes {
		if electionTime.Sub(start) <= allowed {
			start = clock.SelectLater(start, electionTime.Add(h.cycle))
		}
	}
	return start
}

func (h *History) checkListedRevocations(findings *Findings, ca *inventory.Node) {
	for _, status := range h.statuses[ca.ID] {
		for _, id := range status.RevokedKeys {
			k := h.keys[id]
			// A key that never reached the repository needs no revocation.
			if k == nil || !k.publication.wasAcknowledgedBy(status.Start) || status.End.Before(h.since) {
				continue
			}
			findings.Counts[P3].Checked++
			// A CA that stops between an acknowledgement and its record finds the revocation on the CRL.
			mayHaveMissedRecord := k.revocation.wasRequestedBy(status.End) && h.hasFault(k.revocation.requestedAt, status.End, func(f *fault) bool {
				return slices.ContainsFunc(h.cas[ca.ASN], func(other *inventory.Node) bool { return f.stopsNode(other.ID) })
			}) && h.ReachedQuorum(ca.ID, k.revocation.requestedAt, k.revocation.requestedAt)
			if !k.revocation.wasAcknowledgedBy(status.End.Add(h.processingTime)) && !mayHaveMissedRecord {
				findings.addViolation(Violation{Promise: P3, Router: ca.ID, Time: status.End},
					"key %s is listed as revoked, but the repository has not acknowledged its revocation", id.SKI)
			}
		}
	}
}
