package rpki

import (
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// CountROAPayloads returns the number of payloads that ParseROA returns for der if it accepts it.
// It verifies nothing and allocates nothing, so it can count a whole repository in milliseconds.
func CountROAPayloads(der []byte) (count int) {
	input, ok := enterSignedData(der)
	enterElement := func(tag asn1.Tag) bool { return input.ReadASN1(&input, tag) }
	ok = ok &&
		enterElement(asn1.SEQUENCE) && input.SkipASN1(asn1.OBJECT_IDENTIFIER) &&
		enterElement(tagConstructed0) && enterElement(asn1.OCTET_STRING) &&
		enterElement(asn1.SEQUENCE) && input.SkipASN1(asn1.INTEGER) && enterElement(asn1.SEQUENCE) // RouteOriginAttestation
	var family, entries cryptobyte.String
	for ok && input.ReadASN1(&family, asn1.SEQUENCE) && family.SkipASN1(asn1.OCTET_STRING) && family.ReadASN1(&entries, asn1.SEQUENCE) {
		for entries.SkipASN1(asn1.SEQUENCE) {
			count++
		}
	}
	return count
}
