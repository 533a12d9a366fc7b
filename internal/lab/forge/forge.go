// Package forge owns the construction of the altered and replayed UPDATEs with
// which a lab tests its own routers. It performs no I/O.
package forge

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// Key is a router's signing key.
type Key struct {
	SKI        model.SKI
	PrivateKey *p256.PrivateKey
}

// GenerateKey returns a key that no repository has published.
func GenerateKey() (*Key, error) {
	generated, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	key := &Key{}
	rand.Read(key.SKI[:])
	key.PrivateKey, err = p256.NewPrivateKey(generated)
	return key, err
}

// Announcement is one route as it is sent on a link.
type Announcement struct {
	Prefix bgp.Prefix
	// Path has one signature per hop. They are zero unless IsSigned.
	Path     bgpsec.Path
	IsSigned bool
	// TargetASN is the receiver's AS.
	TargetASN uint32
	NextHop   netip.Addr
	// LocalPref is sent only if IsInternal.
	IsInternal bool
	LocalPref  uint32

	// set is nil unless the route is packed. bitmaps then has one entry per hop.
	set     *prefixSet
	bitmaps []bitmap
	// proofs has at least one entry per hop.
	proofs []leafProof
	// changedCount is the number of hops in a re-sign, or 0 for an announcement.
	changedCount int
	// precedingMessage is sent first.
	precedingMessage []byte
}

// NewAnnouncement converts a route that a router in AS targetASN holds.
func NewAnnouncement(prefix netip.Prefix, route api.Route, targetASN uint32) *Announcement {
	a := &Announcement{
		Prefix: bgp.PrefixFrom(prefix), IsSigned: true, TargetASN: targetASN, NextHop: route.NextHop, LocalPref: route.LocalPref,
	}
	a.Path.Signatures = make([]p256.Signature, len(route.Hops))
	for index, hop := range route.Hops {
		a.Path.Hops = append(a.Path.Hops, bgpsec.Hop{ASN: hop.ASN, PCount: uint8(hop.Count), SKI: hop.SKI})
		a.IsSigned = p256.ParseDER(hop.Signature, &a.Path.Signatures[index]) && a.IsSigned
		a.bitmaps = append(a.bitmaps, bitmap{})
		copy(a.bitmaps[index][:], hop.Members)
		a.proofs = append(a.proofs, leafProof{isSet: len(hop.Proof) == proofSize})
		copy(a.proofs[index].octets[:], hop.Proof)
	}
	if slices.Contains(route.PrefixSet, prefix) {
		a.set = &prefixSet{a.Prefix.Family, route.PrefixSet}
		for index := range route.Hops {
			a.setLeafNode(index)
		}
	}
	return a
}

func (a *Announcement) cloneAnnouncement() *Announcement {
	clone := *a
	clone.Path = bgpsec.Path{Hops: slices.Clone(a.Path.Hops), Signatures: slices.Clone(a.Path.Signatures)}
	clone.proofs = slices.Clone(a.proofs)
	return &clone
}

// AddHop forwards the route from its current target to targetASN. With a nil
// key the route becomes unsigned.
func (a *Announcement) AddHop(key *Key, targetASN uint32) {
	a.Path.Hops = slices.Insert(a.Path.Hops, 0, bgpsec.Hop{ASN: a.TargetASN, PCount: 1})
	a.Path.Signatures = slices.Insert(a.Path.Signatures, 0, p256.Signature{})
	a.proofs = slices.Insert(a.proofs, 0, leafProof{})
	if a.set != nil {
		a.bitmaps = slices.Insert(a.bitmaps, 0, newBitmap(a.getPosition()))
	}
	a.TargetASN = targetASN
	a.IsSigned = a.IsSigned && key != nil
	if a.IsSigned {
		a.signHop(0, key, targetASN)
	}
}

// signHop replaces the SKI and signature of hop index. targetASN is the target
// of hop 0.
func (a *Announcement) signHop(index int, key *Key, targetASN uint32) {
	a.Path.Hops[index].SKI = key.SKI
	a.proofs[index] = leafProof{}
	key.PrivateKey.SignBatch([][32]byte{a.computeDigest(index, targetASN)}, a.Path.Signatures[index:index+1])
}

func (a *Announcement) computeDigest(index int, targetASN uint32) [sha256.Size]byte {
	if a.set == nil {
		input, offsets := bgpsec.AppendDigestInput(nil, nil, a.Path, targetASN, a.Prefix)
		return sha256.Sum256(input[offsets[index]:])
	}
	return a.computeAttestationDigest(index, a.getTargetASN(index, targetASN))
}

// getTargetASN returns the target of the hop at index if that of hop 0 is receiverASN.
func (a *Announcement) getTargetASN(index int, receiverASN uint32) uint32 {
	if index > 0 {
		return a.Path.Hops[index-1].ASN
	}
	return receiverASN
}

func (a *Announcement) getEncoding() bgp.Encoding {
	return bgp.Encoding{FourByteASN: true, Internal: a.IsInternal}
}

// EncodeMessage returns the UPDATE or the packed messages, headers included.
func (a *Announcement) EncodeMessage() ([]byte, error) {
	if a.IsSigned && a.set != nil {
		message, err := a.encodePacked()
		return slices.Concat(a.precedingMessage, message), err
	}
	attributes := bgp.Attributes{HasLocalPref: true, LocalPref: a.LocalPref, ASPath: bgpsec.AppendASPath(nil, a.Path.Hops)}
	if a.IsSigned {
		attributes.BGPsecPath = bgpsec.AppendPath(nil, a.Path)
	}
	message, ok := bgp.AppendAnnouncements(nil, a.getEncoding(), &attributes, a.NextHop, []bgp.Prefix{a.Prefix})
	if !ok {
		return nil, fmt.Errorf("cannot encode %v with %d hops and next hop %v", a.Prefix, len(a.Path.Hops), a.NextHop)
	}
	return message, nil
}
