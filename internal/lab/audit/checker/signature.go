package checker

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"net/netip"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/router/transition"
)

const (
	algorithmSuite = 1
	safiUnicast    = 1
	// maxMemoShardSize bounds the memo at about 100 MB.
	maxMemoShardSize = 8192
)

// computeDigest returns the hash that signatures[0] signs (RFC 8205 section
// 4.2, figure 8). hops and signatures start with the signer and end with the origin.
func computeDigest(targetASN uint32, hops []transition.Hop, signatures [][64]byte, prefix netip.Prefix) [sha256.Size]byte {
	data := binary.BigEndian.AppendUint32(make([]byte, 0, 1024), targetASN)
	for index, hop := range hops {
		if earlier := index + 1; earlier < len(hops) {
			der := encodeSignature(&signatures[earlier])
			data = append(data, hops[earlier].SKI[:]...)
			data = append(binary.BigEndian.AppendUint16(data, uint16(len(der))), der...)
		}
		data = binary.BigEndian.AppendUint32(append(data, hop.PCount, hop.Flags), hop.ASN)
	}
	afi := byte(1)
	if prefix.Addr().Is6() {
		afi = 2
	}
	data = append(data, algorithmSuite, 0, afi, safiUnicast, byte(prefix.Bits()))
	return sha256.Sum256(append(data, prefix.Addr().AsSlice()[:(prefix.Bits()+7)/8]...))
}

// encodeSignature returns the DER form of r||s.
func encodeSignature(signature *[64]byte) []byte {
	der := append(make([]byte, 0, 72), 0x30, 0)
	for integer := range slices.Chunk(signature[:], 32) {
		for len(integer) > 1 && integer[0] == 0 {
			integer = integer[1:]
		}
		if integer[0] < 0x80 {
			der = append(der, 0x02, byte(len(integer)))
		} else {
			der = append(der, 0x02, byte(len(integer)+1), 0)
		}
		der = append(der, integer...)
	}
	der[1] = byte(len(der) - 2)
	return der
}

// Verifier checks signatures with crypto/ecdsa and memoizes the correct ones,
// which recur along every path and, if packed, for every member of a set. It is safe for concurrent use.
type Verifier struct {
	sampleOneIn uint32
	shards      [256]struct {
		mutex    sync.Mutex
		verified map[[sha256.Size]byte]struct{}
	}
}

// NewVerifier returns a Verifier that checks one in sampleOneIn of the recorded routes.
func NewVerifier(sampleOneIn int) *Verifier {
	return &Verifier{sampleOneIn: uint32(max(sampleOneIn, 1))}
}

// isSelected samples by the origin's signature, so that all routers on a path share memo entries.
func (v *Verifier) isSelected(signatures [][64]byte) bool {
	return binary.BigEndian.Uint32(signatures[len(signatures)-1][28:])%v.sampleOneIn == 0
}

func (v *Verifier) verifySignature(point []byte, digest [sha256.Size]byte, signature *[64]byte) bool {
	memoKey := sha256.Sum256(slices.Concat(digest[:], signature[:], point))
	shard := &v.shards[memoKey[0]]
	shard.mutex.Lock()
	_, isVerified := shard.verified[memoKey]
	shard.mutex.Unlock()
	if isVerified {
		return true
	}
	publicKey, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
	if err != nil || !ecdsa.Verify(publicKey, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])) {
		return false
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.verified == nil || len(shard.verified) >= maxMemoShardSize {
		shard.verified = map[[sha256.Size]byte]struct{}{}
	}
	shard.verified[memoKey] = struct{}{}
	return true
}
