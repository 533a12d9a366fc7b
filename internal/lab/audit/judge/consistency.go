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
	period       Interval
	isConverging bool
	// laggingRouters holds the routers whose view an ongoing fault keeps behind the repository.
	// They reject routes on new keys and advertise routes on revoked ones.
	laggingRouters map[string]bool
	findings       *Findings
}

// JudgeTables judges reachability, and checks that each router holds exactly
// what its peers select and export. The dumps were taken during period, which
// history must cover. A difference while the fabric is changing is excused as
// ReasonConverging; the caller then takes new dumps.
func JudgeTables(history *History, origins *Origins, tables []*Table, period Interval) *Findings {
	j := &consistencyJudge{History: history, period: period, findings: &Findings{}, laggingRouters: map[string]bool{}}
	recoveryStart := period.Start.Add(-history.GetRecoveryTime())
	j.isConverging = history.fabricWindows.findReason(period.Start, period.End) != "" ||
		history.hasFault(recoveryStart, period.End, func(f *fault) bool {
			return history.affectsBGP(f) && (f.Start.After(recoveryStart) || f.End.Before(endOfTime))
		})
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
			j.addMissingRoute(len(j.laggingRouters) > 0, table.Router, prefix, "no route, although a valley-free path to an origin exists")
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
			j.compareNeighbours(a, b, origins.compared)
			j.compareNeighbours(b, a, origins.compared)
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

func (j *consistencyJudge) addMissingRoute(isLagging bool, router string, prefix netip.Prefix, format string, arguments ...any) {
	if isLagging {
		j.findings.getExcusal(ReasonCutOff).Count++
	} else {
		j.addDifference(P5, router, prefix, format, arguments...)
	}
}

func (j *consistencyJudge) addMissingDump(table *Table, recoveryStart time.Time) {
	if j.wasStopped(j.routers[table.Router].ID, recoveryStart, j.period.End) {
		j.findings.getExcusal(ReasonConverging).Count++
	} else {
		j.findings.addViolation(Violation{Promise: P5, Router: table.Router, Time: j.period.Start}, "%s", table.Error)
	}
}

func (j *consistencyJudge) addDifference(promise Promise, router string, prefix netip.Prefix, format string, arguments ...any) {
	switch reason := j.prefixWindows[prefix].findReason(j.period.Start, j.period.End); {
	case reason == ReasonChurn || reason == ReasonForgery:
		j.findings.getExcusal(reason).Count++
	case reason != "" || j.isConverging:
		j.findings.getExcusal(ReasonConverging).Count++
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
			j.findings.getExcusal(ReasonForgery).Count++
		case actual == 0:
			isLagging := j.laggingRouters[sender.Router] || j.laggingRouters[receiver.Router]
			j.addMissingRoute(isLagging, receiver.Router, prefix, "no usable route from %s, which selects one that it must export", sender.Router)
		case expected^actual != fingerprintSigned:
			j.addDifference(P4, receiver.Router, prefix, "the route from %s is still usable, although that peer no longer selects or exports it", sender.Router)
		case actual&fingerprintSigned != 0:
			j.addDifference(P5, receiver.Router, prefix, "the route from %s is shown as valid, although that peer holds it unsigned", sender.Router)
		case sender.IsSigning:
			j.addDifference(P2, receiver.Router, prefix, "the route from %s is unsigned, although that peer signs and holds it signed", sender.Router)
		}
	}
}
