package rtr

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// p256KeyInfoPrefix is the DER of a P-256 SubjectPublicKeyInfo up to its uncompressed point.
const p256KeyInfoPrefix = "\x30\x59\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00"

// Key is a validated router key.
type Key struct {
	model.KeyID
	// PublicKey is an uncompressed P-256 point.
	PublicKey [65]byte
	// ExpiresAt is the earliest expiry along the key's chain, in whole seconds, or zero if unknown.
	ExpiresAt time.Time
}

// RetiredKey is a key whose revocation was scheduled.
type RetiredKey struct {
	model.KeyID
	// RevokedAt is when the key left the repository, on the repository's clock, in whole milliseconds.
	RevokedAt time.Time
}

// KeyTable holds the keys of each ID in the order of their public keys.
type KeyTable = keytable.Table[Key]

// Data is the immutable content of a cache. A standard session carries only Keys, ROAs and ASPAs.
type Data struct {
	Keys []Key
	ROAs *roa.Table
	// ASPAs is nil before protocol version 2.
	ASPAs       *aspa.Table
	Attestation model.Attestation
	// ReadAt is a lower bound, on clock.Now, of the start of the quorum-confirmed repository read.
	ReadAt time.Duration
	// DegradedASNs lists networks whose keys are older than the attested position.
	DegradedASNs []uint32
	// Revocations, which may be nil, is sent to the routers that subscribe.
	Revocations *revocation.Log
	// RetiredKeys stands in for the revocation records on a session with release 0.3.0.
	RetiredKeys []RetiredKey
	// TrustUpdate is the federation's signed TLS roots and revocations, for Credentials.ApplyTrustUpdate.
	TrustUpdate []byte
}

// IsStale reports whether the data is at least two cycles old at now, a value of clock.Now.
func (d *Data) IsStale(now, cycle time.Duration) bool {
	return now-d.ReadAt >= model.Cycle(cycle).FreshnessLimit()
}

type (
	keyChange        = sortedset.Change[Key]
	retiredKeyChange = sortedset.Change[RetiredKey]
)

// CompareKeyContent orders keys as a standard session distinguishes them: without their expiry.
func CompareKeyContent(x, y Key) int {
	if order := x.Compare(y.KeyID); order != 0 {
		return order
	}
	return bytes.Compare(x.PublicKey[:], y.PublicKey[:])
}

// compareKeys orders keys by content and then by descending expiry.
func compareKeys(x, y Key) int {
	if order := CompareKeyContent(x, y); order != 0 {
		return order
	}
	return y.ExpiresAt.Compare(x.ExpiresAt)
}

func compareRetiredKeys(x, y RetiredKey) int {
	return cmp.Or(x.Compare(y.KeyID), cmp.Compare(x.RevokedAt.UnixMilli(), y.RevokedAt.UnixMilli()))
}

func comparePayloads(x, y roa.Payload) int {
	return cmp.Or(x.Prefix.Compare(y.Prefix), cmp.Compare(x.ASN, y.ASN), cmp.Compare(x.MaxLength, y.MaxLength))
}

// normalizeKeys returns a sorted copy in which several certificates of one key give one entry,
// with the latest expiry.
func normalizeKeys(keys []Key) []Key {
	keys = slices.Clone(keys)
	for index := range keys {
		keys[index].ExpiresAt = decodeExpiry(encodeExpiry(keys[index].ExpiresAt))
	}
	slices.SortFunc(keys, compareKeys)
	return slices.CompactFunc(keys, func(x, y Key) bool { return CompareKeyContent(x, y) == 0 })
}

func encodeFlag(value bool) byte {
	if value {
		return 1
	}
	return 0
}

func (e *encoder) addPrefix(change roa.Change) {
	prefix := change.Item.Prefix
	kind := typeIPv6Prefix
	address := prefix.Addr().As16()
	addressOffset := 0
	if prefix.Addr().Is4() {
		kind = typeIPv4Prefix
		addressOffset = 12
	}
	defer e.endPDU(e.beginPDU(kind, 0))
	e.addBytes(encodeFlag(!change.Withdraw), byte(prefix.Bits()), change.Item.MaxLength, 0)
	e.addBytes(address[addressOffset:]...)
	e.addUint32(change.Item.ASN)
}

func parsePrefix(message pdu) (roa.Change, error) {
	flags, length, maxLength := message[8], message[9], message[10]
	address, _ := netip.AddrFromSlice(message[12 : len(message)-4])
	if length > maxLength || int(maxLength) > address.BitLen() {
		return roa.Change{}, newError(CodeCorruptData, "prefix %s/%d has max length %d", address, length, maxLength)
	}
	payload := roa.Payload{Prefix: netip.PrefixFrom(address, int(length)), MaxLength: maxLength, ASN: message.getUint32(len(message) - 4)}
	return roa.Change{Item: payload, Withdraw: flags&1 == 0}, nil
}

func (e *encoder) addRouterKey(change keyChange) {
	defer e.endPDU(e.beginPDU(typeRouterKey, uint16(encodeFlag(!change.Withdraw))<<8))
	e.addBytes(change.Item.SKI[:]...)
	e.addUint32(change.Item.ASN)
	e.addBytes([]byte(p256KeyInfoPrefix)...)
	e.addBytes(change.Item.PublicKey[:]...)
}

// parseRouterKey reports false for a key that is not an uncompressed P-256 point.
func parseRouterKey(message pdu) (keyChange, bool) {
	point, found := bytes.CutPrefix(message[32:], []byte(p256KeyInfoPrefix))
	if !found || len(point) != 65 || point[0] != 4 {
		return keyChange{}, false
	}
	key := Key{KeyID: model.KeyID{ASN: message.getUint32(28), SKI: model.SKI(message[8:])}, PublicKey: [65]byte(point)}
	return keyChange{Item: key, Withdraw: message[2]&1 == 0}, true
}
