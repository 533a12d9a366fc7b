package ingress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

func TestOnlyAnOutdatedPredecessorOfARouteUnderANamedKeyExpires(t *testing.T) {
	f := newFixture(t)
	changed, resigned := makePrefix(0), makePrefix(1)
	countValidRoutes := func() (count int) {
		f.table.Read(func(tx *rib.ReadTx) { count = tx.GetCounts(f.source).States[model.RouteValid] })
		return count
	}
	f.announcePath(t, changed, signPath(changed, 0, 0), nil)
	f.announcePath(t, resigned, signPath(resigned, 0, 0), nil)
	changedAt := clock.Now()
	f.announcePath(t, changed, signPath(changed, unknownKeyNumber, 0), []byte{0xe0, 200, 1, 0})
	f.announcePath(t, resigned, signPath(resigned, unknownKeyNumber, 0), nil)
	var keys rib.KeySet
	f.table.Read(func(tx *rib.ReadTx) { keys = rib.NewKeySet(tx.ListPendingKeys(f.source, 10)) })

	f.ExpirePredecessors(keys, changedAt-1)
	f.ExpirePredecessors(rib.KeySet{{ASN: 1}: true}, clock.Now())
	require.Equal(t, 2, countValidRoutes())
	f.ExpirePredecessors(keys, clock.Now())
	require.Equal(t, 1, countValidRoutes())
}
