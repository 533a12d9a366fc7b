package lease

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func createRenewer(state State) *Renewer {
	k := NewRenewer("this", state)
	k.options = Options{Repository: &publication.Client{}, Duration: time.Minute, SaveState: func(State) error { return nil }}
	return k
}

func createResponse(holder string, version uint64) api.LeaseResponse {
	return api.LeaseResponse{Lease: api.Lease{LeaseID: api.LeaseID{Epoch: 1, Counter: 2}, Holder: holder},
		Predecessor: api.LeaseID{Epoch: 1, Counter: 1}, Version: version}
}

func TestStandbyCountsOnlyTimeInWhichTheHolderCouldRenew(t *testing.T) {
	k := createRenewer(State{})
	now := time.Now()
	isExpiredAfter := func(delay time.Duration, version uint64, err error) bool {
		now = now.Add(delay)
		k.applyResult(createResponse("other", version), err, now)
		return k.buildRequest().ReplacedVersion != 0
	}
	require.False(t, isExpiredAfter(0, 1, nil))
	require.False(t, isExpiredAfter(time.Hour, 0, errors.New("no quorum")))
	require.False(t, isExpiredAfter(time.Second, 1, nil), "an outage of the repository expired the lease")
	for range requestsPerDuration {
		require.False(t, isExpiredAfter(10*time.Second, 2, nil))
	}
	require.True(t, isExpiredAfter(10*time.Second, 2, nil))
}

func TestOnlyARestartFromTheSameDataDirectoryIsNoTakeover(t *testing.T) {
	granted := createResponse("this", 2)
	granted.Granted = true
	for _, test := range []struct {
		state      State
		isTakeover bool
	}{
		{State{Lease: api.Lease{LeaseID: granted.Predecessor}}, false},
		{State{Lease: api.Lease{LeaseID: granted.Predecessor}, IsStandby: true}, true},
		{State{}, true},
	} {
		k := createRenewer(test.state)
		require.Equal(t, test.state.IsStandby, k.applyResult(granted, nil, time.Now()))
		require.Equal(t, test.isTakeover, k.WaitForLease(t.Context()))
		require.True(t, k.applyResult(createResponse("this", 3), nil, time.Now()),
			"a process that lost the lease must not take it back at once")
		require.Zero(t, k.buildRequest().ReplacedVersion)
	}
}

func TestProcessAtTheHoldersAddressDoesNotWaitForExpiry(t *testing.T) {
	k := createRenewer(State{})
	require.False(t, k.applyResult(createResponse("this", 7), nil, time.Now()))
	require.EqualValues(t, 7, k.buildRequest().ReplacedVersion)
}
