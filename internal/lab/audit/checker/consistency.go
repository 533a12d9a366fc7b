package checker

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"
)

// consistencyChecker compares the table dumps of all routers.
type consistencyChecker struct {
	*History
	period Interval
	// isConverging means that sessions may still be going down or transferring their tables.
	isConverging bool
	// lastChanges holds the last best-route change of each class anywhere.
	lastChanges Bursts
	// laggingRouters holds the routers whose view an ongoing fault keeps behind the repository.
	// They may receive routes unsigned.
	laggingRouters map[string]bool
	findings       *Findings
}

// EvaluateTables evaluates reachability, and checks that each router holds exactly
// what its peers select and export. The dumps were taken during period, which
// history, activities and Tracer.LastChanges must cover. A difference that may be transient is
// exempted as ReasonConverging; the caller then takes new dumps.
func EvaluateTables(history *History, activities Activities, lastChanges Bursts, tables []*Table, period Interval) *Findings {
	c := &consistencyChecker{
		History: history, period: period, findings: &Findings{}, laggingRouters: map[string]bool{}, lastChanges: lastChanges,
	}
	recoveryStart := period.Start.Add(-history.GetRecoveryTime())
	c.isConverging = history.hasFault(recoveryStart, period.End, func(f *fault) bool {
		return history.affectsBGP(f) && (f.Start.After(recoveryStart) || f.End.Before(endOfTime))
	})
	for _, activity := range activities {
		c.isConverging = c.isConverging || activity.LastEventAt.After(period.Start.Add(-history.settleTime))
	}
	c.findLaggingRouters(tables)
	byRouter := map[string]*Table{}
	for _, table := range tables {
		if table.Error != "" {
			c.addMissingDump(table, recoveryStart)
			continue
		}
		byRouter[table.Router] = table
		violationCount := c.findings.Counts[P5].Violations
		for _, prefix := range table.Missing {
			c.addDifference(P5, table.Router, prefix, "no route, although a valley-free path to an origin exists")
		}
		for _, prefix := range table.Unexpected {
			c.addDifference(P5, table.Router, prefix, "a route is selected although no router originates the prefix")
		}
		if c.findings.Counts[P5].Violations > violationCount {
			c.findings.Counts[P5].Violations += table.OmittedCount
		}
	}
	for _, link := range history.inventory.Links {
		if a, b := byRouter[link.RouterA], byRouter[link.RouterB]; a != nil && b != nil {
			c.compareNeighbours(a, b, history.origins.compared)
			c.compareNeighbours(b, a, history.origins.compared)
		}
	}
	return c.findings
}

func (c *consistencyChecker) findLaggingRouters(tables []*Table) {
	start, end := c.period.Start, c.period.End
	for _, table := range tables {
		switch router := c.routers[table.Router]; {
		case !router.Signing || table.Position.Compare(c.getAcknowledgedPosition(end)) >= 0:
		case !c.wasReachable(router, end, end):
			c.laggingRouters[table.Router] = true
		case !c.wasReachable(router, start.Add(-2*c.cycle), end):
			c.isConverging = true
		}
	}
}

func (c *consistencyChecker) addMissingDump(table *Table, recoveryStart time.Time) {
	if c.wasStopped(c.routers[table.Router].ID, recoveryStart, c.period.End) {
		c.findings.Exemptions[ReasonConverging].Count++
	} else {
		c.findings.addViolation(Violation{Promise: P5, Router: table.Router, Time: c.period.Start}, "%s", table.Error)
	}
}

func (c *consistencyChecker) addDifference(promise Promise, router string, prefix netip.Prefix, format string, arguments ...any) {
	isInjected := func(start time.Time) bool {
		return slices.ContainsFunc(c.forgeries[prefix], func(f *fault) bool { return f.overlapsPeriod(start, c.period.End) })
	}
	last := c.lastChanges[c.getClass(prefix)]
	settleStart := c.period.Start.Add(-c.settleTime)
	switch {
	case isInjected(c.period.Start):
		c.findings.Exemptions[ReasonForgery].Count++
	case last.reason == ReasonChurn && last.end >= c.period.Start.Add(-c.clockSkew).UnixMilli():
		c.findings.Exemptions[ReasonChurn].Count++
	case c.isConverging || last.end >= settleStart.UnixMilli() || isInjected(settleStart):
		c.findings.Exemptions[ReasonConverging].Count++
	default:
		c.findings.addViolation(Violation{Promise: promise, Router: router, Prefix: prefix, Time: c.period.Start}, format, arguments...)
	}
}

func (c *consistencyChecker) compareNeighbours(sender, receiver *Table, prefixes []netip.Prefix) {
	exported, received := sender.Exported[receiver.Router], receiver.Received[sender.Router]
	if size := fingerprintSize * len(prefixes); len(exported) != size || len(received) != size {
		c.findings.addViolation(Violation{Promise: P5, Router: receiver.Router, Time: c.period.Start},
			"the hosts' copies of the prefix files differ")
		return
	}
	c.findings.Counts[P5].Checked += len(prefixes)
	for index, prefix := range prefixes {
		expected := binary.BigEndian.Uint16(exported[fingerprintSize*index:])
		actual := binary.BigEndian.Uint16(received[fingerprintSize*index:])
		if sender.PackedBest[index] != 0 && !receiver.HasPackedFormat {
			expected &^= fingerprintSigned // A transit router cannot convert the route.
		}
		switch {
		case expected == actual:
		case slices.ContainsFunc(c.forgeries[prefix], func(f *fault) bool { return f.Sender == sender.Router && f.Receiver == receiver.Router }):
			c.findings.Exemptions[ReasonForgery].Count++
		case actual == 0:
			c.addDifference(P5, receiver.Router, prefix, "no usable route from %s, which selects one that it must export", sender.Router)
		case expected^actual != fingerprintSigned:
			c.addDifference(P4, receiver.Router, prefix,
				"the route from %s is still usable, although that peer no longer selects or exports it", sender.Router)
		case actual&fingerprintSigned != 0:
			c.addDifference(P5, receiver.Router, prefix, "the route from %s is shown as valid, although that peer holds it unsigned", sender.Router)
		case sender.IsSigning && c.laggingRouters[receiver.Router]:
			c.findings.Exemptions[ReasonCutOff].Count++
		case sender.IsSigning:
			c.addDifference(P2, receiver.Router, prefix,
				"the route from %s is unsigned, although that peer signs and holds it signed", sender.Router)
		}
	}
}
