package egress

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/policy"
)

// encoder holds the buffers in which a batch builds its messages.
type encoder struct {
	signingQueue  signingQueue
	prefixes      []bgp.Prefix
	path          []byte
	pathKeys      []byte
	packedEncoder packed.Encoder
	pathBuilder   pathBuilder
}

// encode signs and encodes the batch, and frees it.
func (b *batch) encode() *pendingWrite {
	b.signingQueue.setSigner(b.sender.pipeline, b.key, b.signatureCache)
	b.queueSignatures(&b.signingQueue)
	b.signingQueue.finishSigning()
	return b.encodeMessages()
}

// encodeMessages encodes a batch that has its signatures, and frees it.
func (b *batch) encodeMessages() *pendingWrite {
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
	b.appendReused()
	return b.write
}

// appendUpdates reports false if the attributes do not fit in a message.
func (b *batch) appendUpdates(group *group, asPath, bgpsecPath []byte, prefixes []bgp.Prefix) (fits bool) {
	attributes := &group.outgoing.Attributes
	attributes.ASPath, attributes.BGPsecPath, attributes.PathKeys = asPath, bgpsecPath, nil
	if bgpsecPath == nil {
		attributes.PathKeys = b.encodePathKeys(group)
	}
	encoding := b.sender.session.Encoding
	b.write.messages, fits = bgp.AppendAnnouncements(b.write.messages, encoding, attributes, group.outgoing.NextHop, prefixes)
	if !fits && len(attributes.PathKeys) > 0 { // A cache outage must not withdraw the route.
		attributes.PathKeys = nil
		b.write.messages, fits = bgp.AppendAnnouncements(b.write.messages, encoding, attributes, group.outgoing.NextHop, prefixes)
	}
	return fits
}

// pathBuilder holds the buffers for the AS_PATH of an unsigned UPDATE.
type pathBuilder struct{ reconstructed, neighborPrepended, ownPrepended []byte }

// buildASPath reconstructs the AS_PATH of a signed route (RFC 8205 section 4.4), and prepends to it.
// The next call overwrites the result.
func (p *pathBuilder) buildASPath(route *policy.Attributes, outgoing *policy.Outgoing, ownASN uint32) []byte {
	path := route.ASPath
	if len(route.Hops) > 0 {
		p.reconstructed = bgpsec.AppendASPath(p.reconstructed[:0], route.Hops)
		path = p.reconstructed
	}
	if count := outgoing.NeighborPrependCount; count > 0 {
		p.neighborPrepended = bgp.AppendPrepended(p.neighborPrepended[:0], path, route.NeighborASN, int(count))
		path = p.neighborPrepended
	}
	if outgoing.PCount > 0 {
		p.ownPrepended = bgp.AppendPrepended(p.ownPrepended[:0], path, ownASN, int(outgoing.PCount))
		path = p.ownPrepended
	}
	return path
}

// encodeUnsigned withdraws routes that it cannot encode. Those of the table have passed group.maxPrefixBits.
func (b *batch) encodeUnsigned(group *group, prefixes []bgp.Prefix) {
	path := b.pathBuilder.buildASPath(&group.Attributes, &group.outgoing, b.sender.pipeline.options.ASN)
	if !b.appendUpdates(group, path, nil, prefixes) {
		b.write.messages = bgp.AppendWithdrawals(b.write.messages, prefixes)
	}
}

func (b *batch) getSignedPath(route *signedRoute) bgpsec.Path {
	hops := b.groups[route.group].Hops
	return bgpsec.Path{Hops: hops, Signatures: b.signatures[route.signatureOffset:][:len(hops)]}
}

// encodeSigned sends a route unsigned unless it fits in a message with signatures of the maximum length,
// so that no re-sign changes the result.
func (b *batch) encodeSigned(routes []signedRoute) {
	b.encodeResigns(routes)
	for index := range routes {
		route := &routes[index]
		if route.changedCount > 0 {
			continue
		}
		group := &b.groups[route.group]
		prefixes := []bgp.Prefix{route.prefix}
		b.path = bgpsec.AppendPath(b.path[:0], b.getSignedPath(route))
		start := len(b.write.messages)
		maxLength := b.sender.session.Encoding.GetMaxMessageLength() - (bgpsec.ComputeMaxPathLength(len(group.Hops)) - len(b.path))
		if !b.appendUpdates(group, nil, b.path, prefixes) || len(b.write.messages)-start > maxLength {
			b.write.messages = b.write.messages[:start]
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
