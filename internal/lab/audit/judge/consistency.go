package judge

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"
)

// consistencyJudge compares the table dumps of all routers.
type consistencyJudge struct {
	*History
	period Interval
	// isConverging means that sessions may still be going down or transferring their tables.
	isConverging bool
	// lastChanges holds the last best-route change of each class anywhere.
	lastChanges Bursts
	// laggingRouters holds the routers whose view an ongoing fault keeps behind the repository.
	// They receive the routes under new keys unsigned.
	laggingRouters map[string]bool
	findings       *Findings
}

// JudgeTables judges reachability, and checks that each router holds exactly
// what its peers select and export. The dumps were taken during period, which
// history and activities must cover. A difference that may be transient is
// exempted as ReasonConverging; the caller then takes new dumps.
func JudgeTables(history *History, activities Activities, tables []*Table, period Interval) *Findings {
	j := &consistencyJudge{
		History: history, period: period, findings: &Findings{}, laggingRouters: map[string]bool{}, lastChanges: make(Bursts, history.classCount),
	}
	recoveryStart := period.Start.Add(-history.GetRecoveryTime())
	j.isConverging = history.hasFault(recoveryStart, period.End, func(f *fault) bool {
		return history.affectsBGP(f) && (f.Start.After(recoveryStart) || f.End.Before(endOfTime))
	})
	for _, activity := range activities {
		j.isConverging = j.isConverging || activity.LastEventAt.After(period.Start.Add(-history.settleTime))
		for _, burst := range activity.Changes {
			if burst.end > j.lastChanges[burst.class].end {
				j.lastChanges[burst.class] = burst
			}
		}
	}
	j.findLaggingRouters(tables)
	byRouter := map[string]*Table{}
	for _, table := range tables {
		if table.Error != "" {
			j.addMissingDump(table, recoveryStart)
			continue
		}
		byRouter[table.Router] = table
		violationCount := j.findings.Counts[P5].Violations
		for _, prefix := range table.Missing {
			j.addDifference(P5, table.Router, prefix, "no route, although a valley-free path to an origin exists")
		}
		for _, prefix := range table.Unexpected {
			j.addDifference(P5, table.Router, prefix, "a route is selected although no router originates the prefix")
		}
		if j.findings.Counts[P5].Violations > violationCount {
			j.findings.Counts[P5].Violations += table.OmittedCount
		}
	}
	for _, link := range history.inventory.Links {
		if a, b := byRouter[link.RouterA], byRouter[link.RouterB]; a != nil && b != nil {
			j.compareNeighbours(a, b, history.origins.compared)
			j.compareNeighbours(b, a, history.origins.compared)
		}
	}
	return j.findings
}

func (j *consistencyJudge) findLaggingRouters(tables []*Table) {
	start, end := j.period.Start, j.period.End
	for _, table := range tables {
		switch router := j.routers[table.Router]; {
		case !router.Signing || table.Position.Compare(j.getAcknowledgedPosition(end)) >= 0:
		case !j.wasReachable(router, end, end):
			j.laggingRouters[table.Router] = true
		case !j.wasReachable(router, start.Add(-2*j.cycle), end):
			j.isConverging = true
		}
	}
}

// mayUseFallback reports whether a fault in effect keeps router from a key, or stalls a drain.
func (j *consistencyJudge) mayUseFallback(router string) bool {
	end := j.period.End
	return j.laggingRouters[router] || j.hasFault(end, end, j.affectsBGP) &&
		slices.ContainsFunc(j.rollovers, func(r *rollover) bool { return r.endedAt.After(j.period.Start) && end.Sub(r.StartedAt) > j.cycle })
}

func (j *consistencyJudge) addMissingDump(table *Table, recoveryStart time.Time) {
	if j.wasStopped(j.routers[table.Router].ID, recoveryStart, j.period.End) {
		j.findings.Exemptions[ReasonConverging].Count++
	} else {
		j.findings.addViolation(Violation{Promise: P5, Router: table.Router, Time: j.period.Start}, "%s", table.Error)
	}
}

func (j *consistencyJudge) addDifference(promise Promise, router string, prefix netip.Prefix, format string, arguments ...any) {
	isInjected := func(start time.Time) bool {
		return slices.ContainsFunc(j.forgeries[prefix], func(f *fault) bool { return f.overlapsPeriod(start, j.period.End) })
	}
	last, settleStart := j.lastChanges[j.getClass(prefix)], j.period.Start.Add(-j.settleTime)
	switch {
	case isInjected(j.period.Start):
		j.findings.Exemptions[ReasonForgery].Count++
	case last.reason == ReasonChurn && last.end >= j.period.Start.Add(-j.clockSkew).UnixMilli():
		j.findings.Exemptions[ReasonChurn].Count++
	case j.isConverging || last.end >= settleStart.UnixMilli() || isInjected(settleStart):
		j.findings.Exemptions[ReasonConverging].Count++
	default:
		j.findings.addViolation(Violation{Promise: promise, Router: router, Prefix: prefix, Time: j.period.Start}, format, arguments...)
	}
}

func (j *consistencyJudge) compareNeighbours(sender, receiver *Table, prefixes []netip.Prefix) {
	exported, received := sender.Exported[receiver.Router], receiver.Received[sender.Router]
	if size := fingerprintSize * len(prefixes); len(exported) != size || len(received) != size {
		j.findings.addViolation(Violation{Promise: P5, Router: receiver.Router, Time: j.period.Start}, "the hosts' copies of the prefix files differ")
		return
	}
	j.findings.Counts[P5].Checked += len(prefixes)
	for index, prefix := range prefixes {
		expected, actual := binary.BigEndian.Uint16(exported[fingerprintSize*index:]), binary.BigEndian.Uint16(received[fingerprintSize*index:])
		switch {
		case expected == actual:
		case slices.ContainsFunc(j.forgeries[prefix], func(f *fault) bool { return f.Sender == sender.Router && f.Receiver == receiver.Router }):
			j.findings.Exemptions[ReasonForgery].Count++
		case actual == 0:
			j.addDifference(P5, receiver.Router, prefix, "no usable route from %s, which selects one that it must export", sender.Router)
		case expected^actual != fingerprintSigned:
			j.addDifference(P4, receiver.Router, prefix, "the route from %s is still usable, although that peer no longer selects or exports it", sender.Router)
		case actual&fingerprintSigned != 0:
			j.addDifference(P5, receiver.Router, prefix, "the route from %s is shown as valid, although that peer holds it unsigned", sender.Router)
		case sender.IsSigning && j.mayUseFallback(receiver.Router):
			j.findings.Exemptions[ReasonCutOff].Count++
		case sender.IsSigning:
			j.addDifference(P2, receiver.Router, prefix, "the route from %s is unsigned, although that peer signs and holds it signed", sender.Router)
		}
	}
}
