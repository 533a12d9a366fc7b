package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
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
	// routes lists the group's routes if it is unsigned and routeCount is not zero.
	routes     routeList
	routeCount int
	// isSigned means that each prefix goes in its own BGPsec UPDATE. Over eBGP, Hops then starts with the router's.
	isSigned bool
	// canBeSigned means that the route is path-valid and that the peer takes signed routes.
	canBeSigned bool
}

// Values of selectedRoute.changedCount.
const (
	changedAttributes = -1
	changedAllHops    = bgpsec.MaxHops
)

// selectedRoute is the selected route to a dequeued prefix.
type selectedRoute struct {
	prefix bgp.Prefix
	index  rib.Index
	// next is the position of the next route of the same run, or 0.
	next uint16
	// changedCount is the number of received hops that have changed since the route was last sent.
	changedCount int8
}

// run is a list of routes that share their path, state and family.
type run struct {
	path   rib.PathID
	state  model.RouteState
	family bgp.Family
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
	sender         *Sender
	export         *policy.Export
	key            *SigningKey
	signatureCache *signatureCache
	write          *pendingWrite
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
	b.sender, b.export, b.key, b.signatureCache, b.write = s, s.GetExport(), s.pipeline.key, s.signatureCache, pools.writes.Get()
	b.write.pools = pools
	return b
}

func (b *batch) free() {
	pools := b.write.pools
	b.sender, b.export, b.key, b.signatureCache, b.write = nil, nil, nil, nil, nil
	b.size, b.weight = 0, 0
	b.routes, b.runs, b.withdrawn = b.routes[:0], b.runs[:0], b.withdrawn[:0]
	b.groups, b.signedRoutes, b.signatures = b.groups[:0], b.signedRoutes[:0], b.signatures[:0]
	b.hints = b.hints[:0]
	pools.batches.Put(b)
}

// addPrefixes finds the selected routes to dequeued prefixes.
func (b *batch) addPrefixes(tx *rib.ReadTx, word *dequeuedWord) {
	s, indexes := b.sender, make([]rib.Index, 0, 64)
	if word.mask == 0 && len(b.write.words) > 0 {
		return
	}
	b.write.words = append(b.write.words, word.setWord)
	for mask := word.mask; mask != 0; mask &= mask - 1 {
		indexes = append(indexes, rib.GetFirstIndex(word.index, mask))
	}
	needsUpdate := word.changed | s.sentUnsigned.GetWord(word.index) | ^s.queue.advertised.GetWord(word.index)
	if s.SendsBGPsec() {
		tx.PrefetchRoutes(nil, indexes)
	}
	for _, index := range indexes {
		source, path, state := tx.GetBestPath(index)
		prefix, bit := tx.GetPrefix(index), uint64(1)<<(index%64)
		isFromPeer := source == s.source
		if s.session.Encoding.Internal {
			if external := s.findExternalRoute(tx, index, source, path, state); external != 0 {
				path, state, isFromPeer = external, model.RouteUnsigned, false
			}
		}
		canBeSigned := state != model.RouteUnsigned && s.bgpsec[prefix.Family]
		if word.changed&bit == 0 && !canBeSigned {
			continue
		}
		if source == nil || isFromPeer || !s.families[prefix.Family] {
			b.addWithdrawal(index, prefix)
			continue
		}
		b.extendRun(path, state, prefix.Family)
		route := pool.ExtendSlice(&b.routes)
		route.prefix, route.index, route.next, route.changedCount = prefix, index, 0, 0
		switch {
		case needsUpdate&bit != 0:
			route.changedCount = changedAttributes
		case word.resignedRepeatedly&bit != 0:
			route.changedCount = changedAllHops
		case word.resigned&bit != 0:
			route.changedCount = int8(tx.GetChangedHopCount(index))
		}
		if canBeSigned && s.sendsHints && route.changedCount != changedAttributes {
			b.weight += min(int(route.changedCount)+1, routeWeight/2)
		} else if canBeSigned {
			b.weight += routeWeight
		}
	}
}

