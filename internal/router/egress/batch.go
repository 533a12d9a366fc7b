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
	prefixes []bgp.Prefix
	// isSigned means that each prefix goes in its own BGPsec UPDATE. Over eBGP, Hops then starts with the router's.
	isSigned bool
}

// selectedRoute is the selected route to a dequeued prefix.
type selectedRoute struct {
	rib.Route
	prefix bgp.Prefix
	index  rib.Index
}

// signedRoute is one BGPsec UPDATE. Over eBGP its first signature is still to be made.
type signedRoute struct {
	prefix          bgp.Prefix
	group           int32
	signatureOffset int32
}

// batch is a copy of dequeued routes, which is encoded outside the transaction.
type batch struct {
	sender         *Sender
	export         *policy.Export
	key            *SigningKey
	signatureCache *signatureCache
	write          *pendingWrite
	// signedCount is the number of routes that may be sent signed.
	signedCount int

	routes []selectedRoute
	// A sort key holds a route's path, state and family, and in its low 16 bits its position in routes.
	sortKeys     []uint64
	withdrawn    []bgp.Prefix
	groups       []group
	signedRoutes []signedRoute
	signatures   []p256.Signature
	encoder
}

var batchPool pool.Pool[batch]

func newBatch(s *Sender) *batch {
	b := batchPool.Get()
	b.sender, b.export, b.key, b.signatureCache, b.write = s, s.GetExport(), s.pipeline.key, s.signatureCache, pendingWritePool.Get()
	return b
}

func (b *batch) free() {
	b.sender, b.export, b.key, b.signatureCache, b.write, b.signedCount = nil, nil, nil, nil, nil, 0
	b.routes, b.sortKeys, b.withdrawn = b.routes[:0], b.sortKeys[:0], b.withdrawn[:0]
	b.groups, b.signedRoutes, b.signatures = b.groups[:0], b.signedRoutes[:0], b.signatures[:0]
	batchPool.Put(b)
}

// addPrefixes finds the selected routes to dequeued prefixes. Those not in changed need only new signatures.
func (b *batch) addPrefixes(tx *rib.ReadTx, word setWord, changed uint64) {
	s := b.sender
	b.write.words = append(b.write.words, word)
	for mask := word.mask; mask != 0; mask &= mask - 1 {
		index := rib.GetFirstIndex(word.index, mask)
		route, prefix := tx.GetBest(index), tx.GetPrefix(index)
		canBeSigned := route.State != model.RouteUnsigned && s.bgpsec[prefix.Family]
		switch {
		case changed&mask&-mask == 0 && !canBeSigned:
		case !route.IsBest || route.Source == s.source || !s.families[prefix.Family]:
			b.addWithdrawal(index, prefix)
		default:
			b.sortKeys = append(b.sortKeys, uint64(route.Path)<<32|uint64(route.State)<<24|uint64(prefix.Family)<<16|uint64(len(b.routes)))
			b.routes = append(b.routes, selectedRoute{route, prefix, index})
			if canBeSigned {
				b.signedCount++
			}
		}
	}
}

func (b *batch) addWithdrawal(index rib.Index, prefix bgp.Prefix) {
	// The router's own default route has replaced the table's.
	if b.sender.advertised.Remove(index) && (prefix.Bits > 0 || !b.export.OriginatesDefault()) {
		b.withdrawn = append(b.withdrawn, prefix)
		b.write.routeCount++
	}
}

// copyRoutes applies the export policy, copies the routes that pass it, and updates the Adj-RIB-Out.
func (b *batch) copyRoutes(tx *rib.ReadTx) {
	slices.Sort(b.sortKeys)
	for keys := b.sortKeys; len(keys) > 0; {
		length := 1
		for length < len(keys) && keys[length]>>16 == keys[0]>>16 {
			length++
		}
		b.copyRun(tx, keys[:length])
		keys = keys[length:]
	}
}

// copyRun copies routes that share their path, state and family.
func (b *batch) copyRun(tx *rib.ReadTx, sortKeys []uint64) {
	s, firstGroup := b.sender, len(b.groups)
	// The attributes are loaded into the element that addGroup adds first.
	attributes := &pool.ExtendSlice(&b.groups).Attributes
	b.groups = b.groups[:firstGroup]
	tx.LoadAccepted(b.routes[uint16(sortKeys[0])].Path, attributes)
	match, originASN := b.export.Match(attributes), uint32(0)
	usesOriginState := match.Reason == policy.ReasonAccepted && b.export.UsesOriginState()
	if usesOriginState {
		originASN = attributes.GetOriginASN(s.pipeline.options.ASN)
	}
	for _, key := range sortKeys {
		route, originState := &b.routes[uint16(key)], roa.NotFound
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
			b.addGroup(tx, route, decision, position == firstGroup)
		}
		b.addAnnouncement(tx, route, position)
	}
}

// addGroup decides whether the group is sent signed, and extends a signed path for eBGP.
func (b *batch) addGroup(tx *rib.ReadTx, route *selectedRoute, decision policy.Decision, isLoaded bool) {
	s, added := b.sender, pool.ExtendSlice(&b.groups)
	if !isLoaded {
		tx.LoadAccepted(route.Path, &added.Attributes)
	}
	added.decision, added.prefixes = decision, added.prefixes[:0]
	b.export.Apply(decision, &added.Attributes, route.prefix.Family, &added.outgoing)
	added.isSigned = s.bgpsec[route.prefix.Family] && route.State != model.RouteUnsigned && !tx.DependsOn(route.Path, s.unsignedKeys)
	if ownASN := s.pipeline.options.ASN; s.session.Encoding.Internal {
		added.isSigned = added.isSigned && len(added.Hops) > 0
	} else if added.isSigned && b.key != nil && len(added.Hops) < bgpsec.MaxHops && !s.unsignedKeys[model.KeyID{ASN: ownASN, SKI: b.key.SKI}] {
		added.Hops = slices.Insert(added.Hops, 0, bgpsec.Hop{ASN: ownASN, PCount: added.outgoing.PCount, SKI: b.key.SKI})
		added.outgoing.PCount = 0
	} else {
		added.isSigned = false
	}
	for index := 0; added.isSigned && index < len(added.Hops); index++ {
		s.sentKeys[model.KeyID{ASN: added.Hops[index].ASN, SKI: added.Hops[index].SKI}] = true
	}
}

func (b *batch) addAnnouncement(tx *rib.ReadTx, route *selectedRoute, groupPosition int) {
	b.sender.advertised.Add(route.index)
	b.write.routeCount++
	if target := &b.groups[groupPosition]; !target.isSigned {
		target.prefixes = append(target.prefixes, route.prefix)
		return
	}
	b.signedRoutes = append(b.signedRoutes, signedRoute{route.prefix, int32(groupPosition), int32(len(b.signatures))})
	if b.sender.isSigning() {
		pool.ExtendSlice(&b.signatures)
	}
	b.signatures = tx.AppendSignatures(b.signatures, route.Route)
}
