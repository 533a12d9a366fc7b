package packed

import (
	"encoding/binary"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// label starts with what would be target AS 0 in BGPsec, so no octets are signed in both formats.
const label = "\x00\x00\x00\x00Pathseal packed 1"

const hopLength = 26

// Attestation is one hop's signature for some members of a set.
type Attestation struct {
	Members   Bitmap
	Signature p256.Signature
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
	octets := members.Encode()
	dst = append(append(append(dst, label...), set[:]...), octets[:]...)
	return binary.BigEndian.AppendUint32(appendHops(dst, hops), targetASN)
}

// AddDigestInput adds the input of hops[index] on a path that was sent to receiverASN.
func AddDigestInput(digester *bgpsec.Digester, set *SetHash, members *Bitmap, hops []bgpsec.Hop, index int, receiverASN uint32) {
	if index > 0 {
		receiverASN = hops[index-1].ASN
	}
	digester.AddInput(func(dst []byte) []byte { return AppendDigestInput(dst, set, members, hops[index:], receiverASN) })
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
