package egress

import (
	"math"
	"math/bits"
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// group is a run of prefixes of one family that are advertised with the same attributes.
type group struct {
	policy.Attributes
	decision policy.Decision
	outgoing policy.Outgoing
	// routes lists the group's routes if it is unsigned or formatOrigin, and routeCount is not zero.
	routes     routeList
	routeCount int
	// isSigned means that the routes are sent in format. Over eBGP, Hops then starts with the router's.
	isSigned bool
	format   routeFormat
	// maxPrefixBits is the longest prefix length with which a route fits in a message, signed or unsigned. It may be negative.
	maxPrefixBits int
	// template holds the attributes of packed routes.
	template []byte
	// canBeSigned means that the route is path-valid and that the peer takes signed routes.
	canBeSigned bool
	// These belong to a group of findResignGroup. hasUniformPCount is the second result of policy.Export.GetUniformPCount.
	hasUniformPCount bool
	resignedPath     rib.PathID
}

// routeFormat is the signature format in which a route is sent if it is sent signed.
type routeFormat uint8

const (
	formatBGPsec routeFormat = iota
	formatPacked
	// formatOrigin is formatPacked for a route that the router signs first.
	formatOrigin
	// formatUnsupportedTree is formatPacked for a route with a leaf of a tree, if the peer takes packed routes but no trees.
	formatUnsupportedTree
)

// Values of selectedRoute.changedCount.
const (
	changedAttributes = -1
	changedAllHops    = bgpsec.MaxHops
)

// selectedRoute is the selected route to a dequeued prefix.
type selectedRoute struct {
	prefix bgp.Prefix
	index  rib.Index
	rib.Member
	// next is the position of the next route of the same run, or 0.
	next uint16
	// changedCount is the number of received hops that have changed since the route was last sent.
	changedCount int8
	// needsDefinition means that the peer may lack the route's prefix set.
	needsDefinition bool
}

// runKey is what the routes of a run share.
type runKey struct {
	path   rib.PathID
	state  model.RouteState
	family bgp.Family
	format routeFormat
}

// run is a list of routes.
type run struct {
	runKey
	routeList
}

// routeList holds two positions in batch.routes, between which selectedRoute.next leads.
type routeList struct{ first, last uint16 }

// signedRoute is one BGPsec UPDATE or compact re-sign. Over eBGP its first signature is still to be made.
type signedRoute struct {
	prefix                      bgp.Prefix
	signatureOffset, hintOffset int32
	group                       uint16
	// changedCount is the number of hops to send in a compact re-sign, or 0 for an UPDATE.
	changedCount uint8
}

// batch is a copy of dequeued routes, which is encoded outside the transaction.
type batch struct {
	sender                    *Sender
	export                    *policy.Export
	key                       *SigningKey
	signatureCache            *signatureCache
	write                     *pendingWrite
	sendsPathKeys, signsTrees bool
	// size counts the prefixes and words visited, and weight the work for signatures.
	size, weight int

	routes []selectedRoute
	runs   []run
	// runCache holds, by a hash of the path, a position in runs. A collision only splits a run.
	runCache     [2048]uint16
	withdrawn    []bgp.Prefix
	groups       []group
	signedRoutes []signedRoute
	signatures   []p256.Signature
	hints        []p256.Hint
	sizeProbe    sizeProbe
	batchAlternatives
	packedRoutes
	encoder
}

// batchPools holds the scratch memory of one kind of batch.
type batchPools struct {
	batches pool.Pool[batch]
	writes  pool.Pool[pendingWrite]
}

// Urgent batches are many and small. In a common pool, all would grow to the size of bulk batches.
var urgentPools, bulkPools batchPools

func newBatch(s *Sender, pools *batchPools) *batch {
	b := pools.batches.Get()
	b.sender = s
	b.export = s.GetExport()
	b.key = s.getSigningKey()
	b.sendsPathKeys = s.sendsPathKeys
	b.signsTrees = s.sendsTrees && s.pipeline.signsTrees.Load()
	b.signatureCache = s.signatureCache
	b.write = pools.writes.Get()
	b.write.pools = pools
	return b
}

func (b *batch) free() {
	pools := b.write.pools
	b.sender = nil
	b.export = nil
	b.key = nil
	b.signatureCache = nil
	b.write = nil
	b.size, b.weight = 0, 0
	b.routes = b.routes[:0]
	b.runs = b.runs[:0]
	b.withdrawn = b.withdrawn[:0]
	b.groups = b.groups[:0]
	b.signedRoutes = b.signedRoutes[:0]
	b.signatures = b.signatures[:0]
	b.hints = b.hints[:0]
	b.resetPacked()
	pools.batches.Put(b)
}

// addPrefixes finds the selected routes to dequeued prefixes.
func (b *batch) addPrefixes(tx *rib.ReadTx, word *dequeuedWord) {
	s := b.sender
	if word.mask == 0 && len(b.write.words) > 0 {
		return
	}
	b.write.words = append(b.write.words, word.setWord)
	needsUpdate := word.changed | word.otherFormat | word.keyCommunities | s.sentUnsigned.GetWord(word.index) |
		^s.queue.advertised.GetWord(word.index)
	// A re-sign changes nothing for a peer that gets the route unsigned, unless the new format is the cause of that,
	// or the route's path keys change.
	needsUnsigned := word.changed | word.otherFormat&^s.sentUnsigned.GetWord(word.index)
	b.size += bits.OnesCount64(word.mask)
	for mask := word.mask; mask != 0; mask &= mask - 1 {
		index := rib.GetFirstIndex(word.index, mask)
		source, path, state, member := tx.GetBestPath(index)
		prefix := tx.GetPrefix(index)
		bit := uint64(1) << (index % 64)
		key := runKey{path, state, prefix.Family, formatBGPsec}
		isFromPeer := source == s.source
		if member.Group != 0 {
			key.format = s.getPackedFormat(tx, member.Group)
		} else if s.originSets != nil && isFirstSigner(tx, path, state) {
			key.format = formatOrigin
		}
		if s.session.Encoding.Internal {
			if external := s.findExternalRoute(tx, index, source, path, state); external != 0 {
				key.path = external
				key.state = model.RouteUnsigned
				isFromPeer = false
			}
		}
		canBeSigned := s.canBeSigned(key) && (key.format != formatPacked || s.sendsPacked)
		if needsUnsigned&bit == 0 && !canBeSigned && !s.changesPathKeys(tx, index, key.path, word.resigned&bit != 0) {
			// The format may have become the cause since the route was sent unsigned.
			if s.canBeSigned(key) && s.sentUnsigned.Contains(index) {
				s.unconvertible.Add(index)
			}
			continue
		}
		if source == nil || !s.families[prefix.Family] || tx.IsUnforwarded(index) {
			b.addWithdrawal(index, prefix)
			continue
		}
		if isFromPeer {
			b.refuseRoute(tx, index, prefix)
			continue
		}
		if s.isWithheld(tx, key.path) {
			b.withholdRoute(tx, index, prefix)
			continue
		}
		b.extendRun(key)
		route := pool.ExtendSlice(&b.routes)
		route.prefix = prefix
		route.index = index
		route.Member = member
		route.next = 0
		route.changedCount = changedAttributes
		route.needsDefinition = word.otherFormat&bit != 0
		if needsUpdate&bit == 0 {
			route.changedCount = int8(word.countChangedHops(index, tx.GetChangedHopCount(index)))
		}
		if canBeSigned {
			b.weighRoute(route, key.format)
		}
	}
}

func (s *Sender) getPackedFormat(tx *rib.ReadTx, stored rib.GroupID) routeFormat {
	if s.sendsPacked && s.mayLackTreeFormat(tx) && tx.HasLeaf(stored) {
		return formatUnsupportedTree
	}
	return formatPacked
}

// canBeSigned reports whether the routes of a run are path-valid, and whether the peer takes signed routes.
func (s *Sender) canBeSigned(key runKey) bool {
	return key.state != model.RouteUnsigned && s.bgpsec[key.family]
}

func (b *batch) weighRoute(route *selectedRoute, format routeFormat) {
	isResign := route.changedCount != changedAttributes
	switch {
	case format != formatBGPsec:
		b.size--
		if format == formatOrigin && !isResign { // It may have no set yet.
			b.weight += routeWeight / b.sender.originSets.maxSetSize
		}
		b.weight += b.weighPacked(route)
	case isResign && b.sender.sendsHints:
		b.weight += hintWeight * min(int(route.changedCount)+1, routeWeight/hintWeight/2)
	default:
		b.weight += routeWeight
	}
}

// extendRun adds the next element of routes to a run.
func (b *batch) extendRun(key runKey) {
	position := uint16(len(b.routes))
	cached := &b.runCache[(uint32(key.path)*2+uint32(key.family))*0x9e3779b1>>21]
	if int(*cached) < len(b.runs) {
		if known := &b.runs[*cached]; known.runKey == key {
			b.routes[known.last].next, known.last = position, position
			return
		}
	}
	*cached = uint16(len(b.runs))
	b.runs = append(b.runs, run{key, routeList{position, position}})
}

func (b *batch) addWithdrawal(index rib.Index, prefix bgp.Prefix) {
	b.sender.setSentForm(index, false, false)
	b.sender.setSentPathKeys(index, false)
	// The router's own default route has replaced the table's.
	if b.sender.queue.advertised.Remove(index) && (prefix.Bits > 0 || !b.export.OriginatesDefault()) {
		b.withdrawn = append(b.withdrawn, prefix)
		b.write.routeCount++
	}
}

// copyRoutes applies the export policy, copies the routes that pass it, and updates the Adj-RIB-Out.
func (b *batch) copyRoutes(tx *rib.ReadTx) {
	for position := range b.runs {
		b.copyRun(tx, &b.runs[position])
	}
}

func (b *batch) copyRun(tx *rib.ReadTx, routes *run) {
	s := b.sender
	firstGroup := len(b.groups)
	// The attributes are loaded into the element that addGroup adds first.
	attributes := &pool.ExtendSlice(&b.groups).Attributes
	b.groups = b.groups[:firstGroup]
	tx.LoadAccepted(routes.path, attributes)
	attributes.IsUnsigned = routes.state == model.RouteUnsigned
	match := b.export.Match(attributes)
	originASN := uint32(0)
	usesOriginState := match.Reason == policy.ReasonAccepted && b.export.UsesOriginState()
	if usesOriginState {
		originASN = attributes.GetOriginASN(s.pipeline.options.ASN)
	}
	for next, hasNext := routes.first, true; hasNext; {
		current := next
		route := &b.routes[next]
		originState := roa.NotFound
		next = route.next
		hasNext = route.next != 0
		if usesOriginState {
			originState = s.pipeline.origins.Validate(route.prefix.Netip(), originASN)
		}
		decision := b.export.Decide(match, route.prefix, originState)
		if decision.Reason == policy.ReasonAccepted {
			position := firstGroup
			for position < len(b.groups) && b.groups[position].decision != decision {
				position++
			}
			if position == len(b.groups) {
				b.addGroup(tx, routes, decision, position == firstGroup)
			}
			if int(route.prefix.Bits) <= b.groups[position].maxPrefixBits {
				b.addAnnouncement(tx, current, position)
				continue
			}
		}
		if usesOriginState && routes.format == formatOrigin {
			s.releaseOriginMember(route.index)
		}
		b.refuseRoute(tx, route.index, route.prefix)
	}
	for position := firstGroup; position < len(b.groups); position++ {
		if b.groups[position].isSigned && routes.format == formatOrigin {
			b.addOriginRoutes(tx, uint16(position))
		}
	}
}

// addGroup decides whether the group is sent signed, and extends a signed path for eBGP.
func (b *batch) addGroup(tx *rib.ReadTx, routes *run, decision policy.Decision, isLoaded bool) {
	s := b.sender
	added := pool.ExtendSlice(&b.groups)
	if !isLoaded {
		tx.LoadAccepted(routes.path, &added.Attributes)
		added.IsUnsigned = routes.state == model.RouteUnsigned
	}
	added.decision = decision
	added.format = routes.format
	added.routeCount = 0
	b.export.Apply(decision, &added.Attributes, routes.family, &added.outgoing)
	added.canBeSigned = s.canBeSigned(routes.runKey)
	added.isSigned = added.canBeSigned && !added.outgoing.IsOversized && b.hasSignedForm(added) && !s.isStripped(tx, routes.path)
	added.maxPrefixBits = b.sizeProbe.measureUnsigned(s, &added.Attributes, &added.outgoing, routes.family)
	if added.isSigned && routes.format != formatBGPsec {
		outgoing := &added.outgoing
		added.template, added.isSigned = packed.AppendTemplate(added.template[:0], s.session.Encoding, &outgoing.Attributes,
			outgoing.NextHop, routes.family)
	}
	if added.isSigned && s.isSigning() {
		added.Hops = slices.Insert(added.Hops, 0, bgpsec.Hop{ASN: s.pipeline.options.ASN, PCount: added.outgoing.PCount, SKI: b.key.SKI})
		added.outgoing.PCount = 0
	}
	if added.isSigned && routes.format != formatBGPsec {
		added.maxPrefixBits = math.MaxUint8
	} else if added.isSigned && added.maxPrefixBits < math.MaxUint8 {
		added.maxPrefixBits = max(added.maxPrefixBits, b.sizeProbe.measureSigned(s, len(added.Hops), &added.outgoing, routes.family))
	}
	holdsDrains := s.sendsPathKeys && s.session.Encoding.PathKeys // Abbreviated keys do not.
	for index := 0; (added.isSigned || holdsDrains) && index < len(added.Hops); index++ {
		s.recordSentKey(model.KeyID{ASN: added.Hops[index].ASN, SKI: added.Hops[index].SKI})
	}
	for index := 0; holdsDrains && index < len(added.PathKeys); index++ {
		if id := added.PathKeys[index]; !id.IsAbbreviated() {
			s.recordSentKey(id)
		}
	}
}

// hasSignedForm reports whether the router can send a group's signatures to a peer that takes signed routes.
func (b *batch) hasSignedForm(routes *group) bool {
	switch {
	case b.sender.lacksFormat(routes.format):
		return false
	case b.sender.session.Encoding.Internal:
		return len(routes.Hops) > 0
	default:
		return b.key != nil && len(routes.Hops) < bgpsec.MaxHops
	}
}

// lacksFormat reports whether a peer that takes signed routes cannot verify those of format.
func (s *Sender) lacksFormat(format routeFormat) bool {
	return format == formatPacked && !s.sendsPacked || format == formatUnsupportedTree
}

// setSentForm records whether a route that could be signed was sent unsigned, and whether its format was the cause.
func (s *Sender) setSentForm(index rib.Index, isUnsigned, lacksFormat bool) {
	if isUnsigned {
		s.sentUnsigned.Add(index)
	} else if s.sentUnsigned.Len() == 0 || !s.sentUnsigned.Remove(index) {
		return
	}
	if lacksFormat {
		s.unconvertible.Add(index)
	} else {
		s.unconvertible.Remove(index)
	}
}

func (b *batch) addAnnouncement(tx *rib.ReadTx, routePosition uint16, groupPosition int) {
	s := b.sender
	route := &b.routes[routePosition]
	target := &b.groups[groupPosition]
	if route.changedCount == changedAttributes {
		s.queue.advertised.Add(route.index)
	}
	b.write.routeCount++
	s.setSentPathKeys(route.index, b.sendsPathKeys && !target.isSigned && len(target.Hops)+len(target.PathKeys) > 0)
	isUnsigned := target.canBeSigned && !target.isSigned
	s.setSentForm(route.index, isUnsigned, isUnsigned && s.lacksFormat(target.format))
	switch {
	case !target.isSigned || target.format == formatOrigin:
		if target.routeCount == 0 {
			target.routes.first = routePosition
		} else {
			b.routes[target.routes.last].next = routePosition
		}
		target.routes.last = routePosition
		target.routeCount++
	case target.format == formatPacked:
		b.addPackedRoute(tx, route, uint16(groupPosition))
	default:
		b.addBGPsecRoute(tx, routePosition, groupPosition)
	}
}

func (b *batch) addBGPsecRoute(tx *rib.ReadTx, routePosition uint16, groupPosition int) {
	s := b.sender
	route := &b.routes[routePosition]
	target := &b.groups[groupPosition]
	added := pool.ExtendSlice(&b.signedRoutes)
	changedCount := int(route.changedCount)
	added.prefix = route.prefix
	added.group = uint16(groupPosition)
	added.signatureOffset = int32(len(b.signatures))
	added.changedCount = 0
	if s.isSigning() {
		pool.ExtendSlice(&b.signatures)
		changedCount++
	}
	if route.changedCount != changedAttributes && s.sendsCompact {
		added.changedCount = uint8(min(changedCount, len(target.Hops)))
	}
	added.hintOffset = int32(len(b.hints))
	if s.sendsHints && added.changedCount > 0 {
		b.hints = append(b.hints, make([]p256.Hint, added.changedCount)...)
		copy(b.hints[int(added.hintOffset)+changedCount-int(route.changedCount):], s.pipeline.hints.getHints(route.index))
	}
	b.signatures = b.appendSignatures(tx, routePosition)
}
