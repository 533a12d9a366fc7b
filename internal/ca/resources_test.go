package ca_test

import (
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const additionalASN = 64496

var widePrefix = netip.MustParsePrefix("198.51.96.0/21")

// changeResources returns a new certificate for the member's key, without installing it.
func (f *fixture) changeResources(prefix netip.Prefix, additionalASNs ...uint32) []byte {
	request := testutil.Must(ca.CreateMemberRequest(f.memberSettings.KeyFile.String(), testASN))
	return testutil.Must(f.anchor.CertifyMember(request, testASN, []netip.Prefix{prefix}, additionalASNs...))
}

func hasROAFor(result *rpki.Result, prefix netip.Prefix) bool {
	return slices.ContainsFunc(result.ROAs, func(roa rpki.ROAPayload) bool { return roa.GetPrefix() == prefix })
}

func (f *fixture) waitForROA(prefix netip.Prefix) {
	f.t.Helper()
	f.waitUntil("the ROA of "+prefix.String()+" is valid", func() bool { return hasROAFor(f.fabric.validateMirror(), prefix) })
}

func (f *fixture) addRouterOfAdditionalASN() {
	router := f.fabric.startRouter()
	router.ASN = additionalASN
	f.memberSettings.Routers = append(f.memberSettings.Routers, router)
	require.NoError(f.t, f.reloadMember())
	f.waitUntilIdle()
}

func TestKeysOfAReturnedASNAreRevokedAndHoldNoRollover(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.installCertificate(f.changeResources(testPrefix, additionalASN))
	f.addRouterOfAdditionalASN()
	ski := f.fabric.getStatus("r2").SigningSKI
	f.installCertificate(f.changeResources(testPrefix))
	f.waitUntil("the ASN is removed", func() bool { return !f.fabric.hasKey(ski) })
	f.memberSettings.Routers = f.memberSettings.Routers[:1]
	require.NoError(t, f.reloadMember())
	f.runRollover(api.RolloverRequest{}, api.PhaseDone)
	f.waitUntilIdle()
	require.NoError(t, f.postRequest(api.PathKeyRevoke, model.KeyID{ASN: additionalASN, SKI: ski}, nil))
}

func TestRestoredCAUsesThePublishedCertificate(t *testing.T) {
	f := startFixture(t, 1, nil)
	path := f.memberSettings.CertificateFile.String()
	outdatedCertificate := testutil.Must(os.ReadFile(path))
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: widePrefix}}
	f.installCertificate(f.changeResources(widePrefix, additionalASN))
	require.NoError(t, f.reloadMember())
	f.waitForROA(widePrefix)
	f.member.replaceDisk("")
	require.NoError(t, os.WriteFile(path, outdatedCertificate, 0o600))
	f.member.startDaemon()
	f.waitUntilIdle()
	f.addRouterOfAdditionalASN()
	require.True(t, hasROAFor(f.fabric.validateMirror(), widePrefix))
}

func TestRestoredCAKeepsROAsThatItsFileLacks(t *testing.T) {
	f := startFixture(t, 1, func(settings *ca.Config) { settings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}} })
	f.waitForROA(testPrefix)
	f.member.replaceDisk("")
	f.memberSettings.ROAs = nil
	f.member.startDaemon()
	f.waitForAlarm("config_differs")
	f.waitUntilIdle()
	require.True(t, hasROAFor(f.fabric.validateMirror(), testPrefix))
	f.applyConfig()
	f.waitUntil("the ROA is withdrawn", func() bool { return !hasROAFor(f.fabric.validateMirror(), testPrefix) })
}

func TestROAStaysUntilItsReplacementIsCovered(t *testing.T) {
	f := startFixture(t, 1, func(settings *ca.Config) { settings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}} })
	f.waitForROA(testPrefix)
	f.fabric.runLocked(func() {
		f.fabric.observeUpdate = func(_ *rrdp.Update, result *rpki.Result) { assert.Len(t, result.ROAs, 1) }
	})
	f.anchorProcess.stopDaemon()
	f.installCertificate(f.changeResources(widePrefix))
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: widePrefix, MaxLength: 24}}
	require.NoError(t, f.reloadMember())
	f.waitForAlarm("roas_not_covered")
	f.runRollover(api.RolloverRequest{}, api.PhaseDone)
	f.anchorProcess.startDaemon()
	f.waitForROA(widePrefix)
}

func TestRouterAndProvidersOfARemovedASNBlockNoReload(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.installCertificate(f.changeResources(testPrefix, additionalASN))
	f.memberSettings.ASPAs = []ca.ASPAConfig{{ASN: additionalASN, Providers: []uint32{testASN}}}
	f.addRouterOfAdditionalASN()
	readCertificate := func() string { return string(testutil.Must(os.ReadFile(f.memberSettings.CertificateFile.String()))) }
	initialCertificate := readCertificate()
	time.Sleep(time.Second) // The CA stores only a certificate with a later notAfter.
	f.changeResources(testPrefix)
	f.waitUntil("the CA has stored the certificate", func() bool { return readCertificate() != initialCertificate })
	require.NoError(t, ca.CheckConfig(f.member.configPath))
	require.NoError(t, f.reloadMember())
	require.NoError(t, f.reloadMember())
	f.memberSettings.ASPAs[0].Providers = []uint32{0}
	require.ErrorContains(t, f.reloadMember(), "outside the resources")
	f.memberSettings.ASPAs = nil
	f.memberSettings.Routers[0].ASN = additionalASN
	require.ErrorContains(t, f.reloadMember(), "outside the resources")
}
