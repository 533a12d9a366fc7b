package rpki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	encodingasn1 "encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

const (
	cmsVersion             = 3
	maxCMSCertificateCount = 8
)

var errMalformedCMS = errors.New("malformed CMS SignedData")

// signedData is the CMS profile that signed objects (RFC 6488) and protocol
// messages (RFC 6492 section 3.1) share: one signer, identified by SKI, using SHA-256.
type signedData struct {
	contentType objectID
	content     []byte
	chain       []*x509.Certificate // the signer's certificate first
	crls        []byte              // concatenated DER encodings
	signingTime time.Time
}

func addElement(b *cryptobyte.Builder, tag asn1.Tag, contents []byte) {
	b.AddASN1(tag, func(b *cryptobyte.Builder) { b.AddBytes(contents) })
}

// addIdentifierSequence adds an AlgorithmIdentifier or PolicyInformation.
func addIdentifierSequence(b *cryptobyte.Builder, identifier objectID) {
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1ObjectIdentifier(identifier)
		if identifier.Equal(oidRSA) {
			b.AddASN1NULL()
		}
	})
}

// readAlgorithm returns the next AlgorithmIdentifier's OID, or nil if it is malformed.
func readAlgorithm(input *cryptobyte.String) objectID {
	var body cryptobyte.String
	var algorithm objectID
	if !input.ReadASN1(&body, asn1.SEQUENCE) || !body.ReadASN1ObjectIdentifier(&algorithm) || !body.SkipOptionalASN1(asn1.NULL) ||
		!body.Empty() {
		return nil
	}
	return algorithm
}

func readCMSVersion(input *cryptobyte.String) bool {
	var version int
	return input.ReadASN1Integer(&version) && version == cmsVersion
}

// getSignerID returns the certificate's SKI, computing it if the extension is absent.
func getSignerID(certificate *x509.Certificate) []byte {
	if len(certificate.SubjectKeyId) > 0 {
		return certificate.SubjectKeyId
	}
	ski, _ := ComputeSKIFromSPKI(certificate.RawSubjectPublicKeyInfo) // A malformed key fails signature verification.
	return ski[:]
}

// encodeAttributes returns the contents of the signedAttrs SET.
func (s *signedData) encodeAttributes() ([]byte, error) {
	digest := sha256.Sum256(s.content)
	type attribute struct {
		Type   objectID
		Values []any `asn1:"set"`
	}
	var encodings [][]byte
	for _, value := range []attribute{
		{oidContentType, []any{s.contentType}},
		{oidSigningTime, []any{s.signingTime.UTC()}},
		{oidMessageDigest, []any{digest[:]}},
	} {
		der, err := encodingasn1.Marshal(value)
		if err != nil {
			return nil, fmt.Errorf("encode CMS attribute %s: %w", value.Type, err)
		}
		encodings = append(encodings, der)
	}
	slices.SortFunc(encodings, bytes.Compare)
	return slices.Concat(encodings...), nil
}

// encodeSignatureInput retags the signed attributes as a SET (RFC 5652 section 5.4).
func encodeSignatureInput(attributes []byte) []byte {
	var builder cryptobyte.Builder
	addElement(&builder, asn1.SET, attributes)
	return builder.BytesOrPanic()
}

func (s *signedData) encodeSignerInfo(signer crypto.Signer) ([]byte, error) {
	var algorithm objectID
	switch key := signer.Public().(type) {
	case *rsa.PublicKey:
		algorithm = oidRSA
	case *ecdsa.PublicKey:
		algorithm = oidECDSAWithSHA256
	default:
		return nil, fmt.Errorf("CMS signer has key type %T; expected RSA or ECDSA", key)
	}
	attributes, err := s.encodeAttributes()
	if err != nil {
		return nil, err
	}
	signature, err := crypto.SignMessage(signer, rand.Reader, encodeSignatureInput(attributes), crypto.SHA256)
	if err != nil {
		return nil, fmt.Errorf("sign CMS attributes: %w", err)
	}
	return encodeSequence(func(b *cryptobyte.Builder) {
		b.AddASN1Int64(cmsVersion)
		addElement(b, tagSignerSKI, getSignerID(s.chain[0]))
		addIdentifierSequence(b, oidSHA256)
		addElement(b, tagConstructed0, attributes)
		addIdentifierSequence(b, algorithm)
		b.AddASN1OctetString(signature)
	}), nil
}

// signContent returns the DER encoding of the ContentInfo.
func (s *signedData) signContent(signer crypto.Signer) ([]byte, error) {
	signerInfo, err := s.encodeSignerInfo(signer)
	if err != nil {
		return nil, err
	}
	addFields := func(b *cryptobyte.Builder) {
		b.AddASN1Int64(cmsVersion)
		b.AddASN1(asn1.SET, func(b *cryptobyte.Builder) { addIdentifierSequence(b, oidSHA256) })
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			b.AddASN1ObjectIdentifier(s.contentType)
			b.AddASN1(tagConstructed0, func(b *cryptobyte.Builder) { b.AddASN1OctetString(s.content) })
		})
		var certificates [][]byte
		for _, certificate := range s.chain {
			certificates = append(certificates, certificate.Raw)
		}
		slices.SortFunc(certificates, bytes.Compare)
		addElement(b, tagConstructed0, slices.Concat(certificates...))
		if len(s.crls) > 0 {
			addElement(b, tagConstructed1, s.crls)
		}
		addElement(b, asn1.SET, signerInfo)
	}
	return encodeSequence(func(b *cryptobyte.Builder) {
		b.AddASN1ObjectIdentifier(oidSignedData)
		b.AddASN1(tagConstructed0, func(b *cryptobyte.Builder) { b.AddASN1(asn1.SEQUENCE, addFields) })
	}), nil
}

