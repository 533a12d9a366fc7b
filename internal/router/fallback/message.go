package fallback

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
)

const (
	// MaxKeyCount bounds the keys under which one session's routes are sent unsigned.
	MaxKeyCount = 4096
	// maxAllowedKeyCount bounds the set of allowed keys, including enforcementKey.
	maxAllowedKeyCount = 1 << 16

	// A message is a list of records: an action, the ASN and the SKI.
	recordLength = 1 + 4 + len(model.SKI{})
	actionEnd    = 0
	actionStart  = 1
	// maxRecordCount keeps a message within 4,096 bytes.
	maxRecordCount = 160
)

// enforcementKey is in the set of allowed keys while that set applies. No valid hop has ASN 0.
var enforcementKey model.KeyID

// AppendRequests appends the BGP messages that change a peer's set of unsigned keys from before to
// after. Both are sorted.
func AppendRequests(dst []byte, before, after []model.KeyID) []byte {
	return appendChanges(dst, bgp.SubtypeUnsignedFallback, before, after)
}

// AppendSignedKeys is AppendRequests for the set of keys whose routes stay signed.
func AppendSignedKeys(dst []byte, before, after []model.KeyID) []byte {
	return appendChanges(dst, bgp.SubtypeSignedKeys, before, after)
}

// AppendMissingKeys is AppendRequests for the set of keys whose routes a peer with a stale view must not send unsigned.
func AppendMissingKeys(dst []byte, before, after []model.KeyID) []byte {
	return appendChanges(dst, bgp.SubtypeMissingKeys, before, after)
}

// AppendStaleKeys is AppendRequests for the result of ListStaleKeys.
func AppendStaleKeys(dst []byte, before, after []model.KeyID) []byte {
	return appendChanges(dst, bgp.SubtypeStaleKeys, before, after)
}

// MergeMissingKeys returns the sorted set for AppendMissingKeys. It holds revoked, requested, and as many of the first
// keys of optional as leave space for a peer to hold the old and the new set during a change.
func MergeMissingKeys(revoked, requested, optional []model.KeyID) []model.KeyID {
	ids := MergeKeys(revoked, requested)
	return MergeKeys(ids, optional[:min(len(optional), max(MaxKeyCount/2-len(ids), 0))])
}

// AppendAllowedKeys is AppendRequests for Decision.AllowedKeys. The peer enforces no partially added or removed list.
func AppendAllowedKeys(dst []byte, before, after []model.KeyID) []byte {
	if len(before) > 0 && len(after) == 0 {
		dst = appendChanges(dst, bgp.SubtypeAllowedKeys, []model.KeyID{enforcementKey}, nil)
	}
	dst = appendChanges(dst, bgp.SubtypeAllowedKeys, before, after)
	if len(before) == 0 && len(after) > 0 {
		dst = appendChanges(dst, bgp.SubtypeAllowedKeys, nil, []model.KeyID{enforcementKey})
	}
	return dst
}

// MergeKeys returns the sorted union of two lists.
func MergeKeys(left, right []model.KeyID) []model.KeyID {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(left, right)), model.KeyID.Compare))
}

func appendChanges(dst []byte, subtype bgp.ExtensionSubtype, before, after []model.KeyID) []byte {
	var records [2][]byte
	for change := range sortedset.Diff(before, after, model.KeyID.Compare) {
		action := byte(actionStart)
		if change.Withdraw {
			action = actionEnd
		}
		record := binary.BigEndian.AppendUint32(append(records[action], action), change.Item.ASN)
		records[action] = append(record, change.Item.SKI[:]...)
	}
	// Ends come first, so that the set never exceeds MaxKeyCount in between.
	for body := range slices.Chunk(slices.Concat(records[actionEnd], records[actionStart]), maxRecordCount*recordLength) {
		dst = bgp.AppendExtension(dst, subtype, body)
	}
	return dst
}

// KeySet holds the keys under which a peer needs routes unsigned, or signed, or its allowed keys. It starts empty with each session.
type KeySet map[model.KeyID]struct{}

// ApplyRequest applies the body of one message. An error must end the session.
func (s KeySet) ApplyRequest(body []byte) error { return s.applyChanges(body, MaxKeyCount) }

// ApplyAllowedKeys is ApplyRequest for a message of AppendAllowedKeys or AppendStaleKeys.
func (s KeySet) ApplyAllowedKeys(body []byte) error { return s.applyChanges(body, maxAllowedKeyCount) }

// ListAllowedKeys returns, sorted, the set that ApplyAllowedKeys has built, or nil if it is not enforced.
func (s KeySet) ListAllowedKeys() []model.KeyID {
	if _, isEnforced := s[enforcementKey]; !isEnforced {
		return nil
	}
	return s.ListKeys()
}

func (s KeySet) applyChanges(body []byte, maxKeyCount int) error {
	if len(body)%recordLength != 0 || len(body) > maxRecordCount*recordLength {
		return fmt.Errorf("fallback request has %d bytes, expected at most %d records of %d bytes", len(body), maxRecordCount, recordLength)
	}
	for record := range slices.Chunk(body, recordLength) {
		id := model.KeyID{ASN: binary.BigEndian.Uint32(record[1:]), SKI: model.SKI(record[5:])}
		_, isKnown := s[id]
		switch {
		case record[0] == actionEnd:
			delete(s, id)
		case record[0] != actionStart:
			return fmt.Errorf("fallback request has action %d, expected %d or %d", record[0], actionEnd, actionStart)
		case !isKnown && len(s) == maxKeyCount:
			return fmt.Errorf("fallback requests name more than %d keys", maxKeyCount)
		default:
			s[id] = struct{}{}
		}
	}
	return nil
}

// ListKeys returns the keys in sorted order.
func (s KeySet) ListKeys() []model.KeyID { return slices.SortedFunc(maps.Keys(s), model.KeyID.Compare) }
