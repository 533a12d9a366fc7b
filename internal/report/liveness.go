package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// recordFormerPeers precedes the change of the router's details to next. It keeps peers for retention,
// so that a restart of a session, or of either router, does not make a cut-off peer look dead.
func (r *routerRecord) recordFormerPeers(next *api.RouterDetails, now time.Time, retention time.Duration) {
	previous := r.getDetails().PeerIDs
	if len(previous) == 0 || next != nil && slices.Equal(previous, next.PeerIDs) {
		return
	}
	if r.formerPeers == nil || len(r.formerPeers) > api.MaxReportedPeerCount {
		r.formerPeers = map[uint64]time.Time{}
	}
	maps.DeleteFunc(r.formerPeers, func(_ uint64, listedAt time.Time) bool { return now.Sub(listedAt) > retention })
	for _, id := range previous {
		r.formerPeers[id] = now
	}
}

// findSessionSources returns, by requiredIndex, whose report shows that a router runs and has a BGPsec session, or nil. A router runs
// if it reports, is query.Signer, or has a session with one that runs. The last report of a cut-off router stands for its sessions.
func (a *Aggregator) findSessionSources(caller requester, query api.GateQuery, silentBefore, now time.Time,
) (sources []*routerRecord, isRunning []bool) {
	sources = make([]*routerRecord, len(a.required))
	isRunning = make([]bool, len(a.required))
	var running []*routerRecord
	addRunning := func(record *routerRecord) {
		if !isRunning[record.requiredIndex] {
			isRunning[record.requiredIndex] = true
			running = append(running, record)
		}
	}
	addSession := func(record *routerRecord, peerID uint64) {
		sources[record.requiredIndex] = cmp.Or(sources[record.requiredIndex], record)
		if peer := a.requiredByID[peerID]; peer != nil {
			sources[peer.requiredIndex] = cmp.Or(sources[peer.requiredIndex], record)
			addRunning(peer)
		}
	}
	for index, record := range a.required {
		if !caller.getSilenceStart(record).Before(silentBefore) || record.id == (routerID{caller.asn, query.Signer}) {
			if !record.reported {
				sources[index] = record // Its sessions are unknown.
			}
			addRunning(record)
		}
	}
	for index := 0; index < len(running); index++ {
		record := running[index]
		for _, id := range record.getDetails().PeerIDs {
			addSession(record, id)
		}
		for id, listedAt := range record.formerPeers {
			if now.Sub(listedAt) <= a.cycle.FreshnessLimit() {
				addSession(record, id)
			}
		}
	}
	return sources, isRunning
}

// findUnobservedRouters returns, by requiredIndex, the silent routers that may run and carry signed routes: no running router
// has seen a session with them end, and they have one with a peer that cannot report, directly or through other such routers.
func (a *Aggregator) findUnobservedRouters(isRunning []bool) []bool {
	isUnobserved := make([]bool, len(a.required))
	var unobserved []*routerRecord
	isPeerRunning := func(id uint64) bool { return a.requiredByID[id] != nil && isRunning[a.requiredByID[id].requiredIndex] }
	addRouter := func(record *routerRecord) {
		if record != nil && !isRunning[record.requiredIndex] && !isUnobserved[record.requiredIndex] &&
			!slices.ContainsFunc(record.getDetails().PeerIDs, isPeerRunning) {
			isUnobserved[record.requiredIndex] = true
			unobserved = append(unobserved, record)
		}
	}
	for _, record := range a.required {
		if slices.ContainsFunc(record.getDetails().PeerIDs, func(id uint64) bool { return a.requiredByID[id] == nil }) {
			addRouter(record)
		}
	}
	for index := 0; index < len(unobserved); index++ {
		for _, id := range unobserved[index].getDetails().PeerIDs {
			addRouter(a.requiredByID[id])
		}
	}
	return isUnobserved
}

// addAwaitedRouters completes the evidence of a stage gate with the routers that a switch would force into the unsigned fallback.
func (a *Aggregator) addAwaitedRouters(evidence *api.GateEvidence, caller requester, query api.GateQuery, now time.Time) {
	if evidence.ConfirmedCount == evidence.EnrolledCount {
		return
	}
	silentBefore := now.Add(-caller.computeSkipDelay(query, a.cycle))
	sources, isRunning := a.findSessionSources(caller, query, silentBefore, now)
	isUnobserved := a.findUnobservedRouters(isRunning)
	for index, record := range a.required {
		result := record.evaluateView(caller, query.Position)
		switch details := record.report.Details; {
		case result == verdictPassed:
		case sources[index] != nil:
			addNamed(&evidence.Awaited, &evidence.AwaitedCount, func() api.Holdout {
				holdout := a.describeRouter(record, result, caller, query, now)
				if source := sources[index]; source != record {
					holdout.Reason += fmt.Sprintf("; %s of AS%d has reported a session with it", source.id.name, source.id.asn)
				}
				return holdout
			})
		case details != nil && details.NoFallback == "" && isUnobserved[index]:
			evidence.ProtectedCount--
			if len(evidence.Unprotected) < maxNamedHoldouts {
				holdout := newHoldout(record.id, api.CauseNoReportingPeer, "is silent, and none of its BGPsec peers can report whether it runs")
				evidence.Unprotected = append(evidence.Unprotected, holdout)
			}
		}
	}
}