// extendRun adds the next element of routes to a run.
func (b *batch) extendRun(path rib.PathID, state model.RouteState, family bgp.Family) {
	position, cached := uint16(len(b.routes)), &b.runCache[(uint32(path)*2+uint32(family))*0x9e3779b1>>21]
	if int(*cached) < len(b.runs) {
		if known := &b.runs[*cached]; known.path == path && known.state == state && known.family == family {
			b.routes[known.last].next, known.last = position, position
			return
		}
	}
	*cached, b.runs = uint16(len(b.runs)), append(b.runs, run{path, state, family, routeList{position, position}})
}

func (b *batch) addWithdrawal(index rib.Index, prefix bgp.Prefix) {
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
	s, firstGroup := b.sender, len(b.groups)
	// The attributes are loaded into the element that addGroup adds first.
	attributes := &pool.ExtendSlice(&b.groups).Attributes
	b.groups = b.groups[:firstGroup]
	tx.LoadAccepted(routes.path, attributes)
	match, originASN := b.export.Match(attributes), uint32(0)
	usesOriginState := match.Reason == policy.ReasonAccepted && b.export.UsesOriginState()
	if usesOriginState {
		originASN = attributes.GetOriginASN(s.pipeline.options.ASN)
	}
	for next, hasNext := routes.first, true; hasNext; {
		current, route, originState := next, &b.routes[next], roa.NotFound
		next, hasNext = route.next, route.next != 0
		if usesOriginState {
			originState = s.pipeline.options.ValidateOrigin(route.prefix, originASN)
		}
		decision := b.export.Decide(match, route.prefix, originState)
		if decision.Reason != policy.ReasonAccepted {
			b.addWithdrawal(route.index, route.prefix)
			continue
		}
		position := firstGroup
		for position < len(b.groups) && b.groups[position].decision != decision {
			position++
		}
		if position == len(b.groups) {
			b.addGroup(tx, routes, decision, position == firstGroup)
		}
		b.addAnnouncement(tx, current, position)
	}
}

// addGroup decides whether the group is sent signed, and extends a signed path for eBGP.
func (b *batch) addGroup(tx *rib.ReadTx, routes *run, decision policy.Decision, isLoaded bool) {
	s, added := b.sender, pool.ExtendSlice(&b.groups)
	if !isLoaded {
		tx.LoadAccepted(routes.path, &added.Attributes)
	}
	added.decision, added.routeCount = decision, 0
	b.export.Apply(decision, &added.Attributes, routes.family, &added.outgoing)
	added.canBeSigned = s.bgpsec[routes.family] && routes.state != model.RouteUnsigned
	added.isSigned = added.canBeSigned && !s.isInFallback(tx, routes.path, b.key)
	if ownASN := s.pipeline.options.ASN; s.session.Encoding.Internal {
		added.isSigned = added.isSigned && len(added.Hops) > 0
	} else if added.isSigned && b.key != nil && len(added.Hops) < bgpsec.MaxHops {
		added.Hops = slices.Insert(added.Hops, 0, bgpsec.Hop{ASN: ownASN, PCount: added.outgoing.PCount, SKI: b.key.SKI})
		added.outgoing.PCount = 0
	} else {
		added.isSigned = false
	}
	for index := 0; added.isSigned && index < len(added.Hops); index++ {
		s.sentKeys[model.KeyID{ASN: added.Hops[index].ASN, SKI: added.Hops[index].SKI}] = true
	}
}

func (b *batch) addAnnouncement(tx *rib.ReadTx, routePosition uint16, groupPosition int) {
	s, route, target := b.sender, &b.routes[routePosition], &b.groups[groupPosition]
	s.queue.advertised.Add(route.index)
	b.write.routeCount++
	if !target.isSigned {
		if target.routeCount == 0 {
			target.routes.first = routePosition
		} else {
			b.routes[target.routes.last].next = routePosition
		}
		target.routes.last = routePosition
		target.routeCount++
		if target.canBeSigned {
			s.sentUnsigned.Add(route.index)
		}
		return
	}
	s.sentUnsigned.Remove(route.index)
	added, changedCount := pool.ExtendSlice(&b.signedRoutes), int(route.changedCount)
	added.prefix, added.group, added.signatureOffset, added.changedCount = route.prefix, uint16(groupPosition), int32(len(b.signatures)), 0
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
	b.signatures = tx.AppendBestSignatures(b.signatures, route.index)
}
