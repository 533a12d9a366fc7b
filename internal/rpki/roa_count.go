package rpki

import (
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// extractContent returns the eContent of a signed object. It verifies nothing.
func extractContent(der []byte) (content cryptobyte.String, ok bool) {
	input, ok := enterSignedData(der)
	ok = ok && input.ReadASN1(&input, asn1.SEQUENCE) && input.SkipASN1(asn1.OBJECT_IDENTIFIER) &&
		input.ReadASN1(&input, tagConstructed0) && input.ReadASN1(&content, asn1.OCTET_STRING)
	return content, ok
}

// listROAPayloads returns the payloads of der, which ParseROA has accepted, without checking it again.
func listROAPayloads(der []byte) []ROAPayload {
	content, _ := extractContent(der)
	var roa ROA
	_ = roa.parseContent(content) // These bytes have parsed before.
	return roa.Payloads
}

// CountROAPayloads returns the number of payloads that ParseROA returns for der if it accepts it.
// It verifies nothing and allocates nothing, so it can count a whole repository in milliseconds.
func CountROAPayloads(der []byte) (count int) {
	input, ok := extractContent(der)
	enterElement := func(tag asn1.Tag) bool { return input.ReadASN1(&input, tag) }
	ok = ok && enterElement(asn1.SEQUENCE) && input.SkipASN1(asn1.INTEGER) && enterElement(asn1.SEQUENCE) // RouteOriginAttestation
	var family, entries cryptobyte.String
	for ok && input.ReadASN1(&family, asn1.SEQUENCE) && family.SkipASN1(asn1.OCTET_STRING) && family.ReadASN1(&entries, asn1.SEQUENCE) {
		for entries.SkipASN1(asn1.SEQUENCE) {
			count++
		}
	}
	return count
}
