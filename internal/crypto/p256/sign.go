package p256

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"unsafe"
)

func (b *backend[E]) signBatch(key *PrivateKey, digests [][32]byte, signatures []Signature, hints []Hint) {
	if len(digests) == 0 {
		return
	}
	w := b.acquireWorkspace()
	defer w.release()
	chunkLength := b.computeChunkLength(len(digests), maxChunkLength)
	for len(digests) > 0 {
		count := min(chunkLength, len(digests))
		hintCount := min(count, len(hints))
		var entropy [32]byte
		_, _ = rand.Read(entropy[:]) // It never returns an error.
		nonces := w.values.allocate(b.countElements(count) * b.laneCount)
		key.deriveNonces(nonces, &entropy, digests[:count])
		// A chunk fails with probability 2^-32 per nonce. The retry uses unrelated
		// nonces, so it reveals nothing about the nonces of published signatures.
		if w.signWithNonces(key, digests[:count], nonces, signatures[:count], hints[:hintCount]) {
			digests = digests[count:]
			signatures = signatures[count:]
			hints = hints[hintCount:]
		}
		w.eraseSecrets()
	}
}

// deriveNonces fills nonces with the AES-256-CTR key stream under
// SHA-256(private key, entropy, digests). Even if entropy repeats, a nonce
// repeats only for the same key and the same digest.
func (k *PrivateKey) deriveNonces(nonces []words, entropy *[32]byte, digests [][32]byte) {
	var seed [sha256.Size]byte
	hash := sha256.New()
	hash.Write(k.encoded[:])
	hash.Write(entropy[:])
	hash.Write(unsafe.Slice(&digests[0][0], 32*len(digests)))
	hash.Sum(seed[:0])
	fillKeyStream(nonces, &seed)
}

// fillKeyStream overwrites values with the AES-256-CTR key stream under seed.
func fillKeyStream[T words | coefficient](values []T, seed *[32]byte) {
	block, err := aes.NewCipher(seed[:])
	if err != nil {
		panic("p256: AES rejected a 32-byte key: " + err.Error())
	}
	clear(values)
	stream := unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), int(unsafe.Sizeof(values[0]))*len(values))
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream, stream)
}

// signWithNonces computes r = x(k*G) and s = (digest + r*d)/k in constant time,
// with one nonce k per lane. It returns false and writes no signature if a nonce
// is out of range, an addition is exceptional, or an r or s is zero.
func (w *workspace[E]) signWithNonces(key *PrivateKey, digests [][32]byte, nonces []words, signatures []Signature, hints []Hint) bool {
	for i := range nonces {
		if !isValidScalar(&nonces[i]) {
			return false
		}
	}
	x, y, ok := w.multiplyGenerator(nonces, len(digests))
	if !ok {
		return false
	}
	order := &w.order
	r := w.storeIntegers(x)
	for i := range r {
		groupOrder.reduce(&r[i])
	}
	inverses, numerators := w.loadValues(order, nonces), w.loadValues(order, r)
	w.invertScalars(inverses, &groupOrder.r)
	order.mul(numerators, numerators, w.repeatValue(order, &key.scalar, len(numerators)))
	s := w.storeValues(order, numerators)
	for i := range digests {
		var digest words
		decodeWords(&digest, digests[i][:])
		groupOrder.reduce(&digest)
		groupOrder.add(&s[i], &s[i], &digest)
	}
	order.load(numerators, s)
	order.mul(numerators, numerators, inverses)
	order.store(s, numerators)
	for i := range signatures {
		if isZero(&r[i]) || isZero(&s[i]) {
			return false
		}
	}
	for i := range signatures {
		encodeWords(signatures[i][:32], &r[i])
		encodeWords(signatures[i][32:], &s[i])
	}
	if len(hints) > 0 {
		yValues := w.storeIntegers(y)
		for i := range hints {
			encodeWords(hints[i][:], &yValues[i])
		}
	}
	return true
}

// multiplyGenerator returns k*G for the first count nonces k, in constant time.
func (w *workspace[E]) multiplyGenerator(nonces []words, count int) (x, y []E, ok bool) {
	packedRowCount := w.countPackedRows(count)
	t := w.getSigningTable(packedRowCount > 1)
	w.rowLengths = w.rowLengths[:0]
	w.extendRows(t.countDigits(), len(nonces)/w.laneCount)
	matrix := pointMatrix{
		width: w.rowLengths[0], rowLengths: w.rowLengths,
		digits: w.computeDigits(nonces, t.tableLayout), secretTable: t, rowEntryCount: t.countWindowEntries(),
	}
	w.packRows(&matrix, matrix.digits, packedRowCount)
	return w.sumColumns(&matrix)
}

// countBlockEntries returns the number of entries that selectSecret reads.
func (b *backend[E]) countBlockEntries() int { return 1 << (b.signingWindowBits - 1) }

// getSigningTable returns a generator table that only selectSecret reads. The table
// for packed rows has 64 narrow windows, so that a block holds those of a whole element.
func (b *backend[E]) getSigningTable(isPacked bool) *table {
	cached := &b.signingTable
	layout := tableLayout{windowBits: b.signingWindowBits, passCount: 1}
	if isPacked {
		cached = &b.packedSigningTable
		layout.windowBits = 4
	}
	cached.once.Do(func() {
		cached.table = b.buildTable(&generatorPoint, layout)
		if b.arrangeSecret != nil {
			for block := range slices.Chunk(cached.table.entries, b.countBlockEntries()) {
				b.arrangeSecret(block)
			}
		}
	})
	return cached.table
}
