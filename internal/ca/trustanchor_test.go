package ca_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func (f *fixture) waitForMemberCertificate(certificatePEM []byte) {
	f.t.Helper()
	expected := testutil.Must(ca.ParseCertificatePEM(certificatePEM))
	f.waitUntil("the member's certificate is published", func() (published bool) {
		uri := publication.FormatPointURI(f.host, 0) + ca.FormatCertificateName(expected)
		f.fabric.runLocked(func() { published = string(f.fabric.objects[uri]) == string(expected.Raw) })
		return published
	})
}

func TestMemberRenewalRevocationAndReenrolment(t *testing.T) {
	f := startFixture(t, 1, nil)
	renewed := testutil.Must(f.anchor.RenewMember(testutil.Must(ca.CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN)),
		testASN))
	f.waitForMemberCertificate(renewed)
	f.waitUntilIdle()
	f.installCertificate(renewed)
	require.NoError(t, f.reloadMember())

	require.NoError(t, f.anchor.RevokeMember(testASN))
	f.waitUntil("the member's keys are gone", func() bool { return len(f.fabric.validateMirror().RouterKeys) == 0 })
	request := testutil.Must(ca.CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN))
	for _, asn := range []uint32{testASN, 64501} {
		if _, err := f.anchor.CertifyMember(request, asn, nil); err == nil {
			t.Errorf("the revoked key was certified for AS%d", asn)
		}
	}

	f.member.stopDaemon()
	require.NoError(t, os.Remove(f.memberSettings.KeyFile.String()))
	f.enrolMember()
	f.member.startDaemon()
	f.waitUntilIdle()
}

func TestRestoreFromAnOutdatedBackup(t *testing.T) {
	f := startFixture(t, 1, nil)
	anchorBackup := testutil.Must(ca.EncodeBackup(&f.anchorSettings))
	memberBackup := testutil.Must(ca.EncodeBackup(&f.memberSettings))
	if err := ca.RestoreBackup(&f.memberSettings, "backup", anchorBackup); err == nil {
		t.Error("the trust anchor's backup was restored over a member")
	}
	renewed := testutil.Must(f.anchor.RenewMember(testutil.Must(ca.CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN)),
		testASN))
	f.waitForMemberCertificate(renewed)
	f.fabric.requireSigningKeysValid()
	for process, data := range map[*testProcess][]byte{f.anchorProcess: anchorBackup, f.member: memberBackup} {
		settings, _ := process.settings.(*ca.Config)
		process.replaceDisk("")
		require.NoError(t, os.RemoveAll(filepath.Dir(settings.KeyFile.String())))
		require.NoError(t, ca.RestoreBackup(settings, "backup", data))
		process.startDaemon()
	}
	client := f.newClient(0, identity.RoleOperator)
	f.waitUntil("the trust anchor lists its member", func() bool {
		var members []api.Member
		return client.Get(t.Context(), f.anchorProcess.formatURL(api.PathMembers), &members) == nil && len(members) == 1
	})
	f.waitUntilIdle()
	f.runRollover(api.RolloverRequest{}, api.PhaseDone)
	f.waitForMemberCertificate(renewed)
}

func TestBackupAloneRestoresTheMembersIntoAnEmptyRepository(t *testing.T) {
	f := startFixture(t, 1, nil)
	for _, asn := range []uint32{64501, 64502} {
		request := testutil.Must(ca.CreateMemberRequest(filepath.Join(t.TempDir(), ca.KeyFileName), asn))
		f.waitForMemberCertificate(testutil.Must(f.anchor.CertifyMember(request, asn, nil)))
	}
	f.member.stopDaemon()
	f.anchorProcess.stopDaemon()
	require.NoError(t, f.anchor.RevokeMember(64502)) // It is still queued.
	expected := f.anchor.projectState().DescribeMembers()
	backup := testutil.Must(ca.EncodeBackup(&f.anchorSettings))
	f.anchorProcess.replaceDisk("")
	require.NoError(t, os.RemoveAll(f.getAnchorDirectory()))
	f.startEpoch(2)

	require.NoError(t, ca.RestoreBackup(&f.anchorSettings, "backup", backup))
	f.anchorProcess.startDaemon()
	client := f.newClient(0, identity.RoleOperator)
	var members []api.Member
	f.waitUntil("the trust anchor has published", func() bool {
		return client.Get(t.Context(), f.anchorProcess.formatURL(api.PathMembers), &members) == nil && len(members) > 0
	})
	require.Equal(t, expected, members)
	require.True(t, members[2].Revoked)
}
