package bgp

import (
	"encoding/binary"
	"net/netip"
)

// Encoding holds the negotiated properties that affect the UPDATE format.
type Encoding struct {
	FourByteASN bool
	// Internal is true for iBGP.
	Internal bool
	// BGPsec is true for each family in which BGPsec_PATH may be received.
	BGPsec [FamilyCount]bool
	// ExtendedMessages is true if both sides offered RFC 8654.
	ExtendedMessages bool
	// PathKeys is true if both sides offered FeaturePathKeys.
	PathKeys bool
	// KeyCommunities makes key communities path keys. Unless PathKeys is true, path keys are also sent in that form.
	KeyCommunities bool
}

// GetMaxMessageLength returns the limit on a message that is sent, header included.
func (e Encoding) GetMaxMessageLength() int {
	if e.ExtendedMessages {
		return MaxExtendedMessageLength
	}
	return MaxMessageLength
}

// Update is a decoded UPDATE message.
type Update struct {
	Attributes     Attributes
	Withdrawn      []Prefix
	Announced      [FamilyCount][]Prefix
	NextHop        [FamilyCount]netip.Addr
	EndOfRIB       bool
	EndOfRIBFamily Family
	// Malformed is the cause of an RFC 7606 treat-as-withdraw. The announced
	// prefixes have been moved to Withdrawn.
	Malformed error

	// Storage for attribute values that cannot alias the message body.
	pathBuffer, as4PathBuffer, transitiveBuffer, pathKeyBuffer, communityBuffer []byte
}

// updateParser holds the state of one ParseUpdate call.
type updateParser struct {
	encoding Encoding
	// hasNLRIField is true if IPv4 prefixes follow the attributes.
	hasNLRIField bool
	seenCodes    [4]uint64
}

func (p *updateParser) hasSeen(code byte) bool { return p.seenCodes[code/64]&(1<<(code%64)) != 0 }

// ParseUpdate decodes body into update, with the error handling of RFC 7606.
// It reuses the slices of update, and the result aliases body. An error is a
// *Notification that resets the session. Unsupported families are ignored.
func ParseUpdate(body []byte, encoding Encoding, update *Update) error {
	update.reset()
	withdrawn, rest, withdrawnOK := splitField(body)
	attributes, nlri, attributesOK := splitField(rest)
	if !withdrawnOK || !attributesOK || len(body) > maxExtendedBodyLength {
		return newNotification(CodeUpdate, subcodeMalformedAttributeList, "field lengths do not fit an UPDATE body of %d bytes", len(body))
	}
	if len(body) == 4 {
		update.EndOfRIB = true
		return nil
	}
	var nlriOK bool
	update.Withdrawn, withdrawnOK = ParseNLRI(update.Withdrawn, withdrawn, IPv4)
	update.Announced[IPv4], nlriOK = ParseNLRI(update.Announced[IPv4], nlri, IPv4)
	if !withdrawnOK || !nlriOK {
		return newNotification(CodeUpdate, subcodeInvalidNetworkField, "IPv4 prefix is truncated or longer than 32 bits")
	}

	parser := updateParser{encoding: encoding, hasNLRIField: len(nlri) > 0}
	if err := parser.parseAttributes(update, attributes); err != nil {
		return err
	}
	if ipv4Count, ipv6Count := len(update.Announced[IPv4]), len(update.Announced[IPv6]); ipv4Count+ipv6Count > 0 {
		if update.Malformed == nil {
			update.Malformed = parser.checkAttributeSet(ipv4Count, ipv6Count)
		}
	} else if update.Malformed != nil && !parser.hasSeen(attributeMPReach) {
		// RFC 7606 section 5.2: the error may have concealed the NLRI.
		return newNotification(CodeUpdate, subcodeMalformedAttributeList, "%v, and the UPDATE has no usable NLRI", update.Malformed)
	}
	if update.EndOfRIB {
		update.EndOfRIB = len(withdrawn)+len(nlri) == 0 && parser.seenCodes == [4]uint64{1 << attributeMPUnreach}
	}
	if update.Malformed != nil {
		update.withdrawAnnounced()
		return nil
	}
	if len(update.transitiveBuffer) > 0 {
		update.Attributes.Transitive = update.transitiveBuffer
	}
	if !encoding.FourByteASN {
		update.mergeAS4Attributes(attributes)
	}
	if encoding.KeyCommunities && parser.hasSeen(attributeLargeCommunities) {
		update.takeKeyCommunities()
	}
	return nil
}

// splitField splits off a field that starts with a 2-byte length.
func splitField(data []byte) (field, rest []byte, ok bool) {
	if len(data) < 2 {
		return nil, nil, false
	}
	end := 2 + int(binary.BigEndian.Uint16(data))
	if end > len(data) {
		return nil, nil, false
	}
	return data[2:end], data[end:], true
}

func (u *Update) reset() {
	u.Attributes = Attributes{}
	u.Withdrawn = u.Withdrawn[:0]
	u.Announced[IPv4] = u.Announced[IPv4][:0]
	u.Announced[IPv6] = u.Announced[IPv6][:0]
	u.NextHop = [FamilyCount]netip.Addr{}
	u.EndOfRIB = false
	u.EndOfRIBFamily = IPv4
	u.Malformed = nil
	u.transitiveBuffer = u.transitiveBuffer[:0]
}

