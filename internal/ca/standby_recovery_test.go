package ca_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestStandbyAnchorStoresCertificateDespiteKeyOfLostRollover(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	var status api.LeaseStatus
	require.NoError(t, f.newClient(0, identity.RoleOperator).Get(t.Context(), f.anchorProcess.formatURL(api.PathLease), &status))
	client := f.newAnchorClient()
	client.SetLease(status.LeaseID)
	enrolled := testutil.Must(client.UpdateLedgerCopy(t.Context(), publication.LedgerCopy{}, 0)).State.GetMember(testASN)
	// A takeover restores such an entry for the key of a lost rollover. This SKI precedes every later one in Member.CAKeys.
	lost := ledger.Entry{Kind: ledger.KindMemberCertified, Member: testASN, SKI: model.SKI{19: 1}, EnrolmentSKI: enrolled.EnrolmentSKI}
	testutil.Must(client.AppendEntries(t.Context(), lost))

	standby, commands, _ := f.createStandbyAnchor()
	standby.startDaemon()
	newSKI := f.startCARollover(testASN, f.member)
	f.waitUntil("the standby has the new key's certificate", func() bool {
		members, _ := commands.ListMembers()
		return slices.ContainsFunc(members, func(member api.Member) bool { return member.SKI == newSKI && !member.Revoked })
	})
	rolled := testutil.Must(client.UpdateLedgerCopy(t.Context(), publication.LedgerCopy{}, 0)).State.GetMember(testASN)
	require.Contains(t, slices.Concat(rolled.CAKeys, rolled.EndedCAKeys), lost.SKI, "the ledger has refused the lost key's entry")
}

func TestCAThatTakesTheLeaseBackKeepsAStandbysChangeDuringTheOutage(t *testing.T) {
	f := startFixture(t, 1, nil)
	earlierReplica := f.replica.copyStoppedDisk()
	f.replica.startDaemon()
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}}
	require.NoError(t, f.reloadMember())
	f.waitForROA(testPrefix)

	lastHolder, settings := f.member, f.memberSettings
	settings.Common = f.createCommon(testASN, identity.RoleCA)
	f.member = f.createProcess(roles.Run, &settings, &settings.Common)
	f.member.startDaemon()
	f.waitUntil("the second CA is a standby", func() bool {
		status := queryMember[api.LeaseStatus](f, api.PathLease)
		return status.State == api.LeaseStandby && status.Holder != ""
	})
	lostThisUpdate := f.readMemberPoint().Manifest.Validity.NotBefore
	f.replica.replaceDisk(earlierReplica)
	lastHolder.stopDaemon()
	settings.ROAs = nil
	f.waitUntil("the standby has reloaded", func() bool { return f.reloadMember() == nil })
	f.waitUntil("the clock has passed the lost manifest", func() bool {
		return publisher.ComputeValidity(time.Now(), 0).NotBefore.After(lostThisUpdate)
	})

	// Until the takeover, the standby reads a lease of the lost epoch.
	require.NoError(t, repo.Recover(testutil.Must(repo.LoadConfig(f.replica.configPath)), nil))
	f.replica.startDaemon()
	f.waitUntilIdle()
	f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its record follows that of the takeover.
	f.member.stopDaemon()
	f.member = lastHolder
	f.member.startDaemon()
	f.waitForAlarm("config_differs")
	require.False(t, hasROAFor(f.fabric.validateMirror(), testPrefix))
}
