// Package model owns the types and timing rules that every role shares. It contains no I/O.
package model

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// SKI is the subject key identifier of a router key. Its text form is 40 hexadecimal digits.
type SKI [20]byte

// String returns the SKI in lower-case hexadecimal.
func (s SKI) String() string { return hex.EncodeToString(s[:]) }

// IsZero reports whether the SKI is unset.
func (s SKI) IsZero() bool { return s == SKI{} }

// MarshalText implements encoding.TextMarshaler.
func (s SKI) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *SKI) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(s) {
		return fmt.Errorf("SKI %.64q is not %d hexadecimal digits", text, 2*len(s))
	}
	*s = SKI(decoded)
	return nil
}

// KeyID identifies a router key in a view.
type KeyID struct {
	ASN uint32 `json:"asn"`
	SKI SKI    `json:"ski"`
}

// Position orders repository states. Serial is the RRDP serial; Epoch changes with the RRDP session.
type Position struct {
	Epoch  uint64 `json:"epoch"`
	Serial uint64 `json:"serial"`
}

// Compare returns -1, 0 or 1 as p is before, equal to or after other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Serial, other.Serial))
}

// AppendSignedBytes appends the message that an Attestation of p signs.
func (p Position) AppendSignedBytes(dst []byte) []byte {
	dst = append(dst, "pathseal position v1"...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, p.Epoch), p.Serial)
}

// Attestation proves that the repository has reached Position.
// A replica signs it with its TLS identity; Chain is that identity's certificate chain.
type Attestation struct {
	Position  Position `json:"position"`
	Signature []byte   `json:"signature"`
	Chain     [][]byte `json:"chain"`
}
