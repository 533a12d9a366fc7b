package dashboard

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func startExampleLab(t *testing.T, arguments ...string) *inventory.Inventory {
	return labtest.Start(t, append(arguments, "--topology", "../../../examples/topology", "--cycle", "3s")...)
}

// startLabAndBrowser makes t parallel. The browser starts last, because its timeout must not include the wait for a lab.
func startLabAndBrowser(t *testing.T, arguments ...string) (*inventory.Inventory, browserPage) {
	t.Parallel()
	findBrowser(t)
	m := startExampleLab(t, arguments...)
	return m, startBrowser(t)
}

// navigate loads the open page again with query.
func (p browserPage) navigate(query string) {
	origin := testutil.Must(chromedp.Run(p.ctx, chromedp.Evaluate[string]("location.origin")))
	p.runActions(chromedp.Navigate(origin + "/" + query))
}

// openSource returns the source that reaches nodes with the federation's credentials.
func openSource(t *testing.T, m *inventory.Inventory, nodes ...*inventory.Node) *FleetSource {
	var servers []string
	for _, node := range nodes {
		servers = append(servers, node.APIAddress)
	}
	daemons := testutil.Must(fleet.OpenServers(servers, testutil.Must(m.LoadOperatorCredentials(identity.FederationASN)), time.Minute))
	t.Cleanup(daemons.Close)
	return NewFleetSource(daemons)
}

// openDashboard starts "pathseal dashboard" and loads its page with query.
func (p browserPage) openDashboard(query string, arguments ...string) *os.Process {
	command := exec.CommandContext(p.t.Context(), labtest.GetBinary(p.t),
		append([]string{"dashboard", "--json", "--listen", "127.0.0.1:0"}, arguments...)...)
	output := testutil.Must(command.StdoutPipe())
	command.Stderr = p.t.Output()
	require.NoError(p.t, command.Start())
	p.t.Cleanup(func() { _ = command.Wait() })
	var result struct{ URL string }
	require.NoError(p.t, json.NewDecoder(output).Decode(&result))
	p.runActions(chromedp.EmulateViewport(1440, 1000), chromedp.Navigate(result.URL+query))
	return command.Process
}

func getSigningSKI(t *testing.T, m *inventory.Inventory, router string) string {
	var status api.RouterStatus
	require.NoError(t, m.Get(t.Context(), m.FindNode("router:"+router), api.PathRouterStatus, &status))
	return status.SigningSKI.String()
}

func TestBrowserFollowsRolloversAndNoticesAStalledServer(t *testing.T) {
	m, page := startLabAndBrowser(t)
	oldSKI := getSigningSKI(t, m, "umea-1")
	server := page.openDashboard("?ski="+oldSKI[:12], "--lab", m.Directory)
	page.expectText("#verdict", "Healthy")
	page.expectText("#key-detail .badge", "active")

	var key fleet.KeyDetail
	labtest.RunJSON(t, &key, "key", "show", oldSKI, "--lab", m.Directory)
	require.Positive(t, key.DependentRouteCount)
	prefix := testutil.Must(m.ReadPrefixes(*m.FindNetwork(key.ASN)))[0].Prefix
	page.runActions(chromedp.SendKeys(chromedp.CSS("#route-router"), key.Dependents[0].Router),
		chromedp.SendKeys(chromedp.CSS("#route-prefix"), prefix.String()+"\r"))
	page.expectText("#routes", oldSKI)
	const row = `document.querySelector('#routers [data-key$="/umea-2"]')`
	page.waitUntil(`(` + row + `.querySelector("button").focus(),
		getSelection().selectAllChildren(` + row + `.querySelector(".ski")), true)`)

	labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--wait", "--lab", m.Directory)
	page.expectText("#routes", getSigningSKI(t, m, "umea-1"))
	page.expectText("#key-detail .badge", "revoked")
	page.expectText("#history", "re-signed in")
	page.waitUntil(fmt.Sprintf(`document.activeElement.textContent === "umea-2" && getSelection().toString() === %q`,
		getSigningSKI(t, m, "umea-2")))

	require.NoError(t, server.Signal(syscall.SIGSTOP))
	page.expectText("#verdict", "out of date: the request has not been answered")
	page.expectCount("#routes .route", 0)
	require.NoError(t, server.Signal(syscall.SIGCONT))
	page.expectText("#verdict", "Healthy")
}

func TestBrowserMarksTotalsAsIncompleteInServerMode(t *testing.T) {
	m, page := startLabAndBrowser(t)
	client := supervisor.NewClient(m)
	router := m.FindNode("router:umea-1")
	arguments := []string{"--credentials", m.GetOperatorDirectory(router.ASN)}
	for _, node := range m.FilterNodes(func(node *inventory.Node) bool { return node.ASN == router.ASN }) {
		arguments = append(arguments, "--server", node.APIAddress)
	}
	require.NoError(t, client.KillNodes(t.Context(), router))
	page.openDashboard("?history=umea-1", arguments...)
	page.expectText("#verdict", "Critical")
	page.expectText("#alarms", "peer_down")
	page.expectText("#total-routers", "incomplete: 1 daemon never answered")

	labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--emergency", "--wait", "--lab", m.Directory)
	require.NoError(t, client.StartNodes(t.Context(), router))
	page.expectText("#verdict", "Healthy")
	page.expectText("#router-history", "the router was unreachable and got no key")

	require.NoError(t, client.KillNodes(t.Context(), testutil.Must(m.GetCA(router.ASN))))
	page.expectText("#total-rollovers", "incomplete: 1 CA did not answer")
}
