// Package bgpsec owns the BGPsec_PATH attribute (RFC 8205) for the ECDSA P-256
// algorithm suite (RFC 8608), and the octets that each hop signs. It holds no
// keys and does not allocate once the caller's slices have grown.
package bgpsec

import (
	"encoding/binary"
	"errors"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
)

const (
	// MaxHops limits a signed path. A hop takes about 100 bytes, so only an
	// extended message can carry a longer one.
	MaxHops = 42
	// FlagConfederation is the Confed_Segment bit of Hop.Flags.
	FlagConfederation = 0x80

	suiteP256             = 1
	skiLength             = 20
	secureSegmentLength   = 6
	blockHeaderLength     = 3
	signatureHeaderLength = skiLength + 2
	maxBlockCount         = 2
)

var (
	errAttributeLength  = errors.New("BGPsec_PATH is shorter than 2 bytes")
	errSecurePathLength = errors.New("BGPsec_PATH has an invalid Secure_Path length")
	errBlockCount       = errors.New("BGPsec_PATH must have one or two Signature_Blocks")
	errBlockLength      = errors.New("BGPsec_PATH has an invalid Signature_Block length")
	errDuplicateSuite   = errors.New("BGPsec_PATH has two Signature_Blocks of one algorithm suite")
	errReservedSuite    = errors.New("BGPsec_PATH uses the reserved algorithm suite 0 or 255")
	errSignatureCount   = errors.New("BGPsec_PATH does not have exactly one complete Signature Segment per hop")
)

// Hop is a Secure_Path Segment with the SKI of its Signature Segment.
type Hop struct {
	ASN           uint32
	PCount, Flags uint8
	SKI           [skiLength]byte
}

// Path is a decoded BGPsec_PATH, most recent hop first. Signatures[i] belongs
// to Hops[i].
type Path struct {
	Hops       []Hop
	Signatures []p256.Signature
}

// ParsePath decodes the attribute value into path and reuses its slices. An
// error means treat-as-withdraw. A signature that is not strict DER becomes
// the zero Signature, which never verifies. Blocks of unsupported suites are
// dropped, like those of a path above MaxHops; without a remaining block,
// Signatures is empty and the SKIs are zero.
//
// The checks that depend on the session (neighbour ASN, PCount 0, Flags and
// loops; RFC 8205 section 5.2) are left to the caller.
func ParsePath(attribute []byte, path *Path) error {
	path.Hops = path.Hops[:0]
	path.Signatures = path.Signatures[:0]
	if len(attribute) < 2 {
		return errAttributeLength
	}
	length := int(binary.BigEndian.Uint16(attribute))
	hopCount := length / secureSegmentLength
	if hopCount == 0 || length != 2+hopCount*secureSegmentLength || length > len(attribute) {
		return errSecurePathLength
	}
	path.Hops = slices.Grow(path.Hops, hopCount)[:hopCount]
	for index := range path.Hops {
		hop := &path.Hops[index]
		segment := attribute[2+index*secureSegmentLength:]
		hop.PCount = segment[0]
		hop.Flags = segment[1]
		hop.ASN = binary.BigEndian.Uint32(segment[2:])
		hop.SKI = [skiLength]byte{}
	}
	return path.parseBlocks(attribute[length:])
}

func (p *Path) parseBlocks(blocks []byte) error {
	if len(blocks) == 0 {
		return errBlockCount
	}
	var previousSuite byte
	for index := 0; len(blocks) > 0; index++ {
		if index == maxBlockCount {
			return errBlockCount
		}
		if len(blocks) < blockHeaderLength {
			return errBlockLength
		}
		length := int(binary.BigEndian.Uint16(blocks))
		suite := blocks[2]
		switch {
		case length < blockHeaderLength || length > len(blocks):
			return errBlockLength
		case suite == 0 || suite == 0xff:
			return errReservedSuite
		case suite == previousSuite:
			return errDuplicateSuite
		}
		if err := p.parseSignatureSegments(blocks[blockHeaderLength:length], suite == suiteP256 && len(p.Hops) <= MaxHops); err != nil {
			return err
		}
		previousSuite = suite
		blocks = blocks[length:]
	}
	return nil
}

