package rtr

import (
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/revocation"
)

type memoryBatchHolder struct {
	batches atomic.Pointer[revocation.HeldBatches]
}

func (h *memoryBatchHolder) GetBatches() revocation.HeldBatches { return *h.batches.Load() }

func (h *memoryBatchHolder) AddBatch(batch *revocation.EncodedBatch) {
	h.batches.Store(new(h.GetBatches().AddBatch(batch, time.Now())))
}

func TestRouterReturnsOnlyTheBatchesThatACacheLacks(t *testing.T) {
	federation, holder, returned := identitytest.NewFederation(t), &memoryBatchHolder{}, make(chan revocation.Batch, 8)
	holder.batches.Store(new(revocation.HeldBatches))
	connectCache := func(keyNumbers ...int) *Server {
		server, address := startServer(t, ServerOptions{
			Credentials: federation.IssueCredentials(1, identity.RoleCache, "cache"), OnBatch: func(batch revocation.Batch) { returned <- batch },
		})
		server.SetRevocations(revocation.NewLog(createRecords(keyNumbers...)))
		runInBackground(t, NewClient(ClientOptions{Address: address, Credentials: federation.IssueCredentials(1, identity.RoleRouter, "r1"),
			Cycle: time.Hour, Handler: newRecordingHandler(), Revocations: make(clockReceiver, 8), Batches: holder}).Run)
		return server
	}
	var batches revocation.HeldBatches
	for number := range 2 {
		content := testutil.Must(json.Marshal(revocation.Batch{Records: revocation.AppendRecords(nil, createRecords(number))}))
		_, batch, err := revocation.ParseBatch(content)
		require.NoError(t, err)
		batches = append(batches, batch)
	}
	connectCache(0, 1).SetBatches(batches)
	testutil.WaitUntil(t, testTimeout, "the router has both batches", func() bool { return len(holder.GetBatches()) == 2 })

	connectCache(0)
	require.Equal(t, revocation.AppendRecords(nil, createRecords(1)), testutil.ReceiveValue(t, testTimeout, returned).Records)
	require.Empty(t, returned)
}
