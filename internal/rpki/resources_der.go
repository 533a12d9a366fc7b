package rpki

import (
	"crypto/x509/pkix"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

var (
	errIPResources = fmt.Errorf("IP resources extension is malformed, not canonical or has more than %d ranges", MaxResourceCount)
	errASResources = fmt.Errorf("AS resources extension is malformed, not canonical or has more than %d ranges", MaxResourceCount)
)

// encodeSequence returns a DER SEQUENCE. addContents must add only values that
// have an encoding; callers check caller-supplied times first.
func encodeSequence(addContents cryptobyte.BuilderContinuation) []byte {
	var builder cryptobyte.Builder
	builder.AddASN1(asn1.SEQUENCE, addContents)
	return builder.BytesOrPanic()
}

// encodeExtensions returns the RFC 3779 certificate extensions for r.
func (r Resources) encodeExtensions() []pkix.Extension {
	var extensions []pkix.Extension
	if r.hasAddresses() {
		extensions = append(extensions, pkix.Extension{Id: oidIPResources, Critical: true,
			Value: encodeSequence(func(b *cryptobyte.Builder) {
				for kind := kindIPv4; kind <= kindIPv6; kind++ {
					if r.sets[kind].isPresent() {
						addFamily(b, kind, func(b *cryptobyte.Builder) { addRangeSet(b, r.sets[kind], addAddressRange) })
					}
				}
			})})
	}
	if r.sets[kindASN].isPresent() {
		extensions = append(extensions, pkix.Extension{Id: oidASResources, Critical: true,
			Value: encodeSequence(func(b *cryptobyte.Builder) {
				b.AddASN1(tagConstructed0, func(b *cryptobyte.Builder) { addRangeSet(b, r.sets[kindASN], addASRange) })
			})})
	}
	return extensions
}

func addFamily(b *cryptobyte.Builder, kind resourceKind, addContents cryptobyte.BuilderContinuation) {
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1OctetString([]byte{0, byte(kind)})
		addContents(b)
	})
}

func addRangeSet(b *cryptobyte.Builder, set rangeSet, addRange func(*cryptobyte.Builder, valueRange)) {
	if set.inherited {
		b.AddASN1NULL()
		return
	}
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		for _, values := range set.ranges {
			addRange(b, values)
		}
	})
}

func addASRange(b *cryptobyte.Builder, values valueRange) {
	first, last := values.getASBounds()
	if first == last {
		b.AddASN1Uint64(uint64(first))
		return
	}
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1Uint64(uint64(first))
		b.AddASN1Uint64(uint64(last))
	})
}

// addAddressRange encodes a prefix where possible, and otherwise both bounds
// without their trailing zeros and ones (RFC 3779 section 2.1.2).
func addAddressRange(b *cryptobyte.Builder, values valueRange) {
	firstLength := values.first.countSignificantBits()
	lastLength := values.last.invertBits().countSignificantBits()
	if length := max(firstLength, lastLength); makePrefixRange(values.first, length) == values {
		addAddressBits(b, values.first, length)
		return
	}
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		addAddressBits(b, values.first, firstLength)
		addAddressBits(b, values.last, lastLength)
	})
}

func addAddressBits(b *cryptobyte.Builder, value uint128, length int) {
	octets := encodeOctets(value.clearSuffix(length))
	octetCount := (length + 7) / 8
	b.AddBytes([]byte{byte(asn1.BIT_STRING), byte(octetCount + 1), byte(octetCount*8 - length)})
	b.AddBytes(octets[:octetCount])
}

func readAddressBits(input *cryptobyte.String, kind resourceKind) (addresses valueRange, length int, ok bool) {
	var value bitString
	if !input.ReadASN1BitString(&value) || value.BitLength > kind.getBitLength() {
		return valueRange{}, 0, false
	}
	var octets [16]byte
	copy(octets[:], value.Bytes)
	return makePrefixRange(decodeOctets(octets), value.BitLength), value.BitLength, true
}

// readFamily reads a SEQUENCE that starts with an address family and returns the rest of it.
func readFamily(input *cryptobyte.String) (kind resourceKind, contents cryptobyte.String, ok bool) {
	var family cryptobyte.String
	if !input.ReadASN1(&contents, asn1.SEQUENCE) || !contents.ReadASN1(&family, asn1.OCTET_STRING) || len(family) != 2 || family[0] != 0 {
		return 0, nil, false
	}
	kind = resourceKind(family[1])
	return kind, contents, kind == kindIPv4 || kind == kindIPv6
}

// readSingleValue reads one ASN or one prefix.
func readSingleValue(input *cryptobyte.String, kind resourceKind) (valueRange, bool) {
	if kind == kindASN {
		var asn uint32
		ok := input.ReadASN1Integer(&asn)
		return makeASRange(asn, asn), ok
	}
	addresses, _, ok := readAddressBits(input, kind)
	return addresses, ok
}

func readRange(input *cryptobyte.String, kind resourceKind) (valueRange, bool) {
	if !input.PeekASN1Tag(asn1.SEQUENCE) {
		return readSingleValue(input, kind)
	}
	var bounds cryptobyte.String
	ok := input.ReadASN1(&bounds, asn1.SEQUENCE)
	lower, hasLower := readSingleValue(&bounds, kind)
	upper, hasUpper := readSingleValue(&bounds, kind)
	return valueRange{lower.first, upper.last}, ok && hasLower && hasUpper && bounds.Empty()
}

func parseRangeSet(der cryptobyte.String, kind resourceKind) (set rangeSet, ok bool) {
	if null, ok := readOnlyElement(der, asn1.NULL); ok {
		return rangeSet{inherited: true}, null.Empty()
	}
	elements, ok := readOnlyElement(der, asn1.SEQUENCE)
	for ok && !elements.Empty() {
		var values valueRange
		values, ok = readRange(&elements, kind)
		ok = ok && set.appendRange(values)
	}
	return set, ok
}

func (r *Resources) parseIPExtension(der []byte) error {
	families, ok := readOnlyElement(der, asn1.SEQUENCE)
	if !ok {
		return errIPResources
	}
	for previous := kindASN; !families.Empty(); {
		kind, contents, ok := readFamily(&families)
		if !ok || kind <= previous {
			return errIPResources
		}
		r.sets[kind], ok = parseRangeSet(contents, kind)
		if !ok {
			return errIPResources
		}
		previous = kind
	}
	if len(r.sets[kindIPv4].ranges)+len(r.sets[kindIPv6].ranges) > MaxResourceCount {
		return errIPResources
	}
	return nil
}

func (r *Resources) parseASExtension(der []byte) error {
	identifiers, hasSequence := readOnlyElement(der, asn1.SEQUENCE)
	choice, hasASNs := readOnlyElement(identifiers, tagConstructed0)
	set, ok := parseRangeSet(choice, kindASN)
	if !hasSequence || !hasASNs || !ok {
		return errASResources
	}
	r.sets[kindASN] = set
	return nil
}
