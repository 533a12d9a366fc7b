package rpki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

// createSuccessor returns the next instance of c, with its self-signed certificate.
func (c *testCA) createSuccessor() (*testCA, Succession) {
	key := testutil.Must(GenerateKey())
	template := c.Certificate.GetCATemplate()
	template.KeyLabel = NewKeyLabel(c.Certificate)
	succession := testutil.Must(c.IssueSuccession(key, template))
	return &testCA{Issuer: Issuer{key, testutil.Must(succession.Verify()).Next, testBaseURI + "ta/next.cer"},
		files: map[string][]byte{}}, succession
}

func TestReissuedCertificateDiffersOnlyInItsIssuer(t *testing.T) {
	tree := newTestTree(t)
	next, _ := tree.members[0].createSuccessor()
	original := tree.routers[0]
	reissued := testutil.Must(next.ReissueCertificate(original))
	require.NoError(t, reissued.CheckIssuer(next.Certificate))
	require.Equal(t, tree.members[0].Certificate.SKI, reissued.GetIssuerEnrolmentSKI())
	require.Equal(t, original.Raw, testutil.Must(tree.members[0].ReissueCertificate(reissued)).Raw)
}

func TestBothLocatorsValidateWhileTheAnchorKeyIsReplaced(t *testing.T) {
	tree := newTestTree(t)
	next, succession := tree.anchor.createSuccessor()
	for _, member := range tree.members {
		next.files[FormatFileName(member.Certificate.SKI,
			CertificateExtension)] = testutil.Must(next.ReissueCertificate(member.Certificate)).Raw
	}
	tree.anchor.files = map[string][]byte{"next.cer": succession.Endorsement}
	tree.publishFiles(tree.anchor)
	tree.publishFiles(next)
	files := maps.Clone(tree.anchor.files)
	maps.Copy(files, next.files)
	require.Len(t, testutil.Must(CheckSharedPublicationPoint(files)), 2)

	expectUnchanged := func() {
		t.Helper()
		result := tree.Validate(testStart)
		expectProblems(t, result, nil)
		require.False(t, result.KeysChanged || result.ROAsChanged)
	}
	expectUnchanged()
	require.NoError(t, tree.SetTrustAnchor(tree.anchor.Certificate.Raw, succession))
	tree.DeleteObject(tree.anchor.Certificate.ManifestURI)
	expectUnchanged()
	require.True(t, tree.IsTALOutdated())
	tree.SetTAL(NewTAL(next.Certificate))
	require.NoError(t, tree.SetTrustAnchor(tree.anchor.Certificate.Raw, succession))
	expectUnchanged()
	require.False(t, tree.IsTALOutdated())
}

func TestSuccessionNeedsTheSignatureOfThePreviousKey(t *testing.T) {
	tree := newTestTree(t)
	_, genuine := tree.anchor.createSuccessor()
	_, other := tree.anchor.createSuccessor()
	_, ofMember := tree.members[0].createSuccessor()
	for name, succession := range map[string]Succession{
		"self-signed endorsement":    {genuine.Previous, genuine.Next, genuine.Next},
		"endorsement of another key": {genuine.Previous, other.Endorsement, genuine.Next},
		"succession of a member":     ofMember,
		"empty":                      {},
	} {
		require.Error(t, tree.SetTrustAnchor(tree.anchor.Certificate.Raw, succession), name)
	}
}

func TestManifestWithEarlierThisUpdateKeepsTheAcceptedSet(t *testing.T) {
	tree := newTestTree(t)
	member := tree.members[0]
	earlier := Validity{testStart.Add(-time.Second), testStart.Add(day)}
	member.addRouter(day)
	member.reissueManifest(earlier, earlier)
	tree.putFiles(member, member.files)
	result := tree.Validate(testStart)
	expectKeys(t, result, tree.routers[:]...)
	expectProblems(t, result, []uint32{64500}, ProblemFallback)
}

func TestCertificateMustLocateItsIssuerAndCRL(t *testing.T) {
	for expected, mutate := range map[string]func(*x509.Certificate){
		"no rsync URI as its CRL": func(fields *x509.Certificate) { fields.CRLDistributionPoints = nil },
		"CRL distribution point is": func(fields *x509.Certificate) {
			fields.CRLDistributionPoints = []string{testBaseURI + "as64500/other.crl"}
		},
		"no rsync URI in its authority": func(fields *x509.Certificate) {
			fields.IssuingCertificateURL = []string{"https://127.0.0.1/a.cer"}
		},
	} {
		tree := newTestTree(t)
		member := tree.members[0]
		model := tree.routers[0]
		key := tree.routers[1].PublicKey.(*ecdsa.PublicKey)
		fields := testutil.Must(newCertificateFields(key, nil, makeValidity(day)))
		fields.UnknownExtKeyUsage = model.UnknownExtKeyUsage
		fields.ExtraExtensions = append(fields.ExtraExtensions,
			model.Resources.encodeExtensions()...)
		fields.CRLDistributionPoints = model.CRLDistributionPoints
		fields.IssuingCertificateURL = model.IssuingCertificateURL
		mutate(fields)
		member.files["added.cer"] = testutil.Must(x509.CreateCertificate(rand.Reader, fields, member.Certificate.Certificate, key,
			member.Key))
		tree.publishFiles(member)
		result := tree.Validate(testStart)
		expectKeys(t, result, tree.routers[:]...)
		require.Contains(t, result.Problems[0].Reason, expected)
	}
}

func TestMemberThatHasNeverPublishedIsNoProblem(t *testing.T) {
	tree := newTestTree(t)
	tree.anchor.addMember(2, day)
	tree.publishFiles(tree.anchor)
	expectProblems(t, tree.Validate(testStart), nil)
}
