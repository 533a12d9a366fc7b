package router

import (
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// This file alone produces StateValid.

func (b *inputBatch) classifyEntries() (hasPending bool) {
	trust, policy := b.peer.router.trust.Load(), b.peer.policy.Load()
	for index := range b.paths {
		b.paths[index].resolveKeys(trust)
	}
	for index := range b.entries {
		if entry := &b.entries[index]; entry.path >= 0 {
			entry.state = b.classify(entry, trust, policy)
			hasPending = hasPending || entry.state == model.RoutePending
		}
	}
	if hasPending {
		b.peer.router.viewClient.RequestRefresh()
	}
	return hasPending
}

func (b *inputBatch) listUnverified() []*inputEntry {
	b.unverified = b.unverified[:0]
	for index := range b.entries {
		if entry := &b.entries[index]; entry.needsVerification {
			b.unverified = append(b.unverified, entry)
		}
	}
	return b.unverified
}

func (p *inputPath) resolveKeys(trust *trust) {
	p.keys, p.hasUnknownKey, p.hasRemovedKey = p.keys[:0], false, false
	for index := range p.Hops {
		id := model.KeyID{ASN: p.Hops[index].ASN, SKI: p.Hops[index].SKI}
		key := trust.keys[id]
		if key == nil {
			_, removed := trust.withdrawnAt[id]
			p.hasUnknownKey, p.hasRemovedKey = true, p.hasRemovedKey || removed
		}
		p.keys = append(p.keys, key)
	}
}

// classify returns an entry's state before any signature is checked. An entry whose signatures
// decide is invalid so far and gets an unverifiedCount.
func (b *inputBatch) classify(entry *inputEntry, trust *trust, policy *peerPolicy) model.RouteState {
	path := &b.paths[entry.path]
	switch {
	case policy.RequireBGPsec && !path.isSigned(), policy.importFilter != nil && !policy.importFilter.Permits(entry.prefix.Netip()):
		return model.RouteFiltered
	case !policy.acceptInvalidOrigins && trust.validateOrigin(entry.prefix, &path.Attributes, b.peer.router.config.ASN) == roa.Invalid:
		return model.RouteOriginInvalid
	case !path.isSigned():
		return model.RouteUnsigned
	case len(path.Hops) == 0:
		return model.RouteValid
	case !path.hasUnknownKey:
		entry.needsVerification, entry.unverifiedCount = true, uint8(len(path.Hops))
	case !path.hasRemovedKey && !trust.provesKeyMissing(entry.arrivalTime, b.peer.router.cycle):
		return model.RoutePending
	}
	return model.RouteInvalid
}

// verifier checks the signatures of many hops at once.
type verifier struct {
	digester
	items []p256.VerifyItem
	keys  []*routerKey
}

var verifierPool pool.Pool[verifier]

func (b *inputBatch) verify() {
	entries := b.listUnverified()
	if len(entries) == 0 {
		return
	}
	v := verifierPool.Get()
	defer verifierPool.Put(v)
	v.items, v.keys = v.items[:0], v.keys[:0]
	for _, entry := range entries {
		path := b.getSignedPath(entry)
		v.addInputs(path, int(entry.unverifiedCount), b.peer.router.config.ASN, entry.prefix)
		for hop, key := range b.paths[entry.path].keys[:entry.unverifiedCount] {
			v.addSignature(key, &path.Signatures[hop])
		}
	}
	items := v.verifyAll(v.computeDigests())
	b.peer.router.verificationCount.Add(uint64(len(items)))
	for _, entry := range entries {
		entry.state = model.RouteValid
		for hop := range entry.unverifiedCount {
			if !items[hop].Valid {
				entry.state = model.RouteInvalid
			}
		}
		items = items[entry.unverifiedCount:]
	}
}

func (v *verifier) addSignature(key *routerKey, signature *p256.Signature) {
	item := extendSlice(&v.items)
	item.Key, item.Signature = key.publicKeys[0], *signature
	v.keys = append(v.keys, key)
}

// verifyAll checks the added signatures against digests, under every public key that shares the SKI.
func (v *verifier) verifyAll(digests [][32]byte) []p256.VerifyItem {
	for index := range v.items {
		v.items[index].Digest = digests[index]
	}
	p256.VerifyBatch(v.items)
	for index := range v.items {
		if item := v.items[index : index+1]; !item[0].Valid {
			item[0].Valid = slices.ContainsFunc(v.keys[index].publicKeys[1:], func(publicKey *p256.PublicKey) bool {
				item[0].Key = publicKey
				p256.VerifyBatch(item)
				return item[0].Valid
			})
		}
	}
	return v.items
}
