package dashboard

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/health"
)

// generateSharedNames returns AS64500 to AS64502, each with a router "edge" and a finished rollover with the ID "monthly".
// The router of AS64502 is not among the nodes, and that of AS64501 has a stale view and has not confirmed an emergency.
func generateSharedNames() (nodes []Node) {
	now := time.Now()
	for index := range 3 {
		asn, ski := uint32(64500+index), model.SKI{0xa0 + byte(index)}
		startedAt := now.Add(-time.Duration(1+index) * time.Minute)
		key := api.RolloverStatus{ASN: asn, Router: "edge", ActiveSKI: ski, ActivatedAt: startedAt, OverdueAt: now.Add(time.Hour)}
		finished := api.Rollover{
			ID: "monthly", Router: "edge", Phase: api.PhaseDone, NewSKI: ski,
			StartedAt: startedAt, RevocationAcknowledgedAt: startedAt, FinishedAt: startedAt,
		}
		status := &api.RouterStatus{ASN: asn, BGPsec: true, SigningSKI: ski, View: api.ViewStatus{State: "fresh", AgeSeconds: 1}}
		switch index {
		case 0:
			blockingRouters := []api.BlockingRouter{{ASN: 64501, Router: "edge", Reason: "no report"}}
			finished.Emergency, finished.BlockingRouters, finished.BlockingRouterCount = true, blockingRouters, 1
			key.Current = &api.Rollover{ID: "next", Phase: api.PhaseStage, StartedAt: now, BlockingRouters: blockingRouters, BlockingRouterCount: 1}
		case 1:
			status.View = api.ViewStatus{State: "stale", AgeSeconds: 1500}
		}
		nodes = append(nodes, Node{
			Report: health.Report{Identity: identity.Identity{ASN: asn, Role: identity.RoleCA, Name: "ca"}, Ready: true},
			Keys:   []api.RolloverStatus{key}, History: []api.Rollover{finished},
		})
		if index < 2 {
			id := identity.Identity{ASN: asn, Role: identity.RoleRouter, Name: "edge"}
			nodes = append(nodes, Node{Report: health.Report{Identity: id, Ready: true}, CycleSeconds: 600, Router: status})
		}
	}
	return nodes
}

func TestBrowserQualifiesRouterNamesThatNetworksShare(t *testing.T) {
	server := httptest.NewServer(NewHandler(&staticSource{nodes: generateSharedNames()}, true))
	defer server.Close()
	page := startBrowser(t)
	page.runActions(chromedp.EmulateViewport(1440, 1000), chromedp.Navigate(server.URL))

	page.expectCount("#routers tr", 3)
	page.expectText(`#routers [data-key="64501/edge"]`, "missed revocation")
	page.expectCount(`#routers [data-key="64500/edge"] .badge.error`, 0)
	page.waitUntil(`[...document.querySelectorAll("#history td:first-child")].map((cell) => cell.textContent).join() ===
		"AS64500/edge,AS64501/edge,AS64502/edge"`)
	page.expectText("#history .result", "AS64501/edge did not confirm the revocation")
	page.expectText("#rollovers summary", "Held by AS64501/edge (no report)")
	page.expectText("#key-ages", "Oldest: AS64502/edge")
	page.expectText("#view-ages", "Oldest: AS64501/edge")
	for _, asn := range []string{"64500", "64502"} {
		page.runActions(chromedp.Click(chromedp.CSS(`#routers [data-key="` + asn + `/edge"] button`)))
		page.waitUntil(`document.querySelector("#route-router").value === "AS` + asn + `/edge"`)
	}
}
