package ca_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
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
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// createStandbyAnchor returns a stopped trust anchor with a copy of the active one's directory.
func (f *fixture) createStandbyAnchor() (process *testProcess, commands *anchor.TrustAnchor, membersDirectory string) {
	directory := f.t.TempDir()
	f.anchorProcess.stopDaemon()
	require.NoError(f.t, os.CopyFS(directory, os.DirFS(f.getAnchorDirectory())))
	f.anchorProcess.startDaemon()
	f.waitForLeaseState(f.anchorProcess, api.LeaseActive)
	membersDirectory = filepath.Join(directory, ca.MembersDirectoryName)
	settings := f.createSettings(0, directory)
	settings.TrustAnchor, settings.MembersDirectory = true, config.Path(membersDirectory)
	commands = testutil.Must(anchor.LoadTrustAnchor(settings.KeyFile.String(), settings.CertificateFile.String(), membersDirectory))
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
		members, _ := commands.ListMembers()
		return slices.ContainsFunc(members, func(member api.Member) bool { return member.SKI == newSKI && !member.Revoked })
	})
}

func TestStandbyAnchorKeepsItsASNChangeThroughRolloverInNewEpoch(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	standby, commands, _ := f.createStandbyAnchor()
	testutil.Must(commands.ReplaceMember(f.createMemberRequest(), testASN, []netip.Prefix{testPrefix}, []uint32{additionalASN},
		anchor.KeptLists{Prefixes: true}))
	standby.startDaemon()
	f.waitUntil("the standby has saved the ledger", func() bool {
		_, err := os.Stat(filepath.Join(standby.getDataDirectory(), "ledger.jsonl"))
		return err == nil
	})
	standby.stopDaemon()
	f.startEpoch(2)
	newSKI := f.startCARollover(testASN, f.member) // It needs the active trust anchor's publication in the new epoch.
	standby.startDaemon()
	f.waitUntil("the standby has the additional ASN for the new key", func() bool {
		members, _ := commands.ListMembers()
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

func TestStandbyAnchorRecordsOnlyItsEarlierRevocationRequest(t *testing.T) {
	f := startFixture(t, 1, nil)
	standby, commands, _ := f.createStandbyAnchor()
	client := f.newAnchorClient() // It has no lease.
	readMember := func() ledger.Member {
		return testutil.Must(client.UpdateLedgerCopy(t.Context(), publication.LedgerCopy{}, 0)).State.GetMember(testASN)
	}
	requireFenced := func(entries ...ledger.Entry) {
		_, err := client.AppendEntries(t.Context(), entries...)
		require.Equal(t, http.StatusConflict, httpapi.GetStatus(err))
	}
	require.NoError(t, commands.RevokeMember(testASN, time.Time{}))
	earlier := ledger.Entry{
		Kind: ledger.KindMemberRevoked, ID: "earlier", Member: testASN, EnrolmentSKI: readMember().EnrolmentSKI, OccurredAt: time.Now(),
	}
	requireFenced(earlier)
	time.Sleep(2 * time.Second) // The ledger ignores a difference of up to 1 s.
	require.NoError(t, f.anchor.RevokeMember(testASN, time.Time{}))
	f.waitUntil("the member is revoked", func() bool { return readMember().IsRevoked() })
	later := earlier
	later.ID, later.OccurredAt = "later", time.Now()
	requireFenced(earlier, later)
	standby.startDaemon()
	f.waitUntil("the revocation starts at the first request", func() bool {
		startedAt := readMember().Revocations[0].SuspectedAt
		return !startedAt.IsZero() && !startedAt.After(earlier.OccurredAt)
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
		members, err := commands.ListMembers()
		return err == nil && slices.ContainsFunc(members, func(member api.Member) bool { return member.SKI == newSKI && !member.Revoked })
	})
	require.True(t, commands.IsRevocationPending(testASN))
}

func TestRefusedSuccessionDoesNotBlockRevocation(t *testing.T) {
	f := startFixture(t, 1, nil)
	root := f.federation.GetAuthority(identity.FederationASN)
	f.anchorProcess.stopDaemon()
	refused := marshalVersionedJSON([]api.Succession{{Next: f.anchor.GetCertificate().Raw}})
	require.NoError(t, os.WriteFile(filepath.Join(f.anchorSettings.MembersDirectory.String(), ca.SuccessionsFileName), refused, 0o600))
	require.NoError(t, root.RevokeMember(testASN))
	f.saveTLSRoot(root)
	require.NoError(t, f.anchor.RevokeMember(testASN, root.GetMemberRevocationTime(testASN)))
	f.anchorProcess.startDaemon()
	f.waitUntil("the revocation is confirmed", func() bool { return !f.anchor.IsRevocationPending(testASN) })
}
