package router

import (
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// outputGroup is a run of prefixes of one family that share their attributes.
type outputGroup struct {
	rib.Attributes
	prefixes []bgp.Prefix
	// signed means that each prefix goes in its own BGPsec UPDATE.
	signed bool
	// pCount is the number of copies of its ASN that the router adds: 0 over iBGP.
	pCount uint8
}

// signedRoute is one BGPsec UPDATE. Over eBGP its first signature is still to be made.
type signedRoute struct {
	prefix          bgp.Prefix
	group           int32
	signatureOffset int32
}

// outputBatch is a copy of dequeued routes, which is encoded without the router's mutex.
type outputBatch struct {
	output         *output
	policy         *peerPolicy
	nextHops       nextHops
	key            *signingKey
	signatureCache *signatureCache
	endOfRIB       bool
	// waiters each get a value, for which they have room, once the batch is written.
	waiters []chan<- struct{}

	indexes      []rib.Index
	sortKeys     []uint64
	withdrawn    []bgp.Prefix
	groups       []outputGroup
	signedRoutes []signedRoute
	signatures   []p256.Signature
	encoder
}

var outputBatchPool pool.Pool[outputBatch]

func newOutputBatch(o *output) *outputBatch {
	batch := outputBatchPool.Get()
	batch.output, batch.policy, batch.indexes, batch.endOfRIB = o, o.peer.policy.Load(), batch.indexes[:0], false
	return batch
}

func (b *outputBatch) free() {
	b.output, b.policy, b.key, b.signatureCache, b.waiters = nil, nil, nil, nil, nil
	b.withdrawn, b.groups, b.signedRoutes, b.signatures = b.withdrawn[:0], b.groups[:0], b.signedRoutes[:0], b.signatures[:0]
	outputBatchPool.Put(b)
}

// copyRoutes copies the selected routes to b.indexes and updates the Adj-RIB-Out. The caller holds the router's mutex.
func (b *outputBatch) copyRoutes() {
	o, r := b.output, b.output.peer.router
	b.key, b.signatureCache, b.sortKeys = r.signer.key, o.signatureCache, b.sortKeys[:0]
	for _, index := range b.indexes {
		o.urgent.Remove(index)
		o.bulk.Remove(index)
		o.emergency.Remove(index)
		source, route := r.table.GetBest(index)
		prefix := r.table.GetPrefix(index)
		if source == nil || !o.session.Remote.Families[prefix.Family] || !o.permitsRoute(source, r.table.GetHeader(route.Attributes())) ||
			b.policy.exportFilter != nil && !b.policy.exportFilter.Permits(prefix.Netip()) {
			b.addWithdrawal(index)
		} else {
			b.sortKeys = append(b.sortKeys, uint64(route)<<32|uint64(prefix.Family)<<sortKeyIndexBits|uint64(index))
		}
	}
	slices.Sort(b.sortKeys)
	for keys := b.sortKeys; len(keys) > 0; {
		length := 1
		for length < len(keys) && keys[length]>>sortKeyIndexBits == keys[0]>>sortKeyIndexBits {
			length++
		}
		b.addGroup(rib.Route(keys[0]>>32), bgp.Family(keys[0]>>sortKeyIndexBits&1), keys[:length])
		keys = keys[length:]
	}
}

// A sort key holds the route, then the family, then the index in its low sortKeyIndexBits.
const sortKeyIndexBits = 31

func getSortKeyIndex(key uint64) rib.Index { return rib.Index(key & (1<<sortKeyIndexBits - 1)) }

func (b *outputBatch) addWithdrawal(index rib.Index) {
	if p := b.output.peer; b.output.advertised.Remove(index) {
		b.withdrawn = append(b.withdrawn, p.router.table.GetPrefix(index))
		p.sentCount++
	}
}

func (b *outputBatch) addGroup(route rib.Route, family bgp.Family, sortKeys []uint64) {
	p, table := b.output.peer, b.output.peer.router.table
	if !p.internal && table.ContainsASN(route.Attributes(), p.config.ASN) {
		for _, key := range sortKeys {
			b.addWithdrawal(getSortKeyIndex(key)) // The peer would discard the route as a loop.
		}
		return
	}
	group := extendSlice(&b.groups)
	table.Load(route.Attributes(), &group.Attributes)
	b.addOwnHop(group, route.State(), family)
	group.prefixes = group.prefixes[:0]
	p.sentCount += uint64(len(sortKeys))
	for _, key := range sortKeys {
		index := getSortKeyIndex(key)
		b.output.advertised.Add(index)
		if !group.signed {
			group.prefixes = append(group.prefixes, table.GetPrefix(index))
			continue
		}
		b.signedRoutes = append(b.signedRoutes, signedRoute{table.GetPrefix(index), int32(len(b.groups) - 1), int32(len(b.signatures))})
		if !p.internal {
			extendSlice(&b.signatures)
		}
		source, _ := table.GetBest(index)
		b.signatures = append(b.signatures, table.GetSignatures(source, rib.SlotUsable, index)...)
	}
}

// addOwnHop decides whether the group is sent signed, and extends the path for eBGP.
func (b *outputBatch) addOwnHop(group *outputGroup, state model.RouteState, family bgp.Family) {
	o := b.output
	if o.peer.internal {
		group.pCount, group.signed = 0, o.bgpsec[family] && len(group.Hops) > 0
		return
	}
	group.pCount = 1 + b.policy.prependCount
	if state == model.RouteLocal {
		group.pCount += uint8(group.PathLength)
	}
	group.signed = o.bgpsec[family] && state != model.RouteUnsigned && b.key != nil && len(group.Hops) < bgpsec.MaxHops
	if group.signed {
		group.Hops = slices.Insert(group.Hops, 0, bgpsec.Hop{ASN: o.peer.router.config.ASN, PCount: group.pCount, SKI: b.key.ski})
		group.pCount = 0
	}
}
