package dashboard

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestBrowserAcceptsQualifiedNamesAndExplainsEmptyResults(t *testing.T) {
	m, page := startLabAndBrowser(t)
	labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--wait", "--lab", m.Directory)
	page.openDashboard("?history=as64500/umea-1&router=as64501/lulea-1&prefix=192.0.2.1", "--lab", m.Directory)
	page.expectText("#router-history td", "umea-1")
	page.expectText("#routes", "192.0.2.0/24 at as64501/lulea-1")
	page.navigate("?router=AS64500/lulea-1&prefix=192.0.2.1")
	page.expectText("#routes .error", "no router named")
	page.navigate("?router=lulea-1&prefix=%20%20")
	page.expectText("#routes .error", "only spaces")

	require.NoError(t, supervisor.NewClient(m).KillNodes(t.Context(), m.ListNodes(identity.RoleRouter)...))
	page.expectText("#islands", "no router answers")
}

func TestBrowserWithAMembersCredentialsShowsOnlyItsNetwork(t *testing.T) {
	m, page := startLabAndBrowser(t)
	labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--wait", "--lab", m.Directory)
	labtest.RunJSON(t, nil, "rollover", "start", "lulea-1", "--emergency", "--wait", "--lab", m.Directory)
	arguments := []string{"--credentials", m.GetOperatorDirectory(64500)}
	for _, node := range m.FilterNodes(func(node *inventory.Node) bool { return node.ASN == 64500 }) {
		arguments = append(arguments, "--server", node.APIAddress)
	}
	page.openDashboard("?history=umea-1", arguments...)
	page.expectText("#verdict", "Healthy")
	page.expectText("#router-history td", "umea-1")
	page.expectText(formatRowSelector("umea-1"), "signing")
	page.waitUntil(`!document.querySelector("#routers").textContent.includes("lulea-1") &&
		!document.querySelector("#history").textContent.includes("lulea-1")`)
}

func TestBrowserNamesAnUnconfirmedRouterUntilItHasCaughtUp(t *testing.T) {
	m, page := startLabAndBrowser(t)
	oldSKI := getSigningSKI(t, m, "umea-1")
	page.openDashboard("?ski="+oldSKI, "--lab", m.Directory)
	page.runActions(chromedp.EmulateViewport(1280, 1000))
	unblock := blockConnections(t, m, []string{"router:lulea-1"}, inventory.KindRTR, inventory.KindRelay)
	labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--emergency", "--lab", m.Directory)
	page.expectText("#key-detail .unconfirmed", "lulea-1")
	page.expectText(formatRowSelector("lulea-1"), "missed revocation")
	page.expectText("#history .result .badge.error", "unconfirmed")
	page.waitUntil(`document.querySelector("#history th:last-child").getBoundingClientRect().right <= 1280`)

	unblock()
	page.expectText("#history .result", "applied the revocation late")
	page.expectCount("#history .result .error, #key-detail .unconfirmed", 0)
}
