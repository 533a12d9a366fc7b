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
	// MaxKeyCount bounds the missing keys of one session.
	MaxKeyCount = 4096

	// A message is a list of records: an action, the ASN and the SKI.
	recordLength = 1 + 4 + len(model.SKI{})
	actionRemove = 0
	actionAdd    = 1
	// maxRecordCount keeps a message within 4,096 bytes.
	maxRecordCount = 160
)

// AppendMissingKeys appends the BGP messages that change a peer's set of the router's missing keys from before to after.
// Both are sorted.
func AppendMissingKeys(dst []byte, before, after []model.KeyID) []byte {
	var records [2][]byte
	for change := range sortedset.Diff(before, after, model.KeyID.Compare) {
		action := byte(actionAdd)
		if change.Withdraw {
			action = actionRemove
		}
		record := binary.BigEndian.AppendUint32(append(records[action], action), change.Item.ASN)
		records[action] = append(record, change.Item.SKI[:]...)
	}
	// Removals come first, so that the set never exceeds MaxKeyCount in between.
	for body := range slices.Chunk(slices.Concat(records[actionRemove], records[actionAdd]), maxRecordCount*recordLength) {
		dst = bgp.AppendExtension(dst, bgp.SubtypeMissingKeys, body)
	}
	return dst
}

// MissingKeys holds the keys that a peer knows to be revoked. It starts empty with each session.
type MissingKeys map[model.KeyID]struct{}

// ApplyMessage applies the body of one message of AppendMissingKeys. An error must end the session.
func (s MissingKeys) ApplyMessage(body []byte) error {
	if len(body)%recordLength != 0 || len(body) > maxRecordCount*recordLength {
		return fmt.Errorf("list of missing keys has %d bytes, expected at most %d records of %d bytes", len(body), maxRecordCount, recordLength)
	}
	for record := range slices.Chunk(body, recordLength) {
		id := parseRecordKey(record)
		_, isKnown := s[id]
		switch {
		case record[0] == actionRemove:
			delete(s, id)
		case record[0] != actionAdd:
			return fmt.Errorf("list of missing keys has action %d, expected %d or %d", record[0], actionRemove, actionAdd)
		case !isKnown && len(s) == MaxKeyCount:
			return fmt.Errorf("list of missing keys has more than %d keys", MaxKeyCount)
		default:
			s[id] = struct{}{}
		}
	}
	return nil
}

func parseRecordKey(record []byte) model.KeyID {
	return model.KeyID{ASN: binary.BigEndian.Uint32(record[1:]), SKI: model.SKI(record[5:])}
}

// ListAddedKeys returns the keys that body adds. ApplyMessage must have accepted it.
func ListAddedKeys(body []byte) (ids []model.KeyID) {
	for record := range slices.Chunk(body, recordLength) {
		if record[0] == actionAdd {
			ids = append(ids, parseRecordKey(record))
		}
	}
	return ids
}

// ListKeys returns the keys in sorted order.
func (s MissingKeys) ListKeys() []model.KeyID {
	return slices.SortedFunc(maps.Keys(s), model.KeyID.Compare)
}
