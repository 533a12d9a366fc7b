package ca_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

var addedPrefix = netip.MustParsePrefix("192.0.2.0/24")

// addResource adds addedPrefix or additionalASN, and keeps the other list.
func (c anchorCommands) addResource(request []byte, addsPrefix bool) []byte {
	if addsPrefix {
		return testutil.Must(c.ReplaceMember(request, testASN, &[]netip.Prefix{testPrefix, addedPrefix}, nil))
	}
	return testutil.Must(c.ReplaceMember(request, testASN, nil, &[]uint32{additionalASN}))
}

func TestReplacementInOutdatedDirectoryKeepsThePublishedList(t *testing.T) {
	t.Parallel()
	for name, keepsPrefixes := range map[string]bool{"prefixes": true, "ASNs": false, "new key": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 1, nil)
			restoreAnchor := f.backUpAnchor()
			request := f.createMemberRequest()
			f.waitForMemberCertificate(f.anchor.addResource(request, keepsPrefixes))
			restoreAnchor()
			f.connectCommands(f.anchor)
			if name == "new key" {
				request = testutil.Must(ca.CreateMemberRequest(filepath.Join(t.TempDir(), ca.KeyFileName), testASN))
			}
			f.anchor.addResource(request, !keepsPrefixes)
			renewed := testutil.Must(ca.ParseCertificatePEM(testutil.Must(f.anchor.RenewMember(request, testASN))))
			f.anchorProcess.startDaemon()
			f.waitForAdditions(renewed, addedPrefix)
		})
	}
}

func TestASNChangeOfAStandbySurvivesALaterPrefixChange(t *testing.T) {
	f := startFixture(t, 1, nil)
	request := f.createMemberRequest()
	standbyDirectory := t.TempDir()
	f.anchorProcess.stopDaemon()
	require.NoError(t, os.CopyFS(standbyDirectory, os.DirFS(f.anchorSettings.MembersDirectory.String())))
	f.anchorProcess.startDaemon()
	standby := anchorCommands{testutil.Must(anchor.LoadTrustAnchor(f.anchorSettings.KeyFile.String(),
		f.anchorSettings.CertificateFile.String(), standbyDirectory))}
	f.connectCommands(standby)
	changed := testutil.Must(ca.ParseCertificatePEM(standby.addResource(request, false)))
	f.waitUntil("the command has committed its request", func() bool { return standby.SubmitRequests(t.Context()) == nil })
	f.connectCommands(f.anchor)
	f.waitForMemberCertificate(f.anchor.addResource(request, true))
	f.anchorProcess.replaceDisk("")
	f.anchorSettings.MembersDirectory = config.Path(standbyDirectory)
	f.anchorProcess.startDaemon()
	f.waitForAdditions(changed, addedPrefix)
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
