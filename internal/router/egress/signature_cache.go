package egress

import (
	"encoding/binary"
	"sync"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
)

const signatureCacheSize = 1 << 14

// signatureCache lets sessions to the same AS sign each route once, as long as they advance
// together. It is direct-mapped by digest, so a slow session costs no memory and delays no other.
type signatureCache struct {
	mutex         sync.Mutex
	computed      [signedBatchSize]p256.Signature
	computedHints [signedBatchSize]p256.Hint
	entries       [signatureCacheSize]struct {
		ski       model.SKI
		digest    [32]byte
		signature p256.Signature
		hint      p256.Hint
	}
}

// shareSignatures gives the signing sessions to an AS a common cache if there are several.
func (p *Pipeline) shareSignatures(asn uint32) {
	var first *Sender
	for _, sender := range p.senders {
		switch {
		case sender.peerASN != asn || !sender.isSigning():
		case first == nil:
			first = sender
		default:
			if first.signatureCache == nil {
				first.signatureCache = &signatureCache{}
			}
			sender.signatureCache = first.signatureCache
		}
	}
}

func getCacheSlot(digest *[32]byte) uint32 {
	return binary.LittleEndian.Uint32(digest[:]) % signatureCacheSize
}

// signDigests fills signatures and hints, and returns how many it had to compute. It overwrites digests, of which
// there are at most signedBatchSize. A nil cache computes them all.
func (c *signatureCache) signDigests(key *SigningKey, digests [][32]byte, signatures []p256.Signature, hints []p256.Hint) int {
	if c == nil {
		key.PrivateKey.SignBatchWithHints(digests, signatures, hints)
		return len(digests)
	}
	// The mutex is held while signing, or sessions that dequeue the same routes at once would both miss.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	missing := make([]int, 0, signedBatchSize)
	for index := range digests {
		if entry := &c.entries[getCacheSlot(&digests[index])]; entry.digest == digests[index] && entry.ski == key.SKI {
			signatures[index], hints[index] = entry.signature, entry.hint
		} else {
			digests[len(missing)] = digests[index]
			missing = append(missing, index)
		}
	}
	key.PrivateKey.SignBatchWithHints(digests[:len(missing)], c.computed[:len(missing)], c.computedHints[:len(missing)])
	for position, index := range missing {
		entry := &c.entries[getCacheSlot(&digests[position])]
		entry.ski = key.SKI
		entry.digest = digests[position]
		entry.signature = c.computed[position]
		entry.hint = c.computedHints[position]
		signatures[index], hints[index] = entry.signature, entry.hint
	}
	return len(missing)
}
