package ca_test

import (
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/repo"
)

var specificPrefix = netip.MustParsePrefix("198.51.100.0/24")

// copyStoppedDisk stops the daemon and returns a copy of its data directory.
func (p *testProcess) copyStoppedDisk() string {
	p.stopDaemon()
	directory := p.t.TempDir()
	require.NoError(p.t, os.CopyFS(directory, os.DirFS(p.getDataDirectory())))
	return directory
}

// recoverWithoutLastHolder loses a published ROA of testPrefix, and starts the CA with successorROAs and without its disk,
// which it returns.
func (f *fixture) recoverWithoutLastHolder(successorROAs ...ca.ROAConfig) (lastHolder string) {
	return f.recoverWithSuccessorDisk("", successorROAs...)
}

func (f *fixture) recoverWithSuccessorDisk(successorDisk string, successorROAs ...ca.ROAConfig) (lastHolder string) {
	t := f.t
	earlierReplica := f.replica.copyStoppedDisk()
	f.replica.startDaemon()
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}}
	require.NoError(t, f.reloadMember())
	f.waitForROA(testPrefix)
	lastHolder = f.member.copyStoppedDisk()
	// A burst of publications dates the manifest a few seconds ahead, and a validator refuses an earlier one from a CA without that state.
	lostThisUpdate := f.readMemberPoint().Manifest.Validity.NotBefore
	f.waitUntil("the clock has passed the lost manifest", func() bool {
		return publisher.ComputeValidity(time.Now(), 0).NotBefore.After(lostThisUpdate)
	})
	f.replica.replaceDisk(earlierReplica)
	require.NoError(t, repo.Recover(testutil.Must(repo.LoadConfig(f.replica.configPath)), nil))
	f.replica.startDaemon()
	f.member.replaceDisk(successorDisk)
	f.memberSettings.ROAs = successorROAs
	f.member.startDaemon()
	if len(successorROAs) > 0 {
		f.waitForAlarm("config_differs")
	} else {
		f.waitUntilIdle()
	}
	f.waitUntil("the recovered point has no ROA", func() bool { return !hasROAFor(f.fabric.validateMirror(), testPrefix) })
	return lastHolder
}

func TestCAThatTakesTheLeaseBackAfterARecoveryPublishesItsROAs(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.member.replaceDisk(f.recoverWithoutLastHolder(ca.ROAConfig{Prefix: testPrefix}))
	f.member.startDaemon()
	f.waitForROA(testPrefix)
}

func TestCAThatTakesTheLeaseBackKeepsTheROAsOfALaterReload(t *testing.T) {
	f := startFixture(t, 1, nil)
	lastHolder := f.recoverWithoutLastHolder(ca.ROAConfig{Prefix: testPrefix})
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: specificPrefix}}
	require.NoError(t, f.reloadMember())
	f.waitForROA(specificPrefix)
	f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its record follows that of the reload.
	f.member.replaceDisk(lastHolder)
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}}
	f.member.startDaemon()
	f.waitForAlarm("config_differs")
	require.True(t, hasROAFor(f.fabric.validateMirror(), specificPrefix))
}

func TestWithheldROAKeepsNoDeletedROAOfAnotherOrigin(t *testing.T) {
	f := startFixture(t, 1, func(settings *ca.Config) {
		settings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}, {Prefix: specificPrefix, ASN: new(uint32(additionalASN))}}
	})
	f.waitForROA(specificPrefix)
	f.changeResources(netip.MustParsePrefix("198.51.100.0/23"))
	f.waitForAlarm("roas_not_covered")
	f.memberSettings.ROAs = f.memberSettings.ROAs[:1]
	require.NoError(t, f.reloadMember())
	f.waitUntil("the deleted ROA is withdrawn", func() bool { return len(f.fabric.validateMirror().ROAs) == 0 })
}

