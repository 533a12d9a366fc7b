package egress

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// SetRejectedKeys names the router's keys that the peer rejects. While it signs with one, the peer gets every route unsigned.
func (s *Sender) SetRejectedKeys(ids []model.KeyID) {
	s.changeQueues(func(*rib.ReadTx) {
		previousKey := s.getSigningKey()
		s.rejectedKeys = rib.NewKeySet(ids)
		if s.isSigning() && s.getSigningKey() != previousKey {
			s.queue.addBulkChanges(s.queue.advertised)
		}
	})
}

// getSigningKey returns nil if the router does not sign, or if the peer would reject its key.
func (s *Sender) getSigningKey() *SigningKey {
	p := s.pipeline
	if len(s.rejectedKeys) > 0 && p.key != nil && s.rejectedKeys[p.getKeyID(p.key)] {
		return nil
	}
	return p.key
}

// SetViewOutdated tells the sender whether the router may have missed a revocation. If so, the routes that it sends unsigned
// name their keys, for the peer to check. It returns once the routes that this changes are queued.
func (s *Sender) SetViewOutdated(isOutdated bool) {
	hasRoutes, queued := false, &s.queue.lanes[laneKeyCommunities]
	if s.session.Encoding.PathKeys {
		queued = &s.queue.lanes[laneBulk] // Drains wait for these keys.
	}
	s.changeQueues(func(*rib.ReadTx) {
		if s.sendsPathKeys != isOutdated {
			s.sendsPathKeys = isOutdated
			hasRoutes = s.queue.advertised.Len() > 0
			if isOutdated { // The peer still has these from the last outage, and their re-signs since were not queued.
				s.queue.addBulkChanges(&s.sentPathKeys)
			} else {
				queued.AddSet(&s.sentPathKeys)
			}
		}
	})
	if !hasRoutes || !isOutdated {
		return
	}
	var unsigned rib.Set
	withKeys := s.pipeline.findPrefixes(rib.WholeTable(), func(tx *rib.ReadTx, index rib.Index, route rib.Route) bool {
		hasKeys := tx.CountKeys(route.Path) > 0
		if hasKeys && !s.canBeSigned(runKey{state: route.State, family: tx.GetPrefix(index).Family}) {
			unsigned.Add(index)
		}
		return hasKeys
	})
	s.changeQueues(func(*rib.ReadTx) {
		unsigned.AddIntersection(withKeys, &s.sentUnsigned)
		unsigned.AddSet(&s.external.recent)
		unsigned.AddSet(&s.external.old)
		queued.AddIntersection(&unsigned, s.queue.advertised)
	})
}

// changesPathKeys reports whether the unsigned form of path, which is 0 for no route, has other path keys than the peer was last sent.
func (s *Sender) changesPathKeys(tx *rib.ReadTx, index rib.Index, path rib.PathID, isResigned bool) bool {
	hasKeys := s.sendsPathKeys && path != 0 && tx.CountKeys(path) > 0
	return hasKeys != s.sentPathKeys.Contains(index) || hasKeys && isResigned
}

func (s *Sender) setSentPathKeys(index rib.Index, hasKeys bool) {
	if hasKeys {
		s.sentPathKeys.Add(index)
	} else if s.sentPathKeys.Len() > 0 {
		s.sentPathKeys.Remove(index)
	}
}

// encodePathKeys returns the path keys of a group that is sent unsigned. They are valid until the next call.
func (b *batch) encodePathKeys(routes *group) []byte {
	if !b.sendsPathKeys {
		return nil
	}
	b.pathKeys = b.pathKeys[:0]
	for _, hop := range routes.Hops {
		b.pathKeys = bgpsec.AppendPathKey(b.pathKeys, model.KeyID{ASN: hop.ASN, SKI: hop.SKI})
	}
	session := b.sender.session
	takesAbbreviations := !session.Encoding.PathKeys || session.Features.Has(bgp.FeatureAbbreviatedKeys)
	for _, id := range routes.PathKeys {
		if takesAbbreviations || !id.IsAbbreviated() {
			b.pathKeys = bgpsec.AppendPathKey(b.pathKeys, id)
		}
	}
	return b.pathKeys
}

// QueueRelabeledRoutes follows a rib.Tx.SetRetiredKeys that has added or removed ids. It returns once the advertised routes
// that this changes are queued.
func (p *Pipeline) QueueRelabeledRoutes(ids []model.KeyID) {
	affected := p.findDependents(ids)
	if affected.Len() == 0 {
		return
	}
	for _, sender := range p.listSenders() {
		if sender.stripsRetiredRoutes() {
			sender.changeQueues(func(*rib.ReadTx) { sender.queue.addAdvertisedChanges(affected) })
		}
	}
}

// stripsRetiredRoutes reports whether the peer takes signed routes, but would reject those under a retired key.
func (s *Sender) stripsRetiredRoutes() bool {
	return s.SendsBGPsec() && !s.session.Features.Has(bgp.FeatureRetiredKeys)
}

// isStripped reports whether the valid routes with a path are sent unsigned because of a retired key.
func (s *Sender) isStripped(tx *rib.ReadTx, path rib.PathID) bool {
	return tx.HasRetiredRoutes() && s.stripsRetiredRoutes() && tx.HasRetiredHop(path)
}

// findDependents returns the prefixes whose selected route depends on one of ids.
func (p *Pipeline) findDependents(ids []model.KeyID) *rib.Set {
	var scope rib.Scope
	p.options.Table.Read(func(tx *rib.ReadTx) { scope = tx.GetKeyScope(ids...) })
	keys := rib.NewKeySet(ids)
	return p.findPrefixes(scope, func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool { return tx.DependsOn(route.Path, keys) })
}
