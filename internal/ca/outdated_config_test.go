package ca_test

import (
	"net"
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
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestOnlyTheHostThatConfiguredAFreezeLiftsIt(t *testing.T) {
	f := startFixture(t, 1, nil)
	for _, isRestored := range []bool{false, true} {
		f.memberSettings.Freeze = true
		require.NoError(t, f.reloadMember())
		f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its ledger entries follow that of the freeze.
		f.member.stopDaemon()
		if isRestored {
			f.member.replaceDisk("")
		}
		f.memberSettings.Freeze = false
		f.member.startDaemon()
		f.waitUntilIdle()
		require.Equal(t, isRestored, queryMember[api.Freeze](f, api.PathFreeze).Frozen)
		f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone)
	}
	require.NoError(t, f.postRequest(api.PathFreeze, api.Freeze{}, nil))
	require.False(t, queryMember[api.Freeze](f, api.PathFreeze).Frozen)
}

func TestRouterKeepsItsASNFromATakeoverUntilAReload(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.installCertificate(f.changeResources(testPrefix, additionalASN))
	f.addRouterOfAdditionalASN()
	ski := f.fabric.getStatus("r2").SigningSKI
	f.member.replaceDisk("")
	f.memberSettings.Routers[1].ASN = 0
	f.member.startDaemon()
	f.waitUntilIdle()
	require.Equal(t, ski, f.fabric.getStatus("r2").SigningSKI)
	f.waitForAlarm("router_asn_differs")
	require.NoError(t, f.reloadMember())
	f.waitUntil("the key is replaced", func() bool { return !f.fabric.hasKey(ski) })
}

func TestKeyQueryIncludesTheNamedKeyOfARemovedRouter(t *testing.T) {
	f := startFixture(t, 2, nil)
	ski := f.fabric.getStatus("r2").SigningSKI
	f.memberSettings.Routers = f.memberSettings.Routers[:1]
	require.NoError(t, f.reloadMember())
	f.fabric.wipeRouter("r2")
	f.waitUntilIdle()
	f.waitUntil("the key is listed", func() bool {
		keys := queryMember[[]api.Key](f, api.PathKeys+"?include_ski="+ski.String())
		return slices.ContainsFunc(keys, func(key api.Key) bool { return key.SKI == ski })
	})
}

func TestRestoredCARepeatsNoLiftedFreezeUntilAReload(t *testing.T) {
	f := startFixture(t, 1, nil)
	for _, isFrozen := range []bool{true, false} {
		require.NoError(t, f.postRequest(api.PathFreeze, api.Freeze{Frozen: isFrozen}, nil))
	}
	f.member.replaceDisk("")
	f.memberSettings.Freeze = true
	f.member.startDaemon()
	f.waitUntilIdle()
	require.False(t, queryMember[api.Freeze](f, api.PathFreeze).Frozen)
	f.waitForAlarm("freeze_differs")
	require.NoError(t, f.reloadMember())
	require.True(t, queryMember[api.Freeze](f, api.PathFreeze).Frozen)
}

func TestRestoredCAReachesARouterAtItsRecordedAddress(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.memberSettings.Routers[0].Address = f.anchorSettings.APIListen
	for range 2 { // The first successor must not record the outdated address.
		f.member.replaceDisk("")
		f.member.startDaemon()
		f.waitForAlarm("router_address_differs")
		rollover := f.runRollover(api.RolloverRequest{}, api.PhaseDone)
		require.Equal(t, rollover.NewSKI, f.fabric.getStatus("r1").SigningSKI)
	}
}

func TestReplacementInOutdatedDirectoryKeepsThePublishedList(t *testing.T) {
	t.Parallel()
	for name, kept := range map[string]anchor.KeptLists{"prefixes": {Prefixes: true}, "ASNs": {ASNs: true}, "new key": {Prefixes: true}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 1, nil)
			restoreAnchor := f.backUpAnchor()
			added, request := netip.MustParsePrefix("192.0.2.0/24"), f.createMemberRequest()
			// addResource adds a prefix or an ASN, whichever list is not kept.
			addResource := func(kept anchor.KeptLists) []byte {
				if kept.Prefixes {
					return testutil.Must(f.anchor.ReplaceMember(request, testASN, []netip.Prefix{testPrefix}, []uint32{additionalASN}, kept))
				}
				return testutil.Must(f.anchor.ReplaceMember(request, testASN, []netip.Prefix{testPrefix, added}, nil, kept))
			}
			f.waitForMemberCertificate(addResource(anchor.KeptLists{Prefixes: kept.ASNs, ASNs: kept.Prefixes}))
			restoreAnchor()
			if name == "new key" {
				request = testutil.Must(ca.CreateMemberRequest(filepath.Join(t.TempDir(), ca.KeyFileName), testASN))
			}
			addResource(kept)
			renewed := testutil.Must(ca.ParseCertificatePEM(testutil.Must(f.anchor.RenewMember(request, testASN))))
			f.anchorProcess.startDaemon()
			f.waitForAdditions(renewed, added)
		})
	}
}

