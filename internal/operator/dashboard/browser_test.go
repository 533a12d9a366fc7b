package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"pathseal.example/pathseal/internal/node/api"
)

type browserPage struct {
	t   *testing.T
	ctx context.Context
}

// findBrowser returns the path of the browser named by $CHROMIUM, or of chromium on $PATH.
func findBrowser(t *testing.T) string {
	path, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	if testing.Short() || err != nil && os.Getenv("CI") == "" {
		t.Skip("requires Chromium and no -short")
	} else if err != nil {
		t.Fatal(err)
	}
	return path
}

func startBrowser(t *testing.T) browserPage {
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(findBrowser(t)), chromedp.WSURLReadTimeout(2 * time.Minute),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")}
	for _, flag := range []string{"headless", "disable-gpu", "disable-quic", "no-first-run", "no-proxy-server", "disable-dev-shm-usage",
		"disable-background-networking", "disable-component-update", "disable-sync"} {
		options = append(options, chromedp.Flag(flag, true))
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(cancelTimeout)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stopBrowser)
	ctx, closePage := chromedp.NewContext(ctx)
	t.Cleanup(closePage)
	return browserPage{t: t, ctx: ctx}
}

func (p browserPage) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, actions...); err != nil {
		p.t.Fatal(err)
	}
}

func (p browserPage) waitUntil(expression string) {
	p.t.Helper()
	if _, err := chromedp.Run(p.ctx, chromedp.Poll[bool](expression, chromedp.WithPollingTimeout(time.Minute))); err != nil {
		text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		p.t.Fatalf("%s: %v; page text:\n%.3000s", expression, err, text)
	}
}

func (p browserPage) expectText(selector, expected string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, expected))
}

func (p browserPage) expectCount(selector string, expected int) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, expected))
}

func countKeysDueBefore(nodes []Node, limit time.Time) (count int) {
	for _, key := range nodes[len(nodes)-1].Keys {
		if key.DueAt.Before(limit) {
			count++
		}
	}
	return count
}

func TestBrowserShowsFullFederation(t *testing.T) {
	nodes := generateFederation()
	server := httptest.NewServer(NewHandler(&staticSource{nodes: nodes}, true))
	defer server.Close()
	page := startBrowser(t)
	page.runActions(chromedp.EmulateViewport(1440, 1000), chromedp.Navigate(server.URL))

	page.expectText("#totals", "1,699of 1,700 in 420 networks")
	page.expectCount("#rollovers .entry", 50)
	page.expectText("#rollovers .entry", "emergency")
	page.expectText("#rollovers .phases .active", "drain")
	page.expectText("#rollovers .detail", "12,000 routes left, 9,000 a second; deadline in")
	page.expectText("#verdict", "Critical 2 critical alarms, 1 warning")
	page.expectText("#alarms", "ledger_key_overdue")
	page.expectText("#total-overdue strong.error", "1")
	page.expectText("#key-ages", "Oldest: r1, 32")
	page.expectText("#view-ages", "Oldest: r1, 25")
	page.expectCount("#island-graph circle", 420)

	page.expectCount("#routers tr", 25)
	page.expectText("#routers", markupName)
	page.runActions(chromedp.Click(chromedp.CSS("#next-page")))
	page.expectText("#router-range", "26–50 of 1,700")
	page.runActions(chromedp.Click(chromedp.CSS("#router-columns button")))
	page.expectText("#routers tr", "r1698")
	page.runActions(chromedp.Click(chromedp.CSS(`#router-filters [data-key="due this week"]`)))
	page.expectText("#router-range", fmt.Sprint("of ", countKeysDueBefore(nodes, time.Now().Add(7*24*time.Hour))))
	page.runActions(chromedp.SendKeys(chromedp.CSS("#router-filter"), "\u001bstale"))
	page.expectCount("#routers tr", 1)
	page.expectText("#routers tr", "overdue")
	page.expectText("#routers tr", nodes[len(nodes)-1].Keys[1].DueAt.UTC().Format(time.DateOnly))

	page.runActions(chromedp.Click(chromedp.CSS("#routers button")), chromedp.SendKeys(chromedp.CSS("#route-prefix"), "198.51.100.0/2\r"))
	page.expectText("#routes .error", "host bits")
	page.runActions(chromedp.KeyEvent("4\r"))
	page.expectText("#routes", "198.51.100.0/24 at r1")
	page.expectText(".hops li:first-child", "AS64501 ×3 verified")
	page.expectText(".hops li:last-child", "The key was revoked")

	for _, selector := range []string{"#alarms", "#rollovers summary", "#routes"} {
		page.expectText(selector, markupName)
	}
	page.expectCount("main img", 0)

	page.runActions(chromedp.EmulateViewport(375, 700))
	page.waitUntil(`document.documentElement.scrollWidth <= 375 &&
		[...document.querySelectorAll("#alarms span, #rollovers span")].every((text) => text.getBoundingClientRect().right <= 375)`)

	server.Close()
	page.expectText("#verdict", "out of date: the dashboard's server does not answer")

	nodes = generateFederation()[:2]
	nodes[1].Router.ASN = 64496 // An additional ASN of member AS64500.
	additional := httptest.NewServer(NewHandler(&staticSource{nodes: nodes}, true))
	defer additional.Close()
	page.runActions(chromedp.Navigate(additional.URL + "/?filter=AS64496"))
	page.expectText("#routers tr", "AS64496")
	page.expectCount("#routers tr", 1)
	page.expectText("#totals", "in 2 networks")
}

func TestBrowserShowsNoRateWithoutRoutesAndNoResignTimeWithoutASwitch(t *testing.T) {
	nodes := generateFederation()
	authority := &nodes[len(nodes)-1]
	authority.Keys = authority.Keys[:1]
	current := authority.Keys[0].Current
	current.Drain.RouteCount, current.Deadline = 0, time.Time{}
	authority.History = []api.Rollover{{ID: "standby", Router: "r0", Phase: api.PhaseDone, DrainResult: api.DrainComplete,
		StartedAt: time.Now(), FinishedAt: time.Now()}}
	server := httptest.NewServer(NewHandler(&staticSource{nodes: nodes}, true))
	defer server.Close()
	page := startBrowser(t)
	page.runActions(chromedp.Navigate(server.URL))
	page.waitUntil(`document.querySelector("#rollovers .detail")?.textContent === "no route left"`)
	page.expectText("#history .result", "no re-sign")
}
