package ca_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// startCARollover returns the new key of network asn.
func (f *fixture) startCARollover(asn uint32, process *testProcess) model.SKI {
	client := f.newClient(asn, identity.RoleOperator)
	var status api.CARollover
	f.waitUntil("the CA key rollover has started", func() bool {
		return client.Post(f.t.Context(), process.formatURL(api.PathCARollover), api.CARolloverRequest{}, &status) == nil
	})
	return status.NewSKI
}

func TestRepeatedAnchorRolloverReturnsToTheLostKey(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	restoreAnchor := f.backUpAnchor()
	expected := f.startCARollover(0, f.anchorProcess)
	restoreAnchor()
	f.startEpoch(2)
	f.anchorProcess.startDaemon()
	require.Equal(t, expected, f.startCARollover(0, f.anchorProcess))
}

func TestRolloverAfterRecoveryHasHigherVersionThanLostRecord(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	restoreAnchor := f.backUpAnchor()
	readVersion := func() uint64 { return testutil.Must(f.newAnchorClient().ReadCAKeys(t.Context())).Rollover.Version }
	f.startCARollover(0, f.anchorProcess)
	f.waitForAnchorPhase(api.CAPhaseDistribute)
	lostVersion := readVersion()
	restoreAnchor()
	f.startEpoch(2)
	f.anchorProcess.startDaemon()
	f.startCARollover(0, f.anchorProcess)
	require.Greater(t, readVersion(), lostVersion)
}

func TestRestoredCARenewsDuringItsNextRollover(t *testing.T) {
	f := startFixture(t, 1, nil)
	keyPath, certificatePath := f.memberSettings.KeyFile.String(), f.memberSettings.CertificateFile.String()
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(keyPath)))
	key, certificate := testutil.Must(os.ReadFile(keyPath)), testutil.Must(os.ReadFile(certificatePath))
	f.startCARollover(testASN, f.member)
	f.waitUntil("the rollover is done", func() bool { return queryMember[api.CARollover](f, api.PathCARollover).Phase == api.CAPhaseDone })
	require.NoError(t, f.postRequest(api.PathCARollover, api.CARolloverRequest{StagingSeconds: new(3600.0)}, nil))
	f.member.stopDaemon()
	require.NoError(t, os.WriteFile(keyPath, key, 0o600))
	require.NoError(t, os.WriteFile(certificatePath, certificate, 0o600))
	f.member.startDaemon()
	f.waitUntil("the renewal is accepted", func() bool {
		_, err := f.anchor.RenewMember(f.createMemberRequest(), testASN)
		return err == nil
	})
}

func TestMemberSignsNoCommitWithAKeyWhoseEndItHasRequested(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	waitForPhases := func(phases ...string) (status api.CARollover) {
		f.waitUntil("the rollover is in phase "+phases[0], func() bool {
			status = queryMember[api.CARollover](f, api.PathCARollover)
			return slices.Contains(phases, status.Phase)
		})
		return status
	}
	require.NoError(t, f.postRequest(api.PathCARollover, api.CARolloverRequest{StagingSeconds: new(3.0)}, nil))
	waitForPhases(api.CAPhaseStage, api.CAPhaseSwitch, api.CAPhaseRevoke, api.CAPhaseDone)
	f.anchorProcess.stopDaemon() // The old key stays published.
	status := waitForPhases(api.CAPhaseRevoke, api.CAPhaseDone)
	require.NoError(t, f.postRequest(api.PathFreeze, api.Freeze{Frozen: true}, nil))

	var signers []model.SKI
	credentials := f.federation.IssueCredentials(testASN, identity.RoleCA, "reader")
	repository := publication.NewClient(credentials, f.memberSettings.Repository, testCycle)
	defer repository.Close()
	log := testutil.Must(logclient.Open(logclient.Options[memberlog.State]{
		ID: authority.ID{ASN: testASN, Enrolment: status.OldSKI}, Fold: memberlog.Fold{}, Repository: repository,
		IsTrustedKey: func(ski model.SKI) bool { signers = append(signers, ski); return true },
	}))
	require.True(t, testutil.Must(log.Synchronize(t.Context())).State.IsFrozen())
	require.Contains(t, signers, status.NewSKI)
}

