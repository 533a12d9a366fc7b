package publisher

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// targetROACount is the number of ROA objects above which prefixes share larger objects.
	targetROACount = 256
	// maxROASize is the largest number of payloads in one object.
	maxROASize = 16384
	// largestGroupSize is the largest average number of payloads per object.
	largestGroupSize = maxROASize / 4
	// roaBaseBytes exceeds the size of a ROA without prefixes together with its URI, for host names up to 100 bytes.
	roaBaseBytes = 2200
)

// Payload authorizes one origin for one prefix.
type Payload = memberlog.Payload

// roaContent is the content of one ROA file. Its name is a hash of that content.
type roaContent struct {
	name     string
	asn      uint32
	prefixes []rpki.ROAPrefix
}

// ConvertPayloads returns the payloads of parsed ROAs in a slice that is not nil.
func ConvertPayloads(parsed []rpki.ROAPayload) []Payload {
	payloads := make([]Payload, len(parsed))
	for index, payload := range parsed {
		payloads[index] = Payload{ROAPrefix: rpki.ROAPrefix{Prefix: payload.GetPrefix(), MaxLength: payload.MaxLength}, ASN: payload.ASN}
	}
	return payloads
}

// SortPayloads sorts payloads in place and removes duplicates.
func SortPayloads(payloads []Payload) []Payload { return memberlog.SortPayloads(payloads) }

func listPayloads(roas objectSet) memberlog.ROAs {
	var payloads []Payload
	for _, file := range roas {
		if roa, err := rpki.ParseROA(file.content); err == nil {
			payloads = append(payloads, ConvertPayloads(roa.Payloads)...)
		}
	}
	return memberlog.SortPayloads(payloads)
}

// CheckPayloads returns an error if the ROAs of sorted payloads could exceed a member's quota.
func CheckPayloads(payloads []Payload) error {
	return estimateUsage(groupPayloads(payloads)).CheckQuota()
}

func estimateUsage(contents []roaContent) publication.ROAUsage {
	usage := publication.ROAUsage{ObjectCount: len(contents), ByteCount: len(contents) * roaBaseBytes}
	for _, content := range contents {
		usage.PayloadCount += len(content.prefixes)
		for _, entry := range content.prefixes {
			// The content and the certificate each hold a BIT STRING; the content adds a SEQUENCE and maxLength.
			usage.ByteCount += 2*(3+(entry.Prefix.Bits()+7)/8) + 6
		}
	}
	return usage
}

// selectGroupSize returns the average number of payloads per object. One each is best, because a ROA
// is invalid as a whole once the CA loses one of its prefixes (RFC 9455), but it costs every cache
// 2 KB and two RSA verifications per payload. See journal/ca-publisher-isolation.md.
func selectGroupSize(payloadCount int) uint32 {
	for _, size := range []int{1, 256} {
		if payloadCount <= size*targetROACount {
			return uint32(size)
		}
	}
	return largestGroupSize
}

// groupPayloads splits sorted payloads into objects at boundaries that depend only on the payload
// there, so adding or removing one payload reissues one or two objects.
func groupPayloads(payloads []Payload) []roaContent {
	return groupPayloadsBySize(payloads, selectGroupSize(len(payloads)))
}

func groupPayloadsBySize(payloads []Payload, groupSize uint32) []roaContent {
	var objects []roaContent
	var prefixes []rpki.ROAPrefix
	var content []byte
	for index, payload := range payloads {
		prefixes = append(prefixes, payload.ROAPrefix)
		offset := len(content)
		content = append(payload.Prefix.AppendTo(content), 0, payload.MaxLength)
		digest := sha256.Sum256(content[offset:])
		isLast := index+1 == len(payloads) || payloads[index+1].ASN != payload.ASN
		if isLast || len(prefixes) == maxROASize || binary.BigEndian.Uint32(digest[:])%groupSize == 0 {
			digest = sha256.Sum256(content)
			name := fmt.Sprintf("as%d-%x%s", payload.ASN, digest[:16], rpki.ROAExtension)
			objects = append(objects, roaContent{name, payload.ASN, prefixes})
			prefixes = nil
			content = content[:0]
		}
	}
	return objects
}
