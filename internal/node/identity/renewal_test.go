package identity

import (
	"crypto"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func renewCredentials(authority *Authority, credentials *Credentials) error {
	applicant, err := credentials.VerifyRenewalRequest(testutil.Must(credentials.CreateRenewalRequest()))
	if err != nil {
		return err
	}
	chainPEM, err := authority.RenewCertificate(applicant, time.Now().Add(applicant.Schedule.Lifetime))
	if err != nil {
		return err
	}
	return credentials.AdoptRenewal(chainPEM)
}

func TestRevocationCoversARenewalByAHostThatDoesNotKnowIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := testutil.Must(NewRoot())
		member := testutil.Must(root.CreateMember(64500))
		outdated := *member
		compromised := testutil.Must(member.IssueCredentials(RoleOperator, "anna"))
		peer := testutil.Must(member.IssueCredentials(RoleRouter, "r1"))
		time.Sleep(250 * 24 * time.Hour)
		require.NoError(t, member.RevokeLeaves(RoleOperator, "anna"))
		assert.ErrorContains(t, renewCredentials(member, compromised), "is revoked")

		// The revocation stays unpublished for months, during which the other host renews.
		for range 3 {
			time.Sleep(60 * 24 * time.Hour)
			require.NoError(t, renewCredentials(&outdated, compromised))
		}
		require.NoError(t, peer.ApplyTrustUpdate(member.ExportTrustUpdate()))
		for ; !compromised.GetSchedule().IsExpired(); time.Sleep(24 * time.Hour) {
			require.NoError(t, peer.mergeUpdate(nil)) // It drops the entries that are too old.
			require.ErrorContains(t, peer.getMaterial().checkRevocation(compromised.getMaterial().chain), "is revoked")
		}
	})
}

func TestRenewalKeepsEverythingButTheSerialNumberAndTheExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := testutil.Must(NewRoot())
		request := LeafRequest{Role: RoleRepo, Name: "r1", Hosts: []string{"rpki.example.net", "192.0.2.1"}, Terms: Terms{Lifetime: time.Hour}}
		credentials := testutil.Must(NewCredentials(testutil.Must(root.IssueRequestedLeaf(request))))
		original := credentials.getMaterial().chain[0]
		assert.False(t, credentials.GetSchedule().IsDue())
		time.Sleep(20 * time.Minute)
		assert.True(t, credentials.GetSchedule().IsDue())
		require.NoError(t, renewCredentials(root, credentials))
		renewed := credentials.getMaterial().chain[0]
		assert.Equal(t, original.Extensions, renewed.Extensions)
		assert.NotEqual(t, original.SerialNumber, renewed.SerialNumber)
		assert.True(t, renewed.NotAfter.Equal(time.Now().Add(time.Hour)) && renewed.NotBefore.Equal(original.NotBefore))
		assert.Error(t, credentials.AdoptRenewal(encodePEM(certificateBlock, original.Raw)), "an earlier certificate")
		assert.Error(t, credentials.AdoptRenewal(testutil.Must(root.IssueLeaf(RoleRepo, "r1")).CertificatePEM), "another key")
	})
}

func TestMemberAuthorityIsRenewedWithItsConstraints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := testutil.Must(NewRoot())
		member := testutil.Must(root.CreateMember(64500))
		original, anchor := member.certificate, testutil.Must(root.IssueCredentials(RoleCA, "ta"))
		time.Sleep(24 * time.Hour)
		applicant := testutil.Must(anchor.VerifyRenewalRequest(testutil.Must(member.CreateRenewalRequest())))
		assert.Equal(t, "pathseal://as64500", applicant.String())
		assert.ErrorContains(t, getRenewalError(member, applicant), "another key", "a member cannot renew itself")
		require.NoError(t, member.InstallRenewal(testutil.Must(root.RenewCertificate(applicant, time.Now().Add(memberLifetime)))))
		assert.Equal(t, original.Extensions, member.certificate.Extensions)
		assert.Equal(t, 24*time.Hour, member.certificate.NotAfter.Sub(original.NotAfter))
		assert.Error(t, member.InstallRenewal(encodePEM(certificateBlock, testutil.Must(root.CreateMember(64500)).certificate.Raw)))

		require.NoError(t, root.RevokeMember(64500))
		assert.ErrorContains(t, getRenewalError(root, applicant), "is revoked")
	})
}

