package router

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/router/rib"
)

// encoder holds the buffers in which an outputBatch builds its messages.
type encoder struct {
	digester
	messages      []byte
	path          []byte
	prependedPath []byte
	ownSignatures []p256.Signature
}

// encode signs and encodes the batch. The result is valid until the batch is freed.
func (b *outputBatch) encode() []byte {
	session := b.output.session
	b.nextHops = b.policy.getNextHops(b.output.defaultNextHops)
	b.messages = b.messages[:0]
	if len(b.withdrawn) > 0 {
		b.messages = bgp.AppendWithdrawals(b.messages, b.withdrawn)
	}
	for index := range b.groups {
		if group := &b.groups[index]; !group.signed {
			b.encodeUnsigned(group, group.prefixes)
		}
	}
	if len(b.signedRoutes) > 0 {
		b.encodeSigned(b.signedRoutes)
	}
	for family, negotiated := range session.Remote.Families {
		if b.endOfRIB && negotiated {
			b.messages = bgp.AppendEndOfRIB(b.messages, bgp.Family(family))
		}
	}
	return b.messages
}

// appendUpdates reports false if the attributes do not fit in a message.
func (b *outputBatch) appendUpdates(group *outputGroup, attributes bgp.Attributes, prefixes []bgp.Prefix) (fits bool) {
	attributes.Origin, attributes.Transitive = group.Origin, group.Transitive
	if b.output.peer.internal {
		attributes.HasLocalPref, attributes.LocalPref = true, group.LocalPref
		attributes.HasMED, attributes.MED = group.Flags&rib.FlagMED != 0, group.MED
	}
	b.messages, fits = bgp.AppendAnnouncements(b.messages, b.output.session.Encoding, &attributes, b.nextHops[prefixes[0].Family], prefixes)
	return fits
}

// encodeUnsigned reconstructs the AS_PATH of a signed route (RFC 8205 section 4.4).
// It withdraws a route that is too large for a message (RFC 4271 section 9.2).
func (b *outputBatch) encodeUnsigned(group *outputGroup, prefixes []bgp.Prefix) {
	path := group.ASPath
	if len(group.Hops) > 0 {
		b.path = bgpsec.AppendASPath(b.path[:0], group.Hops)
		path = b.path
	}
	if group.pCount > 0 {
		b.prependedPath = bgp.AppendPrepended(b.prependedPath[:0], path, b.output.peer.router.config.ASN, int(group.pCount))
		path = b.prependedPath
	}
	if !b.appendUpdates(group, bgp.Attributes{ASPath: path}, prefixes) {
		b.messages = bgp.AppendWithdrawals(b.messages, prefixes)
	}
}

func (b *outputBatch) getSignedPath(route *signedRoute) bgpsec.Path {
	hops := b.groups[route.group].Hops
	return bgpsec.Path{Hops: hops, Signatures: b.signatures[route.signatureOffset:][:len(hops)]}
}

// encodeSigned sends a route unsigned if its signatures do not fit in a message.
func (b *outputBatch) encodeSigned(routes []signedRoute) {
	if !b.output.peer.internal {
		b.sign(routes)
	}
	for index := range routes {
		route := &routes[index]
		group, prefixes := &b.groups[route.group], []bgp.Prefix{route.prefix}
		b.path = bgpsec.AppendPath(b.path[:0], b.getSignedPath(route))
		if !b.appendUpdates(group, bgp.Attributes{BGPsecPath: b.path}, prefixes) {
			b.encodeUnsigned(group, prefixes)
		}
	}
}

func (b *outputBatch) sign(routes []signedRoute) {
	p := b.output.peer
	for index := range routes {
		b.addInputs(b.getSignedPath(&routes[index]), 1, p.config.ASN, routes[index].prefix)
	}
	b.ownSignatures = slices.Grow(b.ownSignatures[:0], len(routes))[:len(routes)]
	p.router.signatureCount.Add(uint64(b.signatureCache.sign(b.key, b.computeDigests(), b.ownSignatures)))
	for index := range routes {
		b.signatures[routes[index].signatureOffset] = b.ownSignatures[index]
	}
}
