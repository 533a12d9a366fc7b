package dashboard

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/health"
)

type orderSource struct {
	staticSource
	order api.OrderProgress
}

func (s *orderSource) CollectLedger(context.Context) health.LedgerReport {
	return health.LedgerReport{Order: &s.order}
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
	page.expectText("#alarms", "1 members must act by hand")
}
