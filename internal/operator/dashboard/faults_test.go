package dashboard

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/identity"
)

// blockConnections cuts the connections of the nodes ids that have one of kinds.
func blockConnections(t *testing.T, m *inventory.Inventory, ids []string, kinds ...inventory.ConnectionKind) (unblock func()) {
	connections := slices.DeleteFunc(m.ListBlockableConnections(), func(connection inventory.Connection) bool {
		isSelected := slices.Contains(ids, connection.Source) || slices.Contains(ids, connection.Destination)
		return !isSelected || !slices.Contains(kinds, connection.Kind)
	})
	require.NoError(t, supervisor.NewClient(m).BlockConnections(t.Context(), fmt.Sprint(ids), connections))
	return func() {
		require.NoError(t, supervisor.NewClient(m).UnblockConnections(t.Context(), fmt.Sprint(ids), connections))
	}
}

func formatRowSelector(router string) string {
	return fmt.Sprintf(`#routers [data-key$="/%s"]`, router)
}

// expectVerdict waits until the page and "pathseal health" both give the expected level.
func (p browserPage) expectVerdict(expected string, arguments ...string) {
	p.t.Helper()
	p.expectText("#verdict strong", expected)
	var result labtest.Result
	testutil.WaitUntil(p.t, time.Minute, "health gives the verdict "+expected, func() bool {
		result = labtest.RunCommand(p.t, append([]string{"health"}, arguments...)...)
		return strings.Contains(result.Stdout, "\n"+expected+": ")
	})
	require.Equal(p.t, expected == "Critical", result.ExitCode == 1, result.Stderr)
}

func TestBrowserFlagsTheRoutersThatStillUseARevokedKey(t *testing.T) {
	m, page := startLabAndBrowser(t)
	oldSKI := getSigningSKI(t, m, "umea-1")
	// A reachable peer would name the key as revoked, and umea-1 would stop signing.
	labtest.RunJSON(t, nil, "peer", "shutdown", "umea-2", "umea-1", "--lab", m.Directory)
	blockConnections(t, m, []string{"router:umea-1", "router:lulea-1"}, inventory.KindRTR, inventory.KindRelay, inventory.KindActivation)
	labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--emergency", "--reason", markupName, "--lab", m.Directory)
	page.openDashboard("?ski="+oldSKI, "--lab", m.Directory)

	page.expectText(formatRowSelector("umea-1")+" .badge.error", "revoked key")
	page.expectText("#key-detail p.error", "umea-1 still signs with this revoked key")
	page.expectText("#key-usage .dependents", "lulea-1 (AS64501)")
	page.expectText("#key-usage .badge.error", "key still in use")
	page.expectText("#history .result .badge.error", "unconfirmed")
	page.expectText("#history .result", "umea-1 was not told to stop")
	page.waitUntil(`/lulea-1[^.]* did not confirm the revocation/.test(document.querySelector("#history .result").textContent)`)
	page.expectText(formatRowSelector("lulea-1"), "missed revocation")
	page.expectText("#alarms", "revoked_key_in_use")
	page.expectText("#key-detail", markupName)
	page.expectCount("main img", 0)

	require.NoError(t, supervisor.NewClient(m).KillNodes(t.Context(), m.ListNodes(identity.RoleCA)...))
	page.expectText("#history .omission", "AS64500")
	page.expectText("#history .result", "umea-1 was not told to stop")
	page.expectText("#alarms", "ledger_signer_not_stopped")
	page.expectText(formatRowSelector("umea-1")+" .badge.error", "revoked key")
}

