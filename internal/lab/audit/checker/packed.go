package checker

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/router/transition"
)

// This file implements docs/packed-format.md. It must not import or copy the router's implementation.

const (
	attestationLabel  = "\x00\x00\x00\x00Pathseal packed 1"
	maxSetSize        = 256
	maxPackedHopCount = 42

	rootLabel           = "\x00\x00\x00\x00Pathseal tree 1"
	nodeSize, leafCount = 16, 32
	proofSize           = 113
)

// findSetMember returns the position of prefix in the encoded set, and the set's size.
// It fails if the set is not canonical or lacks prefix.
func findSetMember(set []byte, prefix netip.Prefix) (position, size int, err error) {
	afi := byte(1)
	addressSize := prefix.Addr().BitLen() / 8
	if prefix.Addr().Is6() {
		afi = 2
	}
	members, isOfFamily := bytes.CutPrefix(set, []byte{0, afi, safiUnicast})
	if !isOfFamily {
		return 0, 0, errors.New("is on a set of another family")
	}
	position = -1
	for previous := (netip.Prefix{}); len(members) > 0; size++ {
		bits := int(members[0])
		end := 1 + (bits+7)/8
		if bits > 8*addressSize || end > len(members) || size == maxSetSize {
			return 0, 0, fmt.Errorf("is on a set that is malformed at position %d", size)
		}
		var octets [16]byte
		copy(octets[:], members[1:end])
		address, _ := netip.AddrFromSlice(octets[:addressSize])
		member := netip.PrefixFrom(address, bits)
		order := address.Compare(previous.Addr())
		if member != member.Masked() || order < 0 || order == 0 && bits <= previous.Bits() {
			return 0, 0, fmt.Errorf("is on a set that is not canonical at position %d", size)
		}
		if member == prefix {
			position = size
		}
		previous = member
		members = members[end:]
	}
	if position < 0 {
		return 0, 0, errors.New("is not a member of its set")
	}
	return position, size, nil
}

func hasBit(bitmap *[32]byte, position int) bool { return bitmap[position/8]>>(position%8)&1 != 0 }

// checkMembership applies the conditions on a packed route that need no key.
func checkMembership(route *transition.Route) error {
	if len(route.Hops) == 0 || len(route.Hops) > maxPackedHopCount {
		return fmt.Errorf("is packed with %d hops", len(route.Hops))
	}
	position, size, err := findSetMember(route.Set, route.Prefix)
	if err != nil {
		return err
	}
	for index, hop := range route.Hops {
		if proof := getProof(route, index); len(proof) > 0 && (len(proof) != proofSize || proof[nodeSize] >= leafCount) {
			return fmt.Errorf("has a malformed proof of AS%d", hop.ASN)
		}
		if !hasBit(&route.Members[index], position) {
			return fmt.Errorf("is not among the members that AS%d attests", hop.ASN)
		}
		for beyond := size; beyond < maxSetSize; beyond++ {
			if hasBit(&route.Members[index], beyond) {
				return fmt.Errorf("has an attestation of AS%d with bit %d on a set of size %d", hop.ASN, beyond, size)
			}
		}
	}
	return nil
}

// encodeAttested returns the octets whose SHA-256 the signer of hops[0] signs. hops ends with the origin.
func encodeAttested(set []byte, members *[32]byte, hops []transition.Hop, targetASN uint32) []byte {
	data := append(make([]byte, 0, 512), attestationLabel...)
	return binary.BigEndian.AppendUint32(appendAttestedRoutes(data, set, members, hops), targetASN)
}

func appendAttestedRoutes(data, set []byte, members *[32]byte, hops []transition.Hop) []byte {
	setHash := sha256.Sum256(set)
	data = append(data, setHash[:]...)
	data = append(data, members[:]...)
	data = append(data, byte(len(hops)))
	for _, hop := range hops {
		data = binary.BigEndian.AppendUint32(data, hop.ASN)
		data = append(data, hop.PCount, hop.Flags)
		data = append(data, hop.SKI[:]...)
	}
	return data
}

// getProof returns nothing if the hop at index has signed its attestation directly.
func getProof(route *transition.Route, index int) []byte {
	if len(route.Proofs) == 0 {
		return nil
	}
	return route.Proofs[index]
}

// encodeRoot is encodeAttested for an attestation with a proof of proofSize octets.
func encodeRoot(proof, set []byte, members *[32]byte, hops []transition.Hop, targetASN uint32) []byte {
	seed, number, salt := proof[:nodeSize], leafCount+proof[nodeSize], proof[nodeSize+1:][:nodeSize]
	hash := sha256.Sum256(appendAttestedRoutes(slices.Concat(seed, []byte{number}, salt), set, members, hops))
	for sibling := range slices.Chunk(proof[2*nodeSize+1:], nodeSize) {
		left, right := hash[:nodeSize], sibling
		if number%2 == 1 {
			left, right = right, left
		}
		number /= 2
		hash = sha256.Sum256(slices.Concat(seed, []byte{number}, left, right))
	}
	return binary.BigEndian.AppendUint32(slices.Concat([]byte(rootLabel), seed, hash[:nodeSize]), targetASN)
}

// computeHopDigest returns the hash that route.Signatures[index] signs, in the route's format.
func computeHopDigest(route *transition.Route, index int, targetASN uint32) [sha256.Size]byte {
	if proof := getProof(route, index); len(proof) == proofSize {
		return sha256.Sum256(encodeRoot(proof, route.Set, &route.Members[index], route.Hops[index:], targetASN))
	}
	if route.Set != nil {
		return sha256.Sum256(encodeAttested(route.Set, &route.Members[index], route.Hops[index:], targetASN))
	}
	return computeDigest(targetASN, route.Hops[index:], route.Signatures[index:], route.Prefix)
}
