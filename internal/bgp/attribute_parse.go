package bgp

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
)

// attributeError is a cause of treat-as-withdraw. Converting a constant to it
// does not allocate, so a flood of malformed UPDATEs creates no garbage.
type attributeError string

func (e attributeError) Error() string { return string(e) }

// requiredFlags holds the Optional and Transitive bits of each known attribute.
var requiredFlags = [256]byte{
	attributeOrigin:                  flagTransitive,
	attributeASPath:                  flagTransitive,
	attributeNextHop:                 flagTransitive,
	attributeMED:                     flagOptional,
	attributeLocalPref:               flagTransitive,
	attributeAtomicAggregate:         flagTransitive,
	attributeAggregator:              flagsOptionalTransitive,
	attributeCommunities:             flagsOptionalTransitive,
	attributeOriginatorID:            flagOptional,
	attributeClusterList:             flagOptional,
	attributeMPReach:                 flagOptional,
	attributeMPUnreach:               flagOptional,
	attributeExtendedCommunities:     flagsOptionalTransitive,
	attributeAS4Path:                 flagsOptionalTransitive,
	attributeAS4Aggregator:           flagsOptionalTransitive,
	attributeIPv6ExtendedCommunities: flagsOptionalTransitive,
	attributeLargeCommunities:        flagsOptionalTransitive,
	attributeBGPsecPath:              flagOptional,
	attributeOnlyToCustomer:          flagsOptionalTransitive,
}

// isSkipped reports whether the attribute code cannot cause treat-as-withdraw,
// because it is ignored in this message or left to mergeAS4Attributes.
func (p *updateParser) isSkipped(code byte) bool {
	return code == attributeNextHop && !p.hasNLRIField ||
		(code == attributeLocalPref || code == attributeOriginatorID || code == attributeClusterList) && !p.encoding.Internal ||
		code == attributeAS4Path || code == attributeAS4Aggregator
}

// parseAttribute stores one known attribute. An error means treat-as-withdraw.
func (p *updateParser) parseAttribute(update *Update, flags, code byte, value []byte) error {
	attributes := &update.Attributes
	switch code {
	case attributeOrigin:
		if len(value) != 1 || value[0] > OriginIncomplete {
			return attributeError("ORIGIN has an invalid length or value")
		}
		attributes.Origin = value[0]
	case attributeASPath:
		ok := true
		if !p.encoding.FourByteASN {
			update.pathBuffer, ok = appendWidenedPath(update.pathBuffer[:0], value)
			value = update.pathBuffer
		}
		if !ok || !isValidASPath(value) {
			return attributeError("AS_PATH has a malformed segment, a confederation segment or AS 0")
		}
		attributes.ASPath = value
	case attributeNextHop:
		if len(value) != 4 {
			return attributeError("NEXT_HOP length is not 4")
		}
		update.NextHop[IPv4] = netip.AddrFrom4([4]byte(value))
	case attributeMED:
		if len(value) != 4 {
			return attributeError("MULTI_EXIT_DISC length is not 4")
		}
		attributes.HasMED, attributes.MED = true, binary.BigEndian.Uint32(value)
	case attributeLocalPref:
		if len(value) != 4 {
			return attributeError("LOCAL_PREF length is not 4")
		}
		attributes.HasLocalPref, attributes.LocalPref = true, binary.BigEndian.Uint32(value)
	case attributeOriginatorID:
		if len(value) != 4 {
			return attributeError("ORIGINATOR_ID length is not 4")
		}
		attributes.OriginatorID = binary.BigEndian.Uint32(value)
	case attributeClusterList:
		if len(value) == 0 || len(value)%4 != 0 {
			return attributeError("CLUSTER_LIST length is not a positive multiple of 4")
		}
		attributes.ClusterList = value
	case attributeOnlyToCustomer:
		if len(value) != 4 {
			return attributeError("OTC length is not 4")
		}
		// OTC with AS 0 still restricts the route, so it becomes another reserved ASN (RFC 7300).
		attributes.OnlyToCustomer = cmp.Or(binary.BigEndian.Uint32(value), math.MaxUint32)
		attributes.IsOnlyToCustomerPartial = flags&flagPartial != 0
	case attributeBGPsecPath:
		if len(value) == 0 {
			return attributeError("BGPsec_PATH is empty")
		}
		attributes.BGPsecPath = value
	case attributeAtomicAggregate:
		if len(value) == 0 {
			update.addTransitive(flagTransitive, code, nil)
		}
	case attributeAggregator:
		if p.encoding.FourByteASN && len(value) == 8 || !p.encoding.FourByteASN && len(value) == 6 {
			var widened [8]byte
			copy(widened[len(widened)-len(value):], value)
			if binary.BigEndian.Uint32(widened[:]) != 0 { // RFC 7607
				update.addTransitive(flags, code, widened[:])
			}
		}
	case attributeCommunities, attributeExtendedCommunities, attributeIPv6ExtendedCommunities, attributeLargeCommunities:
		if len(value) == 0 || len(value)%getCommunitySize(code) != 0 {
			return attributeError("community attribute length is not a positive multiple of the community size")
		}
		update.addTransitive(flags, code, value)
	}
	return nil
}

func (u *Update) addTransitive(flags, code byte, value []byte) {
	u.transitiveBuffer = appendAttribute(u.transitiveBuffer, flags, code, value)
}

// mergeAS4Attributes restores the 4-byte ASNs that crossed a 2-byte speaker.
// Malformed AS4 attributes are discarded (RFC 6793 sections 4.2.3 and 6).
func (u *Update) mergeAS4Attributes(attributes []byte) {
	aggregator := findAttribute(u.transitiveBuffer, attributeAggregator)
	as4Aggregator := findAttribute(attributes, attributeAS4Aggregator)
	if aggregator != nil && len(as4Aggregator) == len(aggregator) && binary.BigEndian.Uint32(as4Aggregator) != 0 {
		if binary.BigEndian.Uint32(aggregator) != asTrans {
			return
		}
		copy(aggregator, as4Aggregator)
	}
	var isValid bool
	u.as4PathBuffer, isValid = appendAS4Path(u.as4PathBuffer[:0], findAttribute(attributes, attributeAS4Path))
	if isValid && len(u.Attributes.ASPath) > 0 {
		u.pathBuffer = mergeAS4Path(u.pathBuffer, u.as4PathBuffer)
		u.Attributes.ASPath = u.pathBuffer
	}
}
