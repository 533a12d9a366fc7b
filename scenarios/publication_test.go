package scenarios

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestEmergencyRevokesAfterTheCertificateGainsAPrefix(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	initialCount := m.getCacheStatus().ROACount
	m.addPrefix("192.0.2.0/24")
	m.writeROAFile(1, func(int) string { return "192.0.2.0/24" })
	require.NoError(t, m.reloadConfig())
	m.revokeRouterKey(api.RolloverRequest{})
	m.waitForROACount(initialCount + 1)
}

func formatDistinctOrigin(index int) string { return fmt.Sprint("10.2.0.0/24 24 ", 100_000+index) }

func TestRevocationOvertakesROASigning(t *testing.T) {
	m := startPublishingMember(t)
	initial := m.getCacheStatus()
	m.writeROAFile(9900, formatDistinctOrigin)
	require.NoError(t, m.reloadConfig())
	m.revokeRouterKey(api.RolloverRequest{Quarantine: true})
	testutil.WaitUntil(t, labTimeout, "the cache has the revocation", func() bool { return m.getCacheStatus().KeyCount < initial.KeyCount })
	require.Equal(t, initial.ROACount, m.getCacheStatus().ROACount, "the revocation waited for the ROAs")
}

func TestROAsAboveTheQuotaAreRefusedAndBlockNoRevocation(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	initialCount := m.getCacheStatus().ROACount
	m.addPrefix("11.0.0.0/8")
	for lineCount, formatLine := range map[int]func(int) string{
		34_000: formatDistinctOrigin, 1_000_000: func(index int) string { return formatHostPrefix(11, index) },
	} {
		m.writeROAFile(lineCount, formatLine)
		result := labtest.RunCommand(t, "config", "check", m.ResolvePath(m.node.ConfigFile))
		require.Equal(t, 2, result.ExitCode, "config check of %d lines", lineCount)
		require.Contains(t, result.Stderr, "quota")
		require.ErrorContains(t, m.reloadConfig(), "quota")

		m.restartCA()
		require.Contains(t, m.waitForAlarm(m.node, "roas_not_published").Text, "quota")
		m.revokeRouterKey(api.RolloverRequest{})
		m.waitForROACount(initialCount)
	}
}

func TestROAForAS0AuthorizesNoOrigin(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	initialCount := m.getCacheStatus().ROACount
	prefix := netip.MustParsePrefix("10.2.0.128/25")
	m.extendConfig("", fmt.Sprintf("[[roa]]\nprefix = %q\nasn = 0", prefix))
	require.NoError(t, m.reloadConfig())
	m.waitForROACount(initialCount + 1)
	require.Equal(t, []uint32{0}, listPublishedOrigins(m, prefix))
}

func TestRemovingAPrefixCostsOnlyItsOwnROA(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	initialCount := m.getCacheStatus().ROACount
	client := m.supervisor
	// The other ROAs must not depend on the member's CA reissuing them.
	require.NoError(t, client.PauseNodes(t.Context(), m.node))
	m.certifyPrefixes("--prefix", "10.2.0.0/22,10.2.4.0/23")
	testutil.WaitUntil(t, labTimeout, "the cache has the new certificate", func() bool { return m.getCacheStatus().ROACount != initialCount })
	require.Equal(t, initialCount-1, m.getCacheStatus().ROACount)
	require.NoError(t, client.ResumeNodes(t.Context(), m.node))
	require.Contains(t, m.waitForAlarm(m.node, "roas_not_covered").Text, "2001:db8:3::/48")
	m.waitForROACount(initialCount - 1)
}

func TestCAOfALargeMemberReissuesTheROAsThatSharedARemovedPrefix(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	initialCount := m.getCacheStatus().ROACount
	m.writeROAFile(512, func(index int) string { return fmt.Sprintf("10.2.%d.%d/32", index>>8, byte(index)) })
	require.NoError(t, m.reloadConfig())
	m.waitForROACount(initialCount + 512)
	m.certifyPrefixes("--prefix", "10.2.0.0/22,10.2.4.0/23")
	m.waitForROACount(initialCount + 511)
}

func TestFederationIsAlarmedBeforeAStoppedCAsManifestExpires(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	m := startPublishingMember(t)
	m.extendConfig(`manifest_lifetime = "28s"`, "")
	m.restartCA()
	m.revokeRouterKey(api.RolloverRequest{})
	require.False(t, hasAlarm(t, m.Inventory, "replica:0", "member_manifest_expiring"))
	require.NoError(t, m.supervisor.KillNodes(t.Context(), m.node))
	require.Contains(t, m.waitForAlarm(m.FindNode("replica:0"), "member_manifest_expiring").Text, "AS64502")
	require.Empty(t, m.getCacheStatus().Problems, "the manifest has already expired")
}

func TestMemberWhoseCAHasNotYetRunRaisesNoAlarm(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	directory := t.TempDir()
	initial := m.getCacheStatus()
	request := filepath.Join(directory, "request")
	labtest.RunJSON(t, nil, "member", "request", filepath.Join(directory, "member"), "--asn", "64510", "--output", request)
	labtest.RunJSON(t, nil, "federation", "certify", m.ResolvePath("federation"), request,
		"--asn", "64510", "--prefix", "192.0.2.0/24", "--output", filepath.Join(directory, "response"))
	testutil.WaitUntil(t, labTimeout, "the cache has the certificate", func() bool { return m.getCacheStatus().Serial > initial.Serial })
	require.False(t, hasAlarm(t, m.Inventory, "cache:64500", "validation_problems"))
}

// listPublishedOrigins returns the origins that the member's published ROAs authorize for prefix.
func listPublishedOrigins(m publishingMember, prefix netip.Prefix) (origins []uint32) {
	objects, _, err := m.newPublicationClient().ReadBack(m.t.Context())
	require.NoError(m.t, err)
	for _, content := range publication.SelectROAs(objects) {
		for _, payload := range testutil.Must(rpki.ParseROA(content)).Payloads {
			if payload.GetPrefix() == prefix {
				origins = append(origins, payload.ASN)
			}
		}
	}
	return origins
}
