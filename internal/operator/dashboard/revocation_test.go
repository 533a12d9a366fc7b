package dashboard

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/health"
)

// mutableSource serves a CA of AS64500 with one key and one rollover, and its router r1.
type mutableSource struct {
	Source
	rollover api.Rollover
	key      atomic.Pointer[api.RolloverStatus]
	// router is nil while r1 does not answer.
	router atomic.Pointer[api.RouterStatus]
}

func newMutableSource(rollover api.Rollover) *mutableSource {
	rollover.ID, rollover.Router, rollover.Phase = "id", "r1", api.PhaseDone
	rollover.StartedAt = time.Now().Add(-time.Hour)
	rollover.RevocationAcknowledgedAt, rollover.FinishedAt = rollover.StartedAt, rollover.StartedAt
	source := &mutableSource{rollover: rollover}
	source.key.Store(&api.RolloverStatus{ASN: 64500, Router: "r1"})
	return source
}

func (s *mutableSource) CollectNodes(context.Context) []Node {
	createReport := func(role identity.Role, name string) health.Report {
		return health.Report{Identity: identity.Identity{ASN: 64500, Role: role, Name: name}, Ready: true}
	}
	return []Node{
		{Report: createReport(identity.RoleCA, "ca"), Keys: []api.RolloverStatus{*s.key.Load()}, History: []api.Rollover{s.rollover}},
		{Report: createReport(identity.RoleRouter, "r1"), Router: s.router.Load(), QueriedAt: time.Now(), CycleSeconds: 600},
	}
}

func (s *mutableSource) CollectLedger(context.Context) health.LedgerReport {
	return health.LedgerReport{}
}

func (s *mutableSource) FetchRollovers(context.Context, string) ([]api.Rollover, error) {
	return []api.Rollover{s.rollover}, nil
}

func (s *mutableSource) setRouter(signingSKI model.SKI, view api.ViewStatus) {
	s.router.Store(&api.RouterStatus{ASN: 64500, BGPsec: true, SigningSKI: signingSKI, View: view})
}

func (p browserPage) openSource(source Source, query string) {
	server := httptest.NewServer(NewHandler(source, true))
	p.t.Cleanup(server.Close)
	p.runActions(chromedp.EmulateViewport(1440, 1000), chromedp.Navigate(server.URL+"/"+query))
}

func TestBrowserNamesAFreshRouterThatAcceptsARevokedKeyWhileItsCAIsDown(t *testing.T) {
	t.Parallel()
	findBrowser(t)
	// The view stays fresh for longer than the test can take.
	m := labtest.Start(t, "--topology", "../../../examples/topology", "--cycle", "10m")
	page := startBrowser(t)
	ski := getSigningSKI(t, m, "umea-1")
	require.NoError(t, supervisor.NewClient(m).KillNodes(t.Context(), m.FindNode("ca:64500")))
	blockConnections(t, m, []string{"router:lulea-1"}, inventory.KindRTR, inventory.KindRelay)
	labtest.RunJSON(t, nil, "key", "revoke", ski, "--as-federation", "--lab", m.Directory)
	page.openDashboard("?ski="+ski, "--lab", m.Directory)

	page.expectText("#key-usage .accepted", "still accepted by lulea-1.")
	page.expectText(formatRowSelector("lulea-1"), "missed revocation")
	page.expectText(formatRowSelector("lulea-1"), "fresh")
	page.expectText(`#router-filters [data-key="missed revocation"]`, "missed revocation: 1")
	var key fleet.KeyDetail
	labtest.RunJSON(t, &key, "key", "show", ski, "--lab", m.Directory)
	require.Len(t, key.AcceptingRouters, 1)
	require.Equal(t, "lulea-1", key.AcceptingRouters[0].Router)
}

func TestBrowserClearsTheSignerWarningOnceTheRouterHasStopped(t *testing.T) {
	oldSKI, freshView := model.SKI{1}, api.ViewStatus{State: "fresh"}
	source := newMutableSource(api.Rollover{Emergency: true, OldSKI: oldSKI, SignerNotStopped: true})
	source.key.Store(&api.RolloverStatus{ASN: 64500, Router: "r1", RevokedSigningSKI: oldSKI})
	page := startBrowser(t)
	page.openSource(source, "")
	page.expectText("#history .result .error:not(.badge)", "may still sign with the old key")

	source.setRouter(oldSKI, freshView)
	source.key.Store(&api.RolloverStatus{ASN: 64500, Router: "r1"})
	page.expectText(formatRowSelector("r1"), "fresh")
	page.expectText("#history .result .error:not(.badge)", "may still sign with the old key")

	source.setRouter(model.SKI{2}, freshView)
	page.expectText("#history .result", "r1 stopped signing with the old key late")
	source.router.Store(nil)
	page.expectText(formatRowSelector("r1"), "unreachable")
	page.expectCount("#history .result .error", 0)
}

