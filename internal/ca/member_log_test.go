package ca_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func (f *fixture) isFrozen() bool { return queryMember[api.Freeze](f, api.PathFreeze).Frozen }

// restartMember returns once the CA has read its state. isRestored removes its data directory.
func (f *fixture) restartMember(isRestored bool) {
	f.member.stopDaemon()
	if isRestored {
		f.member.replaceDisk("")
	}
	f.member.startDaemon()
	f.waitUntil("the CA has recovered", func() bool { return len(queryMember[[]api.Key](f, api.PathKeys)) > 0 })
}

func (f *fixture) waitForDifference(expected string) {
	f.t.Helper()
	require.Contains(f.t, f.waitForAlarm("config_differs").Text, expected)
}

// applyConfig runs `ca apply-config`, which must end the alarm.
func (f *fixture) applyConfig() {
	require.NoError(f.t, f.postRequest(api.PathConfigApply, nil, nil))
	f.waitUntil("the alarm has cleared", func() bool {
		return !slices.ContainsFunc(queryMember[daemon.Health](f, daemon.HealthPath).Alarms,
			func(alarm daemon.Alarm) bool { return alarm.Code == "config_differs" })
	})
}

// startStandby starts a second CA with the member's settings, and returns once it has read the log.
func (f *fixture) startStandby() (*testProcess, *ca.Config) {
	settings := f.memberSettings
	settings.Common = f.createCommon(testASN, identity.RoleCA)
	standby := f.createProcess(roles.Run, &settings, &settings.Common)
	standby.startDaemon()
	f.synchronizeStandby(standby)
	return standby, &settings
}

// synchronizeStandby applies the file of standby, which must equal the state, because that reads the log.
func (f *fixture) synchronizeStandby(standby *testProcess) {
	var result api.ConfigChanges
	f.waitUntil("the standby has read the log", func() bool {
		var status api.LeaseStatus
		return f.operator.Get(f.t.Context(), standby.formatURL(api.PathLease), &status) == nil && status.State == api.LeaseStandby &&
			f.operator.Post(f.t.Context(), standby.formatURL(api.PathConfigApply), nil, &result) == nil
	})
	require.Empty(f.t, result.Changes)
}

func TestStartLiftsNoFreezeAndOnlyAnEditedFileDoesAtAReload(t *testing.T) {
	f := startFixture(t, 1, nil)
	for _, isRestored := range []bool{false, true} {
		f.memberSettings.Freeze = true
		require.NoError(t, f.reloadMember())
		f.memberSettings.Freeze = false
		f.restartMember(isRestored)
		require.True(t, f.isFrozen())
		f.waitForDifference("resume the schedule")
		require.NoError(t, f.reloadMember())
		require.Equal(t, isRestored, f.isFrozen())
	}
	require.NoError(t, f.postRequest(api.PathFreeze, api.Freeze{}, nil))
	require.False(t, f.isFrozen())
}

func TestReloadsDuringAnOutageAreCommittedInOrderAfterARestart(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.replica.stopDaemon()
	for _, isFrozen := range []bool{true, false} {
		f.memberSettings.Freeze = isFrozen
		f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: specificPrefix}, {Prefix: testPrefix}}[:len(f.memberSettings.ROAs)+1]
		require.NoError(t, f.reloadMember())
	}
	f.member.stopDaemon()
	f.replica.startDaemon()
	f.restartMember(false)
	f.waitForROA(testPrefix)
	require.True(t, hasROAFor(f.fabric.validateMirror(), specificPrefix))
	require.False(t, f.isFrozen())
}

func TestRestoredCARepeatsNoLiftedFreeze(t *testing.T) {
	f := startFixture(t, 1, nil)
	for _, isFrozen := range []bool{true, false} {
		require.NoError(t, f.postRequest(api.PathFreeze, api.Freeze{Frozen: isFrozen}, nil))
	}
	// `ca restore` brings back the file beside a kept data directory.
	f.member.stopDaemon()
	require.NoError(t, ca.RestoreBackup(&f.memberSettings, "backup", testutil.Must(ca.EncodeBackup(&f.memberSettings))))
	f.memberSettings.Freeze = true
	for _, isEmpty := range []bool{false, true} {
		f.restartMember(isEmpty)
		require.NoError(t, f.reloadMember())
		require.False(t, f.isFrozen())
		f.waitForDifference("freeze the schedule")
	}
	f.applyConfig()
	f.waitUntil("the schedule is frozen", f.isFrozen)
}

