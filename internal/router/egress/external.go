package egress

import (
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// externalRoutes tracks the prefixes for which an iBGP peer has, unsigned, the best route that the router may send it
// in place of a withdrawal.
//
// A router that selects an iBGP peer's route withdraws its own from the others. That withdrawal can arrive before the
// peer's route does, or before it is usable. And two routers whose routes lose their signatures at the same time
// each select the other's, and both withdraw.
type externalRoutes struct {
	// After each period of scheduleAging, recent becomes old and old becomes expired.
	recent, old, expired rib.Set
	isAging, isQuerying  bool
}

func (e *externalRoutes) getCount() int { return e.recent.Len() + e.old.Len() }

func (e *externalRoutes) getWord(wordIndex int) uint64 {
	return e.recent.GetWord(wordIndex) | e.old.GetWord(wordIndex)
}

// removePrefix reports whether the prefix was in recent or old.
func (e *externalRoutes) removePrefix(index rib.Index) bool {
	isRecent, isOld := e.recent.Remove(index), e.old.Remove(index)
	return isRecent || isOld
}

// findExternalRoute returns the unsigned path to advertise over iBGP in place of the selected route, or 0.
func (s *Sender) findExternalRoute(
	tx *rib.ReadTx, index rib.Index, source *rib.Source, path rib.PathID, state model.RouteState,
) rib.PathID {
	external := &s.external
	isExpired := external.expired.Remove(index)
	isSendable := func(route rib.Route) bool {
		return route.Source != s.source && s.GetExport().PermitsHeader(new(tx.GetHeader(route.Path)))
	}
	// A downgrade can move a signing router to an unsigned route, or from one unsigned route to the next.
	isProtected := state == model.RouteValid || state == model.RouteUnsigned && s.pipeline.options.UsesBGPsec
	if !isExpired && isProtected && source.IsInternal() && s.queue.advertised.Contains(index) &&
		!isSendable(rib.Route{Source: source, Path: path}) {
		if route := tx.GetBestMatching(index, isSendable); route.State.IsUsable() {
			if !external.old.Contains(index) {
				external.recent.Add(index)
			}
			s.scheduleAging()
			return route.Path
		}
	}
	external.removePrefix(index)
	return 0
}

// recordExternalChanges takes prefixes whose unselected routes have changed, and records those that the peer has as best external routes.
func (s *Sender) recordExternalChanges(tx *rib.Tx, word setWord) {
	record, mask := s.pipeline.options.RecordEvent, word.mask&s.external.getWord(word.index)
	if record == nil || mask == 0 {
		return
	}
	event := transition.Event{Peer: s.source.Name(), QueuedAt: tx.Now()}
	for ; mask != 0; mask &= mask - 1 {
		event.Prefixes = append(event.Prefixes, tx.GetPrefix(rib.GetFirstIndex(word.index, mask)).Netip())
	}
	record(tx, transition.KindExternalUpdate, event)
}

func (s *Sender) scheduleAging() {
	external, period := &s.external, s.pipeline.options.ExternalRouteTime
	if s.answersQueries() {
		period = s.pipeline.options.ReplacementTimeout
		s.scheduleQueries()
	}
	if external.isAging {
		return
	}
	external.isAging = true
	time.AfterFunc(period, func() {
		s.changeQueues(func(*rib.ReadTx) {
			s.queue.addBulkChanges(&external.old)
			external.expired.AddSet(&external.old)
			external.recent, external.old, external.isAging = rib.Set{}, external.recent, false
			if external.old.Len() > 0 {
				s.scheduleAging()
			}
		})
	})
}
