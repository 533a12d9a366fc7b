package ca_test

import (
	"context"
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
	require.NoError(t, f.anchor.RevokeMember(testASN))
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
	f.connectCommands(f.anchor)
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

// openFederation returns the commands of directory, which reach the repository.
func (f *fixture) openFederation(directory string) *enrolment.Federation {
	var federation *enrolment.Federation
	f.waitUntil("the commands reach the log", func() bool {
		federation = testutil.Must(enrolment.OpenFederation(f.t.Context(), directory))
		f.t.Cleanup(federation.Close)
		return federation.GetConnectError() == nil
	})
	return federation
}

// admitMember runs `federation certify` for a new authority directory of asn.
func (f *fixture) admitMember(federation *enrolment.Federation, asn uint32) enrolment.Exchange {
	directory := f.t.TempDir()
	exchange := enrolment.Exchange{ASN: asn, RequestPath: directory + "/request", ResponsePath: directory + "/response"}
	require.NoError(f.t, enrolment.WriteRequest(directory, exchange.RequestPath, asn, ""))
	require.NoError(f.t, federation.CertifyMember(f.t.Context(), exchange, enrolment.ResourceChange{MayReplace: true}))
	return exchange
}

func (f *fixture) revokeMember(federation *enrolment.Federation, asn uint32, timeout time.Duration) (isConfirmed bool) {
	require.NoError(f.t, federation.RevokeMember(f.t.Context(), asn, api.Justification{}))
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	return federation.WaitForRevocation(ctx, asn)
}

func TestRestoredAnchorLearnsKeysOfLaterMember(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	restoreAnchor := f.backUpAnchor()
	federation := f.openFederation(f.getAnchorDirectory())
	revoked, current := f.admitMember(federation, 64501), f.admitMember(federation, 64502)
	require.True(t, f.revokeMember(federation, 64501, time.Minute))

	restoreAnchor()
	federation = f.openFederation(f.getAnchorDirectory()) // No daemon has run on the restored directory.
	require.True(t, testutil.Must(federation.ListMembers(t.Context()))[1].Revoked)
	require.ErrorContains(t, federation.CertifyMember(t.Context(), revoked, enrolment.ResourceChange{MayReplace: true}), "revoked keys")
	require.NoError(t, federation.RenewMember(t.Context(), current))
}

func TestRevocationWithReplacedTLSRootStaysPending(t *testing.T) {
	f := startFixture(t, 1, nil)
	root := f.federation.GetAuthority(identity.FederationASN)
	f.saveTLSRoot(root)
	require.NoError(t, root.ReplaceRoot())
	client := f.newAnchorClient()
	require.NoError(t, client.AddTrust(t.Context(), api.Trust{TLSUpdate: root.RootPEM()}))
	federation := f.openFederation(f.getAnchorDirectory())
	require.NoError(t, federation.RevokeMember(t.Context(), testASN, api.Justification{}))
	f.waitUntil("the member's keys are gone", func() bool { return len(f.fabric.validateMirror().RouterKeys) == 0 })
	require.False(t, f.revokeMember(federation, testASN, 2*time.Second))

	f.saveTLSRoot(root) // The trust anchor signs the revocation again, without a further command.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.True(t, federation.WaitForRevocation(ctx, testASN))
}

func TestQueuedRevocationAloneRevokesTheTLSAuthority(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	federation := f.openFederation(f.getAnchorDirectory())
	f.admitMember(federation, 64501)
	tlsKey := testutil.Must(federation.GetMember(64501)).TLSKeys[0]
	require.NoError(t, f.anchor.RevokeMember(64501)) // The first write of `federation revoke`.
	client := f.newAnchorClient()
	f.waitUntil("the TLS authority is revoked", func() bool {
		trust, err := client.ReadTrust(t.Context())
		return err == nil && identity.HasMemberRevocation(trust.TLSUpdate, 64501, tlsKey)
	})
}

func TestTLSRootIsNotRetiredWhileUnrecordedNodeDependsOnIt(t *testing.T) {
	f := startFixture(t, 1, nil) // The root has no record of the trust anchor's credentials.
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	federation := f.openFederation(f.getAnchorDirectory())
	const holder = "pathseal://federation/ca/ca"
	require.Contains(t, testutil.Must(federation.ReplaceTLSRoot(t.Context())), holder)
	require.ErrorContains(t, federation.RetireTLSRoot(t.Context()), holder)
	testutil.Must(enrolment.IssueCredentials(f.getAnchorDirectory(), t.TempDir(), identity.LeafRequest{Role: identity.RoleCA, Name: "ca"}))
	require.NotContains(t, testutil.Must(federation.ReplaceTLSRoot(t.Context())), holder)
}

func TestTLSRootIsNotRetiredWhileStoppedNodeOfAnotherHostDependsOnIt(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	standby, _, directory := f.createStandbyAnchor()
	unusedCache := identity.LeafRequest{Role: identity.RoleCache, Name: "backup"}
	testutil.Must(enrolment.IssueCredentials(filepath.Dir(directory), t.TempDir(), unusedCache))
	standby.startDaemon()
	const holder = "pathseal://federation/cache/backup"
	listHolders := func() []string {
		return testutil.Must(f.openFederation(f.getAnchorDirectory()).ReplaceTLSRoot(t.Context()))
	}
	f.waitUntil("the log has the cache", func() bool { return len(f.anchor.projectState().Nodes) > 0 })
	require.Contains(t, listHolders(), holder)
	testutil.Must(enrolment.RevokeCredentials(t.Context(), f.getAnchorDirectory(), identity.RoleCache, "backup"))
	require.NotContains(t, listHolders(), holder)
}

func TestRunningRevocationCoversAnEnrolmentThatItsDirectoryLacked(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	restoreAnchor := f.backUpAnchor()
	f.admitMember(f.openFederation(f.getAnchorDirectory()), testASN)
	restoreAnchor()
	require.NoError(t, os.Remove(filepath.Join(f.anchorSettings.MembersDirectory.String(), "replicas.json")))
	federation := testutil.Must(enrolment.OpenFederation(t.Context(), f.getAnchorDirectory()))
	defer federation.Close()
	require.Error(t, federation.GetConnectError())
	require.NoError(t, federation.RevokeMember(t.Context(), testASN, api.Justification{}))
	f.anchorProcess.startDaemon()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.True(t, federation.WaitForRevocation(ctx, testASN))
	require.False(t, testutil.Must(f.openFederation(f.getAnchorDirectory()).GetMember(testASN)).IsCertified())
}

func TestRevocationIsNotConfirmedBeforeItHasReadTheLog(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	federation := f.openFederation(f.getAnchorDirectory())
	f.admitMember(federation, testASN)
	require.True(t, f.revokeMember(federation, testASN, time.Minute))
	restoreAnchor := f.backUpAnchor()
	f.anchorProcess.stopDaemon()
	f.admitMember(f.openFederation(f.getAnchorDirectory()), testASN) // It is committed, and not published.
	restoreAnchor()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	federation = testutil.Must(enrolment.OpenFederation(cancelled, f.getAnchorDirectory()))
	defer federation.Close()
	require.Error(t, federation.GetConnectError())
	require.False(t, f.revokeMember(federation, testASN, time.Second), "no trust anchor has published the second enrolment's revocation")
	f.anchorProcess.startDaemon()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.True(t, federation.WaitForRevocation(ctx, testASN))
	require.False(t, testutil.Must(f.openFederation(f.getAnchorDirectory()).GetMember(testASN)).IsCertified())
}