func TestBrowserFindsKeysAndNamesOmissionsWhileCAsAreDown(t *testing.T) {
	m, page := startLabAndBrowser(t)
	client := supervisor.NewClient(m)
	labtest.RunJSON(t, nil, "rollover", "start", "lulea-1", "--emergency", "--wait", "--lab", m.Directory)
	require.NoError(t, client.PauseNodes(t.Context(), m.FindNode("ca:64500")))
	require.NoError(t, client.KillNodes(t.Context(), m.FindNode("ca:64501")))
	// With --server, nothing says in advance which daemon the paused one is. A query that waited for it would outlast the test.
	arguments := []string{"--request-timeout", "10m", "--credentials", m.GetOperatorDirectory(identity.FederationASN)}
	for _, node := range m.Nodes {
		arguments = append(arguments, "--server", node.APIAddress)
	}
	page.openDashboard("?ski="+getSigningSKI(t, m, "kiruna-1"), arguments...)
	page.expectText("#key-detail", "kiruna-1")
	page.expectText("#key-usage", "dependent route")
	page.expectText("#key-usage", "That count is incomplete")

	page.expectText("#rollovers .omission", "Only emergencies are shown for AS64500, AS64501")
	page.expectText("#history .omission", "Only emergencies are shown for AS64500, AS64501")
	page.expectText("#history table", "lulea-1")
	page.expectText("#total-overdue", "of 6 active")
	for id, reason := range map[string]string{"ca:64500": "the request timed out", "ca:64501": "connection refused"} {
		page.expectText(fmt.Sprintf(`#alarms [data-key="%s/unreachable"]`, m.FindNode(id).APIAddress), "no answer from that address: "+reason)
	}
	page.waitUntil(`!/dial tcp|deadline exceeded|Get "/.test(document.body.textContent)`)
}

func TestBrowserCoversEveryMemberFromAnyReplica(t *testing.T) {
	m, page := startLabAndBrowser(t)
	client := supervisor.NewClient(m)
	labtest.RunJSON(t, nil, "schedule", "freeze", "--lab", m.Directory)
	require.NoError(t, client.KillNodes(t.Context(), m.ListNodes(identity.RoleCA)...))
	replicas := m.ListNodes(identity.RoleRepo)
	for asn, keyCount := range map[uint32]int{identity.FederationASN: 6, 64500: 2} {
		arguments := []string{"--server", replicas[0].APIAddress, "--credentials", m.GetOperatorDirectory(asn)}
		page.openDashboard("", arguments...)
		page.expectText("#total-overdue", fmt.Sprintf("of %d active", keyCount))
		page.expectText("#alarms", "ledger_schedule_frozen")
		page.expectText("#history .omission", "no CA is listed")
		page.expectCount("#routers tr", keyCount)
		page.expectText(formatRowSelector("umea-1"), getSigningSKI(t, m, "umea-1"))
		page.expectText(formatRowSelector("umea-1"), "frozen")
		page.expectText("#verdict strong", "Warning")
	}
}

func TestLedgerIsReadFromAnotherReplicaWhenTheFirstStalls(t *testing.T) {
	t.Parallel()
	m := startExampleLab(t)
	replicas := m.ListNodes(identity.RoleRepo)[:2]
	client := supervisor.NewClient(m)
	source := openSource(t, m, replicas...)
	for _, paused := range replicas {
		require.NoError(t, client.PauseNodes(t.Context(), paused))
		pausedAt := time.Now()
		testutil.WaitUntil(t, time.Minute, "the other replica has answered", func() bool {
			return source.CollectLedger(t.Context()).Time.After(pausedAt)
		})
		require.NoError(t, client.ResumeNodes(t.Context(), paused))
	}
}

// expectRouteShow looks up prefix, and requires every word that "route show" prints about its routes.
func (p browserPage) expectRouteShow(m *inventory.Inventory, router, prefix, expected string) {
	p.t.Helper()
	p.navigate(fmt.Sprintf("?router=%s&prefix=%s", router, prefix))
	p.expectText("#routes", expected)
	_, routes, _ := strings.Cut(labtest.RunCommand(p.t, "route", "show", router, prefix, "--lab", m.Directory).Stdout, "\n")
	require.NotEmpty(p.t, routes)
	for _, word := range regexp.MustCompile(`[\w.:-]*\w`).FindAllString(strings.ToLower(routes), -1) {
		if word != "key" {
			p.waitUntil(fmt.Sprintf(`document.querySelector("#routes").textContent.toLowerCase().includes(%q)`, word))
		}
	}
}