func createUnconfirmedSource() *mutableSource {
	return newMutableSource(api.Rollover{
		Emergency: true, OldSKI: model.SKI{1}, BlockingRouters: []api.BlockingRouter{{ASN: 64500, Router: "r1"}}, BlockingRouterCount: 1,
	})
}

func TestBrowserKeepsAConfirmationWhileTheRouterIsDown(t *testing.T) {
	source := createUnconfirmedSource()
	source.setRouter(model.SKI{}, api.ViewStatus{State: "fresh", AgeSeconds: 1})
	page := startBrowser(t)
	page.openSource(source, "")
	page.expectText("#history .result", "r1 applied the revocation late")
	source.router.Store(nil)
	page.expectText(formatRowSelector("r1"), "unreachable")
	page.expectCount("#history .result .error", 0)
}

// delayedSource gives no snapshot until released closes.
type delayedSource struct {
	*mutableSource
	released chan struct{}
}

func (s delayedSource) CollectNodes(ctx context.Context) []Node {
	select {
	case <-s.released:
	case <-ctx.Done():
	}
	return s.mutableSource.CollectNodes(ctx)
}

func TestBrowserShowsALinkedHistoryWithTheSnapshot(t *testing.T) {
	source := delayedSource{createUnconfirmedSource(), make(chan struct{})}
	source.setRouter(model.SKI{}, api.ViewStatus{State: "fresh", AgeSeconds: 1})
	page := startBrowser(t)
	page.openSource(source, "?history=r1")
	// The page has handled the first answer when it repeats the query. It may show that once it has reported the snapshot as missing.
	page.waitUntil(`performance.getEntriesByType("resource").filter(({ name }) => name.includes("api/rollovers")).length > 1`)
	require.True(t, testutil.Must(chromedp.Run(page.ctx, chromedp.Evaluate[bool](
		`document.body.classList.contains("disconnected") || !document.querySelector("#router-history .error")`))))
	close(source.released)
	page.expectText("#router-history .result", "r1 applied the revocation late")
}

func TestBrowserTakesNoRouterWithoutAViewForConfirmed(t *testing.T) {
	source := createUnconfirmedSource()
	source.setRouter(model.SKI{}, api.ViewStatus{State: "expired"})
	page := startBrowser(t)
	page.openSource(source, "")
	page.expectText("#history .result", "r1 did not confirm the revocation")
}

func TestBrowserShowsTheKeyThatTheFederationHasRevokedAsTheOldKey(t *testing.T) {
	revoked, active := model.SKI{0xaa}, model.SKI{0xbb}
	page := startBrowser(t)
	page.openSource(newMutableSource(api.Rollover{NewSKI: active, RevokedSKIs: []model.SKI{revoked}}), "")
	page.expectText("#history tr", "Old keyRevoked (UTC)New key")
	page.expectText("#history td:nth-child(5)", revoked.String())
	page.expectText("#history td:nth-child(7)", active.String())
}

func TestBrowserNamesASilentRouterFirstAndFiltersByQualifiedName(t *testing.T) {
	nodes := generateFederation()
	authority := &nodes[len(nodes)-1]
	authority.Keys = authority.Keys[:1]
	current := authority.Keys[0].Current
	current.BlockingRouterCount, current.BlockingRouters = 4, []api.BlockingRouter{
		{Router: "a", Cause: api.CauseDependent}, {Router: "b", Cause: api.CauseNoAnswer}, {Router: "c", Cause: api.CauseDependent},
		{Router: "paused", Cause: api.CauseSilent},
	}
	page := startBrowser(t)
	page.openSource(&staticSource{nodes: nodes}, "?filter=AS64501/r1")
	page.expectText("#rollovers summary", "Held by paused")
	page.expectText("#router-range", "1–1 of 1")
	page.expectText("#routers tr", "r1AS64501")
	page.navigate("?filter=AS64502/r1")
	page.expectText("#router-range", "no match")
}
