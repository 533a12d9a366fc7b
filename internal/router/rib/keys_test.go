package rib

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func TestPendingKeysFollowTheSourcesPendingRoutes(t *testing.T) {
	_, tx, _ := newTestTable(t)
	source, other := tx.AddSource("peer", false), tx.AddSource("other", false)
	announceRoute := func(source *Source, number byte, state model.RouteState) {
		makeSignedRoute(source, state, [3]byte{9, 0, 0}, [3]byte{number, 0, 0}).announce(tx, makePrefix(int(number)), 0)
	}
	announceRoute(source, 1, model.RoutePending)
	announceRoute(source, 2, model.RoutePending)
	announceRoute(other, 3, model.RoutePending)
	require.ElementsMatch(t, []model.KeyID{{ASN: 1}, {ASN: 2}, {ASN: 9}}, tx.ListPendingKeys(source, 10))
	require.Len(t, tx.ListPendingKeys(source, 2), 2)
	announceRoute(source, 1, model.RouteValid)
	require.ElementsMatch(t, []model.KeyID{{ASN: 2}, {ASN: 9}}, tx.ListPendingKeys(source, 10))
	announceRoute(source, 2, model.RouteInvalid)
	require.Empty(t, tx.ListPendingKeys(source, 10))
}
