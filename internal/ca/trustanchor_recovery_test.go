package ca_test

import (
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/enrolment"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func (f *fixture) getAnchorDirectory() string { return filepath.Dir(f.anchorSettings.KeyFile.String()) }

// backUpAnchor returns a function that stops the trust anchor and returns its authority directory to the present content.
func (f *fixture) backUpAnchor() (restoreAnchor func()) {
	backup := f.t.TempDir()
	f.anchorProcess.stopDaemon()
	require.NoError(f.t, os.CopyFS(backup, os.DirFS(f.getAnchorDirectory())))
	f.anchorProcess.startDaemon()
	return func() {
		f.anchorProcess.replaceDisk("")
		require.NoError(f.t, os.RemoveAll(f.getAnchorDirectory()))
		require.NoError(f.t, os.CopyFS(f.getAnchorDirectory(), os.DirFS(backup)))
	}
}

func (f *fixture) saveTLSRoot(root *identity.Authority) {
	require.NoError(f.t, root.Save(f.getAnchorDirectory()))
	require.NoError(f.t, os.WriteFile(identity.NewFiles(f.getAnchorDirectory()).CAFile.String(), root.RootPEM(), 0o600))
}

func (f *fixture) newAnchorClient() *publication.Client {
	client := publication.NewClient(testutil.Must(identity.Load(f.anchorSettings.TLS)), f.anchorSettings.Repository, time.Minute)
	f.t.Cleanup(client.Close)
	return client
}

// waitForAnchorRecord waits until the trust anchor's record in the repository has a JSON field.
func (f *fixture) waitForAnchorRecord(field string) {
	client := f.newAnchorClient()
	f.waitUntil("the trust anchor's record has "+field, func() bool {
		var fields map[string]any
		point, err := client.ReadPoint(f.t.Context(), nil)
		return err == nil && json.Unmarshal(point.Record, &fields) == nil && fields[field] != nil
	})
}

func (f *fixture) waitForROACount(expected int) {
	f.t.Helper()
	f.waitUntil("the mirror has the expected ROAs", func() bool { return len(f.fabric.validateMirror().ROAs) == expected })
}

func (f *fixture) createMemberRequest() []byte {
	return testutil.Must(ca.CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN))
}

func TestRestartedAnchorRepublishesRetainedOriginsInNewEpoch(t *testing.T) {
	f := startFixture(t, 1, func(settings *ca.Config) { settings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}} })
	f.waitForROACount(1)
	require.NoError(t, f.anchor.RevokeMember(testASN, time.Time{}))
	client := f.newClient(0, identity.RoleOperator)
	hasRetainedOrigins := func() bool {
		var origins []api.RetainedOrigins
		return client.Get(t.Context(), f.anchorProcess.formatURL(api.PathOrigins), &origins) == nil && len(origins) == 1
	}
	f.waitUntil("the origins are retained", hasRetainedOrigins)
	f.anchorProcess.stopDaemon()
	f.startEpoch(2)
	f.anchorProcess.startDaemon()
	f.waitUntil("the origins are retained in the new epoch", hasRetainedOrigins)
}

func TestRenewalInOutdatedDirectoryKeepsPublishedPrefixes(t *testing.T) {
	f := startFixture(t, 1, nil)
	restoreAnchor := f.backUpAnchor()
	added := netip.MustParsePrefix("192.0.2.0/24")
	changedPEM := testutil.Must(f.anchor.CertifyMember(f.createMemberRequest(), testASN, []netip.Prefix{testPrefix, added}))
	f.waitForMemberCertificate(changedPEM)
	changed := testutil.Must(ca.ParseCertificatePEM(changedPEM))
	restoreAnchor()
	time.Sleep(time.Second) // The resolution of a certificate's dates.
	renewed := testutil.Must(ca.ParseCertificatePEM(testutil.Must(f.anchor.RenewMember(f.createMemberRequest(), testASN))))
	f.anchorProcess.startDaemon()
	var published *rpki.Certificate
	f.waitUntil("another certificate is published", func() bool {
		uri := publication.FormatPointURI(f.host, 0) + ca.FormatCertificateName(changed)
		f.fabric.runLocked(func() { published = testutil.Must(rpki.ParseCertificate(f.fabric.objects[uri])) })
		return !published.Equal(changed.Certificate)
	})
	require.True(t, published.Resources.ContainsPrefix(added))
	require.Equal(t, renewed.NotAfter, published.NotAfter)
}

