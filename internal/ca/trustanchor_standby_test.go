package ca_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// createStandbyAnchor returns a stopped trust anchor with a copy of the active one's directory.
func (f *fixture) createStandbyAnchor() (process *testProcess, commands anchorCommands, membersDirectory string) {
	directory := f.t.TempDir()
	f.anchorProcess.stopDaemon()
	require.NoError(f.t, os.CopyFS(directory, os.DirFS(f.getAnchorDirectory())))
	f.anchorProcess.startDaemon()
	f.waitForLeaseState(f.anchorProcess, api.LeaseActive)
	membersDirectory = filepath.Join(directory, ca.MembersDirectoryName)
	settings := f.createSettings(0, directory)
	settings.TrustAnchor, settings.MembersDirectory = true, config.Path(membersDirectory)
	commands.TrustAnchor = testutil.Must(
		anchor.LoadTrustAnchor(settings.KeyFile.String(), settings.CertificateFile.String(), membersDirectory))
	return f.createProcess(roles.Run, &settings, &settings.Common), commands, membersDirectory
}

func (f *fixture) waitForLeaseState(process *testProcess, expected string) {
	client := f.newClient(0, identity.RoleOperator)
	f.waitUntil("the trust anchor is "+expected, func() bool {
		var status api.LeaseStatus
		return client.Get(f.t.Context(), process.formatURL(api.PathLease), &status) == nil && status.State == expected
	})
}

func TestStandbyAnchorStoresCertificateAfterMemberRollover(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	standby, commands, _ := f.createStandbyAnchor()
	standby.startDaemon()
	newSKI := f.startCARollover(testASN, f.member)
	f.waitUntil("the standby has the new key's certificate", func() bool {
		members := testutil.Must(commands.ListMembers())
		return slices.ContainsFunc(members, func(member api.Member) bool { return member.SKI == newSKI && !member.Revoked })
	})
}

func TestStandbyAnchorKeepsItsASNChangeThroughRolloverInNewEpoch(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	standby, commands, _ := f.createStandbyAnchor()
	testutil.Must(commands.ReplaceMember(f.createMemberRequest(), testASN, nil, &[]uint32{additionalASN}))
	standby.startDaemon()
	f.waitUntil("the active trust anchor has the change", func() bool { return len(testutil.Must(f.anchor.ListMembers())[0].ASNs) == 2 })
	standby.stopDaemon()
	f.startEpoch(2)
	newSKI := f.startCARollover(testASN, f.member) // It needs the active trust anchor's publication in the new epoch.
	standby.startDaemon()
	f.waitUntil("the standby has the additional ASN for the new key", func() bool {
		members := testutil.Must(commands.ListMembers())
		return slices.ContainsFunc(members, func(member api.Member) bool {
			return member.SKI == newSKI && !member.Revoked && slices.Contains(member.ASNs, additionalASN)
		})
	})
}

func TestStandbyAnchorStoresSuccessionAndRestoresItInNewEpoch(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	standby, _, directory := f.createStandbyAnchor()
	f.startCARollover(0, f.anchorProcess)
	standby.startDaemon()
	f.waitUntil("the standby has the succession", func() bool { return len(testutil.Must(anchor.LoadSuccessions(directory))) == 1 })
	f.anchorProcess.stopDaemon()
	f.startEpoch(2)
	client := f.newAnchorClient()
	f.waitUntil("the repository has the succession", func() bool {
		trust, err := client.ReadTrust(t.Context())
		return err == nil && len(trust.Successions) == 1
	})
}

func TestRevocationStartsAtTheEarlierRequestOfAStoppedStandby(t *testing.T) {
	f := startFixture(t, 1, nil)
	standby, commands, _ := f.createStandbyAnchor()
	client := f.newAnchorClient()
	readMember := func() ledger.Member {
		return testutil.Must(client.UpdateLedgerCopy(t.Context(), publication.LedgerCopy{}, 0)).State.GetMember(testASN)
	}
	require.NoError(t, commands.RevokeMember(testASN))
	requestedAt := time.Now()
	time.Sleep(2 * time.Second) // The ledger ignores a difference of up to 1 s.
	require.NoError(t, f.anchor.RevokeMember(testASN))
	f.waitUntil("the member is revoked", func() bool { return readMember().IsRevoked() })
	standby.startDaemon()
	f.waitUntil("the revocation starts at the first request", func() bool {
		startedAt := readMember().Revocations[0].SuspectedAt
		return !startedAt.IsZero() && !startedAt.After(requestedAt)
	})
}

func marshalVersionedJSON(content any) []byte {
	return testutil.Must(json.Marshal(map[string]any{"version": 1, "content": content}))
}

func TestStandbyAnchorStoresCertificateDespiteRevocationOfEarlierEnrolment(t *testing.T) {
	requestedAt := time.Now().Add(-time.Minute)
	f := startFixture(t, 1, nil)
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	standby, commands, directory := f.createStandbyAnchor()
	request := marshalVersionedJSON(map[string]any{"asn": testASN, "requested_at": requestedAt, "enrolment_ski": model.SKI{1}})
	require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("as%d.revoking", testASN)), request, 0o600))
	standby.startDaemon()
	newSKI := f.startCARollover(testASN, f.member)
	f.waitUntil("the standby has the new key's certificate", func() bool {
		members := testutil.Must(commands.ListMembers())
		return slices.ContainsFunc(members, func(member api.Member) bool { return member.SKI == newSKI && !member.Revoked })
	})
	require.True(t, f.anchor.projectState().Members[testASN].IsCertified())
}

func TestRefusedSuccessionDoesNotBlockRevocation(t *testing.T) {
	f := startFixture(t, 1, nil)
	root := f.federation.GetAuthority(identity.FederationASN)
	f.anchorProcess.stopDaemon()
	refused := marshalVersionedJSON([]api.Succession{{Next: f.anchor.GetCertificate().Raw}})
	require.NoError(t, os.WriteFile(filepath.Join(f.anchorSettings.MembersDirectory.String(), ca.SuccessionsFileName), refused, 0o600))
	f.saveTLSRoot(root)
	f.anchorProcess.startDaemon()
	require.True(t, f.revokeMember(f.openFederation(f.getAnchorDirectory()), testASN, time.Minute))
}
