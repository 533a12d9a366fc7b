package packed

import (
	"crypto/sha256"
	"encoding/binary"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// label starts with what would be target AS 0 in BGPsec, so no octets are signed in both formats.
const label = "\x00\x00\x00\x00Pathseal packed 1"

const hopLength = 26

// Attestation is one hop's signature for some members of a set.
type Attestation struct {
	Members Bitmap
	// Either Signature is set, or the attestation is the leaf with index Leaf of Tree, which has that leaf's node.
	Signature p256.Signature
	Tree      *Tree
	Salt      Salt
	Leaf      uint8
}

// Equal reports whether two attestations verify alike. They may hold different parts of one tree.
func (a Attestation) Equal(other Attestation) bool {
	if a.Tree == nil || other.Tree == nil || a.Tree == other.Tree {
		return a == other
	}
	return a.Members == other.Members && a.Salt == other.Salt && a.Leaf == other.Leaf && *a.getLeafNode() == *other.getLeafNode() &&
		a.Tree.seed == other.Tree.seed && a.Tree.root == other.Tree.root && a.Tree.Signature == other.Tree.Signature
}

// GetSignature returns the attestation's own signature, or that of its tree.
func (a *Attestation) GetSignature() *p256.Signature {
	if a.Tree != nil {
		return &a.Tree.Signature
	}
	return &a.Signature
}

func appendHops(dst []byte, hops []bgpsec.Hop) []byte {
	dst = append(dst, byte(len(hops)))
	for index := range hops {
		hop := &hops[index]
		dst = append(append(binary.BigEndian.AppendUint32(dst, hop.ASN), hop.PCount, hop.Flags), hop.SKI[:]...)
	}
	return dst
}

// AppendDigestInput appends the octets that hops[0] signs towards targetASN. hops has the most recent hop first.
func AppendDigestInput(dst []byte, set *SetHash, members *Bitmap, hops []bgpsec.Hop, targetASN uint32) []byte {
	return AppendTarget(appendAttested(append(dst, label...), set, members, hops), targetASN)
}

// appendAttested appends the fields that an attestation covers, with or without a tree.
func appendAttested(dst []byte, set *SetHash, members *Bitmap, hops []bgpsec.Hop) []byte {
	octets := members.Encode()
	return appendHops(append(append(dst, set[:]...), octets[:]...), hops)
}

// AppendUntargetedInput appends the octets that GetSignature signs, except for the last field, which AppendTarget adds.
func (a *Attestation) AppendUntargetedInput(dst []byte, set *SetHash, hops []bgpsec.Hop) []byte {
	if a.Tree != nil {
		return a.Tree.appendRoot(dst)
	}
	return appendAttested(append(dst, label...), set, &a.Members, hops)
}

// AppendTarget completes the input of a signature.
func AppendTarget(dst []byte, targetASN uint32) []byte {
	return binary.BigEndian.AppendUint32(dst, targetASN)
}

// GetTargetASN returns the target of hops[index] on a path that was sent to receiverASN.
func GetTargetASN(hops []bgpsec.Hop, index int, receiverASN uint32) uint32 {
	if index > 0 {
		return hops[index-1].ASN
	}
	return receiverASN
}

// AddDigestInput adds the octets that hops[0] signs towards targetASN, or those of its leaf if the attestation has a tree.
func (a *Attestation) AddDigestInput(digester *bgpsec.Digester, set *SetHash, hops []bgpsec.Hop, targetASN uint32) {
	digester.AddInput(func(dst []byte) []byte {
		if a.Tree != nil {
			return a.appendLeafInput(dst, set, hops)
		}
		return AppendDigestInput(dst, set, &a.Members, hops, targetASN)
	})
}

// ComputeSignedDigest returns the digest that GetSignature must sign. isProven is false for a leaf that its tree does not have.
func (a *Attestation) ComputeSignedDigest(set *SetHash, hops []bgpsec.Hop, targetASN uint32) (digest [sha256.Size]byte, isProven bool) {
	if a.Tree == nil {
		return sha256.Sum256(AppendDigestInput(nil, set, &a.Members, hops, targetASN)), true
	}
	digest = sha256.Sum256(a.appendLeafInput(nil, set, hops))
	return a.Tree.ComputeRootDigest(targetASN), a.MatchesLeaf(&digest)
}

// FindAttested returns the members of a set of setSize that every attestation selects. If one selects
// a position beyond the set, there are none.
func FindAttested(attestations []Attestation, setSize int) Bitmap {
	attested := attestations[0].Members
	for index := range attestations {
		if attestations[index].Members.GetLimit() > setSize {
			return Bitmap{}
		}
		attested.Intersect(&attestations[index].Members)
	}
	return attested
}