func (u *Update) withdrawAnnounced() {
	u.Attributes = Attributes{}
	for family, announced := range u.Announced {
		u.Withdrawn = append(u.Withdrawn, announced...)
		u.Announced[family] = announced[:0]
	}
}

func (p *updateParser) parseAttributes(update *Update, data []byte) error {
	for len(data) > 0 {
		value, rest, ok := splitAttribute(data)
		if !ok {
			if len(data) >= 2 && (data[1] == attributeMPReach || data[1] == attributeMPUnreach) {
				return newNotification(CodeUpdate, subcodeMalformedAttributeList, "multiprotocol attribute %d is truncated", data[1])
			}
			update.Malformed = attributeError("last attribute exceeds the total attribute length")
			return nil
		}
		flags, code := data[0], data[1]
		category := flags & flagsOptionalTransitive
		if code == attributePathKeys && category == flagOptional && p.encoding.PathKeys {
			update.Attributes.PathKeys, data = value, rest
			continue
		}
		isDuplicate := p.hasSeen(code)
		p.seenCodes[code/64] |= 1 << (code % 64)
		switch {
		case code == attributeMPReach || code == attributeMPUnreach:
			if isDuplicate {
				return newNotification(CodeUpdate, subcodeMalformedAttributeList, "multiprotocol attribute %d occurs twice", code)
			}
			if category != flagOptional || !update.parseMultiprotocol(code, value) {
				return newNotification(CodeUpdate, subcodeOptionalAttribute, "multiprotocol attribute %d is malformed", code).
					withData(data[:len(data)-len(rest)]...)
			}
		case isDuplicate:
		case requiredFlags[code] == 0:
			if flags&flagOptional == 0 {
				return newNotification(CodeUpdate, subcodeUnrecognizedWellKnown, "unknown well-known attribute %d", code).
					withData(data[:len(data)-len(rest)]...)
			}
			if flags&flagTransitive != 0 {
				update.addTransitive(flags|flagPartial, code, value)
			}
		case p.isSkipped(code):
		case category != requiredFlags[code]:
			// RFC 7606 section 3 (f) discards these two attributes on any error.
			if code != attributeAtomicAggregate && code != attributeAggregator {
				update.Malformed = attributeError("attribute flags conflict with the attribute type")
			}
		default:
			if err := p.parseAttribute(update, flags, code, value); err != nil {
				update.Malformed = err
			}
		}
		data = rest
	}
	return nil
}

// parseMultiprotocol decodes MP_REACH_NLRI or MP_UNREACH_NLRI, and reports
// whether value is well-formed.
func (u *Update) parseMultiprotocol(code byte, value []byte) (ok bool) {
	if len(value) < 3 || code == attributeMPReach && (len(value) < 5 || len(value) < 5+int(value[3])) {
		return false
	}
	family, isSupported := parseFamily(value, value[2])
	if !isSupported {
		return true
	}
	if code == attributeMPUnreach {
		u.EndOfRIB = len(value) == 3
		u.EndOfRIBFamily = family
		u.Withdrawn, ok = ParseNLRI(u.Withdrawn, value[3:], family)
		return ok
	}
	nextHopLength := int(value[3])
	switch {
	case family == IPv4 && nextHopLength == 4:
		u.NextHop[IPv4] = netip.AddrFrom4([4]byte(value[4:]))
	case family == IPv6 && (nextHopLength == 16 || nextHopLength == 32):
		u.parseIPv6NextHop(value[4 : 4+nextHopLength])
	default:
		return false
	}
	u.Announced[family], ok = ParseNLRI(u.Announced[family], value[5+nextHopLength:], family)
	return ok
}

// parseIPv6NextHop decodes one or two addresses. A peer without a global address sends its
// link-local address alone, twice, or after the unspecified address; NextHop is then link-local too.
func (u *Update) parseIPv6NextHop(value []byte) {
	u.NextHop[IPv6] = netip.AddrFrom16([16]byte(value))
	if last := netip.AddrFrom16([16]byte(value[len(value)-16:])); isIPv6LinkLocal(last) {
		u.Attributes.LinkLocalNextHop = last
		if u.NextHop[IPv6].IsUnspecified() {
			u.NextHop[IPv6] = last
		}
	}
}

func isIPv6LinkLocal(address netip.Addr) bool {
	return address.Is6() && !address.Is4In6() && address.IsLinkLocalUnicast()
}

// checkAttributeSet checks for missing and conflicting attributes.
func (p *updateParser) checkAttributeSet(ipv4Count, ipv6Count int) error {
	isSigned := p.hasSeen(attributeBGPsecPath)
	switch {
	case !p.hasSeen(attributeOrigin):
		return attributeError("ORIGIN is missing")
	case p.hasNLRIField && !p.hasSeen(attributeNextHop):
		return attributeError("NEXT_HOP is missing")
	case isSigned == p.hasSeen(attributeASPath):
		return attributeError("UPDATE must have exactly one of AS_PATH and BGPsec_PATH")
	case !isSigned:
		return nil
	case p.hasNLRIField || ipv4Count+ipv6Count != 1:
		return attributeError("BGPsec_PATH requires exactly one prefix, in MP_REACH_NLRI")
	case ipv4Count > 0 && !p.encoding.BGPsec[IPv4], ipv6Count > 0 && !p.encoding.BGPsec[IPv6]:
		return attributeError("BGPsec_PATH was not negotiated for this address family")
	}
	return nil
}
