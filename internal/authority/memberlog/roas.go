package memberlog

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/rpki"
)

// ipv6LengthOffset is added to the length of an IPv6 prefix, so that one byte also gives the family.
const ipv6LengthOffset = 64

// Payload authorizes one origin for one prefix. Its MaxLength is never 0, unless the prefix's length is.
type Payload struct {
	rpki.ROAPrefix
	ASN uint32
}

// String returns the payload as a line of roa_file.
func (p Payload) String() string { return fmt.Sprint(p.Prefix, " ", p.MaxLength, " ", p.ASN) }

func comparePayloads(x, y Payload) int {
	return cmp.Or(cmp.Compare(x.ASN, y.ASN), x.Prefix.Compare(y.Prefix), cmp.Compare(x.MaxLength, y.MaxLength))
}

// ROAs is a sorted set of payloads. It is immutable.
type ROAs []Payload

// SortPayloads sorts payloads in place and removes duplicates.
func SortPayloads(payloads []Payload) ROAs {
	slices.SortFunc(payloads, comparePayloads)
	return slices.Compact(payloads)
}

// IsIdentical reports in constant time whether other is the same slice. A commit that changes no ROA keeps the slice.
func (r ROAs) IsIdentical(other ROAs) bool {
	return len(r) == len(other) && (len(r) == 0 || &r[0] == &other[0])
}

// AddPayloads returns the union of r and other.
func (r ROAs) AddPayloads(other ROAs) ROAs {
	added := other.RemovePayloads(r)
	if len(added) == 0 {
		return r
	} else if len(added)+len(r) == len(other) {
		return other
	}
	union := make(ROAs, 0, len(r)+len(added))
	for _, payload := range added {
		index, _ := slices.BinarySearchFunc(r, payload, comparePayloads)
		union = append(append(union, r[:index]...), payload)
		r = r[index:]
	}
	return append(union, r...)
}

// RemovePayloads returns the payloads of r that other lacks.
func (r ROAs) RemovePayloads(other ROAs) ROAs {
	if len(other) == 0 {
		return r
	} else if r.IsIdentical(other) {
		return nil
	}
	var kept ROAs
	for _, payload := range r {
		for len(other) > 0 && other[0] != payload && comparePayloads(other[0], payload) < 0 {
			other = other[1:]
		}
		if len(other) == 0 || other[0] != payload {
			kept = append(kept, payload)
		}
	}
	if len(kept) == len(r) {
		return r
	}
	return kept
}

// MarshalText returns, in base64, for each payload: the increase of the ASN as a varint, the prefix's length, the
// maximum length, and the significant bytes of the address.
func (r ROAs) MarshalText() ([]byte, error) {
	var content []byte
	var previousASN uint32
	for _, payload := range r {
		length := payload.Prefix.Bits()
		address := payload.Prefix.Addr().AsSlice()[:(length+7)/8]
		if payload.Prefix.Addr().Is6() {
			length += ipv6LengthOffset
		}
		content = binary.AppendUvarint(content, uint64(payload.ASN-previousASN))
		content = append(append(content, byte(length), payload.MaxLength), address...)
		previousASN = payload.ASN
	}
	return base64.StdEncoding.AppendEncode(nil, content), nil
}

// UnmarshalText accepts only valid payloads in ascending order.
func (r *ROAs) UnmarshalText(text []byte) error {
	content, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("ROA payloads: %w", err)
	}
	var payloads ROAs
	var previous Payload
	for len(content) > 0 {
		payload, size := decodePayload(content, previous.ASN)
		if size == 0 || len(payloads) > 0 && comparePayloads(previous, payload) >= 0 {
			return fmt.Errorf("ROA payload %d is malformed or out of order", len(payloads)+1)
		}
		payloads, previous, content = append(payloads, payload), payload, content[size:]
	}
	*r = payloads
	return nil
}

// decodePayload returns the first payload of content and its size, which is 0 if it is malformed.
func decodePayload(content []byte, previousASN uint32) (payload Payload, size int) {
	increase, size := binary.Uvarint(content)
	if size <= 0 || increase > uint64(math.MaxUint32-previousASN) || len(content) < size+2 {
		return Payload{}, 0
	}
	length, maxLength, addressBytes := int(content[size]), content[size+1], make([]byte, 4, 16)
	if length >= ipv6LengthOffset {
		length, addressBytes = length-ipv6LengthOffset, addressBytes[:16]
	}
	significantCount := (length + 7) / 8
	if int(maxLength) < length || int(maxLength) > 8*len(addressBytes) || len(content) < size+2+significantCount {
		return Payload{}, 0
	}
	copy(addressBytes, content[size+2:][:significantCount])
	address, _ := netip.AddrFromSlice(addressBytes)
	prefix := netip.PrefixFrom(address, length)
	if prefix != prefix.Masked() {
		return Payload{}, 0
	}
	return Payload{rpki.ROAPrefix{Prefix: prefix, MaxLength: maxLength}, previousASN + uint32(increase)}, size + 2 + significantCount
}
