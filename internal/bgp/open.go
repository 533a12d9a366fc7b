package bgp

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/netip"
	"time"
)

const (
	protocolVersion = 4
	openFixedLength = 10
	minHoldTime     = 3 * time.Second
	maxHoldTime     = math.MaxUint16 * time.Second

	parameterCapabilities   = 2
	parameterExtendedLength = 255

	capabilityMultiprotocol   = 1
	capabilityRouteRefresh    = 2
	capabilityExtendedMessage = 6
	capabilityBGPsec          = 7
	capabilityRole            = 9
	capabilityGracefulRestart = 64
	capabilityFourByteASN     = 65
	// capabilityPathseal is in the experimental range of RFC 8810, so an identifier distinguishes
	// it from other uses. One instance is markerIdentifier; another is featuresIdentifier and 32 bits;
	// a third is reporterIdentifier and 64 bits.
	capabilityPathseal = 239
	markerIdentifier   = "PSMK\x01"
	featuresIdentifier = "PSFT"
	reporterIdentifier = "PSID"

	bgpsecSendBit          = 0x08
	restartingBit          = 0x8000
	restartTimeMask        = 0x0fff
	forwardingPreservedBit = 0x80
)

// Capabilities is what one side offers in its OPEN. This implementation also
// always offers route refresh and 4-byte ASNs.
type Capabilities struct {
	Families, BGPsecSend, BGPsecReceive [FamilyCount]bool

	GracefulRestart, Restarting bool
	// RestartTime is rounded up to seconds and limited to 4095 s on the wire.
	RestartTime                          time.Duration
	RestartFamilies, ForwardingPreserved [FamilyCount]bool

	// Markers offers the extension behind Session.WriteMarked.
	Markers bool
	// Features offers further extensions between Pathseal routers.
	Features Features
	// ReporterID identifies the sender in its peers' reports for the rollover gates, or is 0.
	ReporterID uint64
	// ExtendedMessage offers messages of up to MaxExtendedMessageLength (RFC 8654).
	ExtendedMessage bool
	// Role is the sender's role. The local value comes from PeerConfig, not from the Handler.
	Role Role
}

// openMessage is a decoded OPEN.
type openMessage struct {
	asn          uint32
	holdTime     time.Duration
	routerID     netip.Addr
	fourByteASN  bool
	capabilities Capabilities
	// hasRouteRefresh is set by the parser. An encoded OPEN always has that capability.
	hasRouteRefresh bool
}

func roundUpToSeconds(duration time.Duration) uint16 {
	return uint16(min((duration+time.Second-1)/time.Second, math.MaxUint16))
}

func (o *openMessage) appendMessage(dst []byte) []byte {
	capabilities := o.capabilities.appendEncoding(nil)
	if o.fourByteASN {
		capabilities = binary.BigEndian.AppendUint32(append(capabilities, capabilityFourByteASN, 4), o.asn)
	}
	body := binary.BigEndian.AppendUint16([]byte{protocolVersion}, narrowASN(o.asn))
	body = binary.BigEndian.AppendUint16(body, roundUpToSeconds(o.holdTime))
	body = append(body, o.routerID.AsSlice()...)
	body = append(body, byte(2+len(capabilities)), parameterCapabilities, byte(len(capabilities)))
	return AppendMessage(dst, TypeOpen, append(body, capabilities...))
}

