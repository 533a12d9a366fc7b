//go:build interop

package interop

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// checkRoutes requires every router to reach every prefix over the expected path. A route must be
// signed with the current keys within an island, and unsigned once it has crossed BIRD or FRR.
func (f *fabric) checkRoutes() error {
	signingKeys := map[network]model.SKI{}
	for _, n := range listSigningNetworks() {
		var status api.RouterStatus
		if err := f.queryRouter(n, api.PathRouterStatus, &status); err != nil {
			return err
		}
		if status.SynchronizedPeerCount != status.PeerCount || status.QueuedCount != 0 {
			return fmt.Errorf("router has not converged: %+v", status)
		}
		signingKeys[n] = status.SigningSKI
	}
	for _, n := range listSigningNetworks() {
		for _, origin := range listNetworks() {
			if err := f.checkRoutesTo(n, origin, signingKeys); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *fabric) checkRoutesTo(n, origin network, signingKeys map[network]model.SKI) error {
	if n == origin {
		return nil
	}
	hops := n.listHopsTo(origin)
	state := "valid"
	originState := "valid"
	if slices.ContainsFunc(hops, network.isLegacy) {
		state = "unsigned"
	}
	if origin.isLegacy() {
		originState = "not-found"
	}
	var expectedHops []api.RouteHop
	for _, hop := range hops {
		expected := api.RouteHop{ASN: hop.getASN(), Count: 1, Result: "unsigned"}
		if state == "valid" {
			expected.SKI = signingKeys[hop]
			expected.Result = "verified"
		}
		expectedHops = append(expectedHops, expected)
	}
	isExpected := func(route api.Route) bool {
		return route.Best && route.State == state && route.OriginState == originState && slices.EqualFunc(route.Hops, expectedHops, isSameHop)
	}
	for _, prefix := range origin.listPrefixes() {
		var detail api.RouteDetail
		if err := f.queryRouter(n, api.PathRoutes+"?prefix="+prefix.String(), &detail); err != nil {
			return err
		}
		if !slices.ContainsFunc(detail.Routes, isExpected) {
			return fmt.Errorf("%s has %+v, expected a best route with state %s, origin state %s and hops %+v",
				n.getRouterName(), detail, state, originState, expectedHops)
		}
	}
	return nil
}

func isSameHop(x, y api.RouteHop) bool {
	return x.ASN == y.ASN && x.Count == y.Count && x.SKI == y.SKI && x.Result == y.Result
}

// routerCounters are the totals that a scheduled rollover must leave unchanged. Each prefix has one
// path, so a route that is lost or downgraded for any length of time counts as a best-path change.
type routerCounters struct {
	BestChangeCount  uint64
	EstablishedCount int
}

func (f *fabric) fetchRouterCounters(t *testing.T) map[string]routerCounters {
	result := map[string]routerCounters{}
	for _, n := range listSigningNetworks() {
		var status api.RouterStatus
		var peers []api.Peer
		require.NoError(t, f.queryRouter(n, api.PathRouterStatus, &status))
		require.NoError(t, f.queryRouter(n, api.PathPeers, &peers))
		counters := routerCounters{BestChangeCount: status.Counters.BestChanges}
		for _, peer := range peers {
			counters.EstablishedCount += peer.EstablishedCount
		}
		result[status.Name] = counters
	}
	return result
}
