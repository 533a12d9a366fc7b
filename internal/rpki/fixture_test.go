package rpki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"math/big"
	"net/netip"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
)

const (
	testBaseURI         = "rsync://127.0.0.1/repo/"
	testNotificationURI = "https://127.0.0.1/notification.xml"
	day                 = 24 * time.Hour
)

var testStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// getTestKeys returns the signed objects' end-entity key, then four CA keys.
var getTestKeys = sync.OnceValue(func() (keys [5]*rsa.PrivateKey) {
	for index := range keys {
		keys[index] = testutil.Must(GenerateKey())
	}
	return keys
})

func makeValidity(lifetime time.Duration) Validity {
	return Validity{testStart, testStart.Add(lifetime)}
}

func makeObjectTemplate(validity Validity) ObjectTemplate {
	return ObjectTemplate{Key: getTestKeys()[0], Validity: validity}
}

// testCA is a CA with its publication point.
type testCA struct {
	Issuer
	files       map[string][]byte
	revocations []Revocation
	number      int64
}

func newTestAnchor() *testCA {
	key := getTestKeys()[1]
	certificate := testutil.Must(IssueTrustAnchor(key, CATemplate{
		Validity: makeValidity(3650 * day), Resources: NewAllResources(), RepositoryURI: testBaseURI + "ta/",
		NotificationURI: testNotificationURI,
	}))
	return &testCA{Issuer: Issuer{key, certificate, testBaseURI + "ta.cer"}, files: map[string][]byte{}}
}

// addMember certifies member index (0 to 2) for AS 64500+index, 10.index.0.0/16 and 2001:db8:index::/48.
func (c *testCA) addMember(index int, lifetime time.Duration) *testCA {
	return c.addMemberWithResources(index, lifetime, NewResources([]uint32{uint32(64500 + index)},
		parsePrefixes(fmt.Sprintf("10.%d.0.0/16", index), fmt.Sprintf("2001:db8:%d::/48", index))))
}

func (c *testCA) addMemberWithResources(index int, lifetime time.Duration, resources Resources) *testCA {
	key := getTestKeys()[2+index]
	certificate := testutil.Must(c.IssueCACertificate(&key.PublicKey, CATemplate{
		Validity: makeValidity(lifetime), Resources: resources,
		RepositoryURI: fmt.Sprintf("%sas%d/", testBaseURI, 64500+index), NotificationURI: testNotificationURI,
	}))
	name := FormatFileName(certificate.SKI, CertificateExtension)
	c.files[name] = certificate.Raw
	return &testCA{Issuer: Issuer{key, certificate, c.Certificate.RepositoryURI + name}, files: map[string][]byte{}}
}

func (c *testCA) addRouter(lifetime time.Duration) *Certificate {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	certificate := testutil.Must(c.IssueRouterCertificate(&key.PublicKey,
		RouterTemplate{Validity: makeValidity(lifetime), ASN: c.Certificate.Resources.ListASNs(1)[0], RouterID: 0xc0000201}))
	c.files[FormatFileName(certificate.SKI, CertificateExtension)] = certificate.Raw
	return certificate
}

func (c *testCA) addROA(name string, lifetime time.Duration, prefixes ...netip.Prefix) {
	var entries []ROAPrefix
	for _, prefix := range prefixes {
		entries = append(entries, ROAPrefix{Prefix: prefix})
	}
	c.files[name] = testutil.Must(c.IssueROA(name, c.Certificate.Resources.ListASNs(1)[0], entries,
		makeObjectTemplate(makeValidity(lifetime))))
}

func (c *testCA) revokeCertificate(certificate *Certificate) {
	c.revocations = append(c.revocations, Revocation{certificate.SerialNumber, testStart})
}

// reissueManifest issues the next CRL and manifest.
func (c *testCA) reissueManifest(manifestValidity, crlValidity Validity) {
	c.number++
	c.files[c.GetCRLName()] = testutil.Must(c.IssueCRL(big.NewInt(c.number), crlValidity, c.revocations))
	c.files[c.GetManifestName()] = testutil.Must(c.IssueManifest(big.NewInt(c.number), c.files, makeObjectTemplate(manifestValidity)))
}

func parsePrefixes(texts ...string) (prefixes []netip.Prefix) {
	for _, text := range texts {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}
