// Package jointoken owns the text form of the token that `pathseal join` takes. It contains no I/O.
package jointoken

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	prefix = "pathseal1_"
	// MaxAddressCount bounds Token.Addresses.
	MaxAddressCount = 8
	maxAddressBytes = 261
	// MaxTextBytes exceeds the length of every valid token.
	MaxTextBytes = 4096
	// separator precedes the name and each address. Neither can contain it.
	separator = "\n"
)

// Secret proves the possession of a token. A CA stores only its digest.
type Secret [16]byte

// ComputeDigest returns the hexadecimal SHA-256 of s.
func (s Secret) ComputeDigest() string {
	digest := sha256.Sum256(s[:])
	return hex.EncodeToString(digest[:])
}

// FormatID returns the public name of the token whose secret has digest.
func FormatID(digest string) string { return digest[:min(len(digest), 12)] }

// Token lets one host obtain the credentials of Holder.
type Token struct {
	Holder identity.Identity
	Secret Secret
	// Pin authenticates the CAs at Addresses.
	Pin       identity.Pin
	Addresses []string
	// ExpiresAt is in whole seconds. It only explains a refusal: the CA decides by its log.
	ExpiresAt time.Time
}

// header is the fixed part of the encoding, in network byte order.
type header struct {
	ASN       uint32
	ExpiresAt uint32
	Secret    Secret
	Pin       identity.Pin
}

// Validate checks the holder and the addresses.
func (t Token) Validate() error {
	if err := t.Holder.Validate(); err != nil {
		return err
	}
	switch role := t.Holder.Role; {
	case t.Holder.IsFederation():
		return errors.New("only a member's nodes and operators can join")
	case role == identity.RoleCA:
		return fmt.Errorf("role %s cannot join: expected router, cache, operator or viewer", role)
	case len(t.Addresses) == 0 || len(t.Addresses) > MaxAddressCount:
		return fmt.Errorf("%d CA addresses: expected 1 to %d", len(t.Addresses), MaxAddressCount)
	}
	for _, address := range t.Addresses {
		isInvalid := func(character rune) bool {
			return character <= ' ' || character > '~' || strings.ContainsRune(`/?#@,\`, character)
		}
		if len(address) > maxAddressBytes || strings.ContainsFunc(address, isInvalid) || strings.HasPrefix(address, ":") {
			return fmt.Errorf("CA address %.300q is invalid: expected host:port", address)
		}
		if err := daemon.ValidateAddress("CA address", address); err != nil {
			return err
		}
	}
	return nil
}

// Encode returns the prefix and, in URL-safe base64, the header, the role, the name, the addresses and a CRC-32. t must be valid.
func (t Token) Encode() string {
	content, _ := binary.Append(nil, binary.BigEndian, header{t.Holder.ASN, uint32(t.ExpiresAt.Unix()), t.Secret, t.Pin}) // Its size is fixed.
	content = append(content, strings.Join(append([]string{string(t.Holder.Role), t.Holder.Name}, t.Addresses...), separator)...)
	return prefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
}

// Parse decodes the result of Encode. It ignores white space, which mail adds to long lines. No error quotes text.
func Parse(text string) (Token, error) {
	encoded, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(text), ""), prefix)
	if !hasPrefix {
		return Token{}, fmt.Errorf("this is not a join token: expected text that starts with %s, from 'pathseal token create'", prefix)
	}
	var fixed header
	content, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	end := len(content) - crc32.Size
	if err != nil || len(encoded) > MaxTextBytes || end < binary.Size(fixed) ||
		crc32.ChecksumIEEE(content[:end]) != binary.BigEndian.Uint32(content[end:]) {
		return Token{}, errors.New("the token is incomplete or mistyped: its checksum does not match; copy it again")
	}
	reader := bytes.NewBuffer(content[:end])
	_ = binary.Read(reader, binary.BigEndian, &fixed) // The length has been checked.
	role, rest, _ := strings.Cut(reader.String(), separator)
	fields := strings.Split(rest, separator)
	token := Token{
		Holder: identity.Identity{ASN: fixed.ASN, Role: identity.Role(role), Name: fields[0]}, Secret: fixed.Secret, Pin: fixed.Pin,
		Addresses: fields[1:], ExpiresAt: time.Unix(int64(fixed.ExpiresAt), 0).UTC(),
	}
	if err := token.Validate(); err != nil {
		return Token{}, fmt.Errorf("the token is invalid: %w", err)
	}
	return token, nil
}