func TestRouterKeepsItsASNUntilAnOutdatedFileIsApplied(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.installCertificate(f.changeResources(testPrefix, additionalASN))
	f.addRouterOfAdditionalASN()
	ski := f.fabric.getStatus("r2").SigningSKI
	f.memberSettings.Routers[1].ASN = 0
	f.restartMember(true)
	f.waitForDifference("change router r2")
	require.NoError(t, f.reloadMember())
	f.waitUntilIdle()
	require.Equal(t, ski, f.fabric.getStatus("r2").SigningSKI)
	f.applyConfig()
	f.waitUntil("the key is replaced", func() bool { return !f.fabric.hasKey(ski) })
}

func TestSuccessorUsesTheEnrolledAddressAndKindOfARouter(t *testing.T) {
	f := startFixture(t, 1, nil)
	for _, outdated := range []ca.RouterConfig{{Name: "r1", Address: f.anchorSettings.APIListen}, {Name: "r1", External: true}} {
		f.memberSettings.Routers[0] = outdated
		for _, isRestored := range []bool{true, false} {
			f.restartMember(isRestored)
			f.waitForDifference("change router r1")
			rollover := f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone)
			require.Equal(t, rollover.NewSKI, f.fabric.getStatus("r1").SigningSKI)
		}
	}
}

func TestSuccessorUsesTheConfiguredAddressWhileItAnswers(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.memberSettings.Routers[0].Address = f.allocateAddress()
	f.member.replaceDisk("")
	f.member.startDaemon()
	alarm := f.waitForAlarm("config_differs")
	stopServer := f.fabric.serveRouter(f.memberSettings.Routers[0])
	f.waitUntil("the alarm has cleared", func() bool {
		return !slices.ContainsFunc(queryMember[daemon.Health](f, daemon.HealthPath).Alarms,
			func(raised daemon.Alarm) bool { return raised.Code == alarm.Code })
	})
	stopServer()
	f.waitForAlarm(alarm.Code)
	rollover := f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone)
	require.Equal(t, rollover.NewSKI, f.fabric.getStatus("r1").SigningSKI)
}

func TestSilentRecordedAddressDelaysNoCallToTheConfiguredOne(t *testing.T) {
	f := startFixture(t, 1, nil)
	router := &f.memberSettings.Routers[0]
	router.Address = f.allocateAddress()
	stopServer := f.fabric.serveRouter(*router)
	require.NoError(t, f.reloadMember())
	f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its record has the address.
	f.member.replaceDisk("")
	stopServer()
	listener := testutil.Must(net.Listen("tcp", router.Address))
	defer func() { _ = listener.Close() }()
	router.Address = f.allocateAddress()
	f.memberSettings.Cycle = config.Duration(20 * time.Second) // A call then has a timeout of 10 s.
	f.member.startDaemon()
	connection := testutil.Must(listener.Accept())
	defer func() { _ = connection.Close() }()
	acceptedAt := time.Now()
	f.fabric.wipeRouter("r1")
	f.fabric.serveRouter(*router)
	f.waitUntil("the router has a key", func() bool { return !f.fabric.getStatus("r1").DeliveredSKI.IsZero() })
	require.Less(t, time.Since(acceptedAt), 9*time.Second)
}

func TestReloadMovesARouter(t *testing.T) {
	f := startFixture(t, 1, nil)
	router := &f.memberSettings.Routers[0]
	router.Address = f.allocateAddress()
	require.NoError(t, f.reloadMember())
	f.waitForAlarm("router_unreachable")
	f.fabric.serveRouter(*router)
	rollover := f.runRollover(api.RolloverRequest{}, api.PhaseDone)
	require.Equal(t, rollover.NewSKI, f.fabric.getStatus("r1").SigningSKI)
}

func TestRemovalsAndAdditionsDuringAnOutageEndWithTheLastReload(t *testing.T) {
	f := startFixture(t, 1, nil)
	routers := f.memberSettings.Routers
	f.replica.stopDaemon()
	for _, listed := range [][]ca.RouterConfig{nil, routers} {
		f.memberSettings.Routers = listed
		require.NoError(t, f.reloadMember())
	}
	f.replica.startDaemon()
	f.waitUntil("the outbox is empty", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(f.member.getDataDirectory(), "*.queued")))) == 0
	})
	f.runRollover(api.RolloverRequest{}, api.PhaseDone)
	f.waitUntilIdle()
}

