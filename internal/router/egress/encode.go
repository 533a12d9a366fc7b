package egress

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
)

// encoder holds the buffers in which a batch builds its messages.
type encoder struct {
	signingQueue signingQueue
	prefixes     []bgp.Prefix
	// oversized holds the prefixes that encodeUnsigned has withdrawn. It is nil in most batches.
	oversized     map[bgp.Prefix]bool
	path          []byte
	prependedPath []byte
	neighborPath  []byte
	pathKeys      []byte
	packedEncoder packed.Encoder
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
	for position := 0; b.oversized != nil && position < len(b.routes); position++ {
		if route := &b.routes[position]; b.oversized[route.prefix] {
			b.write.oversized = append(b.write.oversized, route.index)
		}
	}
	b.oversized = nil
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

// encodeUnsigned reconstructs the AS_PATH of a signed route (RFC 8205 section 4.4).
// It withdraws a route that is too large for a message (RFC 4271 section 9.2).
func (b *batch) encodeUnsigned(group *group, prefixes []bgp.Prefix) {
	path := group.ASPath
	if len(group.Hops) > 0 {
		b.path = bgpsec.AppendASPath(b.path[:0], group.Hops)
		path = b.path
	}
	if count := group.outgoing.NeighborPrependCount; count > 0 {
		b.neighborPath = bgp.AppendPrepended(b.neighborPath[:0], path, group.NeighborASN, int(count))
		path = b.neighborPath
	}
	if pCount := group.outgoing.PCount; pCount > 0 {
		b.prependedPath = bgp.AppendPrepended(b.prependedPath[:0], path, b.sender.pipeline.options.ASN, int(pCount))
		path = b.prependedPath
	}
	if !b.appendUpdates(group, path, nil, prefixes) {
		b.write.messages = bgp.AppendWithdrawals(b.write.messages, prefixes)
		if b.oversized == nil {
			b.oversized = map[bgp.Prefix]bool{}
		}
		for _, prefix := range prefixes {
			b.oversized[prefix] = true
		}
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
