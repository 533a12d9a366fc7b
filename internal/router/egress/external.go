package egress

import (
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// externalRoutes tracks the prefixes for which an iBGP peer has the router's best external route in
// place of a withdrawal.
//
// When two routers of one AS lose the signatures of their eBGP routes at the same time, each selects
// the other's route, which is still signed. If both then withdrew, a third router would have no
// route until they switch back.
type externalRoutes struct {
	// After each Options.ExternalRouteTime, recent becomes old and old becomes expired.
	recent, old, expired rib.Set
	isAging              bool
}

func (e *externalRoutes) getCount() int { return e.recent.Len() + e.old.Len() }

func (e *externalRoutes) getWord(wordIndex int) uint64 {
	return e.recent.GetWord(wordIndex) | e.old.GetWord(wordIndex)
}

// findExternalRoute returns the unsigned path to advertise over iBGP in place of the selected route, or 0.
func (s *Sender) findExternalRoute(
	tx *rib.ReadTx, index rib.Index, source *rib.Source, path rib.PathID, state model.RouteState,
) rib.PathID {
	external := &s.external
	isExpired := external.expired.Remove(index)
	if !isExpired && state == model.RouteValid && source.IsInternal() && s.queue.advertised.Contains(index) &&
		(source == s.source || !s.GetExport().PermitsHeader(new(tx.GetHeader(path)))) {
		if route := tx.GetBestExternal(index); route.State == model.RouteUnsigned {
			if !external.old.Contains(index) {
				external.recent.Add(index)
			}
			s.scheduleAging()
			return route.Path
		}
	}
	external.recent.Remove(index)
	external.old.Remove(index)
	return 0
}

func (s *Sender) scheduleAging() {
	external := &s.external
	if external.isAging {
		return
	}
	external.isAging = true
	time.AfterFunc(s.pipeline.options.ExternalRouteTime, func() {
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