func TestRolloverEnrolsADecommissionedRouterThatTheFileLists(t *testing.T) {
	f := startFixture(t, 2, nil)
	routers := f.memberSettings.Routers
	f.memberSettings.Routers = routers[:1]
	require.NoError(t, f.reloadMember())
	f.fabric.wipeRouter("r2")
	f.waitUntilIdle()
	f.memberSettings.Routers = routers
	f.restartMember(true)
	f.waitForDifference("enrol router r2")
	f.runRollover(api.RolloverRequest{Router: "r2"}, api.PhaseDone)
	f.waitUntilIdle()
}

// enrolMemberAgain stops the CA, and certifies a new key for it.
func (f *fixture) enrolMemberAgain() {
	f.member.stopDaemon()
	require.NoError(f.t, os.Remove(f.memberSettings.KeyFile.String()))
	require.NoError(f.t, os.Remove(f.memberSettings.CertificateFile.String()))
	request := testutil.Must(ca.CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN))
	f.installCertificate(testutil.Must(f.anchor.CertifyMember(request, testASN, []netip.Prefix{testPrefix})))
}

func TestRouterThatANewEnrolmentAddsLaterIsNotQuarantined(t *testing.T) {
	f := startFixture(t, 2, nil)
	routers := f.memberSettings.Routers
	f.runRollover(api.RolloverRequest{Router: "r2"}, api.PhaseDone)
	earlierSKI := f.fabric.getStatus("r2").DeliveredSKI
	f.enrolMemberAgain()
	f.memberSettings.Routers = routers[:1]
	f.restartMember(false)
	f.runRollover(api.RolloverRequest{Router: "r1"}, api.PhaseDone)
	f.memberSettings.Routers = routers
	f.restartMember(false)
	f.waitUntil("r2 has a new key", func() bool {
		for _, status := range queryMember[[]api.RolloverStatus](f, api.PathRollovers) {
			require.False(t, status.Quarantined, status.Router)
		}
		return f.fabric.getStatus("r2").DeliveredSKI != earlierSKI
	})
}

func TestNewEnrolmentInheritsNoRouterROAOrFreeze(t *testing.T) {
	f := startFixture(t, 2, func(settings *ca.Config) { settings.ROAs = []ca.ROAConfig{{Prefix: specificPrefix}} })
	routers := f.memberSettings.Routers
	f.memberSettings.Routers, f.memberSettings.Freeze = routers[1:], true
	require.NoError(t, f.reloadMember())
	f.enrolMemberAgain()
	f.memberSettings.Routers, f.memberSettings.Freeze = routers[:1], false
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}}
	f.restartMember(false)
	f.waitUntilIdle()
	f.waitForROA(testPrefix)
	f.waitUntil("the retained ROA is withdrawn", func() bool { return !hasROAFor(f.fabric.validateMirror(), specificPrefix) })
	require.False(t, f.isFrozen())
}

// waitForRecordedRollover waits for the member's record, which follows its status. A successor resumes a rollover that is unfinished there.
func (f *fixture) waitForRecordedRollover() {
	client := publication.NewClient(f.federation.IssueCredentials(testASN, identity.RoleCA, "test"), f.memberSettings.Repository, testCycle)
	defer client.Close()
	f.waitUntil("the member's record has a finished rollover", func() bool {
		point, err := client.ReadPoint(f.t.Context(), nil)
		return err == nil && bytes.Contains(
			testutil.Must(io.ReadAll(testutil.Must(gzip.NewReader(bytes.NewReader(point.Record))))), []byte(`"phase":"done"`))
	})
}

func TestTakeoverAfterARecoveryKeepsAKeyThatTheBackupLacks(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.waitForRecordedRollover()
	earlierReplica := f.replica.copyStoppedDisk()
	f.replica.startDaemon()
	standby, _ := f.startStandby()
	for range 2 {
		f.runRollover(api.RolloverRequest{}, api.PhaseDone)
	}
	f.waitUntilIdle()
	f.synchronizeStandby(standby)
	ski, lostThisUpdate := f.fabric.getStatus("r1").SigningSKI, f.readMemberPoint().Manifest.Validity.NotBefore
	f.replica.replaceDisk(earlierReplica)
	f.member.stopDaemon()
	f.member = standby
	f.waitUntil("the clock has passed the lost manifest", func() bool {
		return publisher.ComputeValidity(time.Now(), 0).NotBefore.After(lostThisUpdate)
	})
	require.NoError(t, repo.Recover(testutil.Must(repo.LoadConfig(f.replica.configPath)), nil))
	f.replica.startDaemon()
	f.waitUntilIdle()
	require.Equal(t, ski, f.fabric.getStatus("r1").SigningSKI)
}

