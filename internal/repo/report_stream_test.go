package repo

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo/multiplex"
	"pathseal.example/pathseal/internal/report"
)

const pathGates = "/v1/reports/gates"

func TestOversizedGateResponseFailsNoOtherStreamedRequest(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	var routers []api.EnrolledRouter
	for index := range 16 {
		routers = append(routers, api.EnrolledRouter{ASN: firstASN, Name: fmt.Sprint(strings.Repeat("<", 120), index), Reporting: true})
	}
	testutil.WaitForSuccess(t, testTimeout, func() error { return members[0].client.PutRouterList(t.Context(), routers) })
	follower := listOtherReplicas(c.waitForLeader(allReplicas...))[0]
	epoch := c.waitForStatus(follower, func(status api.RepoStatus) bool { return hasStartedLedger(status) && status.RouterCount > 0 }).Epoch
	url := c.getAddress(follower) + pathGates

	// Each gate's evidence names all routers.
	oversized := report.GateRequest{Gates: make([]api.GateQuery, 1500)}
	for index := range oversized.Gates {
		oversized.Gates[index].Position = model.Position{Epoch: epoch, Serial: 99}
	}
	otherCA, otherResult := c.newHTTPClient(secondASN, identity.RoleCA), make(chan error, 1)
	go func() {
		otherResult <- otherCA.Post(t.Context(), url, report.GateRequest{Epoch: epoch, Wait: 5 * time.Second}, nil)
	}()
	err := c.newHTTPClient(firstASN, identity.RoleCA).Post(t.Context(), url, oversized, nil)
	require.NoError(t, <-otherResult)
	require.ErrorContains(t, err, "bytes; the limit is")
}

func TestRequestsBeyondTheStreamLimitOfANetworkAreForwarded(t *testing.T) {
	c, _ := startCluster(t, firstASN)
	follower := listOtherReplicas(c.waitForLeader(allReplicas...))[0]
	c.waitForStatus(follower, hasStartedLedger)
	cache, url := c.newHTTPClient(firstASN, identity.RoleCache), c.getAddress(follower)+"/v1/reports/probes"
	var known struct {
		Version json.RawMessage `json:"version"`
	}
	require.NoError(t, cache.Post(t.Context(), url, struct{}{}, &known))
	var polls sync.WaitGroup
	for range multiplex.MaxPendingPerOwner + 16 {
		polls.Go(func() {
			assert.NoError(t, cache.Post(t.Context(), url, map[string]any{"known": known.Version, "wait_ns": 5 * time.Second}, nil))
		})
	}
	polls.Wait()
}
