package ca_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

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
