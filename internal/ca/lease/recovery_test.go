package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestStandbyDoesNotClaimTheLeaseThatItHasLost(t *testing.T) {
	require.Zero(t, createRenewer(State{Lease: createResponse("this", 1).Lease, IsStandby: true}).buildRequest().Previous)
}

func TestRegainingALeaseFromAnUnnoticedHolderIsATakeover(t *testing.T) {
	granted := createResponse("this", 2)
	granted.Granted = true
	k := createRenewer(State{Lease: api.Lease{LeaseID: granted.Predecessor}})
	require.False(t, k.applyResult(granted, nil, time.Now()))
	granted.Predecessor = granted.Lease.LeaseID
	granted.Lease.LeaseID = api.LeaseID{Epoch: 2, Counter: 3}
	require.False(t, k.applyResult(granted, nil, time.Now()))
	granted.Predecessor = api.LeaseID{Epoch: 3, Counter: 4}
	granted.Lease.LeaseID = api.LeaseID{Epoch: 3, Counter: 5}
	require.True(t, k.applyResult(granted, nil, time.Now()))
	require.True(t, k.WaitForLease(t.Context()))
	require.False(t, k.applyResult(granted, nil, time.Now()))
}
