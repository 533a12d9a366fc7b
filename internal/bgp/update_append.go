package bgp

import (
	"encoding/binary"
	"math"
	"net/netip"
)

// AppendAnnouncements appends as few UPDATE messages as possible that announce
// prefixes, which are all of one family. A signed route is sent in
// MP_REACH_NLRI without AS_PATH. LOCAL_PREF is sent only to internal peers. An
// IPv4 nextHop for IPv6 prefixes is sent in IPv4-mapped form.
//
// It returns dst unchanged and false if the attributes leave no space for a
// prefix, if a signed route has several prefixes or a BGPsec_PATH longer than
// MaxMessageLength (the parser's limit), or if IPv4 prefixes have no IPv4 nextHop.
func AppendAnnouncements(dst []byte, encoding Encoding, attributes *Attributes, nextHop netip.Addr, prefixes []Prefix) ([]byte, bool) {
	if len(prefixes) == 0 {
		return dst, true
	}
	family := prefixes[0].Family
	isSigned := attributes.BGPsecPath != nil
	if isSigned && (len(prefixes) > 1 || len(attributes.BGPsecPath) > MaxMessageLength) ||
		family == IPv4 && !nextHop.Is4() && !nextHop.Is4In6() {
		return dst, false
	}
	originalLength := len(dst)
	for len(prefixes) > 0 {
		var count int
		if isSigned || family == IPv6 {
			dst, count = appendMultiprotocolUpdate(dst, encoding, attributes, nextHop, prefixes)
		} else {
			dst, count = appendIPv4Update(dst, encoding, attributes, nextHop, prefixes)
		}
		if count == 0 {
			return dst[:originalLength], false
		}
		prefixes = prefixes[count:]
	}
	return dst, true
}

// MeasurePrefixSpace returns the longest prefix length with which AppendAnnouncements succeeds for family, or -1 if there is none.
// It encodes a message, and returns the memory that it has used in place of scratch.
func MeasurePrefixSpace(
	scratch []byte, encoding Encoding, attributes *Attributes, nextHop netip.Addr, family Family,
) (message []byte, maxBits int) {
	message, fits := AppendAnnouncements(scratch[:0], encoding, attributes, nextHop, []Prefix{{Family: family}})
	if !fits {
		return message, -1
	}
	return message, 8 * (encoding.GetMaxMessageLength() - len(message))
}

// appendIPv4Update appends one UPDATE and returns how many prefixes it holds.
func appendIPv4Update(dst []byte, encoding Encoding, attributes *Attributes, nextHop netip.Addr, prefixes []Prefix) ([]byte, int) {
	start := len(dst)
	dst = append(appendHeader(dst, TypeUpdate), 0, 0, 0, 0)
	dst = AppendAttributes(dst, encoding, attributes, nextHop)
	finishLength(dst, start+HeaderLength+2)
	dst, count := appendPrefixes(dst, prefixes, start+encoding.GetMaxMessageLength())
	return finishMessage(dst, start), count
}

// appendMultiprotocolUpdate appends one UPDATE whose first attribute is
// MP_REACH_NLRI (RFC 7606 section 5.1), and returns how many prefixes it holds.
func appendMultiprotocolUpdate(dst []byte, encoding Encoding, attributes *Attributes, nextHop netip.Addr, prefixes []Prefix) ([]byte, int) {
	start := len(dst)
	family := prefixes[0].Family
	limit := start + encoding.GetMaxMessageLength()
	if len(prefixes) > 1 {
		// Measure the attributes, which follow the prefixes.
		dst = AppendAttributes(dst, encoding, attributes, netip.Addr{})
		limit -= len(dst) - start
		dst = dst[:start]
	}
	dst = append(appendHeader(dst, TypeUpdate), 0, 0, 0, 0, flagOptional|flagExtendedLength, attributeMPReach, 0, 0, 0,
		family.AFI(), safiUnicast)
	if address := nextHop.As16(); family == IPv4 {
		dst = append(dst, 4, address[12], address[13], address[14], address[15], 0)
	} else {
		dst = append(appendIPv6NextHop(dst, nextHop, attributes.LinkLocalNextHop), 0)
	}
	dst, count := appendPrefixes(dst, prefixes, limit)
	finishLength(dst, start+HeaderLength+6)
	dst = AppendAttributes(dst, encoding, attributes, netip.Addr{})
	if len(dst)-start > encoding.GetMaxMessageLength() {
		return dst, 0
	}
	finishLength(dst, start+HeaderLength+2)
	return finishMessage(dst, start), count
}

