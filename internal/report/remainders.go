package report

import (
	"maps"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
)

// This file finds the routers whose remaining routes under a key wait only for a failed router. See journal/failed-routers.md.

func (s *routerState) findRemainder(probe api.Probe) *api.Remainder {
	remainders := s.getDetails().Remainders
	target := api.Remainder{ASN: probe.Key.ASN, ProbeRound: probe.ProbeRound}
	index, isFound := slices.BinarySearchFunc(remainders, target, api.CompareRemainders)
	if !isFound {
		return nil
	}
	return &remainders[index]
}

// findExplainedRemainders returns the remainders whose blocked peers have all failed, and whose suppliers have all failed or are
// downstream of a failure. Those are reached from the routers that retain routes or have some from a failed peer, so routers that
// supply each other explain nothing.
func (e *gateEvaluation) findExplainedRemainders(indexes []*routerIndex) map[*vertex]*api.Remainder {
	var remainders map[*vertex]*api.Remainder
	for _, index := range indexes {
		for _, group := range index.groups {
			for _, listed := range group.indexAnswers().listed[getProbeID(e.query.Probe)] {
				if listed.answer.RouteCount <= 0 || group.reachability >= reachabilityLost {
					continue
				}
				if remainder := listed.router.findRemainder(e.query.Probe); remainder != nil {
					if remainders == nil {
						remainders = map[*vertex]*api.Remainder{}
					}
					remainders[listed.router] = remainder
				}
			}
		}
	}
	if remainders == nil {
		return nil
	}
	consumers, isDownstream := map[uint64][]uint64{}, map[uint64]bool{}
	var queue []uint64
	for v, remainder := range remainders {
		isRoot := remainder.IsRetaining
		for _, id := range remainder.SupplierIDs {
			consumers[id], isRoot = append(consumers[id], v.record.reporterID), isRoot || e.hasPeerFailed(v, id)
		}
		if isRoot {
			queue = append(queue, v.record.reporterID)
		}
	}
	for index := 0; index < len(queue); index++ {
		if id := queue[index]; !isDownstream[id] {
			isDownstream[id], queue = true, append(queue, consumers[id]...)
		}
	}
	maps.DeleteFunc(remainders, func(v *vertex, remainder *api.Remainder) bool {
		return slices.ContainsFunc(remainder.BlockedPeerIDs, func(id uint64) bool { return !e.hasPeerFailed(v, id) }) ||
			slices.ContainsFunc(remainder.SupplierIDs, func(id uint64) bool { return !isDownstream[id] && !e.hasPeerFailed(v, id) })
	})
	return remainders
}

// hasPeerFailed reports whether the peer of v is lost, or has ended a session that v reports as unresponsive.
func (t *topology) hasPeerFailed(v *vertex, peerID uint64) bool {
	peer := t.byID[peerID]
	if peer == nil || peer.reachability >= reachabilityLost {
		return peer != nil
	}
	claim := findSession(peer.sessions, v.record.reporterID)
	return claim != nil && claim.state != sessionEstablished && !findSession(v.sessions, peerID).isResponsive()
}

// getEffectiveAnswer treats an explained remainder as an answer of zero.
func (e *gateEvaluation) getEffectiveAnswer(v *vertex) api.ProbeAnswer {
	answer := v.getAnswer(e.query.Probe, e.number)
	if remainder := e.remainders[v]; remainder != nil {
		answer.RouteCount, answer.Quiescent = 0, remainder.Quiescent
	} else if e.skipsFailedRouters && answer.RouteCount > 0 {
		answer.Quiescent = false // That says nothing of its re-signs.
	}
	return answer
}

// addRoutersBehindFailure is addAnswers for a group that isBehindFailure accepts.
func (e *gateEvaluation) addRoutersBehindFailure(group *routerGroup) {
	evidence := &e.evidence
	for _, v := range group.byPosition {
		switch routeCount := v.getAnswer(e.query.Probe, e.number).RouteCount; {
		case routeCount == 0:
			evidence.AnsweredCount++
		case e.hasFailed(v) || e.remainders[v] != nil || group.presence >= presenceAbsent:
			e.skipFailedRouter(v)
		default:
			evidence.AnsweredCount++
			evidence.DependentCount++
			evidence.RouteCount += routeCount
			e.addRouters(&evidence.BlockingRouters, &evidence.BlockingRouterCount, []*vertex{v}, e.describeRouter)
		}
	}
}

func (e *gateEvaluation) skipFailedRouter(v *vertex) {
	e.evidence.LeavesRetiredRoutes = true
	e.addRouters(&e.evidence.Skipped, &e.evidence.SkippedCount, []*vertex{v}, e.describeRouter)
}
