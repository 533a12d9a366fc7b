package rpki

import (
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// enterSignedData returns the elements of a signed object's SignedData, from encapContentInfo on. It verifies nothing.
func enterSignedData(der []byte) (input cryptobyte.String, ok bool) {
	input = der
	ok = input.ReadASN1(&input, asn1.SEQUENCE) && input.SkipASN1(asn1.OBJECT_IDENTIFIER) && input.ReadASN1(&input, tagConstructed0) &&
		input.ReadASN1(&input, asn1.SEQUENCE) && input.SkipASN1(asn1.INTEGER) && input.SkipASN1(asn1.SET)
	return input, ok
}

// ExtractObjectCertificate returns the DER certificate that a signed object embeds, or nil. It verifies nothing.
func ExtractObjectCertificate(der []byte) []byte {
	var certificate cryptobyte.String
	input, ok := enterSignedData(der)
	if ok && input.SkipASN1(asn1.SEQUENCE) && input.ReadASN1(&input, tagConstructed0) &&
		input.ReadASN1Element(&certificate, asn1.SEQUENCE) {
		return certificate
	}
	return nil
}