func (f *fixture) waitForAnchorPhase(expected string) {
	client := f.newClient(0, identity.RoleOperator)
	f.waitUntil("the trust anchor's rollover is in phase "+expected, func() bool {
		var status api.CARollover
		return client.Get(f.t.Context(), f.anchorProcess.formatURL(api.PathCARollover), &status) == nil && status.Phase == expected
	})
}

func TestAnchorResumesRolloverOfRestoredSuccession(t *testing.T) {
	for _, recovered := range []string{"no record", "record in phase stage"} {
		t.Run(recovered, func(t *testing.T) {
			f := startFixture(t, 1, nil)
			f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
			oldKey := testutil.Must(os.ReadFile(f.anchorSettings.KeyFile.String()))
			operator, client := f.newClient(0, identity.RoleOperator), f.newAnchorClient()
			postRequest := func(request api.CARolloverRequest) {
				f.waitUntil("the request is accepted", func() bool {
					return operator.Post(t.Context(), f.anchorProcess.formatURL(api.PathCARollover), request, nil) == nil
				})
			}
			postRequest(api.CARolloverRequest{StagingSeconds: new(3600.0)})
			f.waitForAnchorPhase(api.CAPhaseStage)
			trust := api.Trust{Successions: []api.Succession{testutil.Must(client.ReadCAKeys(t.Context())).Rollover.Succession}}
			if recovered == "no record" {
				f.anchorProcess.stopDaemon()
				f.startEpoch(2)
				f.anchorProcess.startDaemon()
				f.waitForAnchorPhase("")
			}
			f.waitUntil("the succession is restored", func() bool { return client.AddTrust(t.Context(), trust) == nil })
			f.waitForAnchorPhase(api.CAPhaseDistribute)
			require.Equal(t, oldKey, testutil.Must(os.ReadFile(f.anchorSettings.KeyFile.String())))
			require.Equal(t, 2, testutil.Must(client.ReadCAKeys(t.Context())).ManifestCount)
			postRequest(api.CARolloverRequest{Finish: true})
			f.waitForAnchorPhase(api.CAPhaseDone)
		})
	}
}

func TestUnsavedPreviousKeyDoesNotStallRollover(t *testing.T) {
	f := startFixture(t, 1, nil)
	certificatePath := f.memberSettings.CertificateFile.String()
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	files := map[string][]byte{}
	for _, path := range []string{f.memberSettings.KeyFile.String(), certificatePath} {
		files[path] = testutil.Must(os.ReadFile(path))
	}
	waitForPhase := func(expected string) {
		f.waitUntil("the phase is "+expected, func() bool { return queryMember[api.CARollover](f, api.PathCARollover).Phase == expected })
	}
	f.startCARollover(testASN, f.member)
	waitForPhase(api.CAPhaseDone)
	f.member.stopDaemon()
	f.replica.stopDaemon()
	for path, content := range files {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	f.member.startDaemon()
	client := f.newClient(testASN, identity.RoleOperator)
	f.waitUntil("the CA has loaded its files", func() bool {
		return client.Get(t.Context(), f.member.formatURL(api.PathLease), new(api.LeaseStatus)) == nil
	})
	require.NoError(t, os.Remove(certificatePath))
	require.NoError(t, os.Mkdir(certificatePath, 0o700)) // Each write of the file fails.
	f.replica.startDaemon()
	f.startCARollover(testASN, f.member)
	waitForPhase(api.CAPhaseRevoke)
}

func TestActiveCARestoresTheEndOfItsRolloverInNewEpoch(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	requestPhase := func(stagingSeconds float64, expected string) {
		f.waitUntil("the request is accepted", func() bool {
			return f.postRequest(api.PathCARollover, api.CARolloverRequest{StagingSeconds: &stagingSeconds}, nil) == nil
		})
		f.waitUntil("the phase is "+expected, func() bool { return queryMember[api.CARollover](f, api.PathCARollover).Phase == expected })
	}
	requestPhase(3600, api.CAPhaseStage)
	backup := f.replica.copyStoppedDisk()
	f.replica.startDaemon()
	requestPhase(0, api.CAPhaseDone)
	f.replica.replaceDisk(backup)
	require.NoError(t, repo.Recover(f.replica.settings.(*repo.Config), nil))
	f.replica.startDaemon()
	client := f.newAnchorClient()
	f.waitUntil("no rollover is in progress", func() bool {
		rollovers, err := client.ListMemberRollovers(t.Context())
		return err == nil && len(rollovers) == 0
	})
}
