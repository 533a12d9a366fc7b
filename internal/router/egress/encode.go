package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// encoder holds the buffers in which a batch builds its messages.
type encoder struct {
	bgpsec.Digester
	prefixes      []bgp.Prefix
	path          []byte
	prependedPath []byte
	ownSignatures []p256.Signature
	ownHints      []p256.Hint
	signers       []itemOnSet
	packedEncoder packed.Encoder
}

// encode signs and encodes the batch, and frees it.
func (b *batch) encode() *pendingWrite {
	defer b.free()
	if len(b.withdrawn) > 0 {
		b.write.messages = bgp.AppendWithdrawals(b.write.messages, b.withdrawn)
	}
	for index := range b.groups {
		if group := &b.groups[index]; !group.isSigned {
			b.prefixes = b.prefixes[:0]
			for position := group.routes.first; len(b.prefixes) < group.routeCount; position = b.routes[position].next {
				b.prefixes = append(b.prefixes, b.routes[position].prefix)
			}
			b.encodeUnsigned(group, b.prefixes)
		}
	}
	if len(b.signedRoutes) > 0 {
		b.encodeSigned(b.signedRoutes)
	}
	if len(b.items) > 0 {
		b.encodePacked()
	}
	return b.write
}

// appendUpdates reports false if the attributes do not fit in a message.
func (b *batch) appendUpdates(group *group, asPath, bgpsecPath []byte, prefixes []bgp.Prefix) (fits bool) {
	attributes := &group.outgoing.Attributes
	attributes.ASPath, attributes.BGPsecPath = asPath, bgpsecPath
	b.write.messages, fits = bgp.AppendAnnouncements(b.write.messages, b.sender.session.Encoding, attributes, group.outgoing.NextHop, prefixes)
	return fits
}

// encodeUnsigned reconstructs the AS_PATH of a signed route (RFC 8205 section 4.4).
// It withdraws a route that is too large for a message (RFC 4271 section 9.2).
func (b *batch) encodeUnsigned(group *group, prefixes []bgp.Prefix) {
	path := group.ASPath
	if len(group.Hops) > 0 {
		b.path = bgpsec.AppendASPath(b.path[:0], group.Hops)
		path = b.path
	}
	if pCount := group.outgoing.PCount; pCount > 0 {
		b.prependedPath = bgp.AppendPrepended(b.prependedPath[:0], path, b.sender.pipeline.options.ASN, int(pCount))
		path = b.prependedPath
	}
	if !b.appendUpdates(group, path, nil, prefixes) {
		b.write.messages = bgp.AppendWithdrawals(b.write.messages, prefixes)
	}
}

func (b *batch) getSignedPath(route *signedRoute) bgpsec.Path {
	hops := b.groups[route.group].Hops
	return bgpsec.Path{Hops: hops, Signatures: b.signatures[route.signatureOffset:][:len(hops)]}
}

// encodeSigned sends a route unsigned if its signatures do not fit in a message.
func (b *batch) encodeSigned(routes []signedRoute) {
	if b.sender.isSigning() {
		for chunk := range slices.Chunk(routes, signedBatchSize) {
			b.signRoutes(chunk)
		}
	}
	b.encodeResigns(routes)
	for index := range routes {
		route := &routes[index]
		if route.changedCount > 0 {
			continue
		}
		group := &b.groups[route.group]
		prefixes := []bgp.Prefix{route.prefix}
		b.path = bgpsec.AppendPath(b.path[:0], b.getSignedPath(route))
		if !b.appendUpdates(group, nil, b.path, prefixes) {
			b.encodeUnsigned(group, prefixes)
		}
	}
}

func (b *batch) encodeResigns(routes []signedRoute) {
	encoder := bgpsec.ResignEncoder{SendsHints: b.sender.sendsHints}
	messages := b.write.messages
	previous := &signedRoute{}
	for index := range routes {
		if route := &routes[index]; route.changedCount > 0 {
			continuesGroup := route.group == previous.group && route.changedCount == previous.changedCount
			messages = encoder.AppendRoute(messages, b.sender.session.Encoding, route.prefix, b.getSignedPath(route),
				b.hints[route.hintOffset:], int(route.changedCount), continuesGroup)
			previous = route
		}
	}
	b.write.messages = encoder.Finish(messages)
}

func (b *batch) signRoutes(routes []signedRoute) {
	for index := range routes {
		b.AddInputs(b.getSignedPath(&routes[index]), 1, b.sender.peerASN, routes[index].prefix)
	}
	b.signDigests()
	for index := range routes {
		b.signatures[routes[index].signatureOffset] = b.ownSignatures[index]
		if b.sender.sendsHints && routes[index].changedCount > 0 {
			b.hints[routes[index].hintOffset] = b.ownHints[index]
		}
	}
}

// signDigests sets ownSignatures and ownHints from the inputs of the Digester.
func (b *batch) signDigests() {
	digests := b.ComputeDigests()
	b.ownSignatures = slices.Grow(b.ownSignatures[:0], len(digests))[:len(digests)]
	b.ownHints = slices.Grow(b.ownHints[:0], len(digests))[:len(digests)]
	b.sender.pipeline.signatureCount.Add(uint64(b.signatureCache.signDigests(b.key, digests, b.ownSignatures, b.ownHints)))
}