func TestAnchorWithOutdatedDirectoryContinuesPrefixRemoval(t *testing.T) {
	const payloadCount = 512 // Above 256, payloads share ROAs.
	f := startFixture(t, 1, func(settings *ca.Config) {
		for address := testPrefix.Addr(); len(settings.ROAs) < payloadCount; address = address.Next() {
			settings.ROAs = append(settings.ROAs, ca.ROAConfig{Prefix: netip.PrefixFrom(address, 32)})
		}
	})
	f.waitForROACount(payloadCount)
	restoreAnchor := f.backUpAnchor()
	f.member.stopDaemon()
	prefixes := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	for index, roa := range f.memberSettings.ROAs {
		if index != 100 {
			prefixes = append(prefixes, roa.Prefix)
		}
	}
	next := testutil.Must(f.anchor.CertifyMember(f.createMemberRequest(), testASN, prefixes, 64496))
	f.waitForAnchorRecord("removals")
	restoreAnchor()
	f.anchorProcess.startDaemon()
	f.member.startDaemon()
	f.waitForMemberCertificate(next)
	f.waitForROACount(payloadCount - 1)
}

func TestRestoredAnchorLearnsKeysOfLaterMember(t *testing.T) {
	const asn = 64501
	f := startFixture(t, 1, nil)
	root := f.federation.GetAuthority(identity.FederationASN)
	f.saveTLSRoot(root)
	restoreAnchor := f.backUpAnchor()
	request := testutil.Must(ca.CreateMemberRequest(filepath.Join(t.TempDir(), ca.KeyFileName), asn))
	f.waitForMemberCertificate(testutil.Must(f.anchor.CertifyMember(request, asn, nil)))
	tlsRequest := testutil.Must(testutil.Must(identity.NewMember(asn)).CreateRequest())
	require.NoError(t, root.RecordCertificate(testutil.Must(root.SignMember(tlsRequest, asn))))
	f.saveTLSRoot(root)
	require.NoError(t, f.anchor.RevokeMember(asn, time.Time{}))
	f.waitUntil("the revocation is confirmed", func() bool { return !f.anchor.IsRevocationPending(asn) })
	f.waitForAnchorRecord("tls_keys")

	restoreAnchor()
	f.anchorProcess.startDaemon()
	f.waitUntil("the revoked member is listed", func() bool {
		members, _ := f.anchor.ListMembers()
		return len(members) == 2 && members[1].Revoked
	})
	_, err := f.anchor.CertifyMember(request, asn, nil)
	require.ErrorContains(t, err, "has been revoked")
	require.Equal(t, root.ListMemberKeys(), testutil.Must(f.anchor.ListMemberTLSKeys()))
}

func TestRevocationWithReplacedTLSRootStaysPending(t *testing.T) {
	f := startFixture(t, 1, nil)
	root := f.federation.GetAuthority(identity.FederationASN)
	f.saveTLSRoot(root)
	outdated := testutil.Must(identity.LoadAuthority(f.getAnchorDirectory()))
	require.NoError(t, root.ReplaceRoot())
	require.NoError(t, f.newAnchorClient().AddTrust(t.Context(), api.Trust{TLSUpdate: root.RootPEM()}))
	revokeWith := func(authority *identity.Authority) {
		f.anchorProcess.stopDaemon()
		require.NoError(t, authority.RevokeMember(testASN))
		f.saveTLSRoot(authority)
		require.NoError(t, f.anchor.RevokeMember(testASN, authority.GetMemberRevocationTime(testASN)))
		// This request awaits no TLS revocation, so its confirmation shows that the daemon has considered both.
		require.NoError(t, f.anchor.RevokeMember(testASN+1, time.Time{}))
		f.anchorProcess.startDaemon()
		f.waitUntil("the other revocation is confirmed", func() bool { return !f.anchor.IsRevocationPending(testASN + 1) })
		f.anchorProcess.stopDaemon()
	}
	revokeWith(outdated)
	require.True(t, f.anchor.IsRevocationPending(testASN))
	revokeWith(root)
	require.False(t, f.anchor.IsRevocationPending(testASN))
}

func TestTLSRootIsNotRetiredWhileUnrecordedNodeDependsOnIt(t *testing.T) {
	f := startFixture(t, 1, nil) // The root has no record of the trust anchor's credentials.
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	federation := testutil.Must(enrolment.OpenFederation(f.getAnchorDirectory()))
	const holder = "pathseal://federation/ca/ca"
	require.Contains(t, testutil.Must(federation.ReplaceTLSRoot(t.Context())), holder)
	require.ErrorContains(t, federation.RetireTLSRoot(t.Context()), holder)
	testutil.Must(enrolment.IssueCredentials(f.getAnchorDirectory(), t.TempDir(), identity.RoleCA, "ca", nil))
	require.NotContains(t, testutil.Must(federation.ReplaceTLSRoot(t.Context())), holder)
}
