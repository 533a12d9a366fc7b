package health

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

func TestOrderIsUnfinishedUntilEveryMemberIsDone(t *testing.T) {
	createOrder := func(id, state string) api.OrderProgress {
		return api.OrderProgress{Order: ledger.Order{ID: id}, Progress: []api.MemberProgress{{State: api.MemberDone}, {State: state}}}
	}
	earlier, purging, done := createOrder("a", api.MemberWaiting), createOrder("b", api.MemberPurging), createOrder("b", api.MemberDone)
	require.Empty(t, listUnfinishedOrders(done))
	expected := []api.OrderProgress{purging, earlier}
	purging.EarlierUnfinished, done.EarlierUnfinished = []api.OrderProgress{earlier}, []api.OrderProgress{earlier}
	require.Equal(t, expected, listUnfinishedOrders(purging))
	require.Equal(t, []api.OrderProgress{earlier}, listUnfinishedOrders(done))
}

func TestPendingOrderIsListedIfTheLeaderOmitsEarlierOrders(t *testing.T) {
	earlier := api.OrderProgress{Order: ledger.Order{ID: "a"}, Progress: []api.MemberProgress{{State: api.MemberWaiting}}}
	for _, latest := range []api.OrderProgress{{}, {EarlierUnfinished: []api.OrderProgress{earlier}}} {
		fetchProgress := func(_ context.Context, id string) (api.OrderProgress, error) {
			return map[string]api.OrderProgress{"": latest, "a": earlier}[id], nil
		}
		orders, err := fetchUnfinishedOrders(t.Context(), fetchProgress, []ledger.PendingOrder{{Order: earlier.Order}})
		require.NoError(t, err)
		require.Equal(t, []api.OrderProgress{earlier}, orders)
	}
}
