//go:build blackbox

package blackbox

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/hex"
	"fmt"
	"math/big"
	"net/netip"
	"slices"
)

// Constants of docs/packed-format.md, which is the only source of this file and of packed_receiver.go.
const (
	messageRouteRefresh, safiFeatureMessage                  = 5, 243
	capabilityExtendedMessage, capabilityPathseal            = 6, 239
	featurePacked, subtypePackedRoutes, subtypePackedRequest = 0x10, 0x30, 0x31

	recordPath, recordSetDefinition, recordSetReference, recordAnnouncement, recordResign = 1, 2, 3, 4, 5

	bitmapSize, maxSetSize, maxHopCount = 32, 256, 42
	attestationLabel                    = "\x00\x00\x00\x00Pathseal packed 1"
)

// prefixSet is immutable. It need not be canonical, so that forgeries can be built from it.
type prefixSet struct {
	Hash        [sha256.Size]byte `json:"-"`
	encoding    []byte
	members     []netip.Prefix
	isCanonical bool
}

func getAFI(prefix netip.Prefix) byte {
	if prefix.Addr().Is6() {
		return 2
	}
	return 1
}

func compareMembers(a, b netip.Prefix) int {
	return cmp.Or(a.Addr().Compare(b.Addr()), a.Bits()-b.Bits())
}

// newPrefixSet returns nil for no members, which stands for the BGPsec format.
func newPrefixSet(members ...netip.Prefix) *prefixSet {
	if len(members) == 0 {
		return nil
	}
	set := &prefixSet{encoding: []byte{0, getAFI(members[0]), 1}, members: members, isCanonical: len(members) <= maxSetSize}
	for position, member := range members {
		set.encoding = append(set.encoding, encodePrefix(member)...)
		ascends := position == 0 || compareMembers(members[position-1], member) < 0
		set.isCanonical = set.isCanonical && ascends && member == member.Masked() && getAFI(member) == getAFI(members[0])
	}
	set.Hash = sha256.Sum256(set.encoding)
	return set
}

func newBitmap(positions ...int) []byte {
	bitmap := make([]byte, bitmapSize)
	for _, position := range positions {
		bitmap[position/8] |= 1 << (position % 8)
	}
	return bitmap
}

func hasBit(bitmap []byte, position int) bool { return bitmap[position/8]>>(position%8)&1 != 0 }

// isAttested reports whether the set is canonical, and bitmap has the bit of prefix and none beyond the set.
func (s *prefixSet) isAttested(prefix netip.Prefix, bitmap []byte) bool {
	position, isMember := slices.BinarySearchFunc(s.members, prefix, compareMembers)
	if !s.isCanonical || !isMember || len(bitmap) != bitmapSize {
		return false
	}
	for beyond := len(s.members); beyond < maxSetSize; beyond++ {
		if hasBit(bitmap, beyond) {
			return false
		}
	}
	return hasBit(bitmap, position)
}

// encodeHops returns the hop count and the hops.
func encodeHops(hops []hop) []byte {
	encoded := []byte{byte(len(hops))}
	for _, h := range hops {
		ski, _ := hex.DecodeString(h.SKI)
		encoded = slices.Concat(encoded, encodeUint32(h.ASN), []byte{h.Count, 0}, ski)
	}
	return encoded
}

// computeHopDigest returns what hops[0] signs: an attestation on set, or a BGPsec signature if set is nil.
// It returns nil for a leaf that its tree lacks.
func computeHopDigest(targetASN uint32, hops []hop, prefix netip.Prefix, set *prefixSet) []byte {
	if set == nil {
		return computeDigest(targetASN, hops, prefix)
	}
	if hops[0].Leaf != nil {
		return hops[0].Leaf.computeRootDigest(targetASN, hops, set)
	}
	if hops[0].Proof != nil {
		return decodeProof(hops, set).computeRootDigest(targetASN, hops, set)
	}
	digest := sha256.Sum256(slices.Concat([]byte(attestationLabel), set.Hash[:], hops[0].Members, encodeHops(hops),
		encodeUint32(targetASN)))
	return digest[:]
}

type signatureIntegers struct{ R, S *big.Int }

func convertToDER(raw []byte) []byte {
	der, _ := asn1.Marshal(signatureIntegers{new(big.Int).SetBytes(raw[:32]), new(big.Int).SetBytes(raw[32:])})
	return der
}

// convertFromDER returns r and s, or zeros if der is nil.
func convertFromDER(der []byte) []byte {
	raw := make([]byte, 64)
	integers := signatureIntegers{}
	if _, err := asn1.Unmarshal(der, &integers); err == nil {
		integers.R.FillBytes(raw[:32])
		integers.S.FillBytes(raw[32:])
	}
	return raw
}

