package dashboard

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/health"
)

type orderSource struct {
	staticSource
	order api.OrderProgress
}

func (s *orderSource) CollectLedger(context.Context) health.LedgerReport {
	return health.LedgerReport{Orders: []api.OrderProgress{s.order}}
}

func TestBrowserShowsAnOrderWithItsManualMembersFirst(t *testing.T) {
	source := &orderSource{staticSource{nodes: generateFederation()}, api.OrderProgress{
		Order:     ledger.Order{ID: "o", Request: ledger.Decision{Position: 1, Reason: "advisory"}, Deadline: time.Now().Add(time.Hour)},
		KeyCounts: api.KeyCounts{KeyCount: 5000, RemainingKeyCount: 2},
	}}
	for asn := range uint32(2500) {
		source.order.Progress = append(source.order.Progress, api.MemberProgress{ASN: asn + 1, State: api.MemberDone})
	}
	source.order.Progress[2400] = api.MemberProgress{
		ASN: 2401, State: api.MemberReplacing, KeyCounts: api.KeyCounts{KeyCount: 2, RemainingKeyCount: 2},
		ManualCause: api.ManualExternalRouter, ExternalRouters: []string{"edge"},
	}
	server := httptest.NewServer(NewHandler(source, true))
	defer server.Close()
	page := startBrowser(t)
	page.runActions(chromedp.Navigate(server.URL))
	page.expectText("#order-panel:not([hidden])", "2 of 5,000 keys left. The repository revokes them in")
	page.expectText("#order tbody tr", "AS2401replacing22switch its external routers: edge")
	page.expectCount("#order tbody tr", 200)
	page.expectText("#alarms", "1 member must act by hand")
}

func startOrder(t *testing.T, m *inventory.Inventory, member string) (selector string) {
	var progress api.OrderProgress
	labtest.RunJSON(t, &progress, "rollover", "start", "--all", "--emergency", "--as-federation", "--member", member, "--deadline", "1h",
		"--lab", m.Directory)
	return fmt.Sprintf(`#order-panel:not([hidden]) [data-key="%s"]`, progress.ID)
}

func TestBrowserShowsEachOrderWithKeysLeftAlsoWithoutAQuorum(t *testing.T) {
	m, page := startLabAndBrowser(t)
	client := supervisor.NewClient(m)
	require.NoError(t, client.KillNodes(t.Context(), m.FindNode("ca:64500"), m.FindNode("ca:64501")))
	first, second := startOrder(t, m, "64500"), startOrder(t, m, "64501")
	page.openDashboard("", "--lab", m.Directory)
	page.expectText(first, "AS64500waiting")
	page.expectText(second, "AS64501waiting")

	require.NoError(t, client.KillNodes(t.Context(), m.ListNodes(identity.RoleRepo)...))
	page.expectText("#order .omission", "This is the state of")
	page.expectText(first, "AS64500waiting")
	page.expectText(second, "AS64501waiting")
}

func TestBrowserShowsAnOrderUntilItsMembersAreDone(t *testing.T) {
	finished := api.MemberProgress{ASN: 1, State: api.MemberDone}
	purging := api.MemberProgress{ASN: 2, State: api.MemberPurging, ManualCause: api.ManualStoppedCA}
	source := &orderSource{staticSource{nodes: generateFederation()}, api.OrderProgress{
		Order: ledger.Order{ID: "o"}, KeyCounts: api.KeyCounts{KeyCount: 4}, Progress: []api.MemberProgress{finished, purging},
	}}
	page := startBrowser(t)
	page.openSource(source, "")
	page.expectText("#order-panel:not([hidden])", "Order o: Every key is revoked, and routers have yet to confirm that.")
	page.expectText("#order tbody tr", "AS2purging00start or restore its CA")
}
