//go:build interop

package interop

import (
	"fmt"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
)

// forgedNetwork is the provider of BIRD's provider. BIRD's protocol "forgery" claims it as a neighbour.
const forgedNetwork = birdNetwork - 2

func formatBIRDForgery() string {
	return fmt.Sprintf("protocol static forgery { disabled; ipv4; route %s blackhole { bgp_path.prepend(%d); }; }\n",
		forgedNetwork.listPrefixes()[2], forgedNetwork.getASN())
}

// checkInventedAdjacency has BIRD send its provider an unsigned customer route, which outranks the signed one from upstream.
func (f *fabric) checkInventedAdjacency(t *testing.T) {
	const verifier = birdNetwork - 1
	prefix := forgedNetwork.listPrefixes()[2]
	waitForRoutes := func(expected ...string) {
		testutil.WaitForSuccess(t, testTimeout, func() error {
			var detail api.RouteDetail
			err := f.queryRouter(verifier, api.PathRoutes+"?prefix="+url.QueryEscape(prefix.String()), &detail)
			var actual []string
			for _, route := range detail.Routes {
				actual = append(actual, fmt.Sprint(route.Peer, " ", len(route.ASPath), " ", route.State, " ", route.ASPAState))
			}
			if err == nil && !slices.Equal(actual, expected) {
				err = fmt.Errorf("routes are %q, expected %q", actual, expected)
			}
			return err
		})
	}
	countSignatureLosses := func() uint64 {
		var status api.RouterStatus
		require.NoError(t, f.queryRouter(verifier, api.PathRouterStatus, &status))
		return status.Counters.SignatureLosses
	}
	changeASPA := func(arguments ...string) {
		f.runProgram(t, programPathseal, slices.Concat([]string{"aspa"}, arguments,
			[]string{"--asn", fmt.Sprint(forgedNetwork.getASN()), "--lab", "lab"})...)
	}
	f.runProgram(t, programBIRDClient, "-s", "bird.ctl", "enable forgery")
	waitForRoutes("a1 1 valid valid", "bird 2 filtered invalid")
	require.Zero(t, countSignatureLosses())

	changeASPA("withdraw")
	waitForRoutes("bird 2 unsigned unknown", "a1 1 valid valid")
	require.EqualValues(t, 1, countSignatureLosses())
	changeASPA("set", "0")
	waitForRoutes("a1 1 valid valid", "bird 2 filtered invalid")
}
