package ingress

import (
	"slices"
	"sync/atomic"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

// Key holds the public keys that share one (ASN, SKI). There is normally one.
type Key struct {
	publicKeys []p256.PublicKey
	// A retired key whose points are unknown has only ski. recovered is set by the first correct signature.
	ski       model.SKI
	recovered atomic.Pointer[p256.PublicKey]
	// The table's lock guards isWithdrawn. A batch that was verified before the key left the view finds it set when it commits.
	isWithdrawn bool
	// extendedKey is the Key with fewer points that this one has replaced, or nil. It is withdrawn with this one.
	extendedKey *Key
	// single is the memory of publicKeys if there is one, which spares the garbage collector an object for each key.
	single [1]p256.PublicKey
}

// NewKey returns nil if none of the uncompressed points is on P-256.
func NewKey(points [][65]byte) *Key {
	if len(points) == 0 {
		return nil
	}
	key, count := &Key{}, 0
	if key.publicKeys = key.single[:]; len(points) > 1 {
		key.publicKeys = make([]p256.PublicKey, len(points))
	}
	for index := range points {
		if key.publicKeys[count].SetPoint(points[index][:]) == nil {
			count++
		}
	}
	if key.publicKeys = key.publicKeys[:count]; count == 0 {
		return nil
	}
	return key
}

// NewRecoverableKey returns a key whose point is recovered from the first signature by a key with ski.
func NewRecoverableKey(ski model.SKI) *Key { return &Key{ski: ski} }

// ExtendKey reports whether the new key k has every point of previous. If so, routes that previous has verified stay valid
// until k is withdrawn.
func (k *Key) ExtendKey(previous *Key) bool {
	isMissing := func(point [65]byte) bool { return !slices.Contains(k.Points(), point) }
	if len(previous.publicKeys) == 0 || slices.ContainsFunc(previous.Points(), isMissing) {
		return false
	}
	k.extendedKey = previous
	return true
}

// Points returns those of the points given to NewKey that are on P-256.
func (k *Key) Points() (points [][65]byte) {
	for index := range k.publicKeys {
		points = append(points, k.publicKeys[index].GetPoint())
	}
	return points
}

// Verify checks one signature under every public key that shares the SKI.
func (k *Key) Verify(digest [32]byte, signature *p256.Signature) bool {
	if len(k.publicKeys) == 0 {
		return recoverPublicKey(k.ski, &p256.VerifyItem{Digest: digest, Signature: *signature}) != nil
	}
	for index := range k.publicKeys {
		items := []p256.VerifyItem{{Key: &k.publicKeys[index], Digest: digest, Signature: *signature}}
		if p256.VerifyBatch(items); items[0].Valid {
			return true
		}
	}
	return false
}

// findPublicKey returns nil if the public key is unknown, and item was signed by no key with the SKI.
func (k *Key) findPublicKey(item *p256.VerifyItem) *p256.PublicKey {
	if len(k.publicKeys) > 0 {
		return &k.publicKeys[0]
	}
	if k.recovered.Load() == nil {
		k.recovered.CompareAndSwap(nil, recoverPublicKey(k.ski, item))
	}
	return k.recovered.Load()
}

func recoverPublicKey(ski model.SKI, item *p256.VerifyItem) *p256.PublicKey {
	for _, candidate := range p256.RecoverPublicKeys(item.Digest, &item.Signature) {
		if candidateSKI, err := rpki.ComputeSKI(candidate); err == nil && candidateSKI == ski {
			point, _ := candidate.Bytes() // Both calls fail only for a point that is not on the curve.
			publicKey, _ := p256.NewPublicKey(point)
			return publicKey
		}
	}
	return nil
}

// unhintedBatchesAfterFailure bounds the time that a peer can waste with hints that fail.
const unhintedBatchesAfterFailure = 64

// verifier checks the signatures of many hops at once.
type verifier struct {
	bgpsec.Digester
	entries []*entry
	// items and keys have one element for each input of the Digester.
	items []p256.VerifyItem
	keys  []*Key
	// checks holds, for each hop, the position of its item, or noPosition if it has failed without one.
	checks   []int32
	distinct distinctChecks
	leafChecks
}

var verifierPool pool.Pool[verifier]

func newVerifier() *verifier {
	v := verifierPool.Get()
	v.entries = v.entries[:0]
	v.items = v.items[:0]
	v.keys = v.keys[:0]
	v.checks = v.checks[:0]
	return v
}

func (v *verifier) addCheck(key *Key, signature *p256.Signature) *p256.VerifyItem {
	v.checks = append(v.checks, int32(len(v.items)))
	item := pool.ExtendSlice(&v.items)
	item.Signature = *signature
	item.Hint = p256.Hint{}
	v.keys = append(v.keys, key)
	return item
}

// addAttestations adds one check for each attestation of the most recent hops of a path whose keys are all known.
// It returns the position of the first.
func (v *verifier) addAttestations(path *receivedPath, set *packed.SetHash, attestations []packed.Attestation, ownASN uint32) int32 {
	first := int32(len(v.checks))
	for hop := range attestations {
		attestation := &attestations[hop]
		targetASN := packed.GetTargetASN(path.Hops, hop, ownASN)
		if attestation.Tree != nil {
			v.addLeaf(path.keys[hop], attestation, set, path.Hops[hop:], targetASN)
		} else {
			attestation.AddDigestInput(&v.Digester, set, path.Hops[hop:], targetASN)
			v.addCheck(path.keys[hop], &attestation.Signature)
		}
	}
	return first
}

// runChecks sets Valid in each item. aggregateFailed is as for p256.VerifyBatch.
func (v *verifier) runChecks(pipeline *Pipeline) (aggregateFailed bool) {
	v.finishLeaves()
	for index, digest := range v.ComputeDigests() {
		item := &v.items[index]
		item.Digest = digest
		item.Key = v.keys[index].findPublicKey(item)
	}
	aggregateFailed = v.distinct.verifyBatch(v.items)
	for index, key := range v.keys {
		if item := &v.items[index]; !item.Valid && len(key.publicKeys) > 1 {
			item.Valid = key.Verify(item.Digest, &item.Signature)
		}
	}
	pipeline.verificationCount.Add(uint64(v.distinct.count))
	return aggregateFailed
}

// haveAllPassed returns the result of count checks from first on.
func (v *verifier) haveAllPassed(first int32, count int) bool {
	for index := range count {
		if item := v.checks[int(first)+index]; item == noPosition || !v.items[item].Valid {
			return false
		}
	}
	return true
}

// verify decides the state of either the deferred entries or the others.
func (b *batch) verify(isDeferred bool) {
	if len(b.signatures)+len(b.items) == 0 {
		return
	}
	v := newVerifier()
	defer verifierPool.Put(v)
	unhintedBatchCount := &b.receiver.deferred.unhintedBatchCount
	if unhintedBatchCount.Load() > 0 {
		unhintedBatchCount.Add(-1)
		clear(b.hints)
	}
	for position := range b.entries {
		if entry := &b.entries[position]; entry.needsVerification && entry.isDeferred == isDeferred {
			v.addEntry(b, entry)
		}
	}
	if aggregateFailed := v.runChecks(b.receiver.pipeline); aggregateFailed {
		unhintedBatchCount.Store(unhintedBatchesAfterFailure)
	}
	for _, entry := range v.entries {
		entry.state = model.RouteInvalid
		if v.haveAllPassed(entry.firstCheck, int(entry.unverifiedCount)) {
			entry.state = model.RouteValid
		}
		for hop := 0; entry.item == noPosition && hop < int(entry.unverifiedCount); hop++ {
			b.hints[int(entry.hintOffset)+hop] = v.items[v.checks[int(entry.firstCheck)+hop]].Hint
		}
	}
	for position := range b.items {
		b.items[position].firstCheck = noPosition
	}
}

func (v *verifier) addEntry(b *batch, entry *entry) {
	ownASN := b.receiver.pipeline.options.ASN
	v.entries = append(v.entries, entry)
	if entry.item != noPosition {
		item := &b.items[entry.item]
		if item.firstCheck == noPosition {
			item.firstCheck = v.addAttestations(&b.paths[item.path], &b.sets[item.set].Hash, b.getAttestations(item), ownASN)
		}
		entry.firstCheck = item.firstCheck
		return
	}
	path, keys := b.getSignedPath(entry), b.paths[entry.path].keys
	if entry.hintCount < entry.unverifiedCount {
		entry.hintCount = entry.unverifiedCount
		entry.hintOffset = int32(len(b.hints))
		b.hints = append(b.hints, make([]p256.Hint, entry.unverifiedCount)...)
	}
	entry.firstCheck = int32(len(v.checks))
	v.AddInputs(path, int(entry.unverifiedCount), ownASN, entry.prefix)
	for hop, key := range keys[:entry.unverifiedCount] {
		v.addCheck(key, &path.Signatures[hop]).Hint = b.hints[int(entry.hintOffset)+hop]
	}
}

// verify checks the new attestations of the re-signs whose keys are all in the view.
func (b *resignBatch) verify() {
	options := &b.receiver.pipeline.options
	validator := options.GetValidator()
	for position := range b.paths {
		b.paths[position].resolveKeys(validator)
	}
	v := newVerifier()
	defer verifierPool.Put(v)
	for position := range b.items {
		if item := &b.items[position]; !b.paths[item.path].hasUnknownKey {
			item.firstCheck = v.addAttestations(&b.paths[item.path], &item.set, b.getAttestations(item), options.ASN)
		}
	}
	v.runChecks(b.receiver.pipeline)
	for position := range b.items {
		item := &b.items[position]
		item.isVerified = !b.paths[item.path].hasUnknownKey && v.haveAllPassed(item.firstCheck, len(b.getAttestations(item)))
	}
}
