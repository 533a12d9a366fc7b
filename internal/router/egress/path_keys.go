package egress

import (
	"encoding/binary"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file lets Sender.SetWithheldKeys apply to routes whose signatures an earlier router with a stale view has removed.

// pathKeyLength is that of one record of bgp.ReplacePathKeys: an ASN and an SKI.
const pathKeyLength = 4 + len(model.SKI{})

// SetViewStale sets whether a valid route that is sent unsigned lists its keys. A change advertises those routes again.
func (s *Sender) SetViewStale(isStale bool) {
	needsUpdates := false
	s.accessState(func(*rib.ReadTx) {
		if s.acceptsPathKeys() && s.addsPathKeys != isStale {
			s.addsPathKeys = isStale
			needsUpdates = s.sentUnsigned.Len() > 0
		}
	})
	if needsUpdates {
		s.queueSentUnsigned(s.pipeline.findPrefixes(rib.WholeTable(), func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
			return tx.CountHops(route.Path) > 0
		}))
	}
}

// HasForwardedPathKeys reports whether the peer has been sent a route with the list of keys from another router.
func (s *Sender) HasForwardedPathKeys() (hasForwarded bool) {
	s.accessState(func(*rib.ReadTx) { hasForwarded = s.hasForwardedPathKeys })
	return hasForwarded
}

// acceptsPathKeys requires extended messages, so that the attribute makes no route too large.
func (s *Sender) acceptsPathKeys() bool {
	return s.session.Features.Has(bgp.FeaturePathKeys) && s.session.Encoding.ExtendedMessages
}

// setPathKeys adds, keeps or removes the attribute of bgp.ReplacePathKeys in routes.outgoing.
func (s *Sender) setPathKeys(routes *group) {
	var records []byte
	if s.addsPathKeys && routes.canBeSigned && !routes.isSigned {
		for _, hop := range routes.Hops {
			records = append(binary.BigEndian.AppendUint32(records, hop.ASN), hop.SKI[:]...)
		}
	} else if s.acceptsPathKeys() {
		_, isPresent := bgp.GetPathKeys(routes.Transitive)
		s.hasForwardedPathKeys = s.hasForwardedPathKeys || isPresent
		return
	}
	routes.outgoing.Transitive = bgp.ReplacePathKeys(routes.outgoing.Transitive, records)
}

// isWithheld reports whether routes, which have path, would hide a key of SetWithheldKeys from the peer.
func (s *Sender) isWithheld(tx *rib.ReadTx, path rib.PathID, routes *group) bool {
	return len(s.withheldKeys) > 0 && !routes.isSigned &&
		(routes.canBeSigned && tx.DependsOn(path, s.withheldKeys) || hasPathKey(routes.Transitive, s.withheldKeys))
}

// hasPathKey reports whether the attribute of bgp.ReplacePathKeys in transitive lists one of keys.
func hasPathKey(transitive []byte, keys rib.KeySet) bool {
	for records, _ := bgp.GetPathKeys(transitive); len(records) >= pathKeyLength; records = records[pathKeyLength:] {
		if keys[model.KeyID{ASN: binary.BigEndian.Uint32(records), SKI: model.SKI(records[4:])}] {
			return true
		}
	}
	return false
}

// queueRoutesWithPathKeys queues the advertised routes for which hasPathKey is true.
func (s *Sender) queueRoutesWithPathKeys(keys rib.KeySet) {
	if len(keys) == 0 {
		return
	}
	var transitive []byte
	affected := s.pipeline.findPrefixes(rib.WholeTable(), func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		if route.State != model.RouteUnsigned {
			return false
		}
		transitive = tx.AppendAcceptedTransitive(transitive[:0], route.Path)
		return hasPathKey(transitive, keys)
	})
	s.changeQueues(func(*rib.ReadTx) { s.queue.addAdvertisedChanges(affected) })
}
