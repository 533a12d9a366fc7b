package checker

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// injection tracks what the receiver recorded while a forged or replayed UPDATE was in effect.
type injection struct {
	*fault
	// delivery is when the receiver may have processed the UPDATE or its removal.
	delivery Interval
	// isInterrupted means that a fault at either end may have discarded the UPDATE.
	isInterrupted bool
	// isStored means that the route from the sender was last replaced during delivery.
	isStored bool
	// isRestored means that later records concern the sender's own route.
	isRestored                          bool
	sawRejection, sawUnsigned, sawValid bool
}

func (h *History) listInjections(receiver *inventory.Node) (injections []*injection) {
	for _, faults := range h.forgeries {
		for _, f := range faults {
			sender := h.routers[f.Sender]
			if f.Receiver != receiver.Name || sender == nil {
				continue
			}
			i := &injection{fault: f, delivery: Interval{f.Start.Add(-h.clockSkew), f.End.Add(h.settleTime)}}
			for _, other := range h.faults {
				if other.overlapsPeriod(f.Start.Add(-h.GetRecoveryTime()), i.delivery.End) && other.cutsConnection(sender.ID, receiver.ID, scopeAll) {
					i.isInterrupted = true
					i.delivery.End = clock.SelectLater(i.delivery.End, other.End.Add(h.settleTime))
				}
			}
			injections = append(injections, i)
		}
	}
	return injections
}

func (c *logChecker) observeInjections(route *transition.Route) {
	for _, i := range c.injections {
		if i.Prefix != route.Prefix || i.Sender != route.Peer {
			continue
		}
		isDelivery := i.delivery.overlapsPeriod(c.now, c.now)
		if route.Cause == transition.CauseUpdate || route.Cause == transition.CauseMalformed || route.Cause == transition.CauseSession {
			i.isStored = isDelivery
		}
		if isDelivery && (route.Cause == transition.CauseUpdate || route.Cause == transition.CauseMalformed) && !i.isRestored {
			c.observeUpdate(i, route)
		}
	}
}

func (c *logChecker) observeUpdate(i *injection, route *transition.Route) {
	switch {
	case isRejected(route.State) || route.Cause == transition.CauseMalformed:
		i.sawRejection = true
	case route.State == model.RouteAbsent:
		// The lab ends the fault with a withdrawal. What that removes reveals an
		// accepted forgery of only the signatures, which is otherwise just counted.
		i.isRestored = i.End.Sub(c.now) < c.processingTime
		i.sawValid = i.sawValid || i.isRestored && route.PreviousState == model.RouteValid
		i.sawUnsigned = i.sawUnsigned || i.isRestored && route.PreviousState == model.RouteUnsigned
	case route.PreviousState == model.RouteAbsent && !i.isInterrupted && c.now.Sub(i.Start) > c.processingTime:
		i.isRestored = true // The injected UPDATE left no route, and this one is the sender's own.
	default:
		i.sawValid = i.sawValid || route.State == model.RouteValid
		i.sawUnsigned = i.sawUnsigned || route.State == model.RouteUnsigned
	}
}

// isInjected reports whether route may be the product of an injected UPDATE.
func (c *logChecker) isInjected(route *transition.Route) bool {
	return slices.ContainsFunc(c.injections, func(i *injection) bool {
		return i.isStored && i.Prefix == route.Prefix && i.Sender == route.Peer
	})
}

func (i *injection) getOutcome() string {
	switch {
	case i.sawUnsigned && (i.Expected == OutcomeUnsigned || !i.sawRejection):
		return OutcomeUnsigned
	case i.sawRejection:
		return OutcomeRejected
	case i.sawValid:
		return OutcomeAccepted
	}
	return OutcomeNoEffect
}

func (c *logChecker) evaluateInjections() {
	for _, i := range c.injections {
		if i.delivery.End.Before(c.since) {
			continue
		}
		outcome := i.getOutcome()
		c.findings.Forgeries = append(c.findings.Forgeries, ForgeryResult{i.ID, i.Receiver, i.Prefix, i.Mutation, i.Expected, outcome})
		violation := Violation{Promise: P1, Router: i.Receiver, Prefix: i.Prefix, Time: i.Start}
		if i.Expected == OutcomeUnsigned {
			violation.Promise = P5
		} else if i.Expected != OutcomeRejected && i.Expected != OutcomeNoEffect {
			continue
		}
		c.findings.Counts[violation.Promise].Checked++
		report := c.findings.addViolation
		if outcome == OutcomeNoEffect || i.isInterrupted {
			report = c.findings.addWarning
		}
		if outcome != i.Expected {
			report(violation, "%s %q from %s had the outcome %s; expected %s", i.Type, i.ID, i.Sender, outcome, i.Expected)
		}
	}
}

func isSampled(prefix netip.Prefix, sampleOneIn int) bool {
	var octets [16]byte
	copy(octets[:], prefix.Addr().AsSlice())
	return transition.IsSampled(binary.BigEndian.Uint64(octets[:]), uint32(sampleOneIn))
}