// The count ends with the publication of the revocation. A busy machine can add a commit of progress, so the best run counts.
func TestEmergencyTakesThreeRaftEntries(t *testing.T) {
	f := startFixture(t, 1, nil)
	var counts []uint64
	for range 8 {
		f.waitUntilIdle()
		ski, startIndex := f.fabric.getStatus("r1").SigningSKI, f.readLastLogIndex()
		var rollover api.Rollover
		require.NoError(t, f.postRequest(api.PathRollovers, api.RolloverRequest{Router: "r1", Emergency: true}, &rollover))
		f.waitUntil("the key is withdrawn", func() bool { return !f.fabric.hasKey(ski) })
		counts = append(counts, f.readLastLogIndex()-startIndex)
		f.waitForPhase(rollover.ID, api.PhaseDone)
	}
	require.LessOrEqual(t, slices.Min(counts), uint64(3), "%v", counts)
}

// The drain lasts until its timeout, which precedes the next standby's. Other writers can add an entry, so the best run counts.
func TestEmergencyCommitsNoProgressDuringItsDrain(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.fabric.blockPhases(api.PhaseDrain)
	var counts []uint64
	for len(counts) < 4 && !slices.Contains(counts, 0) {
		f.waitUntilIdle()
		var rollover api.Rollover
		require.NoError(t, f.postRequest(api.PathRollovers, api.RolloverRequest{Router: "r1", Emergency: true}, &rollover))
		startIndex, count := f.readLastLogIndex(), uint64(0)
		f.waitUntil("the drain has ended", func() bool {
			index := f.readLastLogIndex()
			current := queryMember[api.Rollover](f, api.PathRollovers+"/"+rollover.ID)
			if current.Phase == api.PhaseDrain {
				count = index - startIndex
			}
			return current.DrainResult != ""
		})
		counts = append(counts, count)
	}
	require.Contains(t, counts, uint64(0))
}

func (f *fixture) readLastLogIndex() uint64 {
	var status api.RepoStatus
	require.NoError(f.t, f.operator.Get(f.t.Context(), f.replica.formatURL(api.PathRepoStatus), &status))
	return status.LastLogIndex
}

func TestApplyConfigIsRefusedAfterAStartWithABlankROAFile(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "roas.txt"), []byte(testPrefix.String()+"\n")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	f := startFixture(t, 1, func(settings *ca.Config) { settings.ROAFile = config.Path(path) })
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	f.restartMember(false)
	require.ErrorContains(t, f.postRequest(api.PathConfigApply, nil, nil), path)
	require.Contains(t, f.waitForAlarm("roa_file_blank").Text, path)

	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NoError(t, f.reloadMember())
	var result api.ConfigChanges
	require.NoError(t, f.postRequest(api.PathConfigApply, nil, &result))
	require.Empty(t, result.Changes)
}

func TestStandbyStartKeepsARouterThatWasEnrolledAfterItsRemovalTable(t *testing.T) {
	f := startFixture(t, 1, nil)
	standby, settings := f.startStandby()
	routers := settings.Routers
	settings.Routers, settings.RemovedRouters = nil, []ca.RouterRemoval{{Name: "r1", Time: time.Now()}}
	for _, f.memberSettings.Routers = range [][]ca.RouterConfig{nil, routers} {
		require.NoError(t, f.reloadMember())
	}
	f.waitUntilIdle()
	f.synchronizeStandby(standby)
	standby.stopDaemon()
	standby.startDaemon()
	f.waitUntil("the standby reports that its file lacks the enrolled router", func() bool {
		var health daemon.Health
		_ = f.operator.Get(t.Context(), standby.formatURL(daemon.HealthPath), &health)
		return slices.ContainsFunc(health.Alarms, func(alarm daemon.Alarm) bool { return strings.Contains(alarm.Text, "decommission router r1") })
	})
}
