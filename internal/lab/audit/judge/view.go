package judge

import (
	"bytes"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

const viewFresh = "fresh"

// This file compares a router's views with what the CAs were told (P1, P3, P4)
// and judges how long the router used each revoked key (P4).

func (j *RouterJudge) judgeView(previous, view *transition.Event) {
	j.findings.Counts[P4].Checked++
	if view.Attested && previous.Attested && view.Position.Compare(previous.Position) < 0 {
		j.addViolation(P4, "the view moved back from position %v to %v", previous.Position, view.Position)
	}
	wasFresh := j.staleDeadline.Before(endOfTime)
	if view.Fresh && !wasFresh {
		j.freshSince = j.now
	}
	if !view.Fresh && wasFresh && j.wasReachable(j.router, view.ReadAt.Add(-j.cycle), j.now) {
		j.findings.addWarning(j.newViolation(P4), "the view became stale although a cache could reach a repository quorum")
	}
	j.staleDeadline = endOfTime
	if view.Fresh {
		j.staleDeadline = view.ReadAt.Add(2*j.cycle + j.processingTime)
	}
	for _, added := range view.AddedKeys {
		j.findings.Counts[P1].Checked++
		if k := j.keys[added.KeyID]; k == nil || !bytes.Equal(k.publicKey, added.PublicKey) || !k.publication.wasRequestedBy(j.now.Add(j.clockSkew)) {
			j.addViolation(P1, "the view holds key %s of AS%d, which that network's CA had not published", added.SKI, added.ASN)
		}
	}
	if view.Attested {
		j.checkViewContent(view)
	}
}

// checkViewContent checks that view reflects every change that was acknowledged at or before its position.
func (j *RouterJudge) checkViewContent(view *transition.Event) {
	if expected := j.getAcknowledgedPosition(view.ReadAt); view.Position.Compare(expected) < 0 {
		j.addViolation(P3, "the view has position %v, but position %v was acknowledged before it was read", view.Position, expected)
	}
	changed := map[*key]bool{}
	for _, id := range view.RemovedKeys {
		changed[j.keys[id]] = true
	}
	for _, added := range view.AddedKeys {
		changed[j.keys[added.KeyID]] = true
	}
	for ; j.publishedCount < len(j.published) && j.published[j.publishedCount].publication.position.Compare(view.Position) <= 0; j.publishedCount++ {
		changed[j.published[j.publishedCount]] = true
	}
	for ; j.revokedCount < len(j.revoked) && j.revoked[j.revokedCount].revocation.position.Compare(view.Position) <= 0; j.revokedCount++ {
		changed[j.revoked[j.revokedCount]] = true
	}
	delete(changed, nil)
	for k := range changed {
		isPresent := j.viewKeys[k.KeyID] != nil
		switch {
		case k.revocation.isInEffectAt(view.Position):
			if j.findings.Counts[P4].Checked++; isPresent {
				j.addViolation(P4, "the view at position %v holds key %s of AS%d, revoked at position %v", view.Position, k.SKI, k.ASN, k.revocation.position)
			}
		case k.publication.isInEffectAt(view.Position) && !k.revocation.wasRequestedBy(j.now.Add(j.clockSkew)):
			if j.findings.Counts[P3].Checked++; !isPresent && !j.mayHaveExpired(k.ASN, j.now, 0) {
				j.addViolation(P3, "the view at position %v lacks key %s of AS%d, published at position %v", view.Position, k.SKI, k.ASN, k.publication.position)
			}
		}
	}
}

// checkStaleFlag checks that a running router has flagged a view of two cycles' age.
func (j *RouterJudge) checkStaleFlag(now time.Time) {
	if !now.After(j.staleDeadline) {
		return
	}
	staleAt := j.staleDeadline.Add(-j.processingTime)
	if !j.wasStopped(j.router.ID, staleAt, j.staleDeadline) && !j.labDown.overlapsPeriod(staleAt, j.staleDeadline) {
		j.findings.addViolation(Violation{Promise: P4, Router: j.router.Name, Time: now},
			"the view is %s old and not flagged stale", now.Sub(j.view.ReadAt).Round(time.Millisecond))
	}
	j.view.Fresh, j.staleDeadline = false, endOfTime
}

// checkStatuses compares what the status API showed until the time end with the current view.
func (j *RouterJudge) checkStatuses(end time.Time) {
	for ; len(j.uncheckedStatuses) > 0 && !j.uncheckedStatuses[0].End.After(end); j.uncheckedStatuses = j.uncheckedStatuses[1:] {
		status := &j.uncheckedStatuses[0]
		age := status.Start.Sub(j.view.ReadAt)
		if j.view.ReadAt.IsZero() || age <= 2*j.cycle+j.processingTime || j.wasStopped(j.router.ID, status.Start.Add(-j.processingTime), status.End) {
			continue
		}
		j.findings.Counts[P4].Checked++
		if status.ViewState == viewFresh || status.ValidRouteCount > 0 {
			j.findings.addViolation(Violation{Promise: P4, Router: j.router.Name, Time: status.End},
				"the status API shows a %s view and %d valid routes, although the view is %s old", status.ViewState, status.ValidRouteCount, age.Round(time.Millisecond))
		}
	}
}

// endKeyUsage judges a key that the router's usable routes depended on until now.
func (j *RouterJudge) endKeyUsage(id model.KeyID) {
	delete(j.keysInUse, id)
	k := j.keys[id]
	if k == nil || !k.revocation.isAcknowledged() {
		return
	}
	j.findings.Counts[P4].Checked++
	deadline := j.getPurgeDeadline(k)
	if j.now.Sub(deadline) <= j.processingTime {
		return
	}
	// After a fault, the repository needs time for an election and a cache for its next fetch.
	wasReachableUntil := func(end time.Time) bool { return j.wasReachable(j.router, end.Add(-2*j.cycle-j.processingTime), end) }
	switch age := j.now.Sub(k.revocation.acknowledgedAt).Round(time.Millisecond); {
	case j.view.Fresh && j.now.Sub(j.freshSince) > j.processingTime:
		j.addViolation(P4, "key %s of AS%d was in use %s after its revocation, under a view flagged fresh", id.SKI, id.ASN, age)
	case wasReachableUntil(deadline.Add(j.processingTime)) || wasReachableUntil(j.now):
		j.addViolation(P4, "key %s of AS%d was in use %s after its revocation, although a cache could reach a repository quorum", id.SKI, id.ASN, age)
	default:
		j.findings.Exemptions[ReasonCutOff].Count++
	}
}
