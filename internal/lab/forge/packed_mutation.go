package forge

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// The mutations that need the packed format.
const (
	OriginOmitsMember        = "origin_omits_member"
	MiddleOmitsMember        = "middle_omits_member"
	LastOmitsMember          = "last_omits_member"
	AddMemberBit             = "add_member_bit"
	BitBeyondSet             = "bit_beyond_set"
	AttestationOfOtherSet    = "attestation_of_other_set"
	AttestationOfOtherPath   = "attestation_of_other_path"
	AttestationOfOtherHop    = "attestation_of_other_hop"
	AttestationOfOtherTarget = "attestation_of_other_target"
	AttestationOfOtherFamily = "attestation_of_other_family"
	AlterSet                 = "alter_set"
	UnsortedSet              = "unsorted_set"
	RepeatedMember           = "repeated_member"
	BGPsecSignatureInPacked  = "bgpsec_signature_in_packed"
	AttestationInBGPsec      = "attestation_in_bgpsec"
	ColludeAroundHop         = "collude_around_hop"
	SpliceUnderOldHop        = "splice_under_old_attestation"
	ResignWithBadSignature   = "resign_with_bad_signature"
	ResignAbsentRoute        = "resign_absent_route"
)

// PackedMutations lists the mutations that need a session between two signing routers.
var PackedMutations = append([]string{
	OriginOmitsMember, MiddleOmitsMember, LastOmitsMember, AddMemberBit, BitBeyondSet, AttestationOfOtherSet, AttestationOfOtherPath,
	AttestationOfOtherHop, AttestationOfOtherTarget, AttestationOfOtherFamily, AlterSet, UnsortedSet, RepeatedMember,
	BGPsecSignatureInPacked, AttestationInBGPsec, ColludeAroundHop, SpliceUnderOldHop, ResignWithBadSignature, ResignAbsentRoute,
}, treeMutations...)

// minHopCounts holds the mutations that need more than one hop.
var minHopCounts = map[string]int{AttestationOfOtherHop: 2, SpliceUnderOldHop: 2, SpliceUnderOldLeaf: 2, ColludeAroundHop: 3}

// packedForger gives a packed route one defect. It signs all else correctly, with the key of each hop's network.
type packedForger struct {
	*Announcement
	keys        map[uint32]*Key
	unpublished *Key
	origin      int
}

func (a *Announcement) applyPackedMutation(mutation string, parameters Parameters, unpublished *Key) error {
	if hopCount := len(a.Path.Hops); hopCount < minHopCounts[mutation] {
		return fmt.Errorf("mutation %s needs a path of %d hops, but that of %v has %d", mutation, minHopCounts[mutation], a.Prefix, hopCount)
	}
	f := &packedForger{a, parameters.NetworkKeys, unpublished, len(a.Path.Hops) - 1}
	if a.set == nil {
		f.moveToSet(a.Prefix.Netip())
	}
	if slices.Contains(treeMutations, mutation) {
		return f.applyTreeMutation(mutation)
	}
	switch mutation {
	case OriginOmitsMember:
		f.omitMember(f.origin)
	case MiddleOmitsMember:
		f.omitMember(min(1, f.origin))
	case LastOmitsMember:
		f.omitMember(0)
	case AddMemberBit:
		f.omitMember(f.origin)
		f.bitmaps[f.origin].setBit(f.getPosition())
	case BitBeyondSet:
		if len(f.set.members) == maxSetSize {
			f.moveToSet(f.Prefix.Netip())
		}
		f.bitmaps[f.origin].setBit(len(f.set.members))
		f.attestHops(f.origin)
	case AlterSet:
		f.set = f.buildOtherSet()
		f.bitmaps[0].setBit(f.getPosition())
	case UnsortedSet:
		members := f.listPrefixAndSibling()
		f.moveToSet(members[1], members[0])
	case RepeatedMember:
		f.moveToSet(f.Prefix.Netip(), f.Prefix.Netip())
	case AttestationInBGPsec:
		f.set = nil
	case ColludeAroundHop:
		f.colludeAroundHops()
	case SpliceUnderOldHop:
		f.spliceOrigin()
	case ResignWithBadSignature:
		return f.forgeResign()
	case ResignAbsentRoute:
		f.resignAbsentRoute(parameters.Prefix)
	default:
		f.moveOriginAttestation(mutation)
	}
	return nil
}

// attestHops signs the hop at index and every more recent one, which covers its SKI.
func (f *packedForger) attestHops(index int) {
	for ; index >= 0; index-- {
		f.signHop(index, f.getKey(index), f.TargetASN)
	}
}

