package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// SetWithheldKeys names all keys whose valid routes are withdrawn where they would be sent without signatures.
// If one is the router's signing key, the peer gets every route that way. It returns once the routes that this changes are queued.
func (s *Sender) SetWithheldKeys(ids []model.KeyID) {
	var added []model.KeyID
	s.changeQueues(func(*rib.ReadTx) {
		added = slices.DeleteFunc(slices.Clone(ids), func(id model.KeyID) bool { return s.withheldKeys[id] })
		previousKey := s.getSigningKey()
		s.withheldKeys = rib.NewKeySet(ids)
		if s.isSigning() && s.getSigningKey() != previousKey {
			s.queue.addBulkChanges(s.queue.advertised)
		}
		s.queue.releaseWithheld()
	})
	affected := s.pipeline.findDependents(added)
	s.changeQueues(func(*rib.ReadTx) { s.queue.addAdvertisedChanges(affected) })
}

// getSigningKey returns nil if the router does not sign, or if the peer would reject its key.
func (s *Sender) getSigningKey() *SigningKey {
	p := s.pipeline
	if len(s.withheldKeys) > 0 && p.key != nil && s.withheldKeys[p.getKeyID(p.key)] {
		return nil
	}
	return p.key
}

// isWithheld reports whether SetWithheldKeys forbids sending the routes of a run without signatures.
func (s *Sender) isWithheld(tx *rib.ReadTx, key runKey) bool {
	return key.path != 0 && tx.DependsOn(key.path, s.withheldKeys)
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
	return s.SendsBGPsec() && !s.session.Features.Has(bgp.FeatureRelay)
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
