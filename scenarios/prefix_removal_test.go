package scenarios

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// startPrefixRemoval gives a member shared ROAs, kills its CA, and removes one of its prefixes.
// It returns the number of payloads in the federation before the removal.
func (m publishingMember) startPrefixRemoval() int {
	payloadCount := m.getCacheStatus().ROACount + 512
	m.writeROAFile(512, func(index int) string { return fmt.Sprintf("10.2.%d.%d/32", index>>8, byte(index)) })
	require.NoError(m.t, m.reloadConfig())
	m.waitForROACount(payloadCount)
	require.NoError(m.t, m.supervisor.KillNodes(m.t.Context(), m.node))
	m.certifyPrefixes("--prefix", "10.2.0.0/22,10.2.4.0/23")
	return payloadCount
}

// checkPrefixRemoval requires that the published certificate covers every ROA, and reports whether it lacks the removed prefix.
func checkPrefixRemoval(t *testing.T, client *publication.Client) bool {
	point := testutil.Must(client.ReadPoint(t.Context(), nil))
	resources := testutil.Must(rpki.ParseCertificate(point.Certificates[0])).Resources
	for uri, content := range publication.SelectROAs(point.Objects) {
		require.True(t, resources.Contains(testutil.Must(rpki.ParseROA(content)).Certificate.Resources),
			"%s is invalid at %v", uri, point.Position)
	}
	return !resources.ContainsPrefix(netip.MustParsePrefix("2001:db8:3::/48"))
}

func TestPrefixRemovalWaitsUntilNoOtherPrefixSharesItsROA(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	anchor := publishingMember{m.testLab, m.FindNode("ca:ta")}
	client := m.newPublicationClient()
	payloadCount := m.startPrefixRemoval()
	testutil.WaitUntil(t, labTimeout, "the removal is pending", func() bool {
		return !checkPrefixRemoval(t, client) && hasAlarm(t, m.Inventory, anchor.node.ID, "prefix_removal_pending")
	})
	anchor.restartCA()
	time.Sleep(time.Second) // The trust anchor polls five times.
	require.False(t, checkPrefixRemoval(t, client))

	require.NoError(t, m.supervisor.StartNodes(t.Context(), m.node))
	testutil.WaitUntil(t, labTimeout, "the prefix is removed", func() bool { return checkPrefixRemoval(t, client) })
	m.waitForROACount(payloadCount - 1)
	require.False(t, hasAlarm(t, m.Inventory, anchor.node.ID, "prefix_removal_pending"))
}

func TestMemberCannotDelayAPrefixRemovalBeyondTheManifestLifetime(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	m := startPublishingMember(t)
	anchor := publishingMember{m.testLab, m.FindNode("ca:ta")}
	anchor.extendConfig(`manifest_lifetime = "14s"`, "")
	anchor.restartCA()
	payloadCount := m.startPrefixRemoval()
	require.Contains(t, m.waitForAlarm(anchor.node, "prefix_removal_pending").Text, "AS64502")
	testutil.WaitUntil(t, labTimeout, "the prefix is removed", func() bool { return m.getCacheStatus().ROACount < payloadCount })
	require.False(t, hasAlarm(t, m.Inventory, anchor.node.ID, "prefix_removal_pending"))
}
