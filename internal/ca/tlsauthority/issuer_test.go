package tlsauthority

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// issuerFixture is a member's directory, and another copy of its authority whose revocations the repository has.
type issuerFixture struct {
	Issuer
	otherHost *identity.Authority
	readError error
}

func newIssuerFixture(t *testing.T) *issuerFixture {
	f := &issuerFixture{otherHost: testutil.Must(testutil.Must(identity.NewRoot()).CreateMember(64500))}
	f.Issuer = Issuer{Directory: t.TempDir(), ReadTrust: func(context.Context) (api.Trust, error) {
		return api.Trust{TLSUpdate: f.otherHost.ExportTrustUpdate()}, f.readError
	}}
	require.NoError(t, Save(f.Directory, f.otherHost))
	return f
}

func (f *issuerFixture) issueCredentials(t *testing.T, terms identity.Terms) *identity.Credentials {
	publicKey, keyPEM, err := identity.GenerateLeafKey()
	require.NoError(t, err)
	request := identity.LeafRequest{Role: identity.RoleRouter, Name: "r1", PublicKey: publicKey, Terms: terms}
	chain, err := f.IssueCertificate(t.Context(), request)
	require.NoError(t, err)
	return testutil.Must(identity.NewCredentials(identity.Leaf{RootPEM: chain.RootPEM, CertificatePEM: chain.CertificatePEM, KeyPEM: keyPEM}))
}

func TestIssuedCertificateFollowsARevocationThatOnlyTheRepositoryHas(t *testing.T) {
	f := newIssuerFixture(t)
	require.NoError(t, f.otherHost.RevokeLeaves(identity.RoleRouter, "r1"))
	credentials := f.issueCredentials(t, identity.Terms{Lifetime: time.Hour})
	require.NoError(t, credentials.ApplyTrustUpdate(f.otherHost.ExportTrustUpdate()))
	assert.NoError(t, credentials.CheckOwnRevocation())
	assert.WithinDuration(t, time.Now().Add(time.Hour), credentials.Expiry(), time.Minute)
	_, isRecorded := testutil.Must(identity.LoadAuthority(f.Directory)).FindLeafRecord(credentials.Identity())
	assert.True(t, isRecorded)

	require.NoError(t, f.otherHost.RevokeLeaves(identity.RoleRouter, "r1"))
	require.NoError(t, credentials.ApplyTrustUpdate(f.otherHost.ExportTrustUpdate()))
	assert.ErrorContains(t, credentials.CheckOwnRevocation(), "is revoked")
}

func TestIssuerRefusesInvalidRequests(t *testing.T) {
	f := newIssuerFixture(t)
	publicKey, _, _ := identity.GenerateLeafKey()
	for expected, request := range map[string]identity.LeafRequest{
		"not an ECDSA P-256 key": {Role: identity.RoleCache, Name: "c", PublicKey: make(ed25519.PublicKey, ed25519.PublicKeySize)},
		"reserved":               {Role: identity.RoleRepo, Name: "c", PublicKey: publicKey},
		"host names":             {Role: identity.RoleCache, Name: "c", PublicKey: publicKey, Hosts: []string{"example.net"}},
		"lifetime 1s":            {Role: identity.RoleCache, Name: "c", PublicKey: publicKey, Terms: identity.Terms{Lifetime: time.Second}},
	} {
		_, err := f.IssueCertificate(t.Context(), request)
		assert.ErrorContains(t, err, expected)
		assert.ErrorAs(t, err, new(*config.InputError))
	}
	f.readError = errors.New("no quorum")
	_, err := f.IssueCertificate(t.Context(), identity.LeafRequest{Role: identity.RoleCache, Name: "c", PublicKey: publicKey})
	assert.Equal(t, http.StatusServiceUnavailable, httpapi.GetStatus(err))
}

func TestIssuerKeepsTheCertificatesOfOneNameRevocable(t *testing.T) {
	f := newIssuerFixture(t)
	certificatePEM := testutil.Must(f.otherHost.IssueLeaf(identity.RoleRouter, "r1")).CertificatePEM
	for range 3300 { // Twice as many serial numbers exceed a member's share of the trust update.
		require.NoError(t, f.otherHost.RecordCertificate(certificatePEM))
	}
	require.NoError(t, Save(f.Directory, f.otherHost))
	publicKey, _, _ := identity.GenerateLeafKey()
	_, err := f.IssueCertificate(t.Context(), identity.LeafRequest{Role: identity.RoleRouter, Name: "r1", PublicKey: publicKey})
	assert.ErrorContains(t, err, "could not revoke more")
}

func TestRevocationCoversACertificateFromAHostWithALaterClock(t *testing.T) {
	f := newIssuerFixture(t)
	record := testutil.Must(identity.DescribeChain(testutil.Must(f.otherHost.IssueLeaf(identity.RoleOperator, "eve")).CertificatePEM))
	record.IssuedAt = record.IssuedAt.Add(20 * time.Minute)
	require.NoError(t, revokeHolder(f.otherHost, record.Identity, identity.Inventory{record}))
	assert.True(t, f.otherHost.SelectRevoked()(record))
}
