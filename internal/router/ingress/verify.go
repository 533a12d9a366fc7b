package ingress

import (
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
)

// Key holds the public keys that share one (ASN, SKI). There is normally one.
type Key struct {
	points     [][65]byte
	publicKeys []*p256.PublicKey
	// The table's lock guards isWithdrawn. A batch that was verified before the key left the view finds it set when it commits.
	isWithdrawn bool
}

// NewKey returns nil if none of the uncompressed points is on P-256.
func NewKey(points [][65]byte) *Key {
	key := &Key{points: points}
	for _, point := range points {
		if publicKey, err := p256.NewPublicKey(point[:]); err == nil {
			key.publicKeys = append(key.publicKeys, publicKey)
		}
	}
	if len(key.publicKeys) == 0 {
		return nil
	}
	return key
}

// Points returns the points given to NewKey.
func (k *Key) Points() [][65]byte { return k.points }

// Verify checks one signature under every public key that shares the SKI.
func (k *Key) Verify(digest [32]byte, signature *p256.Signature) bool {
	return slices.ContainsFunc(k.publicKeys, func(publicKey *p256.PublicKey) bool {
		items := []p256.VerifyItem{{Key: publicKey, Digest: digest, Signature: *signature}}
		p256.VerifyBatch(items)
		return items[0].Valid
	})
}

// unhintedBatchesAfterFailure bounds the time that a peer can waste with hints that fail.
const unhintedBatchesAfterFailure = 64

// verifier checks the signatures of many hops at once.
type verifier struct {
	bgpsec.Digester
	entries []*entry
	items   []p256.VerifyItem
}

var verifierPool pool.Pool[verifier]

// verify decides the state of either the deferred entries or the others.
func (b *batch) verify(isDeferred bool) {
	if len(b.signatures) == 0 {
		return
	}
	v := verifierPool.Get()
	defer verifierPool.Put(v)
	unhintedBatchCount := &b.receiver.deferred.unhintedBatchCount
	if unhintedBatchCount.Load() > 0 {
		unhintedBatchCount.Add(-1)
		clear(b.hints)
	}
	v.entries, v.items = v.entries[:0], v.items[:0]
	for position := range b.entries {
		if entry := &b.entries[position]; entry.needsVerification && entry.isDeferred == isDeferred {
			v.addEntry(b, entry)
		}
	}
	for index, digest := range v.ComputeDigests() {
		v.items[index].Digest = digest
	}
	if aggregateFailed := p256.VerifyBatch(v.items); aggregateFailed {
		unhintedBatchCount.Store(unhintedBatchesAfterFailure)
	}
	b.receiver.pipeline.verificationCount.Add(uint64(len(v.items)))
	items := v.items
	for _, entry := range v.entries {
		entry.state = model.RouteValid
		for hop, key := range b.paths[entry.path].keys[:entry.unverifiedCount] {
			b.hints[int(entry.hintOffset)+hop] = items[hop].Hint
			if item := &items[hop]; !item.Valid && (len(key.publicKeys) == 1 || !key.Verify(item.Digest, &item.Signature)) {
				entry.state = model.RouteInvalid
			}
		}
		items = items[entry.unverifiedCount:]
	}
}

func (v *verifier) addEntry(b *batch, entry *entry) {
	path := b.getSignedPath(entry)
	v.entries = append(v.entries, entry)
	if entry.hintCount < entry.unverifiedCount {
		entry.hintCount = entry.unverifiedCount
		entry.hintOffset, b.hints = int32(len(b.hints)), append(b.hints, make([]p256.Hint, entry.unverifiedCount)...)
	}
	v.AddInputs(path, int(entry.unverifiedCount), b.receiver.pipeline.options.ASN, entry.prefix)
	for hop, key := range b.paths[entry.path].keys[:entry.unverifiedCount] {
		item := pool.ExtendSlice(&v.items)
		item.Key, item.Signature, item.Hint = key.publicKeys[0], path.Signatures[hop], b.hints[int(entry.hintOffset)+hop]
	}
}