func encodePackedCapabilities() []byte {
	return slices.Concat([]byte{capabilityExtendedMessage, 0, capabilityPathseal, 8}, []byte("PSFT"),
		encodeUint32(featurePacked|featureBatchSignatures))
}

func encodeFeatureMessage(subtype byte, fields ...[]byte) []byte {
	return encodeMessage(messageRouteRefresh, []byte{0, 1, subtype, safiFeatureMessage}, slices.Concat(fields...))
}

// encodePackedAnnouncement returns a message that announces the first member of an IPv4 set that equals prefix.
func encodePackedAnnouncement(prefix netip.Prefix, set *prefixSet, hops []hop) []byte {
	attributes := slices.Concat(encodeAttribute(flagTransitive, attributeOrigin, []byte{0}),
		encodeAttribute(flagTransitive, attributeASPath),
		encodeAttribute(flagTransitive, attributeNextHop, []byte{192, 0, 2, 1}))
	template := slices.Concat(encodeUint16(0), encodeUint16(len(attributes)), attributes, []byte{0})
	announcement := slices.Concat([]byte{recordAnnouncement, 0, 0, bitmapSize}, newBitmap(slices.Index(set.members, prefix)))
	var trees [][]byte
	for _, h := range hops {
		if h.Leaf == nil {
			announcement = slices.Concat(announcement, []byte{bitmapSize}, h.Members, convertFromDER(h.Signature))
			continue
		}
		announcement = slices.Concat(announcement, []byte{leafFlag | bitmapSize}, h.Members, encodeUint16(len(trees)),
			[]byte{byte(h.Leaf.Index)}, h.Leaf.Salt)
		trees = append(trees, encodeSingleTree(h))
	}
	return encodeFeatureMessage(subtypePackedRoutes, []byte{recordSetDefinition}, encodeUint16(len(set.encoding)), set.encoding,
		[]byte{recordPath}, encodeHops(hops), encodeUint16(len(template)), template, slices.Concat(trees...), announcement)
}

// requireFormat panics, which fails the round, if a router's message violates the manual.
func requireFormat(holds bool, format string, values ...any) {
	if !holds {
		panic("malformed packed message: " + fmt.Sprintf(format, values...))
	}
}

// readShortBitmap returns previous for length 0.
func (c *cursor) readShortBitmap(length int, previous []byte) []byte {
	requireFormat(length <= bitmapSize && (length > 0 || previous != nil), "short bitmap has length %d", length)
	if length == 0 {
		return previous
	}
	return slices.Concat(c.readBytes(length), make([]byte, bitmapSize-length))
}

func (c *cursor) readSet() *prefixSet {
	encoding := c.readBytes(c.readInteger(2))
	members := encoding[3:]
	set := newPrefixSet(members.readPrefixes(int(encoding[1]))...)
	requireFormat(set != nil && set.isCanonical && bytes.Equal(set.encoding, encoding), "set %x is not canonical", []byte(encoding))
	return set
}

// packedPath is a path record. defaultRoute is invalid if its template is empty.
type packedPath struct {
	hops         []hop
	defaultRoute netip.Prefix
}

func (c *cursor) readPath() (path packedPath) {
	path.hops = make([]hop, c.readInteger(1))
	requireFormat(len(path.hops) >= 1 && len(path.hops) <= maxHopCount, "path has %d hops", len(path.hops))
	for index := range path.hops {
		path.hops[index] = hop{ASN: uint32(c.readInteger(4)), Count: uint8(c.readInteger(2) >> 8), SKI: hex.EncodeToString(c.readBytes(20))}
	}
	if template := c.readBytes(c.readInteger(2)); len(template) > 0 {
		updates := decodeUpdate(template, update{})
		isDefaultRoute := len(updates) == 1 && updates[0].Prefix.Bits() == 0 && updates[0].ASPath == nil
		requireFormat(isDefaultRoute, "template %x is not a default route with an empty AS_PATH", []byte(template))
		path.defaultRoute = updates[0].Prefix
	}
	return path
}

// readAttestations returns the members that a record names, and the first count of hops with their attestations.
func (c *cursor) readAttestations(hops []hop, count int, trees []*merkleTree) (members []byte, attested []hop) {
	members = c.readShortBitmap(c.readInteger(1), nil)
	attested = slices.Clone(hops[:count])
	bitmap := members
	for index := range attested {
		length := c.readInteger(1)
		bitmap = c.readShortBitmap(length&^leafFlag, bitmap)
		attested[index].Members = bitmap
		if length&leafFlag == 0 {
			attested[index].Signature = convertToDER(c.readBytes(64))
		} else {
			attested[index].Leaf = c.readLeaf(trees)
			attested[index].Signature = attested[index].Leaf.Tree.signature
		}
	}
	return members, attested
}
