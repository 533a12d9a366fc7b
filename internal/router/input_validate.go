package router

import (
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/api"
	"pathseal.example/pathseal/internal/p256"
	"pathseal.example/pathseal/internal/roa"
	"pathseal.example/pathseal/internal/transition"
)

// validate sets the state of every announcement. Only this file produces StateValid.
func (b *inputBatch) validate() {
	trust, policy := b.peer.router.trust.Load(), b.peer.policy.Load()
	for index := range b.paths {
		b.paths[index].resolveKeys(trust)
	}
	b.unverified = b.unverified[:0]
	hasPending := false
	for index := range b.entries {
		if entry := &b.entries[index]; entry.path >= 0 {
			entry.state = b.classify(entry, trust, policy)
			hasPending = hasPending || entry.state == transition.StatePending
			if entry.unverifiedCount > 0 {
				b.unverified = append(b.unverified, entry)
			}
		}
	}
	if hasPending {
		b.peer.router.viewClient.RequestRefresh()
	}
	if len(b.unverified) > 0 {
		b.reuseVerifications()
		forEachChunk(b.unverified, func(_ int, entries []*inputEntry) { b.verify(entries) })
	}
}

func (p *inputPath) resolveKeys(trust *trust) {
	p.keys, p.hasUnknownKey, p.hasRemovedKey = p.keys[:0], false, false
	for index := range p.Hops {
		id := api.KeyID{ASN: p.Hops[index].ASN, SKI: p.Hops[index].SKI}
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
func (b *inputBatch) classify(entry *inputEntry, trust *trust, policy *peerPolicy) transition.State {
	path := &b.paths[entry.path]
	switch {
	case policy.RequireBGPsec && !path.signed, policy.importFilter != nil && !policy.importFilter.Permits(entry.prefix.Netip()):
		return transition.StateFiltered
	case !policy.acceptInvalidOrigins && trust.validateOrigin(entry.prefix, path.OriginASN) == roa.Invalid:
		return transition.StateOriginInvalid
	case !path.signed:
		return transition.StateUnsigned
	case len(path.Hops) == 0:
		return transition.StateValid
	case !path.hasUnknownKey:
		entry.unverifiedCount = uint8(len(path.Hops))
	case !path.hasRemovedKey && !trust.provesKeyMissing(entry.arrivalTime, b.peer.router.cycle):
		return transition.StatePending
	}
	return transition.StateInvalid
}

// reuseVerifications skips the oldest hops that equal those of the peer's valid route to the same prefix.
func (b *inputBatch) reuseVerifications() {
	r, source := b.peer.router, b.peer.source
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hint := b.peer.lastIndex + 1
	for _, entry := range b.unverified {
		if index, found := r.table.FindPrefix(entry.prefix, hint); found {
			entry.indexHint, hint = index, index+1
			entry.unverifiedCount -= uint8(r.table.CountVerifiedHops(source, index, b.getSignedPath(entry)))
		}
	}
}

// verifier checks the signatures of many hops at once.
type verifier struct {
	digester
	items []p256.VerifyItem
	keys  []*routerKey
}

var verifierPool = sync.Pool{New: func() any { return &verifier{} }}

func (b *inputBatch) verify(entries []*inputEntry) {
	v := verifierPool.Get().(*verifier)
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
		entry.state = transition.StateValid
		for hop := range entry.unverifiedCount {
			if !items[hop].Valid {
				entry.state = transition.StateInvalid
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
