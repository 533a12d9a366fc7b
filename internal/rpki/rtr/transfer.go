package rtr

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// Update is a cache's complete data after one End of Data. On a standard session, ReadAt is the
// time of the query that the End of Data answered.
type Update struct {
	Keys KeyTable
	// These fields are as in Data.
	ROAs         *roa.Table
	ASPAs        *aspa.Table
	Attestation  model.Attestation
	ReadAt       time.Duration
	DegradedASNs []uint32
	RetiredKeys  []RetiredKey
	TrustUpdate  []byte
	// Extended means that the attestation is verified and that the age and the key expiries are known.
	Extended bool
	// HasRevocations means that ClientOptions.Revocations has every record of the read. RetiredKeys is then empty.
	HasRevocations bool
	// Version is the protocol version. Version 0 carries no keys.
	Version uint8
	// VersionError, unless nil, is why Version lacks router keys or ASPAs that the cache has served in a higher one.
	VersionError error
	// ExpireInterval is how long after ReadAt the data of a standard session may be used.
	ExpireInterval time.Duration
	// refreshInterval and retryInterval are the cache's other timing parameters (RFC 8210 section 6).
	refreshInterval, retryInterval time.Duration

	sessionID uint16
	serial    uint32
}

// GetSessionID returns the RTR session ID. A cache's serials, and so its data, are ordered only within one.
func (u *Update) GetSessionID() uint16 { return u.sessionID }

// transfer accumulates the PDUs between Cache Response and End of Data. It performs no I/O, and
// the previous Update is unaffected by it.
type transfer struct {
	// result starts as the base to which the changes apply, with ReadAt set to the time of the query.
	result Update
	// base is the session's previous result, if there is one.
	base        *Update
	keys        []keyChange
	roas        roa.Delta
	retiredKeys []retiredKeyChange
	aspas       aspaTransfer
	keyExpiry   time.Time
	hasStatus   bool
}

// addPDU consumes one PDU and reports whether it completed the result.
func (t *transfer) addPDU(message pdu) (complete bool, err error) {
	switch message.getType() {
	case typeIPv4Prefix, typeIPv6Prefix:
		change, err := parsePrefix(message)
		if err != nil {
			return false, err
		}
		t.roas.Add(change)
	case typeRouterKey:
		if change, ok := parseRouterKey(message); ok {
			change.Item.ExpiresAt = t.keyExpiry
			if len(t.keys) == cap(t.keys) {
				t.keys = slices.Grow(t.keys, len(t.keys)) // append would allocate five times the final size.
			}
			t.keys = append(t.keys, change)
		}
	case typeASPA:
		return false, t.aspas.addPDU(message, t.result.ASPAs)
	case typeRetiredKey:
		t.retiredKeys = append(t.retiredKeys, parseRetiredKey(message))
	case typeKeyExpiry:
		t.keyExpiry = decodeExpiry(newDecoder(message).readUint64())
	case typeAttestation:
		t.result.Attestation, err = parseAttestation(message)
		return false, err
	case typeTrustUpdate:
		t.result.TrustUpdate = bytes.Clone(message[headerLength:])
	case typeViewStatus:
		var age time.Duration
		age, t.result.DegradedASNs, err = parseViewStatus(message)
		t.result.ReadAt -= age
		t.hasStatus = !t.hasStatus
		if !t.hasStatus {
			return false, newError(CodeCorruptData, "response has two View Status PDUs")
		}
		return false, err
	case typeEndOfData:
		return true, t.applyChanges(message)
	default:
		return false, newError(CodeCorruptData, "PDU type %d is not allowed in a response", message.getType())
	}
	keyCount := max(len(t.keys)-t.result.Keys.Len(), len(t.retiredKeys)-len(t.result.RetiredKeys))
	return false, checkCounts(keyCount, t.roas.Len()-t.result.ROAs.Len())
}

func (t *transfer) applyChanges(endOfData pdu) (err error) {
	result := &t.result
	if endOfData.getField() != result.sessionID {
		return newError(CodeCorruptData, "End of Data has session ID %d, expected %d", endOfData.getField(), result.sessionID)
	}
	if result.Extended && !t.hasStatus {
		return newError(CodeCorruptData, "response has no View Status PDU")
	}
	result.serial = endOfData.getSerial()
	result.ExpireInterval = 2 * time.Hour
	result.refreshInterval = time.Hour
	result.retryInterval = 10 * time.Minute
	if endOfData.getVersion() > 0 {
		readInterval := func(offset int, minSeconds, maxSeconds uint32) time.Duration {
			return time.Duration(min(max(endOfData.getUint32(offset), minSeconds), maxSeconds)) * time.Second
		}
		result.refreshInterval, result.retryInterval = readInterval(12, 1, 86400), readInterval(16, 1, 7200)
		result.ExpireInterval = readInterval(20, 600, expireSeconds)
	}
	result.Keys, err = applyKeyChanges(result.Keys, t.keys)
	if err != nil {
		return convertApplyError(err)
	}
	result.ROAs, err = result.ROAs.Apply(t.roas)
	if err != nil {
		return convertApplyError(err)
	}
	result.RetiredKeys, err = sortedset.Apply(result.RetiredKeys, t.retiredKeys, compareRetiredKeys)
	if err != nil {
		return convertApplyError(err)
	}
	result.ASPAs = result.ASPAs.ApplyChanges(t.aspas.changes)
	// A stale cache passes a revocation on with a shortened Expire Interval. That does not renew the data.
	if base := t.base; base != nil && result.ExpireInterval < base.ExpireInterval &&
		slices.ContainsFunc(t.keys, func(change keyChange) bool { return change.Withdraw }) {
		result.ReadAt, result.ExpireInterval = base.ReadAt, base.ExpireInterval
	}
	t.keys = nil
	t.roas = roa.Delta{}
	t.retiredKeys = nil
	return cmp.Or(checkCounts(max(result.Keys.Len(), len(result.RetiredKeys)), result.ROAs.Len()), checkASPASize(result.ASPAs.GetSize()))
}

// applyKeyChanges is sortedset.Apply for a table.
func applyKeyChanges(keys KeyTable, changes []keyChange) (result KeyTable, err error) {
	getID := func(change keyChange) model.KeyID { return change.Item.KeyID }
	result = keytable.Merge(keys, changes, getID, func(items []Key, changes []keyChange) []Key {
		items, applyErr := sortedset.Apply(items, changes, compareKeys)
		err = cmp.Or(err, applyErr)
		return items
	})
	return result, err
}

func checkCounts(keyCount, roaCount int) error {
	if keyCount > MaxKeyCount || roaCount > MaxROACount {
		return newError(CodeCorruptData, "response exceeds the limit of %d router keys or %d ROA payloads", MaxKeyCount, MaxROACount)
	}
	return nil
}