// parseSignatureSegments checks the framing of one block's segments, and
// stores them if isSupported.
func (p *Path) parseSignatureSegments(segments []byte, isSupported bool) error {
	if isSupported {
		p.Signatures = slices.Grow(p.Signatures, len(p.Hops))[:len(p.Hops)]
	}
	for index := range p.Hops {
		if len(segments) < signatureHeaderLength {
			return errSignatureCount
		}
		end := signatureHeaderLength + int(binary.BigEndian.Uint16(segments[skiLength:]))
		if end > len(segments) {
			return errSignatureCount
		}
		if isSupported {
			p.Hops[index].SKI = [skiLength]byte(segments)
			p256.ParseDER(segments[signatureHeaderLength:end], &p.Signatures[index])
		}
		segments = segments[end:]
	}
	if len(segments) > 0 {
		return errSignatureCount
	}
	return nil
}

// AppendPath appends the attribute value of path, which has one signature per hop.
func AppendPath(dst []byte, path Path) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(2+len(path.Hops)*secureSegmentLength))
	for index := range path.Hops {
		dst = appendSecureSegment(dst, &path.Hops[index])
	}
	blockStart := len(dst)
	dst = append(dst, 0, 0, suiteP256)
	for index := range path.Signatures {
		dst = appendSignatureSegment(dst, &path.Hops[index], &path.Signatures[index])
	}
	binary.BigEndian.PutUint16(dst[blockStart:], uint16(len(dst)-blockStart))
	return dst
}

// ComputeMaxPathLength returns the length of AppendPath's value for hopCount hops with signatures of the maximum length.
func ComputeMaxPathLength(hopCount int) int {
	return 2 + blockHeaderLength + hopCount*(secureSegmentLength+skiLength+2+p256.MaxDERLength)
}

func appendSecureSegment(dst []byte, hop *Hop) []byte {
	return binary.BigEndian.AppendUint32(append(dst, hop.PCount, hop.Flags), hop.ASN)
}

func appendSignatureSegment(dst []byte, hop *Hop, signature *p256.Signature) []byte {
	dst = append(append(dst, hop.SKI[:]...), 0, 0)
	start := len(dst)
	dst = signature.AppendDER(dst)
	dst[start-1] = byte(len(dst) - start)
	return dst
}

// AppendASPath appends the AS_PATH value, with 4-byte ASNs, that is equivalent
// to hops (RFC 8205 section 4.4).
func AppendASPath(dst []byte, hops []Hop) []byte {
	var sequence bgp.SequenceEncoder
	for index := range hops {
		dst = sequence.AppendASN(dst, hops[index].ASN, int(hops[index].PCount))
	}
	return dst
}

// AppendDigestInput appends to dst the octets that path.Hops[0] signs towards
// targetASN (RFC 8205 figure 8). It does not read path.Signatures[0].
//
// A Secure_Path Segment ends with its ASN, which is the target of the next
// older hop, so the input of every older hop is a suffix of these octets. One
// offset per hop is appended to offsets: hop i signs the result from its offset
// to the end.
func AppendDigestInput(dst []byte, offsets []int, path Path, targetASN uint32, prefix bgp.Prefix) ([]byte, []int) {
	const asnLength, safiUnicast = 4, 1
	dst = binary.BigEndian.AppendUint32(dst, targetASN)
	for index := range path.Hops {
		offsets = append(offsets, len(dst)-asnLength)
		if older := index + 1; older < len(path.Hops) {
			dst = appendSignatureSegment(dst, &path.Hops[older], &path.Signatures[older])
		}
		dst = appendSecureSegment(dst, &path.Hops[index])
	}
	return prefix.AppendNLRI(append(dst, suiteP256, 0, prefix.Family.AFI(), safiUnicast)), offsets
}
