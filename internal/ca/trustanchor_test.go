package ca

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func (f *fixture) waitForMemberCertificate(certificatePEM []byte) {
	f.t.Helper()
	expected := testutil.Must(parseCertificatePEM(certificatePEM))
	f.waitUntil("the member's certificate is published", func() (published bool) {
		uri := publication.FormatPointURI(f.host, 0) + formatCertificateName(expected)
		f.fabric.runLocked(func() { published = string(f.fabric.objects[uri]) == string(expected.Raw) })
		return published
	})
}

func TestMemberRenewalRevocationAndReenrolment(t *testing.T) {
	f := startFixture(t, 1, nil)
	renewed := testutil.Must(f.anchor.RenewMember(testutil.Must(CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN)), testASN))
	f.waitForMemberCertificate(renewed)
	f.waitUntilIdle()
	f.installCertificate(renewed)
	require.NoError(t, f.reloadMember())

	require.NoError(t, f.anchor.RevokeMember(testASN))
	f.waitUntil("the member's keys are gone", func() bool { return len(f.fabric.validateMirror().RouterKeys) == 0 })
	request := testutil.Must(CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN))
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
	anchorBackup, memberBackup := testutil.Must(EncodeBackup(&f.anchorSettings)), testutil.Must(EncodeBackup(&f.memberSettings))
	if err := RestoreBackup(&f.memberSettings, "backup", anchorBackup); err == nil {
		t.Error("the trust anchor's backup was restored over a member")
	}
	renewed := testutil.Must(f.anchor.RenewMember(testutil.Must(CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN)), testASN))
	f.waitForMemberCertificate(renewed)
	f.fabric.requireSigningKeysValid()
	for process, data := range map[*testProcess][]byte{f.anchorProcess: anchorBackup, f.member: memberBackup} {
		settings, _ := process.settings.(*Config)
		process.replaceDisk("")
		require.NoError(t, os.RemoveAll(filepath.Dir(settings.KeyFile.String())))
		require.NoError(t, RestoreBackup(settings, "backup", data))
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

func TestStateFileRefusesUnknownVersionAndCorruption(t *testing.T) {
	file := &stateFile[memberState]{path: filepath.Join(t.TempDir(), routersFileName)}
	for content, expected := range map[string]string{`{"version": 2, "state": []}`: "format version 2", `{"version": 1, "sta`: "is corrupt"} {
		require.NoError(t, os.WriteFile(file.path, []byte(content), 0o600))
		if _, err := file.loadState(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestEventLogDropsAPartialLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(path, []byte("{\"version\":1}\n{\"vers"), 0o600))
	log := testutil.Must(openEventLog(path))
	require.NoError(t, log.appendEvents([]api.KeyEvent{{Version: api.KeyEventVersion, Router: "r1"}}))
	if events := testutil.Must(log.readEvents()); len(events) != 2 || events[1].Router != "r1" {
		t.Errorf("events are %+v, expected the complete one and the new one", events)
	}
	require.NoError(t, log.file.Close())
}

func FuzzParseEnrolmentFiles(f *testing.F) {
	f.Add(testutil.Must(CreateMemberRequest(filepath.Join(f.TempDir(), KeyFileName), testASN)))
	f.Add([]byte(`{"version": 1, "key": "", "members": {"../as1.pem": ""}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, requestErr := parseMemberRequest(data, testASN)
		if _, backupErr := parseBackup(data, 0); requestErr == nil && backupErr == nil {
			t.Error("one input is both a request and a backup")
		}
	})
}

func (t *TrustAnchor) formatMemberPath(asn uint32) string {
	return t.directory.formatMemberPath(asn, memberExtension)
}

// A changed derivation would make every standby and backup lose its CA's key.
func TestDerivedKeyIsStableAndSurvivesACrashBetweenItsFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../operator/enrolment/testdata/v0.1.0/anchor")))
	keyFile, certificateFile := filepath.Join(directory, KeyFileName), filepath.Join(directory, CertificateFileName)
	template := testutil.Must(CreateTrustAnchor(directory, []string{"https://rpki.example.net"})).GetCertificate().GetCATemplate()
	template.KeyLabel = strings.Repeat("5A", 32)
	next := testutil.Must(rpki.IssueTrustAnchor(testutil.Must(deriveKey(keyFile, template.KeyLabel, nil)), template))
	require.Equal(t, "3b6a7904a61423396f46226a5091fa32e6c637a2", model.SKI(next.SKI).String())

	require.NoError(t, writeCertificate(certificateFile, next))
	require.NoError(t, checkCertifiedKey(next, testutil.Must(loadIssuer(keyFile, certificateFile, 0)).Key))
	require.NoError(t, testutil.Must(identity.NewRoot()).Save(directory))
	_, err := loadIssuer(keyFile, certificateFile, 0)
	require.ErrorContains(t, err, "was not derived from")
}
