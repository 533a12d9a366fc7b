package mrt

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/crypto/cryptobyte"
)

const (
	typeTableDump = 12
	typeBGP4MP    = 16
	typeBGP4MPET  = 17

	subtypeBGP4MPEntry = 2

	// Subtypes of TABLE_DUMP_V2. RFC 8050 adds addPathOffset to each RIB subtype.
	subtypeGeneric      = 6
	subtypeGeoPeerTable = 7
	addPathOffset       = 6

	afiIPv4     = 1
	afiIPv6     = 2
	safiUnicast = 1
)

type recordKind struct{ recordType, subtype uint16 }

// entry is one route of a table in any format. It aliases the record.
type entry struct {
	// prefix is invalid unless the route is to an IPv4 or IPv6 unicast prefix.
	prefix     netip.Prefix
	attributes []byte
	// nextHop is set by a format that keeps it outside the attributes.
	nextHop        []byte
	hasTwoByteASNs bool
}

func (k recordKind) checkTableRecord() error {
	switch {
	case k.recordType == typeTableDump || k.recordType == typeTableDumpV2 || k == recordKind{typeBGP4MP, subtypeBGP4MPEntry}:
		return nil
	case k.recordType == typeBGP4MP || k.recordType == typeBGP4MPET:
		return errors.New("the file is a log of BGP messages (BGP4MP), not a table dump")
	}
	return fmt.Errorf("type %d is not an MRT table dump; the name of a compressed dump must end in .gz or .bz2", k.recordType)
}

// parseRecord calls visit for each entry of a record, and reports whether its framing is intact. A
// record of another address family counts as one entry.
func parseRecord(kind recordKind, input cryptobyte.String, visit func(entry)) bool {
	if kind.recordType == typeTableDumpV2 {
		return parseTableDumpV2(kind.subtype, input, visit)
	}
	parse := parseTableDump
	if kind.recordType == typeBGP4MP {
		parse = parseBGP4MPEntry
	}
	route, ok := parse(kind.subtype, input)
	if ok {
		route.hasTwoByteASNs = true
		visit(route)
	}
	return ok
}

// parseTableDump decodes RFC 6396 section 4.2.
func parseTableDump(afi uint16, input cryptobyte.String) (route entry, ok bool) {
	if !isSupportedFamily(afi, safiUnicast) {
		return route, true
	}
	const viewAndSequenceSize, statusTimeAndPeerASSize = 4, 7
	var address []byte
	var bits uint8
	size := getAddressSize(afi)
	ok = input.Skip(viewAndSequenceSize) && input.ReadBytes(&address, size) && input.ReadUint8(&bits) &&
		input.Skip(statusTimeAndPeerASSize+size) && readAttributes(&input, &route)
	route.prefix = buildPrefix(afi, address, bits)
	return route, ok
}

// parseBGP4MPEntry decodes RFC 6396 appendix B.2.6.1.
func parseBGP4MPEntry(_ uint16, input cryptobyte.String) (route entry, ok bool) {
	const asnsAndInterfaceSize, viewStatusAndTimeSize = 6, 8
	var peerAFI, afi uint16
	var safi uint8
	ok = input.Skip(asnsAndInterfaceSize) && input.ReadUint16(&peerAFI) && input.Skip(2*getAddressSize(peerAFI)+viewStatusAndTimeSize) &&
		input.ReadUint16(&afi) && input.ReadUint8(&safi)
	if ok && isSupportedFamily(afi, safi) {
		ok = input.ReadUint8LengthPrefixed((*cryptobyte.String)(&route.nextHop)) && readPrefix(&input, afi, &route) &&
			readAttributes(&input, &route)
	}
	return route, ok
}

// parseTableDumpV2 decodes RFC 6396 section 4.3 and RFC 8050 section 4.
func parseTableDumpV2(subtype uint16, input cryptobyte.String, visit func(entry)) bool {
	const sequenceSize, pathIDSize, peerAndTimeSize = 4, 4, 6
	if subtype == subtypePeerIndex || subtype == subtypeGeoPeerTable {
		return true
	}
	addPathSize := 0
	if subtype > subtypeGeoPeerTable {
		subtype -= addPathOffset
		addPathSize = pathIDSize
	}
	afi := uint16(0)
	safi := uint8(safiUnicast)
	ok := input.Skip(sequenceSize)
	switch subtype {
	case subtypeIPv4Unicast:
		afi = afiIPv4
	case subtypeIPv6Unicast:
		afi = afiIPv6
	case subtypeGeneric:
		// Here the path identifier precedes the prefix, and the entries have none.
		ok = ok && input.ReadUint16(&afi) && input.ReadUint8(&safi) && input.Skip(addPathSize)
		addPathSize = 0
	}
	var route entry
	if ok && !isSupportedFamily(afi, safi) {
		visit(route)
		return true
	}
	var entryCount uint16
	if !ok || !readPrefix(&input, afi, &route) || !input.ReadUint16(&entryCount) {
		return false
	}
	for range entryCount {
		if !input.Skip(peerAndTimeSize+addPathSize) || !readAttributes(&input, &route) {
			return false
		}
		visit(route)
	}
	return true
}

func isSupportedFamily(afi uint16, safi uint8) bool {
	return (afi == afiIPv4 || afi == afiIPv6) && safi == safiUnicast
}

func getAddressSize(afi uint16) int {
	if afi == afiIPv6 {
		return 16
	}
	return 4
}

func readAttributes(input *cryptobyte.String, route *entry) bool {
	return input.ReadUint16LengthPrefixed((*cryptobyte.String)(&route.attributes))
}

func readPrefix(input *cryptobyte.String, afi uint16, route *entry) bool {
	var bits uint8
	var octets []byte
	ok := input.ReadUint8(&bits) && input.ReadBytes(&octets, (int(bits)+7)/8)
	route.prefix = buildPrefix(afi, octets, bits)
	return ok
}

// buildPrefix returns an invalid prefix if bits exceeds the address length.
func buildPrefix(afi uint16, leadingOctets []byte, bits uint8) netip.Prefix {
	var octets [16]byte
	copy(octets[:], leadingOctets)
	address, _ := netip.AddrFromSlice(octets[:getAddressSize(afi)])
	return netip.PrefixFrom(address, int(bits)).Masked()
}
