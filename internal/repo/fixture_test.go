package repo

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"maps"
	"math/big"
	"path"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	testHost    = "repository.test"
	testBaseURL = "https://" + testHost
	firstASN    = 64500
	secondASN   = 64501
	testTimeout = 2 * time.Minute
)

type objectMap = map[string][]byte

type testKeys struct{ anchor, member, otherMember, endEntity *rsa.PrivateKey }

var getTestKeys = sync.OnceValue(func() testKeys {
	generateKey := func() *rsa.PrivateKey { return testutil.Must(rpki.GenerateKey()) }
	return testKeys{generateKey(), generateKey(), generateKey(), generateKey()}
})

// testCA issues successive versions of one publication point.
type testCA struct{ *rpki.Issuer }

func newValidity() rpki.Validity {
	return rpki.Validity{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour)}
}

func newCATemplate(asn uint32, resources rpki.Resources) rpki.CATemplate {
	return rpki.CATemplate{
		Validity: newValidity(), Resources: resources,
		RepositoryURI: publication.FormatPointURI(testHost, asn), NotificationURI: testBaseURL + api.PathNotification,
	}
}

func newTestAnchor() testCA {
	key := getTestKeys().anchor
	certificate := testutil.Must(rpki.IssueTrustAnchor(key, newCATemplate(0, rpki.NewAllResources())))
	return testCA{&rpki.Issuer{Key: key, Certificate: certificate, CertificateURI: publication.FormatTrustAnchorURI(testHost)}}
}

func (c testCA) certifyMember(asn uint32, key crypto.Signer) testCA {
	certificate := testutil.Must(c.IssueCACertificate(key.Public(), newCATemplate(asn, rpki.NewResources([]uint32{asn}, nil))))
	return testCA{&rpki.Issuer{Key: key, Certificate: certificate, CertificateURI: c.formatURI(rand.Text() + rpki.CertificateExtension)}}
}

func (c testCA) formatURI(name string) string { return c.Certificate.RepositoryURI + name }

// pointContent describes one version of a publication point.
type pointContent struct {
	manifestNumber, crlNumber int64
	revocations               []rpki.Revocation
	// files is keyed by file name.
	files objectMap
}

func listCertificates(members ...testCA) objectMap {
	files := objectMap{}
	for _, member := range members {
		files[path.Base(member.CertificateURI)] = member.Certificate.Raw
	}
	return files
}

func (c testCA) issuePoint(content pointContent) objectMap {
	return c.issuePointAt(content, newValidity())
}

func (c testCA) issuePointAt(content pointContent, validity rpki.Validity) objectMap {
	files := objectMap{c.GetCRLName(): testutil.Must(c.IssueCRL(big.NewInt(content.crlNumber), validity, content.revocations))}
	maps.Copy(files, content.files)
	template := rpki.ObjectTemplate{Key: getTestKeys().endEntity, Validity: validity}
	files[c.GetManifestName()] = testutil.Must(c.IssueManifest(big.NewInt(content.manifestNumber), files, template))
	objects := objectMap{}
	for name, data := range files {
		objects[c.formatURI(name)] = data
	}
	return objects
}

// issueSuccessor returns a point that may follow previous, with one new file in place of its files.
func (c testCA) issueSuccessor(previous objectMap) objectMap {
	number := int64(1)
	if len(previous) > 0 {
		number += testutil.Must(checkPoint(previous))[0].ManifestNumber.Int64()
	}
	return c.issuePoint(pointContent{manifestNumber: number, crlNumber: number,
		files: objectMap{rand.Text() + ".cer": []byte(rand.Text())}})
}
