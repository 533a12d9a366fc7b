package egress

import (
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file ends a best external route when the iBGP peer confirms that it has the selected route. No timer could know that,
// because the route comes from a third router, whose session with the peer can have any backlog.

// maxAnswerSize bounds the unsent answers of one session. The peer repeats a query that gets none.
const maxAnswerSize = 16 << 20

func (s *Sender) answersQueries() bool { return s.session.Features.Has(bgp.FeatureReplacementQuery) }

// scheduleQueries asks about the external routes once per Options.ExternalRouteTime, until none is left.
func (s *Sender) scheduleQueries() {
	if s.external.isQuerying {
		return
	}
	s.external.isQuerying = true
	time.AfterFunc(s.pipeline.options.ExternalRouteTime, func() {
		var indexes rib.Set
		s.accessState(func(*rib.ReadTx) {
			indexes.AddSet(&s.external.recent)
			indexes.AddSet(&s.external.old)
		})
		for indexes.Len() > 0 && s.session.Err() == nil {
			s.writeMessages(s.encodeQueries(indexes.Take(nil, batchSize)), false)
		}
		s.accessState(func(*rib.ReadTx) {
			s.external.isQuerying = false
			if s.external.getCount() > 0 && s.session.Err() == nil {
				s.scheduleQueries()
			}
		})
	})
}

func (s *Sender) encodeQueries(indexes []rib.Index) (messages []byte) {
	var queries []bgp.ReplacementQuery
	s.table.Read(func(tx *rib.ReadTx) {
		for _, index := range indexes {
			best := tx.GetBest(index)
			if !best.IsBest {
				continue
			}
			prefix, originatorID := tx.GetPrefix(index), tx.GetOriginatorID(best)
			position := slices.IndexFunc(queries, func(query bgp.ReplacementQuery) bool {
				return query.OriginatorID == originatorID && query.Family == prefix.Family
			})
			if position < 0 {
				position, queries = len(queries), append(queries, bgp.ReplacementQuery{OriginatorID: originatorID, Family: prefix.Family})
			}
			queries[position].Prefixes = append(queries[position].Prefixes, prefix)
		}
	})
	for position := range queries {
		messages = queries[position].AppendMessages(messages, bgp.SubtypeReplacementQuery)
	}
	return messages
}

// AnswerQuery tells the peer to which prefixes of query the router no longer needs its route. It does not block.
func (s *Sender) AnswerQuery(query bgp.ReplacementQuery) {
	s.changeQueues(func(tx *rib.ReadTx) {
		query.Prefixes = slices.DeleteFunc(query.Prefixes, func(prefix bgp.Prefix) bool {
			index, found := tx.FindPrefix(prefix, 0)
			return found && !s.hasReplacement(tx, index, query.OriginatorID)
		})
		if len(s.requested.answers) < maxAnswerSize {
			s.requested.answers = query.AppendMessages(s.requested.answers, bgp.SubtypeReplacementAnswer)
		}
	})
}

// hasReplacement reports whether the originator's route to a prefix has arrived and is not pending, or whether the router selects
// another peer's signed route, an eBGP route or its own. An unsigned iBGP route of a third router may be a best external route too.
func (s *Sender) hasReplacement(tx *rib.ReadTx, index rib.Index, originatorID uint32) bool {
	for route := range tx.Routes(index) {
		switch {
		case route.Source == s.source || route.State == model.RoutePending:
		case route.IsBest && (route.State != model.RouteUnsigned || !route.Source.IsInternal()):
			return true
		case route.Source.IsInternal() && tx.GetOriginatorID(route) == originatorID:
			return true
		}
	}
	return false
}

// WithdrawReplacedRoutes takes the peer's answer to a query.
func (s *Sender) WithdrawReplacedRoutes(prefixes []bgp.Prefix) {
	var withdrawn []netip.Prefix
	var queuedAt time.Time
	s.changeQueues(func(tx *rib.ReadTx) {
		queuedAt = time.Now()
		for _, prefix := range prefixes {
			if index, found := tx.FindPrefix(prefix, 0); found && s.external.removePrefix(index) {
				withdrawn = append(withdrawn, prefix.Netip())
				s.external.expired.Add(index)
				s.queue.addChanges(laneBulk, getIndexWord(index))
			}
		}
	})
	if len(withdrawn) > 0 {
		s.recordEvent(transition.KindExternalUpdate, transition.Event{QueuedAt: queuedAt, Prefixes: withdrawn})
	}
}