// appendIPv6NextHop appends the length and the addresses of RFC 2545 section 3. A link-local
// nextHop is sent after the unspecified address.
func appendIPv6NextHop(dst []byte, nextHop, linkLocal netip.Addr) []byte {
	if isIPv6LinkLocal(nextHop) {
		nextHop, linkLocal = netip.IPv6Unspecified(), nextHop
	}
	first, second := nextHop.As16(), linkLocal.As16()
	if !linkLocal.IsValid() {
		return append(append(dst, 16), first[:]...)
	}
	return append(append(append(dst, 32), first[:]...), second[:]...)
}

// appendPrefixes appends prefixes while len(dst) stays within limit, and
// returns how many it appended.
func appendPrefixes(dst []byte, prefixes []Prefix, limit int) ([]byte, int) {
	for index, prefix := range prefixes {
		if len(dst)+getNLRILength(prefix.Bits) > limit {
			return dst, index
		}
		dst = prefix.AppendNLRI(dst)
	}
	return dst, len(prefixes)
}

// AppendAttributes appends the wire form of attributes, without MP_REACH_NLRI.
// It includes NEXT_HOP if nextHop is an IPv4 address. The caller must discard a result above 65,535 bytes.
func AppendAttributes(dst []byte, encoding Encoding, attributes *Attributes, nextHop netip.Addr) []byte {
	dst = append(dst, flagTransitive, attributeOrigin, 1, attributes.Origin)
	needsAS4Path := false
	switch {
	case attributes.BGPsecPath != nil:
	case encoding.FourByteASN:
		dst = appendAttribute(dst, flagTransitive, attributeASPath, attributes.ASPath)
	default:
		start := len(dst)
		dst, needsAS4Path = appendNarrowedPath(append(dst, flagTransitive|flagExtendedLength, attributeASPath, 0, 0), attributes.ASPath)
		finishLength(dst, start+2)
	}
	if nextHop.Is4() || nextHop.Is4In6() {
		address := nextHop.As4()
		dst = append(dst, flagTransitive, attributeNextHop, 4, address[0], address[1], address[2], address[3])
	}
	if attributes.HasMED {
		dst = binary.BigEndian.AppendUint32(append(dst, flagOptional, attributeMED, 4), attributes.MED)
	}
	if attributes.HasLocalPref && encoding.Internal {
		dst = binary.BigEndian.AppendUint32(append(dst, flagTransitive, attributeLocalPref, 4), attributes.LocalPref)
	}
	if attributes.OriginatorID != 0 && encoding.Internal {
		dst = binary.BigEndian.AppendUint32(append(dst, flagOptional, attributeOriginatorID, 4), attributes.OriginatorID)
	}
	if len(attributes.ClusterList) > 0 && encoding.Internal {
		dst = appendAttribute(dst, flagOptional, attributeClusterList, attributes.ClusterList)
	}
	if len(attributes.PathKeys) > 0 && encoding.KeyCommunities && !encoding.PathKeys && attributes.allowsKeyCommunities() {
		dst = appendTransitive(dst, encoding, addKeyCommunities(attributes.Transitive, attributes.PathKeys), attributes.KeepsNonTransitive)
	} else if len(attributes.Transitive) > 0 {
		dst = appendTransitive(dst, encoding, attributes.Transitive, attributes.KeepsNonTransitive)
	}
	if needsAS4Path {
		dst = appendAttribute(dst, flagsOptionalTransitive, attributeAS4Path, attributes.ASPath)
	}
	if attributes.OnlyToCustomer != 0 {
		flags := byte(flagsOptionalTransitive)
		if attributes.IsOnlyToCustomerPartial {
			flags |= flagPartial
		}
		dst = binary.BigEndian.AppendUint32(append(dst, flags, attributeOnlyToCustomer, 4), attributes.OnlyToCustomer)
	}
	if path := attributes.BGPsecPath; path != nil {
		// Extended Length is always set, because another implementation crashes without it.
		dst = append(append(dst, flagOptional|flagExtendedLength, attributeBGPsecPath, byte(len(path)>>8), byte(len(path))), path...)
	}
	if len(attributes.PathKeys) > 0 && encoding.PathKeys {
		dst = appendAttribute(dst, flagOptional, attributePathKeys, attributes.PathKeys)
	}
	return dst
}

