package rpki

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
)

// roaLimit keeps the validated payloads within a limit at the cost of the largest CAs only.
type roaLimit struct {
	// maxPayloadCount is 0 for no limit.
	maxPayloadCount int
	summaries       map[[sha256.Size]byte]roaSummary
	excludedSKIs    []string
}

type roaSummary struct {
	payloadCount int
	// issuerSKI is empty until the limit has been exceeded.
	issuerSKI string
}

// LimitROAs makes validation ignore the ROAs of as many CAs, the largest first, as
// keeps the payloads within maxPayloadCount.
func (v *Validator) LimitROAs(maxPayloadCount int) {
	if v.roas.limit.maxPayloadCount != maxPayloadCount {
		v.roas.limit.maxPayloadCount, v.roas.isCurrent = maxPayloadCount, false
		v.version++
	}
}

// ListExcludedCAs returns the SKIs, in hexadecimal, of the CAs whose ROAs the last validation ignored.
func (v *Validator) ListExcludedCAs() []string { return v.roas.limit.excludedSKIs }

// removeExcess deletes the ROAs of the excluded CAs from objects.
func (l *roaLimit) removeExcess(objects map[[sha256.Size]byte][]byte) {
	previous := l.summaries
	totalCount := 0
	l.summaries = make(map[[sha256.Size]byte]roaSummary, len(objects))
	l.excludedSKIs = nil
	for hash, content := range objects {
		summary, isKnown := previous[hash]
		if !isKnown {
			summary.payloadCount = CountROAPayloads(content)
		}
		l.summaries[hash] = summary
		totalCount += summary.payloadCount
	}
	if l.maxPayloadCount == 0 || totalCount <= l.maxPayloadCount {
		return
	}
	counts := l.countPayloadsByIssuer(objects)
	for _, ski := range slices.SortedFunc(maps.Keys(counts), func(x, y string) int {
		return cmp.Or(counts[y]-counts[x], cmp.Compare(x, y))
	}) {
		if totalCount > l.maxPayloadCount {
			l.excludedSKIs = append(l.excludedSKIs, ski)
			totalCount -= counts[ski]
		}
	}
	maps.DeleteFunc(objects, func(hash [sha256.Size]byte, _ []byte) bool {
		return slices.Contains(l.excludedSKIs, l.summaries[hash].issuerSKI)
	})
}

func (l *roaLimit) countPayloadsByIssuer(objects map[[sha256.Size]byte][]byte) map[string]int {
	counts := map[string]int{}
	for hash, summary := range l.summaries {
		if summary.issuerSKI == "" {
			if certificate, _, err := parseSignedObject(objects[hash], oidContentROA); err == nil { // These bytes have parsed before.
				summary.issuerSKI = hex.EncodeToString(certificate.AuthorityKeyId)
				l.summaries[hash] = summary
			}
		}
		counts[summary.issuerSKI] += summary.payloadCount
	}
	return counts
}