func TestSuccessorKeepsAFreezeThatFollowsItsUnloadedEdit(t *testing.T) {
	f := startFixture(t, 1, nil)
	setFreeze := func(isFrozen bool) {
		f.memberSettings.Freeze = isFrozen
		require.NoError(t, f.reloadMember())
		f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its ledger entries follow that of the reload.
	}
	setFreeze(true)
	firstHost := f.member.copyStoppedDisk()
	f.member.replaceDisk("")
	f.member.startDaemon()
	f.waitUntilIdle()
	setFreeze(false)
	setFreeze(true)
	f.member.replaceDisk(firstHost)
	f.memberSettings.Freeze = false
	f.member.startDaemon()
	f.waitUntilIdle()
	require.True(t, queryMember[api.Freeze](f, api.PathFreeze).Frozen)
}

func TestSuccessorUsesTheConfiguredKindOfARouter(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its record has the enrolment.
	f.member.replaceDisk("")
	f.memberSettings.Routers[0] = ca.RouterConfig{Name: "r1", External: true}
	f.member.startDaemon()
	f.waitUntil("the CA has recovered", func() bool { return len(queryMember[[]api.Key](f, api.PathKeys)) > 0 })
	require.True(t, queryMember[[]api.RolloverStatus](f, api.PathRollovers)[0].External)
}

func TestSuccessorUsesTheConfiguredAddressWhileItAnswers(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.memberSettings.Routers[0].Address = f.allocateAddress()
	f.member.replaceDisk("")
	f.member.startDaemon()
	alarm := f.waitForAlarm("router_address_differs")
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

func TestUnpublishedASNChangeSurvivesALaterPrefixChange(t *testing.T) {
	f := startFixture(t, 1, nil)
	added, request := netip.MustParsePrefix("192.0.2.0/24"), f.createMemberRequest()
	standbyDirectory := t.TempDir()
	f.anchorProcess.stopDaemon()
	require.NoError(t, os.CopyFS(standbyDirectory, os.DirFS(f.anchorSettings.MembersDirectory.String())))
	f.anchorProcess.startDaemon()
	standby := testutil.Must(anchor.LoadTrustAnchor(f.anchorSettings.KeyFile.String(), f.anchorSettings.CertificateFile.String(),
		standbyDirectory))
	unpublished := testutil.Must(ca.ParseCertificatePEM(testutil.Must(
		standby.ReplaceMember(request, testASN, []netip.Prefix{testPrefix}, []uint32{additionalASN}, anchor.KeptLists{Prefixes: true}))))
	for range 2 { // The second has a later notBefore than unpublished, even within one second.
		f.waitForMemberCertificate(testutil.Must(
			f.anchor.ReplaceMember(request, testASN, []netip.Prefix{testPrefix, added}, nil, anchor.KeptLists{ASNs: true})))
	}
	f.anchorProcess.replaceDisk("")
	f.anchorSettings.MembersDirectory = config.Path(standbyDirectory)
	f.anchorProcess.startDaemon()
	f.waitForAdditions(unpublished, added)
}

// waitForAdditions waits until the published certificate for the key of subject has prefix and additionalASN.
func (f *fixture) waitForAdditions(subject *rpki.Certificate, prefix netip.Prefix) {
	f.waitUntil("both changes are published", func() (isPublished bool) {
		f.fabric.runLocked(func() {
			published, err := rpki.ParseCertificate(f.fabric.objects[publication.FormatPointURI(f.host, 0)+ca.FormatCertificateName(subject)])
			isPublished = err == nil && published.Resources.ContainsPrefix(prefix) && published.Resources.ContainsASN(additionalASN)
		})
		return isPublished
	})
}
