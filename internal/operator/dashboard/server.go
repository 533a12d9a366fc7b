// Package dashboard owns the read-only web dashboard: its embedded page, the
// snapshot of the fabric that the page polls, and the queries for routes, keys and history.
package dashboard

import (
	"embed"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/health"
)

//go:embed static
var staticFiles embed.FS

// snapshotLifetime bounds the load on the fabric, whatever the number of viewers.
const snapshotLifetime = 500 * time.Millisecond

type server struct {
	source Source
	mutex  sync.Mutex
	latest *snapshot
	expiry time.Time
}

// NewHandler returns the dashboard. With loopbackOnly it refuses a Host header
// that is not a loopback name, so that no web site can read it by DNS rebinding.
func NewHandler(source Source, loopbackOnly bool) http.Handler {
	s := &server{source: source}
	mux := httpapi.NewMux(nil)
	httpapi.HandleQuery(mux, "GET /api/snapshot", httpapi.AllowPublic, s.getSnapshot)
	httpapi.HandleQuery(mux, "GET /api/routes", httpapi.AllowPublic, func(request *http.Request) (RouteReport, error) {
		query := request.URL.Query()
		return source.FetchRoutes(request.Context(), query.Get("router"), query.Get("prefix"))
	})
	httpapi.HandleQuery(mux, "GET /api/key", httpapi.AllowPublic, func(request *http.Request) (*fleet.KeyDetail, error) {
		return source.FindKey(request.Context(), request.URL.Query().Get("ski"))
	})
	httpapi.HandleQuery(mux, "GET /api/key-usage", httpapi.AllowPublic, func(request *http.Request) (*fleet.KeyDetail, error) {
		return source.DescribeKey(request.Context(), request.URL.Query().Get("ski"))
	})
	httpapi.HandleQuery(mux, "GET /api/rollovers", httpapi.AllowPublic, func(request *http.Request) ([]finishedRollover, error) {
		rollovers, err := source.FetchRollovers(request.Context(), request.URL.Query().Get("history"))
		return sortFinishedRollovers(appendFinishedRollovers(nil, 0, rollovers)), err
	})
	mux.HandleFunc("GET /", httpapi.AllowPublic, func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, staticFiles, path.Join("static", request.URL.Path))
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if loopbackOnly && !isLoopbackHost(request.Host) {
			httpapi.WriteError(writer, httpapi.Errorf(http.StatusForbidden, "host %q is not a loopback name", request.Host))
			return
		}
		writer.Header().Set("Content-Security-Policy",
			"default-src 'self'; frame-ancestors 'none'; base-uri 'none'; require-trusted-types-for 'script'")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	})
}

func isLoopbackHost(hostHeader string) bool {
	host := (&url.URL{Host: hostHeader}).Hostname()
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

func (s *server) getSnapshot(request *http.Request) (*snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().Before(s.expiry) {
		return s.latest, nil
	}
	ledgerReport := make(chan health.LedgerReport, 1)
	go func() { ledgerReport <- s.source.CollectLedger(request.Context()) }()
	nodes := s.source.CollectNodes(request.Context())
	if err := request.Context().Err(); err != nil {
		return nil, err // A cancelled collection would show other viewers false outages.
	}
	current := buildSnapshot(nodes, <-ledgerReport)
	current.retainPreviousValues(s.latest)
	s.latest = current
	s.expiry = s.latest.Time.Add(snapshotLifetime)
	return s.latest, nil
}
