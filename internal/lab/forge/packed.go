package forge

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
)

// This file follows docs/packed-format.md. The router's codec cannot encode what is not canonical.

const (
	attestationLabel = "\x00\x00\x00\x00Pathseal packed 1"
	maxSetSize       = 256
	// packedHeader follows the message length: ROUTE-REFRESH, AFI 1, subtype 0x30 and the SAFI of a feature's message.
	packedHeader = "\x05\x00\x01\x30\xf3"

	recordPath, recordSetDefinition, recordAnnouncement, recordResign = 1, 2, 4, 5
)

type bitmap [maxSetSize / 8]byte

func newBitmap(position int) (b bitmap) {
	b.setBit(position)
	return b
}

func (b *bitmap) setBit(position int)   { b[position/8] |= 1 << (position % 8) }
func (b *bitmap) clearBit(position int) { b[position/8] &^= 1 << (position % 8) }

// prefixSet need not be canonical.
type prefixSet struct {
	family  bgp.Family
	members []netip.Prefix
}

func (s *prefixSet) encodeSet() []byte {
	encoding := []byte{0, 1, 1}
	if s.family == bgp.IPv6 {
		encoding[1] = 2
	}
	for _, member := range s.members {
		encoding = bgp.PrefixFrom(member).AppendNLRI(encoding)
	}
	return encoding
}

// getPosition returns the first position of the announcement's prefix in its set.
func (a *Announcement) getPosition() int { return slices.Index(a.set.members, a.Prefix.Netip()) }

// replaceSet puts the route on a set of members, in which each hop attests only its prefix. It changes no signature.
func (a *Announcement) replaceSet(members ...netip.Prefix) {
	a.set = &prefixSet{a.Prefix.Family, members}
	a.bitmaps = slices.Repeat([]bitmap{newBitmap(a.getPosition())}, len(a.Path.Hops))
}

func appendHops(data []byte, hops []bgpsec.Hop) []byte {
	data = append(data, byte(len(hops)))
	for _, hop := range hops {
		data = binary.BigEndian.AppendUint32(data, hop.ASN)
		data = append(data, hop.PCount, 0)
		data = append(data, hop.SKI[:]...)
	}
	return data
}

func (a *Announcement) computeAttestationDigest(index int, targetASN uint32) [sha256.Size]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint32(a.appendAttestedRoutes([]byte(attestationLabel), index), targetASN))
}

func (a *Announcement) appendAttestedRoutes(data []byte, index int) []byte {
	setHash := sha256.Sum256(a.set.encodeSet())
	return appendHops(slices.Concat(data, setHash[:], a.bitmaps[index][:]), a.Path.Hops[index:])
}

func appendSized(data, field []byte) []byte {
	return append(binary.BigEndian.AppendUint16(data, uint16(len(field))), field...)
}

// encodePacked returns a message that defines the set and names only the announcement's prefix.
func (a *Announcement) encodePacked() ([]byte, error) {
	attributes := bgp.Attributes{HasLocalPref: true, LocalPref: a.LocalPref}
	template, ok := bgp.AppendAnnouncements(nil, a.getEncoding(), &attributes, a.NextHop, []bgp.Prefix{{Family: a.Prefix.Family}})
	if !ok {
		return nil, fmt.Errorf("cannot encode the template of %v with next hop %v", a.Prefix, a.NextHop)
	}
	body := appendSized([]byte{recordSetDefinition}, a.set.encodeSet())
	body = appendHops(append(body, recordPath), a.Path.Hops)
	body = appendSized(body, template[bgp.HeaderLength:])
	for index := range a.Path.Hops {
		if proof := &a.proofs[index]; proof.isSet {
			body = proof.appendTreeRecord(body, a.Path.Signatures[index][:])
		}
	}
	changedCount := a.changedCount
	if changedCount > 0 {
		body = append(body, recordResign, byte(changedCount), 0, 0)
	} else {
		changedCount = len(a.Path.Hops)
		body = append(body, recordAnnouncement, 0, 0)
	}
	named := newBitmap(a.getPosition())
	body = append(append(body, byte(len(named))), named[:]...)
	treeNumber := byte(0)
	for index, members := range a.bitmaps[:changedCount] {
		if proof := &a.proofs[index]; proof.isSet {
			body = slices.Concat(body, []byte{leafFlag | byte(len(members))}, members[:], []byte{0, treeNumber},
				proof.octets[leafOffset:siblingsOffset])
			treeNumber++
		} else {
			body = slices.Concat(body, []byte{byte(len(members))}, members[:], a.Path.Signatures[index][:])
		}
	}
	marker := bytes.Repeat([]byte{0xff}, 16)
	header := binary.BigEndian.AppendUint16(marker, uint16(len(marker)+2+len(packedHeader)+len(body)))
	return slices.Concat(header, []byte(packedHeader), body), nil
}