func TestROAOfARemovedPrefixBlocksNoReload(t *testing.T) {
	f := startFixture(t, 1, func(settings *ca.Config) {
		settings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}, {Prefix: specificPrefix}}
	})
	f.waitForROA(specificPrefix)
	readCertificate := func() string { return string(testutil.Must(os.ReadFile(f.memberSettings.CertificateFile.String()))) }
	initialCertificate := readCertificate()
	time.Sleep(time.Second) // The CA stores only a certificate with a later notAfter.
	f.changeResources(netip.MustParsePrefix("198.51.100.0/23"))
	f.waitUntil("the CA has stored the certificate", func() bool { return readCertificate() != initialCertificate })
	require.NoError(t, ca.CheckConfig(f.member.configPath))
	f.memberSettings.ROAs = f.memberSettings.ROAs[:1]
	require.NoError(t, f.reloadMember())
	require.NoError(t, f.reloadMember())
	f.memberSettings.ROAs = append(f.memberSettings.ROAs, ca.ROAConfig{Prefix: widePrefix})
	require.ErrorContains(t, f.reloadMember(), "outside the resources")
	require.ErrorContains(t, ca.CheckConfig(f.member.configPath), "outside the resources")
}

func TestReloadAcceptsACertificateFileThatIsOlderThanThePublishedOne(t *testing.T) {
	f := startFixture(t, 1, nil)
	path := f.memberSettings.CertificateFile.String()
	outdatedCertificate := testutil.Must(os.ReadFile(path))
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: widePrefix}}
	f.installCertificate(f.changeResources(widePrefix))
	require.NoError(t, f.reloadMember())
	f.waitForROA(widePrefix)
	require.NoError(t, os.WriteFile(path, outdatedCertificate, 0o600))
	require.NoError(t, f.reloadMember())
}

func TestCAThatTakesTheLeaseBackIgnoresAnUnchangedReloadAndRestart(t *testing.T) {
	f := startFixture(t, 1, nil)
	lastHolder := f.recoverWithoutLastHolder()
	require.NoError(t, f.reloadMember())
	f.member.stopDaemon()
	f.member.startDaemon()
	f.waitUntilIdle()
	f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its record follows that of the restart.
	f.member.replaceDisk(lastHolder)
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}}
	f.member.startDaemon()
	f.waitForROA(testPrefix)
}

func TestCAThatTakesTheLeaseBackKeepsALaterChangeToTheRecoveredROAs(t *testing.T) {
	f := startFixture(t, 1, nil)
	lastHolder := f.recoverWithoutLastHolder(ca.ROAConfig{Prefix: testPrefix})
	f.memberSettings.ROAs = nil
	require.NoError(t, f.reloadMember())
	f.waitUntilIdle()
	f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its record follows that of the change.
	f.member.replaceDisk(lastHolder)
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}}
	f.member.startDaemon()
	f.waitForAlarm("config_differs")
	require.False(t, hasROAFor(f.fabric.validateMirror(), testPrefix))
}

func TestCAThatTakesTheLeaseBackIgnoresAnEditLoadedAtAStart(t *testing.T) {
	t.Parallel()
	for name, isROAEdit := range map[string]bool{"roa": true, "standard_rtr": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 1, nil)
			if isROAEdit {
				f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: specificPrefix}}
				require.NoError(t, f.reloadMember())
				f.waitForROA(specificPrefix)
			}
			successorDisk := f.member.copyStoppedDisk()
			f.memberSettings.ROAs = nil
			f.member.startDaemon()
			f.waitUntilIdle()
			require.NoError(t, f.reloadMember())
			f.waitUntil("the point has no ROA", func() bool { return !hasROAFor(f.fabric.validateMirror(), specificPrefix) })
			f.member.replaceDisk("")
			f.member.startDaemon()
			f.waitUntilIdle()
			f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its publications make successorDisk outdated.
			f.memberSettings.Routers[0].StandardRTR = !isROAEdit
			lastHolder := f.recoverWithSuccessorDisk(successorDisk)
			f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its record follows that of the takeover.
			f.member.replaceDisk(lastHolder)
			f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}}
			f.member.startDaemon()
			f.waitForROA(testPrefix)
		})
	}
}
