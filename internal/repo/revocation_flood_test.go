package repo

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

func TestMemberThatFloodsTheRecordEndpointsIsPacedAndBlocksNoRevocation(t *testing.T) {
	c, members := startCluster(t, firstASN)
	key := members[0].certifyRouter("r1")
	require.NoError(t, members[0].publishKeys(t, []routerKey{key}))
	request := revocation.BatchRequest{Keys: make([]model.KeyID, revocation.MaxBatchRecordCount)}
	for index := range request.Keys {
		request.Keys[index] = model.KeyID{ASN: firstASN, SKI: key.SKI}
	}
	// The quota is 64 of these requests at once, and 64 a second.
	const clientCount, requestsPerClient, minDuration = 8, 24, 2 * time.Second
	start := time.Now()
	var flood errgroup.Group
	for range clientCount {
		client := c.newHTTPClient(secondASN, identity.RoleRouter)
		flood.Go(func() (err error) {
			for count := 0; count < requestsPerClient && err == nil; count++ {
				err = client.Post(t.Context(), c.getAddress(0)+revocation.PathBatch, request, nil)
			}
			return err
		})
	}
	requireRevoked(t, c.newOperatorClient(firstASN, 0), revocation.Request{SKI: key.SKI})
	c.waitForRecord(0, key, revocation.CauseEmergency)
	require.NoError(t, flood.Wait())
	require.GreaterOrEqual(t, time.Since(start), minDuration)
}

func TestFloodOfARouterAndAMembersCacheBlocksNoRevocationOrPublication(t *testing.T) {
	c, members := startCluster(t, firstASN)
	key, nextKey := members[0].certifyRouter("r1"), members[0].certifyRouter("r2")
	require.NoError(t, members[0].publishKeys(t, []routerKey{key}))
	forgedBatch := c.signBatch(make([]byte, revocation.RecordBytes), firstASN, identity.RoleCache, "a", "b", "c")
	// A status of 0 means success.
	endpoints := []struct {
		method, path              string
		body                      any
		cacheStatus, routerStatus int
	}{
		{http.MethodGet, api.PathRepoStatus, nil, 0, 0},
		{http.MethodGet, api.PathTrust, nil, 0, 0},
		{http.MethodGet, api.PathNotification, nil, 0, 0},
		{http.MethodGet, api.PathSLURM, nil, 0, 0},
		{http.MethodGet, rrdp.PathUpdate, nil, 0, 0},
		{http.MethodGet, revocation.PathRecords, nil, 0, 0},
		{http.MethodPost, revocation.PathBatch, revocation.BatchRequest{Keys: []model.KeyID{{ASN: firstASN, SKI: key.SKI}}}, 0, 0},
		{http.MethodPost, revocation.PathRecords, forgedBatch, http.StatusBadRequest, http.StatusForbidden},
		{http.MethodPost, revocation.PathRequest, revocation.Request{SKI: key.SKI}, http.StatusForbidden, http.StatusForbidden},
		{http.MethodPost, "/v1/reports/submit", struct{}{}, 0, http.StatusForbidden},
		{http.MethodPost, "/v1/reports/probes", struct{}{}, 0, http.StatusForbidden},
	}
	ctx, stopFlood := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stopFlood()
	// The flood has the key's own network, so it competes for any quota that the network's roles share.
	answerCounts := map[string]*atomic.Int64{}
	for _, endpoint := range endpoints {
		for role, status := range map[identity.Role]int{identity.RoleCache: endpoint.cacheStatus, identity.RoleRouter: endpoint.routerStatus} {
			client, answerCount := c.newHTTPClient(firstASN, role), &atomic.Int64{}
			answerCounts[string(role)+" "+endpoint.method+" "+endpoint.path] = answerCount
			flood.Go(func() {
				for index := 0; ctx.Err() == nil; index++ {
					err := client.Do(ctx, endpoint.method, c.getAddress(index%len(allReplicas))+endpoint.path, endpoint.body, nil)
					if err == nil && status == 0 || err != nil && status != 0 && httpapi.GetStatus(err) == status {
						answerCount.Add(1)
					}
				}
			})
		}
	}
	waitForAnswers := func() {
		for _, answerCount := range answerCounts {
			answerCount.Store(0)
		}
		testutil.WaitForSuccess(t, testTimeout, func() error {
			for name, answerCount := range answerCounts {
				if count := answerCount.Load(); count < int64(len(allReplicas)) {
					return fmt.Errorf("%s has %d answers with the expected status", name, count)
				}
			}
			return nil
		})
	}

	waitForAnswers()
	requireRevoked(t, c.newOperatorClient(firstASN, 0), revocation.Request{SKI: key.SKI})
	for _, index := range allReplicas {
		c.waitForRecord(index, key, revocation.CauseEmergency)
	}
	require.NoError(t, members[0].publishKeys(t, []routerKey{nextKey}, key))
	waitForAnswers()
}
