package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// This file prevents path hiding (RFC 7947 section 2.3). A route server's client that may not have the selected route gets the best
// alternative that it may have. Only a bit records that, so an alternative is selected again and sent whole whenever it is dequeued.
// Its re-signs are queued as changes, for which every drain waits. See journal/route-server.md.
// Any eBGP peer gets an alternative in place of a route that only an expiring key withholds.

// batchAlternatives is the part of a batch that replaces refused routes.
type batchAlternatives struct {
	refused []rib.Index
	// alternatives has one element for each of the last elements of batch.routes.
	alternatives []rib.Route
	evaluated    evaluatedRoute
}

// evaluatedRoute is the scratch memory of selectAlternative.
type evaluatedRoute struct {
	attributes policy.Attributes
	outgoing   policy.Outgoing
	sizeProbe  sizeProbe
}

func (p *Pipeline) updateHasClients(tx *rib.Tx) {
	p.hasClients = slices.ContainsFunc(p.senders, (*Sender).maySendAlternatives)
	tx.SetReportsAlternatives(p.hasClients)
}

// maySendAlternatives is true for a route server's client, and for an eBGP peer from which a selected route may be withheld.
func (s *Sender) maySendAlternatives() bool {
	return s.isClient || s.mayWithholdRoutes() && !s.session.Encoding.Internal
}

// getAlternativeWord returns the prefixes of one word for which an alternative can change what the peer gets.
func (s *Sender) getAlternativeWord(wordIndex int) uint64 {
	if !s.maySendAlternatives() {
		return s.external.getWord(wordIndex)
	}
	return s.alternatives.GetWord(wordIndex) | ^s.queue.advertised.GetWord(wordIndex)
}

// refuseRoute handles a selected route that the export policy refuses, or that does not fit in a message.
func (b *batch) refuseRoute(tx *rib.ReadTx, index rib.Index, prefix bgp.Prefix) {
	if b.sender.isClient && tx.MayHaveAlternative(index) {
		b.refused = append(b.refused, index)
	} else {
		b.addWithdrawal(index, prefix)
	}
}

// withholdRoute handles a selected route for which isWithheld is true.
func (b *batch) withholdRoute(tx *rib.ReadTx, index rib.Index, prefix bgp.Prefix) {
	s := b.sender
	if !s.isClient && s.maySendAlternatives() && tx.MayHaveAlternative(index) &&
		s.isExportable(tx, b.export, prefix, tx.GetBest(index), &b.evaluated) {
		b.refused = append(b.refused, index)
	} else {
		b.refuseRoute(tx, index, prefix)
	}
}

// copyAlternatives follows copyRoutes, and announces an alternative or a withdrawal for each refused route.
func (b *batch) copyAlternatives(tx *rib.ReadTx) {
	s := b.sender
	b.runs = b.runs[:0]
	for _, index := range b.refused {
		prefix := tx.GetPrefix(index)
		alternative := s.selectAlternative(tx, b.export, index, &b.evaluated)
		if !alternative.State.IsUsable() {
			b.addWithdrawal(index, prefix)
			continue
		}
		// The router's own prefix sets follow the selected routes, so it signs no alternative first in the packed format.
		key := runKey{alternative.Path, alternative.State, prefix.Family, formatBGPsec}
		if alternative.Group != 0 {
			key.format = s.getPackedFormat(tx, alternative.Group)
		}
		b.extendRun(key)
		*pool.ExtendSlice(&b.routes) = selectedRoute{
			prefix: prefix, index: index, Member: alternative.Member, changedCount: changedAttributes, needsDefinition: true,
		}
		b.alternatives = append(b.alternatives, alternative)
		s.alternatives.Add(index)
	}
	b.copyRoutes(tx)
	clear(b.alternatives)
	b.refused, b.alternatives = b.refused[:0], b.alternatives[:0]
}

// appendSignatures appends those of the BGPsec route at a position in b.routes.
func (b *batch) appendSignatures(tx *rib.ReadTx, position uint16) []p256.Signature {
	if number := int(position) - (len(b.routes) - len(b.alternatives)); number >= 0 {
		return tx.AppendSignatures(b.signatures, b.alternatives[number])
	}
	return tx.AppendBestSignatures(b.signatures, b.routes[position].index)
}

// selectAlternative returns the best of the routes to a prefix that are exportable and not withheld.
func (s *Sender) selectAlternative(tx *rib.ReadTx, export *policy.Export, index rib.Index, evaluated *evaluatedRoute) rib.Route {
	prefix := tx.GetPrefix(index)
	return tx.GetBestMatching(index, func(route rib.Route) bool {
		return route.Source != s.source && route.State.IsUsable() && !s.isWithheld(tx, route.Path) &&
			s.isExportable(tx, export, prefix, route, evaluated)
	})
}

// isExportable reports whether the export policy accepts route, and whether its unsigned form fits in a message.
func (s *Sender) isExportable(tx *rib.ReadTx, export *policy.Export, prefix bgp.Prefix, route rib.Route, evaluated *evaluatedRoute) bool {
	attributes := &evaluated.attributes
	tx.LoadAccepted(route.Path, attributes)
	attributes.IsUnsigned = route.State == model.RouteUnsigned
	originState := roa.NotFound
	if export.UsesOriginState() {
		originState = s.pipeline.origins.Validate(prefix.Netip(), attributes.GetOriginASN(s.pipeline.options.ASN))
	}
	decision := export.Decide(export.Match(attributes), prefix, originState)
	if decision.Reason != policy.ReasonAccepted {
		return false
	}
	export.Apply(decision, attributes, prefix.Family, &evaluated.outgoing)
	return int(prefix.Bits) <= evaluated.sizeProbe.measureUnsigned(s, attributes, &evaluated.outgoing, prefix.Family)
}

// FindAdvertisedRoute returns the route that the peer has or is about to get, if it has been sent one.
func (s *Sender) FindAdvertisedRoute(tx *rib.ReadTx, index rib.Index) rib.Route {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.alternatives.Contains(index) {
		return s.selectAlternative(tx, s.GetExport(), index, &evaluatedRoute{})
	}
	return tx.GetBest(index)
}

// IsSentSigned reports whether the peer has the result of FindAdvertisedRoute with its signatures.
func (s *Sender) IsSentSigned(tx *rib.ReadTx, index rib.Index, route rib.Route) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.canBeSigned(runKey{state: route.State, family: tx.GetPrefix(index).Family}) && !s.sentUnsigned.Contains(index)
}
