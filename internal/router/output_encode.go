package router

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgpsec"
	"pathseal.example/pathseal/internal/p256"
	"pathseal.example/pathseal/internal/rib"
)

// encoder builds messages on one goroutine.
type encoder struct {
	digester
	messages      []byte
	path          []byte
	prependedPath []byte
	signatures    []p256.Signature
}

// encode signs and encodes the batch. The result is valid until the batch is freed.
func (b *outputBatch) encode(inParallel bool) []byte {
	session := b.output.session
	b.nextHops = b.policy.getNextHops(b.output.defaultNextHops)
	for index := range b.encoders {
		b.encoders[index].messages = b.encoders[index].messages[:0]
	}
	first := &b.encoders[0]
	if len(b.withdrawn) > 0 {
		first.messages = bgp.AppendWithdrawals(first.messages, b.withdrawn)
	}
	for index := range b.groups {
		if group := &b.groups[index]; !group.signed {
			first.encodeUnsigned(b, group, group.prefixes)
		}
	}
	if len(b.signedRoutes) > 0 && !inParallel {
		first.encodeSigned(b, b.signedRoutes)
	} else {
		forEachChunk(b.signedRoutes, func(chunkIndex int, routes []signedRoute) { b.encoders[chunkIndex].encodeSigned(b, routes) })
	}
	for index := 1; index < len(b.encoders); index++ {
		first.messages = append(first.messages, b.encoders[index].messages...)
	}
	for family, negotiated := range session.Remote.Families {
		if b.endOfRIB && negotiated {
			first.messages = bgp.AppendEndOfRIB(first.messages, bgp.Family(family))
		}
	}
	return first.messages
}

// appendUpdates reports false if the attributes do not fit in a message.
func (e *encoder) appendUpdates(b *outputBatch, group *outputGroup, attributes bgp.Attributes, prefixes []bgp.Prefix) (fits bool) {
	attributes.Origin, attributes.Transitive = group.Origin, group.Transitive
	if b.output.peer.internal {
		attributes.HasLocalPref, attributes.LocalPref = true, group.LocalPref
		attributes.HasMED, attributes.MED = group.Flags&rib.FlagMED != 0, group.MED
	}
	e.messages, fits = bgp.AppendAnnouncements(e.messages, b.output.session.Encoding, &attributes, b.nextHops[prefixes[0].Family], prefixes)
	return fits
}

// encodeUnsigned reconstructs the AS_PATH of a signed route (RFC 8205 section 4.4).
// It withdraws a route that is too large for a message (RFC 4271 section 9.2).
func (e *encoder) encodeUnsigned(b *outputBatch, group *outputGroup, prefixes []bgp.Prefix) {
	path := group.ASPath
	if len(group.Hops) > 0 {
		e.path = bgpsec.AppendASPath(e.path[:0], group.Hops)
		path = e.path
	}
	if group.pCount > 0 {
		e.prependedPath = bgp.AppendPrepended(e.prependedPath[:0], path, b.output.peer.router.config.ASN, int(group.pCount))
		path = e.prependedPath
	}
	if !e.appendUpdates(b, group, bgp.Attributes{ASPath: path}, prefixes) {
		e.messages = bgp.AppendWithdrawals(e.messages, prefixes)
	}
}

func (b *outputBatch) getSignedPath(route *signedRoute) bgpsec.Path {
	hops := b.groups[route.group].Hops
	return bgpsec.Path{Hops: hops, Signatures: b.signatures[route.signatureOffset:][:len(hops)]}
}

// encodeSigned sends a route unsigned if its signatures do not fit in a message.
func (e *encoder) encodeSigned(b *outputBatch, routes []signedRoute) {
	if !b.output.peer.internal {
		e.sign(b, routes)
	}
	for index := range routes {
		route := &routes[index]
		group, prefixes := &b.groups[route.group], []bgp.Prefix{route.prefix}
		e.path = bgpsec.AppendPath(e.path[:0], b.getSignedPath(route))
		if !e.appendUpdates(b, group, bgp.Attributes{BGPsecPath: e.path}, prefixes) {
			e.encodeUnsigned(b, group, prefixes)
		}
	}
}

func (e *encoder) sign(b *outputBatch, routes []signedRoute) {
	p := b.output.peer
	for index := range routes {
		e.addInputs(b.getSignedPath(&routes[index]), 1, p.config.ASN, routes[index].prefix)
	}
	e.signatures = slices.Grow(e.signatures[:0], len(routes))[:len(routes)]
	p.router.signatureCount.Add(uint64(b.signatureCache.sign(b.key, e.computeDigests(), e.signatures)))
	for index := range routes {
		b.signatures[routes[index].signatureOffset] = e.signatures[index]
	}
}