// appendTransitive copies the attributes in transitive, adapted to encoding.
func appendTransitive(dst []byte, encoding Encoding, transitive []byte, keepsNonTransitive bool) []byte {
	for {
		value, rest, ok := splitAttribute(transitive)
		if !ok {
			return dst
		}
		switch flags, code := transitive[0], transitive[1]; {
		case code == attributeAggregator && !encoding.FourByteASN:
			asn := binary.BigEndian.Uint32(value)
			dst = binary.BigEndian.AppendUint16(append(dst, flags&^flagExtendedLength, code, 6), narrowASN(asn))
			dst = append(dst, value[4:]...)
			if asn > math.MaxUint16 {
				dst = appendAttribute(dst, flagsOptionalTransitive, attributeAS4Aggregator, value)
			}
		case (code == attributeExtendedCommunities || code == attributeIPv6ExtendedCommunities) && !encoding.Internal && !keepsNonTransitive:
			dst = appendExternalCommunities(dst, flags, code, value)
		default:
			dst = appendAttribute(dst, flags, code, value)
		}
		transitive = rest
	}
}

// appendExternalCommunities appends an extended community attribute without
// the communities that must not leave the AS (RFC 4360 section 6).
func appendExternalCommunities(dst []byte, flags, code byte, value []byte) []byte {
	const nonTransitiveBit = 0x40
	start := len(dst)
	size := getCommunitySize(code)
	dst = append(dst, flags|flagExtendedLength, code, 0, 0)
	for ; len(value) >= size; value = value[size:] {
		if value[0]&nonTransitiveBit == 0 {
			dst = append(dst, value[:size]...)
		}
	}
	if len(dst) == start+4 {
		return dst[:start]
	}
	finishLength(dst, start+2)
	return dst
}

// AppendWithdrawals appends as few UPDATE messages as possible that withdraw
// prefixes, which may be of mixed families.
func AppendWithdrawals(dst []byte, prefixes []Prefix) []byte {
	for family := range Family(FamilyCount) {
		start := len(dst)
		for _, prefix := range prefixes {
			if prefix.Family != family {
				continue
			}
			// Two bytes are reserved for the attribute length after IPv4 prefixes.
			if len(dst)-start+getNLRILength(prefix.Bits)+2 > MaxMessageLength {
				dst = finishWithdrawal(dst, start, family)
				start = len(dst)
			}
			if len(dst) == start {
				dst = beginWithdrawal(dst, family)
			}
			dst = prefix.AppendNLRI(dst)
		}
		if len(dst) > start {
			dst = finishWithdrawal(dst, start, family)
		}
	}
	return dst
}

// AppendEndOfRIB appends the End-of-RIB marker of RFC 4724 for family.
func AppendEndOfRIB(dst []byte, family Family) []byte {
	return finishWithdrawal(beginWithdrawal(dst, family), len(dst), family)
}

func beginWithdrawal(dst []byte, family Family) []byte {
	dst = append(appendHeader(dst, TypeUpdate), 0, 0)
	if family == IPv4 {
		return dst
	}
	return append(dst, 0, 0, flagOptional|flagExtendedLength, attributeMPUnreach, 0, 0, 0, family.AFI(), safiUnicast)
}

func finishWithdrawal(dst []byte, start int, family Family) []byte {
	if family == IPv4 {
		finishLength(dst, start+HeaderLength)
		dst = append(dst, 0, 0)
	} else {
		finishLength(dst, start+HeaderLength+2)
		finishLength(dst, start+HeaderLength+6)
	}
	return finishMessage(dst, start)
}