// verifySignedData parses a ContentInfo and verifies its signature with the embedded signer certificate.
func verifySignedData(der []byte, expectedType objectID) (*signedData, error) {
	var (
		s                signedData
		outerType        objectID
		body, wrapper    cryptobyte.String
		digests, payload cryptobyte.String
		chain, signers   cryptobyte.String
	)
	info, ok := readOnlyElement(der, asn1.SEQUENCE)
	ok = ok && info.ReadASN1ObjectIdentifier(&outerType) && outerType.Equal(oidSignedData) &&
		info.ReadASN1(&wrapper, tagConstructed0) && info.Empty() &&
		wrapper.ReadASN1(&body, asn1.SEQUENCE) && wrapper.Empty() && readCMSVersion(&body) &&
		body.ReadASN1(&digests, asn1.SET) && readAlgorithm(&digests).Equal(oidSHA256) && digests.Empty() &&
		body.ReadASN1(&payload, asn1.SEQUENCE) && payload.ReadASN1ObjectIdentifier(&s.contentType) &&
		payload.ReadASN1(&wrapper, tagConstructed0) && payload.Empty() &&
		wrapper.ReadASN1Bytes(&s.content, asn1.OCTET_STRING) && wrapper.Empty() &&
		body.ReadASN1(&chain, tagConstructed0) && len(chain) <= MaxObjectSize &&
		body.ReadOptionalASN1((*cryptobyte.String)(&s.crls), nil, tagConstructed1) &&
		body.ReadASN1(&signers, asn1.SET) && body.Empty()
	if !ok {
		return nil, errMalformedCMS
	}
	if !s.contentType.Equal(expectedType) {
		return nil, fmt.Errorf("CMS content type is %.100s; expected %s", s.contentType, expectedType)
	}
	var err error
	s.chain, err = x509.ParseCertificates(chain)
	if err != nil {
		return nil, fmt.Errorf("CMS certificate: %w", err)
	}
	if len(s.chain) > maxCMSCertificateCount {
		return nil, fmt.Errorf("CMS has %d certificates; the limit is %d", len(s.chain), maxCMSCertificateCount)
	}
	if err := s.verifySignerInfo(signers); err != nil {
		return nil, err
	}
	return &s, nil
}

func (s *signedData) verifySignerInfo(der []byte) error {
	var signerID, attributes, signature cryptobyte.String
	body, ok := readOnlyElement(der, asn1.SEQUENCE)
	ok = ok && readCMSVersion(&body) && body.ReadASN1(&signerID, tagSignerSKI) &&
		readAlgorithm(&body).Equal(oidSHA256) && body.ReadASN1(&attributes, tagConstructed0)
	algorithmID := readAlgorithm(&body)
	if !ok || !body.ReadASN1(&signature, asn1.OCTET_STRING) || !body.Empty() {
		return errMalformedCMS
	}
	algorithm := x509.SHA256WithRSA
	if algorithmID.Equal(oidECDSAWithSHA256) {
		algorithm = x509.ECDSAWithSHA256
	} else if !algorithmID.Equal(oidRSA) && !algorithmID.Equal(oidSHA256WithRSA) {
		return fmt.Errorf("unsupported CMS signature algorithm %.100s", algorithmID)
	}
	index := slices.IndexFunc(s.chain, func(c *x509.Certificate) bool { return bytes.Equal(getSignerID(c), signerID) })
	if index < 0 {
		return errors.New("CMS has no certificate for its signer")
	}
	s.chain[0], s.chain[index] = s.chain[index], s.chain[0]
	if err := s.chain[0].CheckSignature(algorithm, encodeSignatureInput(attributes), signature); err != nil {
		return fmt.Errorf("CMS signature: %w", err)
	}
	return s.verifyAttributes(attributes)
}

func (s *signedData) verifyAttributes(attributes cryptobyte.String) error {
	var seen []objectID
	var contentType objectID
	var digest []byte
	for !attributes.Empty() {
		var attribute, value cryptobyte.String
		var identifier objectID
		if !attributes.ReadASN1(&attribute, asn1.SEQUENCE) || !attribute.ReadASN1ObjectIdentifier(&identifier) ||
			!attribute.ReadASN1(&value, asn1.SET) || !attribute.Empty() {
			return errMalformedCMS
		}
		ok := false
		switch {
		case identifier.Equal(oidContentType):
			ok = value.ReadASN1ObjectIdentifier(&contentType)
		case identifier.Equal(oidMessageDigest):
			ok = value.ReadASN1Bytes(&digest, asn1.OCTET_STRING)
		case identifier.Equal(oidSigningTime):
			rest, err := encodingasn1.Unmarshal(value, &s.signingTime)
			value = rest
			ok = err == nil
		case identifier.Equal(oidBinarySigning):
			ok = value.SkipASN1(asn1.INTEGER)
		}
		if !ok || !value.Empty() || slices.ContainsFunc(seen, identifier.Equal) {
			return fmt.Errorf("CMS signed attribute %.100s is malformed, repeated or not allowed", identifier)
		}
		seen = append(seen, identifier)
	}
	if actual := sha256.Sum256(s.content); !bytes.Equal(digest, actual[:]) || !contentType.Equal(s.contentType) {
		return errors.New("CMS content does not match its signed digest and content type")
	}
	return nil
}
