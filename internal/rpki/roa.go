package rpki

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

var errMalformedROA = fmt.Errorf("ROA content is malformed or has more than %d prefixes", MaxResourceCount)

// ROAPrefix is one prefix that a ROA authorizes.
type ROAPrefix struct {
	Prefix netip.Prefix
	// MaxLength is the longest authorized length; zero means the prefix's own.
	MaxLength uint8
}

// ROAPayload is one (prefix, maximum length, origin) authorization in 24 pointer-free bytes.
type ROAPayload struct {
	// Address holds an IPv4 address in its first four bytes.
	Address   [16]byte
	ASN       uint32
	Length    uint8
	MaxLength uint8
	IsIPv6    bool
}

// GetPrefix returns the payload's prefix.
func (p ROAPayload) GetPrefix() netip.Prefix {
	if p.IsIPv6 {
		return netip.PrefixFrom(netip.AddrFrom16(p.Address), int(p.Length))
	}
	return netip.PrefixFrom(netip.AddrFrom4([4]byte(p.Address[:4])), int(p.Length))
}

// Compare orders payloads by family (IPv4 first), address, length, maximum length and ASN.
func (p ROAPayload) Compare(other ROAPayload) int {
	return cmp.Or(cmp.Compare(p.getKind(), other.getKind()), bytes.Compare(p.Address[:], other.Address[:]),
		cmp.Compare(p.Length, other.Length), cmp.Compare(p.MaxLength, other.MaxLength), cmp.Compare(p.ASN, other.ASN))
}

func (p ROAPayload) getKind() resourceKind {
	if p.IsIPv6 {
		return kindIPv6
	}
	return kindIPv4
}

// ROA is a parsed route origin authorization whose signature matches
// Certificate and whose prefixes Certificate holds.
type ROA struct {
	Certificate *Certificate
	ASN         uint32
	Payloads    []ROAPayload
}

// IssueROA returns the DER encoding of a ROA, to be published as name. Up to
// 50,000 prefixes of any kind fit within MaxObjectSize.
func (i *Issuer) IssueROA(name string, asn uint32, prefixes []ROAPrefix, template ObjectTemplate) ([]byte, error) {
	if !isFileName(name) || !strings.HasSuffix(name, ROAExtension) {
		return nil, fmt.Errorf("ROA file name %q does not match [A-Za-z0-9_-]+.roa", name)
	}
	if len(prefixes) == 0 || len(prefixes) > MaxResourceCount {
		return nil, fmt.Errorf("ROA %q has %d prefixes; expected 1 to %d", name, len(prefixes), MaxResourceCount)
	}
	payloads := make([]ROAPayload, len(prefixes))
	covered := make([]netip.Prefix, len(prefixes))
	for index, entry := range prefixes {
		length := uint8(entry.Prefix.Bits())
		maxLength := cmp.Or(entry.MaxLength, length)
		if !entry.Prefix.IsValid() || maxLength < length || int(maxLength) > entry.Prefix.Addr().BitLen() {
			return nil, fmt.Errorf("ROA prefix %s with maximum length %d is invalid", entry.Prefix, entry.MaxLength)
		}
		kind, addresses := convertPrefix(entry.Prefix)
		payloads[index] = ROAPayload{encodeOctets(addresses.first), asn, length, maxLength, kind == kindIPv6}
		covered[index] = entry.Prefix
	}
	slices.SortFunc(payloads, ROAPayload.Compare)
	roa := ROA{ASN: asn, Payloads: slices.Compact(payloads)}
	return i.signObject(name, template, NewResources(nil, covered), oidContentROA, roa.encodeContent())
}

// encodeContent requires sorted payloads.
func (r *ROA) encodeContent() []byte {
	ipv4Count := sort.Search(len(r.Payloads), func(index int) bool { return r.Payloads[index].IsIPv6 })
	return encodeSequence(func(b *cryptobyte.Builder) {
		b.AddASN1Uint64(uint64(r.ASN))
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			addROAFamily(b, kindIPv4, r.Payloads[:ipv4Count])
			addROAFamily(b, kindIPv6, r.Payloads[ipv4Count:])
		})
	})
}

func addROAFamily(b *cryptobyte.Builder, kind resourceKind, payloads []ROAPayload) {
	if len(payloads) == 0 {
		return
	}
	addAddresses := func(b *cryptobyte.Builder) {
		for _, payload := range payloads {
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
				addAddressBits(b, decodeOctets(payload.Address), int(payload.Length))
				if payload.MaxLength != payload.Length {
					b.AddASN1Uint64(uint64(payload.MaxLength))
				}
			})
		}
	}
	addFamily(b, kind, func(b *cryptobyte.Builder) { b.AddASN1(asn1.SEQUENCE, addAddresses) })
}

// ParseROA parses der and verifies its signature with the embedded
// certificate, whose issuer and validity period it does not check.
func ParseROA(der []byte) (*ROA, error) {
	certificate, content, err := parseSignedObject(der, oidContentROA)
	if err != nil {
		return nil, err
	}
	if certificate.Resources.hasInheritance() || certificate.Resources.sets[kindASN].isPresent() {
		return nil, errors.New("ROA certificate must have explicit IP resources and no AS resources")
	}
	roa := &ROA{Certificate: certificate}
	if err := roa.parseContent(content); err != nil {
		return nil, err
	}
	return roa, nil
}

// parseContent also checks the prefixes against r.Certificate, unless that is nil.
func (r *ROA) parseContent(content []byte) error {
	var families cryptobyte.String
	body, ok := readOnlyElement(content, asn1.SEQUENCE)
	if !ok || !body.ReadASN1Integer(&r.ASN) || !body.ReadASN1(&families, asn1.SEQUENCE) || !body.Empty() || families.Empty() {
		return errMalformedROA
	}
	var seen [kindCount]bool
	for !families.Empty() {
		kind, contents, hasFamily := readFamily(&families)
		entries, hasEntries := readOnlyElement(contents, asn1.SEQUENCE)
		if !hasFamily || !hasEntries || entries.Empty() || seen[kind] {
			return errMalformedROA
		}
		seen[kind] = true
		for !entries.Empty() {
			if err := r.readPayload(&entries, kind); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *ROA) readPayload(entries *cryptobyte.String, kind resourceKind) error {
	var entry cryptobyte.String
	if !entries.ReadASN1(&entry, asn1.SEQUENCE) || len(r.Payloads) == MaxResourceCount {
		return errMalformedROA
	}
	addresses, length, ok := readAddressBits(&entry, kind)
	maxLength := length
	if ok && !entry.Empty() {
		var explicit int // Escapes to the heap, so it is declared only where needed.
		ok = entry.ReadASN1Integer(&explicit)
		maxLength = explicit
	}
	if !ok || !entry.Empty() || maxLength < length || maxLength > kind.getBitLength() {
		return errMalformedROA
	}
	payload := ROAPayload{encodeOctets(addresses.first), r.ASN, uint8(length), uint8(maxLength), kind == kindIPv6}
	if r.Certificate != nil && !r.Certificate.Resources.sets[kind].containsRange(addresses) {
		return fmt.Errorf("ROA prefix %s is outside its certificate's resources", payload.GetPrefix())
	}
	r.Payloads = append(r.Payloads, payload)
	return nil
}
