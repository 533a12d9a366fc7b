package checker

import (
	"bytes"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

const viewFresh = "fresh"

// This file compares a router's views with what the CAs were told (P1, P3, P4)
// and evaluates how long the router used each revoked key (P4).

func (c *RouterChecker) evaluateView(previous, view *transition.Event) {
	c.findings.Counts[P4].Checked++
	if view.Attested && previous.Attested && view.Position.Compare(previous.Position) < 0 {
		c.addViolation(P4, "the view moved back from position %v to %v", previous.Position, view.Position)
	}
	wasFresh := c.staleDeadline.Before(endOfTime)
	if view.Fresh && !wasFresh {
		c.freshSince = c.now
	}
	if !view.Fresh && wasFresh && c.wasReachable(c.router, view.ReadAt.Add(-c.cycle), c.now) {
		c.findings.addWarning(c.newViolation(P4), "the view became stale although a cache could reach a repository quorum")
	}
	c.staleDeadline = endOfTime
	if view.Fresh {
		c.staleDeadline = view.ReadAt.Add(2*c.cycle + c.processingTime)
	}
	for _, added := range view.AddedKeys {
		c.findings.Counts[P1].Checked++
		k := c.keys[added.KeyID]
		if k == nil || !bytes.Equal(k.publicKey, added.PublicKey) || !k.wasIssuedBy(c.now.Add(c.clockSkew)) {
			c.addViolation(P1, "the view holds key %s of AS%d, which that network's CA had not published", added.SKI, added.ASN)
		}
	}
	if view.Attested {
		c.checkViewContent(view)
		c.checkOverdueKeys(view)
	}
}

// checkViewContent checks that view reflects every change that was acknowledged at or before its position.
func (c *RouterChecker) checkViewContent(view *transition.Event) {
	if expected := c.getAcknowledgedPosition(view.ReadAt); view.Position.Compare(expected) < 0 {
		c.addViolation(P3, "the view has position %v, but position %v was acknowledged before it was read", view.Position, expected)
	}
	changed := map[*key]bool{}
	for _, id := range view.RemovedKeys {
		changed[c.keys[id]] = true
	}
	for _, added := range view.AddedKeys {
		changed[c.keys[added.KeyID]] = true
	}
	for ; c.publishedCount < len(c.published); c.publishedCount++ {
		if c.published[c.publishedCount].publication.position.Compare(view.Position) > 0 {
			break
		}
		changed[c.published[c.publishedCount]] = true
	}
	for ; c.revokedCount < len(c.revoked) && c.revoked[c.revokedCount].revocation.position.Compare(view.Position) <= 0; c.revokedCount++ {
		changed[c.revoked[c.revokedCount]] = true
	}
	delete(changed, nil)
	for k := range changed {
		isPresent := c.viewKeys[k.KeyID] != nil
		switch {
		case k.revocation.isInEffectAt(view.Position):
			c.findings.Counts[P4].Checked++
			if isPresent {
				c.addViolation(P4, "the view at position %v holds key %s of AS%d, revoked at position %v",
					view.Position, k.SKI, k.ASN, k.revocation.position)
			}
		case k.publication.isInEffectAt(view.Position) && !k.revocation.wasRequestedBy(c.now.Add(c.clockSkew)):
			c.findings.Counts[P3].Checked++
			if !isPresent && !c.mayHaveExpired(k.ASN, c.now, 0) && (view.Fresh || !c.outlastsManifest(k.ASN, c.now.Sub(view.ReadAt))) {
				c.addViolation(P3, "the view at position %v lacks key %s of AS%d, published at position %v",
					view.Position, k.SKI, k.ASN, k.publication.position)
			}
		}
	}
}

// checkStaleFlag checks that a running router has flagged a view of two cycles' age.
func (c *RouterChecker) checkStaleFlag(now time.Time) {
	if !now.After(c.staleDeadline) {
		return
	}
	staleAt := c.staleDeadline.Add(-c.processingTime)
	if !c.wasStopped(c.router.ID, staleAt, c.staleDeadline) && !c.labDown.overlapsPeriod(staleAt, c.staleDeadline) {
		c.findings.addViolation(Violation{Promise: P4, Router: c.router.Name, Time: now},
			"the view is %s old and not flagged stale", now.Sub(c.view.ReadAt).Round(time.Millisecond))
	}
	c.view.Fresh = false
	c.staleDeadline = endOfTime
}

// checkStatuses compares what the status API showed until the time end with the current view.
func (c *RouterChecker) checkStatuses(end time.Time) {
	for ; len(c.uncheckedStatuses) > 0 && !c.uncheckedStatuses[0].End.After(end); c.uncheckedStatuses = c.uncheckedStatuses[1:] {
		status := &c.uncheckedStatuses[0]
		age := status.Start.Sub(c.view.ReadAt)
		if c.view.ReadAt.IsZero() || age <= 2*c.cycle+c.processingTime ||
			c.wasStopped(c.router.ID, status.Start.Add(-c.processingTime), status.End) {
			continue
		}
		c.findings.Counts[P4].Checked++
		if status.ViewState == viewFresh || status.ValidRouteCount > 0 {
			c.findings.addViolation(Violation{Promise: P4, Router: c.router.Name, Time: status.End},
				"the status API shows a %s view and %d valid routes, although the view is %s old",
				status.ViewState, status.ValidRouteCount, age.Round(time.Millisecond))
		}
	}
}

// endKeyUsage evaluates a key that the router's usable routes depended on until now.
func (c *RouterChecker) endKeyUsage(id model.KeyID) {
	delete(c.keysInUse, id)
	k := c.keys[id]
	if k == nil || !k.revocation.isAcknowledged() {
		return
	}
	c.findings.Counts[P4].Checked++
	deadline := c.getPurgeDeadline(k)
	if c.now.Sub(deadline) <= c.processingTime {
		return
	}
	// After a fault, the repository needs time for an election and a cache for its next fetch.
	wasReachableUntil := func(end time.Time) bool { return c.wasReachable(c.router, end.Add(-2*c.cycle-c.processingTime), end) }
	switch age := c.now.Sub(k.revocation.acknowledgedAt).Round(time.Millisecond); {
	case c.view.Fresh && c.now.Sub(c.freshSince) > c.processingTime:
		c.addViolation(P4, "key %s of AS%d was in use %s after its revocation, under a view flagged fresh", id.SKI, id.ASN, age)
	case wasReachableUntil(deadline.Add(c.processingTime)) || wasReachableUntil(c.now):
		c.addViolation(P4, "key %s of AS%d was in use %s after its revocation, although a cache could reach a repository quorum",
			id.SKI, id.ASN, age)
	default:
		c.findings.Exemptions[ReasonCutOff].Count++
	}
}
