package p256

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"math/big"
	"math/rand/v2"
	"testing"
)

var (
	bigPrime = elliptic.P256().Params().P
	bigOrder = elliptic.P256().Params().N
)

func runOnEngines(t *testing.T, test func(t *testing.T, e engine)) {
	for _, e := range getEngines() {
		t.Run(e.getName(), func(t *testing.T) { test(t, e) })
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 256)) }

func convertToBytes(x *big.Int) (encoded [32]byte) {
	x.FillBytes(encoded[:])
	return encoded
}

func convertToWords(x *big.Int) (z words) {
	decodeWords(&z, x.FillBytes(make([]byte, 32)))
	return z
}

func convertToBig(x words) *big.Int {
	var encoded [32]byte
	encodeWords(encoded[:], &x)
	return new(big.Int).SetBytes(encoded[:])
}

func generateScalar(random *rand.Rand) *big.Int {
	x := convertToBig(words{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()})
	return x.Mod(x, bigOrder)
}

func generateDigests(random *rand.Rand, count int) [][32]byte {
	digests := make([][32]byte, count)
	for i := range digests {
		digests[i] = convertToBytes(generateScalar(random))
	}
	return digests
}

type keyPair struct {
	private *PrivateKey
	public  *PublicKey
}

func newKeyPair(scalar *big.Int) keyPair {
	standard := requireValue(ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar.FillBytes(make([]byte, 32))))
	return keyPair{requireValue(NewPrivateKey(standard)), requireValue(NewPublicKey(requireValue(standard.PublicKey.Bytes())))}
}

// signItems returns count valid items with hints for random digests.
func (k keyPair) signItems(e engine, random *rand.Rand, count int) []VerifyItem {
	digests := generateDigests(random, count)
	signatures := make([]Signature, count)
	hints := make([]Hint, count)
	e.signBatch(k.private, digests, signatures, hints)
	items := make([]VerifyItem, count)
	for i := range items {
		items[i] = VerifyItem{Key: k.public, Digest: digests[i], Signature: signatures[i], Hint: hints[i]}
	}
	return items
}

// signWithKeys returns itemCount valid items of keyCount keys in random order.
func signWithKeys(random *rand.Rand, keyCount, itemCount int) []VerifyItem {
	var items []VerifyItem
	for remaining := keyCount; remaining > 0; remaining-- {
		items = append(items, newKeyPair(generateScalar(random)).signItems(getEngines()[0], random, (itemCount-len(items))/remaining)...)
	}
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// pinTier gives p the table of tier. A cache without budget never replaces it.
func pinTier(e engine, p *cachedPoint, tier int) {
	p.wideTable.Store(p.buildTier(e, tier))
}

func newPinnedCache(e engine, generatorTier int) *tableCache {
	cache := newTableCache(0)
	pinTier(e, &cache.generator, generatorTier)
	return cache
}

func verifyWithStandardLibrary(item *VerifyItem) bool {
	r, s := new(big.Int).SetBytes(item.Signature[:32]), new(big.Int).SetBytes(item.Signature[32:])
	return item.Key != nil && ecdsa.Verify(item.Key.convertToStandard(), item.Digest[:], r, s)
}
