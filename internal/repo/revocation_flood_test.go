package repo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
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
