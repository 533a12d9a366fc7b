package rpki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestRouterCertificateProfile(t *testing.T) {
	member := newTestAnchor().addMember(0, day)
	certificate := member.addRouter(day)
	actual := map[string]bool{}
	for _, extension := range certificate.Extensions {
		actual[extension.Id.String()] = extension.Critical
	}
	expected := map[string]bool{
		"2.5.29.15": true, "2.5.29.32": true, "1.3.6.1.5.5.7.1.8": true, // key usage, policy, AS resources
		"2.5.29.14": false, "2.5.29.35": false, "2.5.29.37": false, // SKI, AKI, EKU
		"2.5.29.31": false, "1.3.6.1.5.5.7.1.1": false, // CRL, AIA
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("extensions and criticality are %v; expected %v", actual, expected)
	}
	if !bytes.Contains(certificate.RawSubject, []byte("\x13\x0fROUTER-0000FBF4")) ||
		!slices.Equal(certificate.Resources.ListASNs(2), []uint32{64500}) {
		t.Errorf("subject %q is not a PrintableString, or the ASNs are not exactly 64500", certificate.RawSubject)
	}
	publicKey := certificate.PublicKey.(*ecdsa.PublicKey)
	for expected, template := range map[string]RouterTemplate{
		"does not hold":   {Validity: makeValidity(day), ASN: 64501},
		"PrintableString": {Validity: makeValidity(day), ASN: 64500, CommonName: "router_1"},
		"validity period": {ASN: 64500},
		"serial number":   {Validity: makeValidity(day), ASN: 64500, SerialNumber: new(big.Int)},
	} {
		_, err := member.IssueRouterCertificate(publicKey, template)
		expectError(t, err, expected)
	}
}

func TestTwentyOctetNumbers(t *testing.T) {
	ca := newTestAnchor()
	overflow := new(big.Int).Lsh(big.NewInt(1), maxNumberBits)
	largest := new(big.Int).Sub(overflow, big.NewInt(1))
	template := makeObjectTemplate(makeValidity(day))
	ca.files[ca.GetCRLName()] = testutil.Must(ca.IssueCRL(largest, template.Validity,
		[]Revocation{{largest, testStart}, {big.NewInt(1), testStart}}))
	ca.files[ca.GetManifestName()] = testutil.Must(ca.IssueManifest(largest, ca.files, template))
	point := testutil.Must(CheckPublicationPoint(ca.files))
	if point.ManifestNumber.Cmp(largest) != 0 || point.CRLNumber.Cmp(largest) != 0 || !point.CRL.IsRevoked(largest) ||
		point.CRL.IsRevoked(big.NewInt(2)) {
		t.Errorf("numbers did not round-trip: %+v", point)
	}
	_, err := ca.IssueManifest(overflow, ca.files, template)
	expectError(t, err, "manifest number")
	_, err = ca.IssueCRL(overflow, template.Validity, nil)
	expectError(t, err, "CRL number")
}

func TestManifestRefusesUnsafeFileNames(t *testing.T) {
	ca := newTestAnchor()
	for _, name := range []string{"../a.cer", "a/b.cer", ".cer", "a.b.cer", "a.CER", "a", "é.cer"} {
		_, err := ca.IssueManifest(big.NewInt(1), map[string][]byte{name: nil, "a.crl": nil}, makeObjectTemplate(makeValidity(day)))
		expectError(t, err, "file name")
	}
}

func TestMessageSignatureCoversContent(t *testing.T) {
	content := []byte("<msg/>")
	for _, signer := range []crypto.Signer{getTestKeys()[0], testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))} {
		fields := &x509.Certificate{}
		leaf := testutil.Must(x509.ParseCertificate(testutil.Must(x509.CreateCertificate(rand.Reader, fields, fields, signer.Public(),
			signer))))
		other := newTestAnchor().Certificate.Certificate
		der := testutil.Must(SignMessage(content, signer, []*x509.Certificate{leaf, other}, testStart))
		message := testutil.Must(VerifyMessage(der))
		if !bytes.Equal(message.Content, content) || len(message.Chain) != 2 || !message.Chain[0].Equal(leaf) ||
			!message.SigningTime.Equal(testStart) {
			t.Errorf("%T: unexpected message %+v", signer, message)
		}
		_, err := VerifyMessage(bytes.Replace(der, content, []byte("<bad/>"), 1))
		expectError(t, err, "signed digest")
		_, err = VerifyMessage(testutil.Must(SignMessage(content, signer, []*x509.Certificate{other}, testStart)))
		expectError(t, err, "CMS signature")
	}
}

func TestTAL(t *testing.T) {
	anchor := newTestAnchor()
	text := string(NewTAL(anchor.Certificate, "https://127.0.0.1/ta.cer", anchor.CertificateURI).Marshal())
	tal := testutil.Must(ParseTAL([]byte(strings.ReplaceAll("# comment\n"+text, "\n", "\r\n"))))
	if _, err := tal.ParseTrustAnchor(anchor.Certificate.Raw); err != nil || len(tal.URIs) != 2 {
		t.Errorf("URIs %v, error %v", tal.URIs, err)
	}
	if padded, err := ParseTAL([]byte(strings.ReplaceAll(text, "\n", " \t\n"))); err != nil || string(padded.Marshal()) != text {
		t.Errorf("TAL with trailing white space: %v, error %v", padded, err)
	}
	_, err := tal.ParseTrustAnchor(anchor.addMember(0, day).Certificate.Raw)
	expectError(t, err, "differs from the TAL")
	for expected, malformed := range map[string]string{"line 1": "ftp://a\n" + text, "empty line": "https://a",
		"public key": text[:len(text)-9]} {
		_, err := ParseTAL([]byte(malformed))
		expectError(t, err, expected)
	}
}

func getParseError[T any](parse func([]byte) (T, error), size int) error {
	_, err := parse(make([]byte, size))
	return err
}

func TestOversizeInputIsRefused(t *testing.T) {
	for _, err := range []error{
		getParseError(ParseCertificate, MaxObjectSize+1), getParseError(ParseCRL, MaxObjectSize+1),
		getParseError(ParseManifest, MaxObjectSize+1),
		getParseError(ParseROA, MaxObjectSize+1), getParseError(ParseTAL, MaxTALSize+1), getParseError(VerifyMessage, MaxMessageSize+1),
	} {
		expectError(t, err, "the limit is")
	}
}