func (c *Capabilities) appendEncoding(dst []byte) []byte {
	dst = append(dst, capabilityRouteRefresh, 0)
	var restartFamilies []byte
	for family := range Family(FamilyCount) {
		if c.Families[family] {
			dst = append(dst, capabilityMultiprotocol, 4, 0, family.AFI(), 0, safiUnicast)
		}
		if c.BGPsecSend[family] {
			dst = append(dst, capabilityBGPsec, 3, bgpsecSendBit, 0, family.AFI())
		}
		if c.BGPsecReceive[family] {
			dst = append(dst, capabilityBGPsec, 3, 0, 0, family.AFI())
		}
		if c.RestartFamilies[family] {
			var flags byte
			if c.ForwardingPreserved[family] {
				flags = forwardingPreservedBit
			}
			restartFamilies = append(restartFamilies, 0, family.AFI(), safiUnicast, flags)
		}
	}
	if c.GracefulRestart {
		header := min(roundUpToSeconds(c.RestartTime), restartTimeMask)
		if c.Restarting {
			header |= restartingBit
		}
		dst = append(dst, capabilityGracefulRestart, byte(2+len(restartFamilies)))
		dst = append(binary.BigEndian.AppendUint16(dst, header), restartFamilies...)
	}
	if c.Markers {
		dst = append(append(dst, capabilityPathseal, byte(len(markerIdentifier))), markerIdentifier...)
	}
	if c.Features != 0 {
		dst = append(append(dst, capabilityPathseal, byte(len(featuresIdentifier)+4)), featuresIdentifier...)
		dst = binary.BigEndian.AppendUint32(dst, uint32(c.Features))
	}
	if c.ReporterID != 0 {
		dst = append(append(dst, capabilityPathseal, byte(len(reporterIdentifier)+8)), reporterIdentifier...)
		dst = binary.BigEndian.AppendUint64(dst, c.ReporterID)
	}
	if c.ExtendedMessage {
		dst = append(dst, capabilityExtendedMessage, 0)
	}
	if c.Role != RoleNone {
		dst = append(dst, capabilityRole, 1, byte(c.Role-1))
	}
	return dst
}

// parseOpen decodes an OPEN body. An error is a *Notification.
func parseOpen(body []byte) (openMessage, error) {
	if len(body) < openFixedLength || len(body) > maxBodyLength {
		return openMessage{}, newNotification(CodeHeader, subcodeBadLength, "OPEN body has %d bytes", len(body))
	}
	open := openMessage{
		asn:      uint32(binary.BigEndian.Uint16(body[1:])),
		holdTime: time.Duration(binary.BigEndian.Uint16(body[3:])) * time.Second,
		routerID: netip.AddrFrom4([4]byte(body[5:])),
	}
	switch {
	case body[0] != protocolVersion:
		return open, newNotification(CodeOpen, subcodeUnsupportedVersion, "BGP version is %d, expected 4", body[0]).withData(0, protocolVersion)
	case open.holdTime != 0 && open.holdTime < minHoldTime:
		return open, newNotification(CodeOpen, subcodeUnacceptableHoldTime, "hold time %v is below %v", open.holdTime, minHoldTime)
	case open.routerID.IsUnspecified():
		return open, newNotification(CodeOpen, subcodeBadIdentifier, "router ID is 0.0.0.0")
	}
	capabilities, err := joinCapabilityParameters(body[openFixedLength-1:])
	if err != nil {
		return open, err
	}
	hasMultiprotocol := false
	for len(capabilities) > 0 {
		value, rest, ok := splitShortField(capabilities[1:])
		if !ok || !open.parseCapability(capabilities[0], value) {
			return open, newNotification(CodeOpen, 0, "capability %d has an invalid length", capabilities[0])
		}
		hasMultiprotocol = hasMultiprotocol || capabilities[0] == capabilityMultiprotocol
		capabilities = rest
	}
	if !hasMultiprotocol {
		open.capabilities.Families[IPv4] = true
	}
	for family, isOffered := range open.capabilities.Families {
		// RFC 8205 section 2.2: BGPsec depends on both of these capabilities.
		if !isOffered || !hasMultiprotocol || !open.fourByteASN {
			open.capabilities.BGPsecSend[family], open.capabilities.BGPsecReceive[family] = false, false
		}
	}
	return open, nil
}

