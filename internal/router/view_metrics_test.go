package router

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func TestLegacyRouterBehindAROAOnlyCacheExportsNoStaleView(t *testing.T) {
	h := newHarness(t, time.Hour)
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	h.config.BGPsec = false
	h.config.Caches = []view.CacheConfig{{Address: listener.Addr().String(), Transport: view.TransportTCP}}
	h.startRouter()
	isViewStale := func() bool { return strings.Contains(h.getMetrics(), "pathseal_router_view_fresh 0") }
	require.True(t, isViewStale(), "the cache has not answered yet")

	server := rtr.NewServer(rtr.ServerOptions{Cycle: time.Hour})
	server.Publish(rtr.Data{ReadAt: clock.Now()})
	go func() { _ = server.ServeTCP(t.Context(), listener) }()
	testutil.WaitUntil(t, 30*time.Second, "view_fresh is not 0", func() bool { return !isViewStale() })
}