func TestLookingGlassShowsWhatRouteShowPrintsAndTheTrueCause(t *testing.T) {
	m, page := startLabAndBrowser(t)
	page.openDashboard("", "--lab", m.Directory)
	page.expectRouteShow(m, "lulea-1", "192.0.2.0/24", "signature format")
	page.expectRouteShow(m, "lulea-1", "2001:db8:2::/48", "The session with boden-1 has no BGPsec")
	page.expectRouteShow(m, "boden-1", "192.0.2.0/24", "This router does not run BGPsec")

	labtest.RunJSON(t, nil, "route", "announce", "abisko-1", "192.0.2.0/25", "--lab", m.Directory)
	page.expectRouteShow(m, "abisko-1", "192.0.2.0/25", "origin invalid")
	page.expectRouteShow(m, "kiruna-1", "192.0.2.0/25", "Not used: ")

	blockConnections(t, m, []string{"router:abisko-1"}, inventory.KindRTR, inventory.KindRelay)
	labtest.RunJSON(t, nil, "rollover", "start", "kiruna-1", "--emergency", "--all-keys", "--lab", m.Directory)
	page.expectRouteShow(m, "abisko-1", "192.0.2.0/24", "Fallback: this router asked kiruna-1")
	page.runActions(chromedp.Click(chromedp.CSS(`#router-filters [data-key="fallback"]`)))
	page.expectCount("#routers tr", 1)
	page.expectText("#routers", "abisko-1")
}

func TestBrowserTellsAPausedRouterFromItsCutOffCaches(t *testing.T) {
	m, page := startLabAndBrowser(t, "--hold-time", "30s")
	client := supervisor.NewClient(m)
	router := m.FindNode("router:abisko-1")
	page.openDashboard("", "--lab", m.Directory)
	require.NoError(t, client.PauseNodes(t.Context(), router))
	labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--lab", m.Directory)
	page.expectText("#rollovers summary", "its cache is connected")
	blockConnections(t, m, router.Caches, inventory.KindRRDP)
	require.NoError(t, client.ResumeNodes(t.Context(), router))
	page.expectText("#rollovers", "its caches are down or cut off")
}

func TestBrowserAndHealthAgreeOnAFrozenOverdueKey(t *testing.T) {
	m, page := startLabAndBrowser(t, "--key-lifetime", "10s")
	labtest.RunJSON(t, nil, "schedule", "freeze", "--lab", m.Directory)
	page.openDashboard("?filter=due this week", "--lab", m.Directory)
	page.expectText(formatRowSelector("umea-1"), "overdue")
	page.expectText("#alarms", "key_overdue")
	page.expectVerdict("Warning", "--lab", m.Directory)
	dueTime := fmt.Sprintf(`document.querySelector('%s td > span.error:not(.badge)').firstChild.data`, formatRowSelector("umea-1"))
	page.waitUntil(`Date.parse(` + dueTime + `.replace("\u00a0", "T") + "Z") < Date.now()`)

	require.NoError(t, supervisor.NewClient(m).KillNodes(t.Context(), m.FindNode("ca:64500")))
	page.expectVerdict("Critical", "--lab", m.Directory)
}

func TestBrowserOpensSharedResultsAndWorksOnAPhone(t *testing.T) {
	m, page := startLabAndBrowser(t)
	for _, router := range []string{"umea-1", "lulea-1"} {
		labtest.RunJSON(t, nil, "rollover", "start", router, "--wait", "--lab", m.Directory)
	}
	page.openDashboard("", "--lab", m.Directory)
	page.expectVerdict("Healthy", "--lab", m.Directory)
	page.runActions(chromedp.EmulateViewport(375, 700))
	for _, link := range []struct{ query, selector string }{
		{"?router=lulea-1&prefix=192.0.2.1", "#routes .route"}, {"?ski=" + getSigningSKI(t, m, "umea-1"), "#key-detail .entry"},
		{"?filter=AS64500", "#routers tr"}, {"?history=umea-1", "#router-history td"},
	} {
		page.navigate(link.query)
		page.expectText("#verdict", "Healthy")
		page.waitUntil(fmt.Sprintf(`(({ top } = {}) => top > 0 && top < 600)(document.querySelector(%q)?.getBoundingClientRect())`,
			link.selector))
	}
	page.waitUntil(`[...document.querySelectorAll("button, input")]
		.every((control) => control.offsetHeight >= 44 && control.offsetWidth >= 44)`)
	page.waitUntil(`document.documentElement.scrollWidth <= 375`)

	page.runActions(chromedp.SendKeys(chromedp.CSS("#history-router"), "\u001b"))
	page.waitUntil(`location.search === "" && document.querySelector("#history").innerText.includes("lulea-1") &&
		document.querySelector("#router-history").childElementCount === 0`)
}
