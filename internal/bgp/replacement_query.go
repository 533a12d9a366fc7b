package bgp

import (
	"encoding/binary"
	"slices"
)

// The messages of FeatureReplacementQuery. Both have the format of ReplacementQuery.
const (
	SubtypeReplacementQuery ExtensionSubtype = 0x50
	// SubtypeReplacementAnswer repeats the prefixes of a query to which the router has a replacement.
	SubtypeReplacementAnswer ExtensionSubtype = 0x51
)

const (
	replacementHeaderLength = 5
	// maxReplacementCount keeps a message of IPv6 host routes within 4,096 bytes.
	maxReplacementCount = 232
)

// ReplacementQuery asks an iBGP peer whether it has the routes that the router has selected in place of its own.
type ReplacementQuery struct {
	// OriginatorID identifies the router that brought the selected routes into the network.
	OriginatorID uint32
	Family       Family
	Prefixes     []Prefix
}

// AppendMessages appends as many messages as the prefixes need.
func (q *ReplacementQuery) AppendMessages(dst []byte, subtype ExtensionSubtype) []byte {
	for chunk := range slices.Chunk(q.Prefixes, maxReplacementCount) {
		start := len(dst)
		dst = append(binary.BigEndian.AppendUint32(BeginExtension(dst, subtype), q.OriginatorID), byte(q.Family))
		for _, prefix := range chunk {
			dst = prefix.AppendNLRI(dst)
		}
		dst = FinishExtension(dst, start)
	}
	return dst
}

// ParseReplacementQuery decodes the body of a query or an answer. An error must end the session.
func ParseReplacementQuery(body []byte) (query ReplacementQuery, err error) {
	isValid := len(body) >= replacementHeaderLength && Family(body[4]) < FamilyCount
	if isValid {
		query.OriginatorID, query.Family = binary.BigEndian.Uint32(body), Family(body[4])
		query.Prefixes, isValid = ParseNLRI(nil, body[replacementHeaderLength:], query.Family)
	}
	if !isValid {
		return ReplacementQuery{}, newNotification(CodeCease, 0, "replacement query of %d bytes is malformed", len(body))
	}
	return query, nil
}