func (f *packedForger) getKey(index int) *Key {
	return cmp.Or(f.keys[f.Path.Hops[index].ASN], f.unpublished)
}

func (f *packedForger) moveToSet(members ...netip.Prefix) {
	f.replaceSet(members...)
	f.attestHops(f.origin)
}

func (f *packedForger) omitMember(index int) {
	f.bitmaps[index].clearBit(f.getPosition())
	f.attestHops(index)
}

// listPrefixAndSibling returns the prefix and another one, in ascending order.
func (f *packedForger) listPrefixAndSibling() []netip.Prefix {
	prefix := f.Prefix.Netip()
	if prefix.IsSingleIP() {
		return []netip.Prefix{netip.PrefixFrom(prefix.Addr(), prefix.Bits()-1).Masked(), prefix}
	}
	return []netip.Prefix{prefix, netip.PrefixFrom(prefix.Addr(), prefix.Bits()+1)}
}

// buildOtherSet returns another canonical set. Where possible it differs only in its last member, so that bitmaps stay plausible.
func (f *packedForger) buildOtherSet() *prefixSet {
	members := slices.Clone(f.set.members)
	last := members[len(members)-1]
	longer := netip.PrefixFrom(last.Addr(), last.Bits()+1)
	switch {
	case longer.IsValid() && last != f.Prefix.Netip():
		members[len(members)-1] = longer
	case longer.IsValid() && len(members) < maxSetSize:
		members = append(members, longer)
	default:
		members = f.listPrefixAndSibling()
		if slices.Equal(members, f.set.members) {
			members = []netip.Prefix{f.Prefix.Netip()}
		}
	}
	return &prefixSet{f.set.family, members}
}

// moveOriginAttestation gives the origin's hop a signature that is correct for another route.
func (f *packedForger) moveOriginAttestation(mutation string) {
	f.attestHops(f.origin)
	other := f.cloneAnnouncement()
	switch mutation {
	case AttestationOfOtherHop:
		f.Path.Signatures[f.origin] = f.Path.Signatures[0]
		f.bitmaps[f.origin] = f.bitmaps[0]
		return
	case AttestationOfOtherSet:
		other.set = f.buildOtherSet()
	case AttestationOfOtherFamily:
		other.set = &prefixSet{f.set.family ^ bgp.IPv4 ^ bgp.IPv6, f.set.members}
	case AttestationOfOtherPath:
		other.Path.Hops = append(other.Path.Hops, other.Path.Hops[f.origin])
		other.Path.Hops[f.origin+1].ASN++
	case AttestationOfOtherTarget:
		other.TargetASN++
		if f.origin > 0 {
			other.Path.Hops[f.origin-1].ASN++
		}
	case BGPsecSignatureInPacked:
		other.set = nil
	}
	other.signHop(f.origin, f.getKey(f.origin), other.TargetASN)
	f.Path.Signatures[f.origin] = other.Path.Signatures[f.origin]
}

// colludeAroundHops has the origin and the sender sign another prepend count, and keeps the attestations between them.
func (f *packedForger) colludeAroundHops() {
	f.attestHops(f.origin)
	f.changeOriginPrependCount()
	f.signHop(f.origin, f.getKey(f.origin), f.TargetASN)
	f.signHop(0, f.getKey(0), f.TargetASN)
}

// spliceOrigin puts the origin's current attestation under one that the next hop made while the origin had another key.
func (f *packedForger) spliceOrigin() {
	f.attestHops(f.origin)
	old := f.cloneAnnouncement()
	old.signHop(f.origin, f.unpublished, f.TargetASN)
	old.signHop(f.origin-1, f.getKey(f.origin-1), f.TargetASN)
	f.Path.Signatures[f.origin-1] = old.Path.Signatures[f.origin-1]
}

// forgeResign sends the correct route first, so that the re-sign applies whatever the receiver held.
func (f *packedForger) forgeResign() (err error) {
	f.precedingMessage, err = f.EncodeMessage()
	f.Path.Signatures[0][len(p256.Signature{})-1] ^= 1
	f.changedCount = 1
	return err
}

// resignAbsentRoute names prefix in a correctly signed re-sign of all hops, on the route's set if that has prefix.
func (f *packedForger) resignAbsentRoute(prefix bgp.Prefix) {
	f.Prefix = prefix
	members := f.set.members
	if f.getPosition() < 0 {
		members = []netip.Prefix{prefix.Netip()}
	}
	f.moveToSet(members...)
	f.changedCount = len(f.Path.Hops)
}
