package bgp

import (
	"math"
	"net/netip"
)

const (
	flagOptional       = 0x80
	flagTransitive     = 0x40
	flagPartial        = 0x20
	flagExtendedLength = 0x10

	flagsOptionalTransitive = flagOptional | flagTransitive
)

const (
	attributeOrigin                  = 1
	attributeASPath                  = 2
	attributeNextHop                 = 3
	attributeMED                     = 4
	attributeLocalPref               = 5
	attributeAtomicAggregate         = 6
	attributeAggregator              = 7
	attributeCommunities             = 8
	attributeOriginatorID            = 9
	attributeClusterList             = 10
	attributeMPReach                 = 14
	attributeMPUnreach               = 15
	attributeExtendedCommunities     = 16
	attributeAS4Path                 = 17
	attributeAS4Aggregator           = 18
	attributeIPv6ExtendedCommunities = 25
	attributeLargeCommunities        = 32
	attributeBGPsecPath              = 33
	attributeOnlyToCustomer          = 35
	// attributePathKeys is the code for development (RFC 2042). A transitive attribute with that code belongs to another user.
	attributePathKeys = 255
)

// Values of Attributes.Origin.
const (
	OriginIGP = iota
	OriginEGP
	OriginIncomplete
)

// Well-known communities of RFC 1997.
const (
	CommunityNoExport          uint32 = 0xffffff01
	CommunityNoAdvertise       uint32 = 0xffffff02
	CommunityNoExportSubconfed uint32 = 0xffffff03
)

// Attributes holds the path attributes of a route, independent of the
// session's encoding.
type Attributes struct {
	Origin               uint8
	HasMED, HasLocalPref bool
	MED, LocalPref       uint32
	// OnlyToCustomer is the OTC attribute of RFC 9234, or zero if it is absent.
	OnlyToCustomer uint32
	// IsOnlyToCustomerPartial is its Partial bit, which must be passed on (RFC 4271 section 5).
	IsOnlyToCustomerPartial bool
	// OriginatorID (zero if absent) and ClusterList (4 bytes per cluster) are the attributes of
	// RFC 4456. They are parsed and encoded only for internal peers.
	OriginatorID uint32
	ClusterList  []byte
	// LinkLocalNextHop is the second IPv6 next hop of RFC 2545, if there is one.
	LinkLocalNextHop netip.Addr
	// ASPath holds wire segments with 4-byte ASNs. AS4_PATH is merged in.
	ASPath []byte
	// Transitive holds the wire-encoded attributes to pass on: communities of
	// all kinds, ATOMIC_AGGREGATE, AGGREGATOR with a 4-byte ASN, and unknown
	// optional transitive attributes with the Partial flag set.
	Transitive []byte
	// KeepsNonTransitive means that the non-transitive extended communities in Transitive are also encoded for an external peer.
	KeepsNonTransitive bool
	// BGPsecPath is the BGPsec_PATH value, or nil for an unsigned route.
	BGPsecPath []byte
	// PathKeys holds the records of bgpsec.AppendPathKey. It is parsed and encoded only with Encoding.PathKeys or Encoding.KeyCommunities.
	PathKeys []byte
}

// splitAttribute returns the value of the first attribute of data, and the
// later attributes. It returns false if data is empty or truncated. The flags
// and type code are data[0] and data[1].
func splitAttribute(data []byte) (value, rest []byte, ok bool) {
	if len(data) < 3 {
		return nil, nil, false
	}
	start, end := 3, 3+int(data[2])
	if data[0]&flagExtendedLength != 0 {
		if len(data) < 4 {
			return nil, nil, false
		}
		start, end = 4, 4+int(data[2])<<8+int(data[3])
	}
	if end > len(data) {
		return nil, nil, false
	}
	return data[start:end], data[end:], true
}

// appendAttribute writes a wrong length for a value above 65,535 bytes. The caller rules that out, or checks the total length.
func appendAttribute(dst []byte, flags, code byte, value []byte) []byte {
	flags &= flagsOptionalTransitive | flagPartial
	if len(value) > math.MaxUint8 {
		dst = append(dst, flags|flagExtendedLength, code, byte(len(value)>>8), byte(len(value)))
	} else {
		dst = append(dst, flags, code, byte(len(value)))
	}
	return append(dst, value...)
}

// findAttribute returns the value of the first attribute of type code, or nil.
func findAttribute(data []byte, code byte) []byte {
	for {
		value, rest, ok := splitAttribute(data)
		if !ok || data[1] == code {
			return value
		}
		data = rest
	}
}

// getCommunitySize returns the element size of the community attribute code.
func getCommunitySize(code byte) int {
	switch code {
	case attributeExtendedCommunities:
		return 8
	case attributeLargeCommunities:
		return largeCommunitySize
	case attributeIPv6ExtendedCommunities:
		return 20
	default:
		return 4
	}
}
