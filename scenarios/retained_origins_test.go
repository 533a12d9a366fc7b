package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/enrolment"
)

const shortManifestLifetime = 7 * starCycle

// startCoveredStar starts a star in which a ROA of b's network covers every prefix of a, and the manifests
// of a's network are short-lived.
func startCoveredStar(t *testing.T) *starLab {
	star := initStar(t, false)
	star.editConfig("ca:64500", "key_file", "manifest_lifetime = '"+shortManifestLifetime.String()+"'\nkey_file")
	labtest.UpLab(t, star.Inventory)
	provider := newPublishingMember(t, star.Inventory, 64501)
	provider.addPrefix("10.0.0.0/16")
	provider.writeROAFile(1, func(int) string { return "10.0.0.0/16" })
	require.NoError(t, provider.reloadConfig())
	provider.waitForROACount(starPrefixCount + 1)
	return star
}

func (s *starLab) waitForRetainedOrigins(expected ...api.RetainedOrigins) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		var actual []api.RetainedOrigins
		assert.NoError(t, s.Get(s.t.Context(), s.FindNode("ca:ta"), api.PathOrigins, &actual))
		assert.ElementsMatch(t, expected, actual)
	}, starTimeout, 50*time.Millisecond)
}

func TestRevokedMemberKeepsItsOriginsUntilTheFederationEndsThem(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := startCoveredStar(t)
	member := newPublishingMember(t, star.Inventory, 64500)
	revocation := []string{"federation", "revoke", star.ResolvePath("federation"), "--asn", "64500"}
	var impact enrolment.RevocationImpact
	labtest.RunJSON(t, &impact, append(revocation, "--dry-run")...)
	assert.Contains(t, impact.Keys, model.KeyID{ASN: 64500, SKI: testutil.Must(star.fetchStatus("a")).SigningSKI})
	result := labtest.RunCommand(t, revocation...)
	require.Zero(t, result.ExitCode, result.Stderr)
	star.waitForRouter("b", "unsigned routes", func(status api.RouterStatus) bool {
		require.Equal(t, starPrefixCount+1, status.View.ROACount, "the view lacks the origins of the revoked member")
		return status.Routes.Best == starUnsigned
	})
	assert.Regexp(t, `(?s)Signing routers: 1 \(a\).*Router keys: 2\..*Certified prefixes: 3 \(10\.0\.0\.0/18`, result.Stderr)

	star.killNode(member.node)
	publishingMember{star.testLab, star.FindNode("ca:ta")}.restartCA()
	expected := api.RetainedOrigins{ASN: 64500, Cause: api.OriginsMemberRevoked, PayloadCount: starPrefixCount}
	star.waitForRetainedOrigins(expected)
	star.waitForAlarm(star.FindNode("ca:ta"), "origins_retained")
	var listed []api.RetainedOrigins
	star.runJSON(&listed, "federation", "origins")
	assert.Equal(t, []api.RetainedOrigins{expected}, listed)
	star.waitForBest(starUnsigned, "b", "c", "l")

	assert.NotZero(t, star.runCommand("federation", "end-origins", "--asn", "64501").ExitCode)
	star.runJSON(nil, "federation", "end-origins", "--asn", "64500", "--reason", "left the federation")
	star.waitForBest(api.BestCounts{}, "b", "c", "l")
	assert.Equal(t, 1, testutil.Must(star.fetchStatus("b")).View.ROACount)
}

func TestMemberWhoseCAStaysDownKeepsItsOriginsUntilItReturns(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startCoveredStar(t)
	star.watchRoutes("b", "c", "l")
	keyCount := testutil.Must(star.fetchStatus("b")).View.KeyCount
	restart := star.crashNode("ca:64500")
	star.waitForRouter("b", "no key of a", func(status api.RouterStatus) bool { return status.View.KeyCount == keyCount-2 })
	time.Sleep(starCycle / 2)
	star.waitForRetainedOrigins(api.RetainedOrigins{ASN: 64500, Cause: api.OriginsExpiring, PayloadCount: starPrefixCount})
	restart()
	star.waitForRetainedOrigins()
	star.checkRecovery()
}

func TestRouterBehindCutOffCachesKeepsEveryOrigin(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startCoveredStar(t)
	star.watchRoutes("b", "c", "l")
	heal := star.partitionNodes(scenario.ScopeRepository, star.FindNode("router:b").Caches...)
	star.waitForRouter("b", "a view older than a manifest", func(status api.RouterStatus) bool {
		return status.View.AgeSeconds > (shortManifestLifetime + starCycle).Seconds()
	})
	heal()
	star.checkRecovery()
}