// splitShortField splits off a field that starts with a 1-byte length.
func splitShortField(data []byte) (field, rest []byte, ok bool) {
	if len(data) == 0 || int(data[0]) >= len(data) {
		return nil, nil, false
	}
	return data[1 : 1+int(data[0])], data[1+int(data[0]):], true
}

// joinCapabilityParameters concatenates the values of the optional parameters
// in data, which starts at their length, in RFC 4271 or RFC 9072 format.
func joinCapabilityParameters(data []byte) ([]byte, error) {
	split := splitShortField
	if len(data) >= 2 && data[0] != 0 && data[1] == parameterExtendedLength {
		split = splitField
		data = data[2:]
	}
	parameters, trailing, ok := split(data)
	if !ok || len(trailing) > 0 {
		return nil, newNotification(CodeOpen, 0, "optional parameters length does not match the message length")
	}
	var capabilities []byte
	for len(parameters) > 0 {
		if parameters[0] != parameterCapabilities {
			return nil, newNotification(CodeOpen, subcodeUnsupportedParameter, "unsupported optional parameter %d", parameters[0])
		}
		var value []byte
		value, parameters, ok = split(parameters[1:])
		if !ok {
			return nil, newNotification(CodeOpen, 0, "capabilities parameter is truncated")
		}
		capabilities = append(capabilities, value...)
	}
	return capabilities, nil
}

// parseCapability records one capability and reports whether its length is
// valid. Unknown capabilities, families and versions are ignored.
func (o *openMessage) parseCapability(code byte, value []byte) bool {
	capabilities := &o.capabilities
	switch code {
	case capabilityMultiprotocol:
		if len(value) != 4 {
			return false
		}
		if family, ok := parseFamily(value, value[3]); ok {
			capabilities.Families[family] = true
		}
	case capabilityRouteRefresh:
		o.hasRouteRefresh = true
	case capabilityFourByteASN:
		if len(value) != 4 {
			return false
		}
		o.fourByteASN, o.asn = true, binary.BigEndian.Uint32(value)
	case capabilityBGPsec:
		if len(value) != 3 {
			return false
		}
		if family, ok := parseFamily(value[1:], safiUnicast); ok && value[0]>>4 == 0 {
			if value[0]&bgpsecSendBit != 0 {
				capabilities.BGPsecSend[family] = true
			} else {
				capabilities.BGPsecReceive[family] = true
			}
		}
	case capabilityGracefulRestart:
		if len(value)%4 != 2 {
			return false
		}
		header := binary.BigEndian.Uint16(value)
		capabilities.GracefulRestart = true
		capabilities.Restarting = header&restartingBit != 0
		capabilities.RestartTime = time.Duration(header&restartTimeMask) * time.Second
		// Only the last instance of this capability counts (RFC 4724 section 3).
		capabilities.RestartFamilies, capabilities.ForwardingPreserved = [FamilyCount]bool{}, [FamilyCount]bool{}
		for value = value[2:]; len(value) > 0; value = value[4:] {
			if family, ok := parseFamily(value, value[2]); ok {
				capabilities.RestartFamilies[family] = true
				capabilities.ForwardingPreserved[family] = value[3]&forwardingPreservedBit != 0
			}
		}
	case capabilityExtendedMessage:
		capabilities.ExtendedMessage = true
		return len(value) == 0
	case capabilityRole:
		if len(value) != 1 {
			return false
		}
		capabilities.Role = mergeRole(capabilities.Role, value[0])
	case capabilityPathseal:
		if bits, ok := bytes.CutPrefix(value, []byte(featuresIdentifier)); ok && len(bits) >= 4 {
			capabilities.Features = Features(binary.BigEndian.Uint32(bits))
		}
		if id, ok := bytes.CutPrefix(value, []byte(reporterIdentifier)); ok && len(id) >= 8 {
			capabilities.ReporterID = binary.BigEndian.Uint64(id)
		}
		capabilities.Markers = capabilities.Markers || string(value) == markerIdentifier
	}
	return true
}
