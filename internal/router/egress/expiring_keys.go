package egress

import (
	"maps"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// A peer that gets a retired route unsigned cannot end its use by itself, and keeps it for the BGP timers if the router fails.
// A retired key is expiring once those timers would outlast the two cycles of its revocation.

// SetExpiringKeys names all expiring keys. It returns once the routes that this changes are queued.
func (p *Pipeline) SetExpiringKeys(keys rib.KeySet) {
	var changed []model.KeyID
	p.options.Table.Read(func(*rib.ReadTx) {
		all := rib.KeySet{}
		maps.Copy(all, p.expiringKeys)
		maps.Copy(all, keys)
		for id := range all {
			if keys[id] != p.expiringKeys[id] {
				changed = append(changed, id)
			}
		}
	})
	if len(changed) == 0 {
		return
	}
	p.options.Table.Update(transition.CauseKeyRemoved, func(tx *rib.Tx) {
		p.expiringKeys = keys
		p.updateHasClients(tx)
	})
	affected := p.findDependents(changed)
	for _, sender := range p.listSenders() {
		if affected.Len() > 0 && !sender.sendsRetiredRoutesSigned() {
			sender.changeQueues(func(*rib.ReadTx) {
				if sender.isStarted {
					sender.queue.addBulkChanges(affected)
				}
			})
		}
	}
}

func (s *Sender) sendsRetiredRoutesSigned() bool {
	return s.bgpsec == s.families && s.session.Features.Has(bgp.FeatureRetiredKeys)
}

// mayWithholdRoutes reports whether isWithheld can be true.
func (s *Sender) mayWithholdRoutes() bool {
	return len(s.pipeline.expiringKeys) > 0 && !s.sendsRetiredRoutesSigned()
}

// isWithheld reports whether the peer gets no route with path because of an expiring key.
func (s *Sender) isWithheld(tx *rib.ReadTx, path rib.PathID) bool {
	return s.mayWithholdRoutes() && tx.DependsOn(path, s.pipeline.expiringKeys)
}