func getRenewalError(authority *Authority, applicant Applicant) error {
	_, err := authority.RenewCertificate(applicant, time.Now().Add(time.Hour))
	return err
}

func TestRenewalNeverCrossesToAnotherIssuer(t *testing.T) {
	root := testutil.Must(NewRoot())
	forged := testutil.Must(root.IssueCredentials(RoleOperator, "intruder"))
	earlierEnrolment := testutil.Must(testutil.Must(root.CreateMember(64500)).IssueCredentials(RoleOperator, "intruder"))
	assert.ErrorContains(t, renewCredentials(testutil.Must(root.CreateMember(64500)), earlierEnrolment), "another key")
	require.NoError(t, root.ReplaceRoot())
	assert.ErrorContains(t, renewCredentials(root, forged), "another key")
}

func TestInvalidRenewalRequestsAreRefused(t *testing.T) {
	root := testutil.Must(NewRoot())
	holder := testutil.Must(root.IssueCredentials(RoleCache, "c1"))
	createRequest := func(credentials *Credentials) RenewalRequest {
		return testutil.Must(credentials.CreateRenewalRequest())
	}
	withoutKey, old := createRequest(testutil.Must(root.IssueCredentials(RoleCache, "c2"))), createRequest(holder)
	withoutKey.Chain = old.Chain
	old.RequestedAt = old.RequestedAt.Add(-2 * time.Hour)
	old.Signature = testutil.Must(holder.getMaterial().key.Sign(nil, old.computeDigest(), crypto.SHA256))
	temporary := testutil.Must(root.IssueRequestedLeaf(LeafRequest{Role: RoleViewer, Name: "v", Terms: Terms{NoRenewal: true}}))
	foreignRoot := testutil.Must(NewRoot())
	for expected, request := range map[string]RenewalRequest{
		"chain has 0":       {},
		"does not verify":   withoutKey,
		"this host's clock": old,
		"--no-renewal":      createRequest(testutil.Must(NewCredentials(temporary))),
		"unknown authority": createRequest(testutil.Must(foreignRoot.IssueCredentials(RoleCache, "c1"))),
		"active TLS root":   testutil.Must(testutil.Must(foreignRoot.CreateMember(64500)).CreateRenewalRequest()),
	} {
		_, err := holder.VerifyRenewalRequest(request)
		assert.ErrorContains(t, err, expected)
	}
}

func TestInventoryKeepsTheLatestRenewalOfEachKey(t *testing.T) {
	now := time.Now()
	newRecord := func(key string, expiresIn time.Duration) CertificateRecord {
		return CertificateRecord{Identity: Identity{Role: RoleCache, Name: "c1"}, KeyDigest: []byte(key), ExpiresAt: now.Add(expiresIn)}
	}
	var inventory Inventory
	for _, record := range []CertificateRecord{
		newRecord("old", -year), newRecord("a", 2), newRecord("b", 1), newRecord("a", 1), newRecord("b", 3),
	} {
		inventory = inventory.AddRecord(record, now)
	}
	assert.Equal(t, Inventory{newRecord("a", 2), newRecord("b", 3)}, inventory)
	assert.Equal(t, []CertificateRecord{newRecord("a", 3)},
		inventory.ListMissing([]CertificateRecord{newRecord("a", 3), newRecord("b", 3), newRecord("c", -1)}, now))
}

func FuzzRenewalRequest(f *testing.F) {
	member := testutil.Must(testutil.Must(NewRoot()).CreateMember(64500))
	holder := testutil.Must(member.IssueCredentials(RoleRouter, "r1"))
	f.Add(testutil.Must(json.Marshal(testutil.Must(holder.CreateRenewalRequest()))))
	f.Add(testutil.Must(json.Marshal(testutil.Must(member.CreateRenewalRequest()))))
	f.Add(holder.GetChainPEM())
	f.Fuzz(func(t *testing.T, input []byte) {
		var request RenewalRequest
		_ = json.Unmarshal(input, &request)
		if applicant, err := holder.VerifyRenewalRequest(request); err == nil {
			assert.EqualValues(t, 64500, applicant.Identity.ASN)
		}
		if chain, err := holder.VerifyPeerRenewal(holder.getMaterial().chain, input); err == nil {
			assert.Equal(t, holder.Identity(), testutil.Must(FromCertificate(chain[0])))
		}
	})
}
