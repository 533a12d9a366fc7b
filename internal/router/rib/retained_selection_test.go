package rib

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
)

func TestRetainedRouteWinsByPathLengthOnlyOnceItIsAnnouncedAgain(t *testing.T) {
	_, tx, _ := newTestTable(t)
	selected, restarted, third := tx.AddSource("selected", false), tx.AddSource("restarted", false), tx.AddSource("third", false)
	requireBestAfter := func(source *Source, header policy.Header, expected *Source) {
		t.Helper()
		route := modelRoute{Attributes: policy.Attributes{Header: header}, state: model.RouteUnsigned, source: source}
		index, _ := route.announce(tx, makePrefix(1), 0)
		require.Equal(t, expected.Name(), tx.GetBest(index).Source.Name())
		require.Equal(t, expected.Name(), tx.AppendEqualRoutes(nil, index)[0].Source.Name())
	}
	for _, test := range []struct {
		replacement policy.Header
		expected    *Source
	}{
		{policy.Header{LocalPref: 1, PathLength: 3}, selected},
		{policy.Header{LocalPref: 1, PathLength: 5}, third},
		{policy.Header{LocalPref: 0, PathLength: 1}, restarted},
		{policy.Header{LocalPref: 1, PathLength: 3, Flags: policy.FlagNoExport}, restarted},
	} {
		requireBestAfter(selected, policy.Header{LocalPref: 1, PathLength: 1}, selected)
		requireBestAfter(restarted, policy.Header{LocalPref: 1, PathLength: 2}, selected)
		requireBestAfter(third, policy.Header{LocalPref: 1, PathLength: 4}, selected)
		tx.RetainRoutes(restarted)
		requireBestAfter(selected, test.replacement, test.expected)
		requireBestAfter(restarted, policy.Header{LocalPref: 1, PathLength: 2}, restarted)
	}
}

func TestRetainedRouteStillYieldsAfterASecondRestart(t *testing.T) {
	_, tx, observer := newTestTable(t)
	selected, restarted := tx.AddSource("selected", false), tx.AddSource("restarted", false)
	announceRoute := func(source *Source, header policy.Header) Index {
		route := modelRoute{Attributes: policy.Attributes{Header: header}, state: model.RouteUnsigned, source: source}
		index, _ := route.announce(tx, makePrefix(1), 0)
		return index
	}
	announceRoute(selected, policy.Header{PathLength: 1})
	announceRoute(restarted, policy.Header{PathLength: 2})
	tx.RetainRoutes(restarted)
	index := announceRoute(selected, policy.Header{PathLength: 3})
	bestChangeCount := observer.bestChangeCount

	tx.ClearRetention(restarted, index)
	tx.RetainRoutes(restarted)
	require.Equal(t, bestChangeCount, observer.bestChangeCount)
	announceRoute(restarted, policy.Header{PathLength: 2})
	require.Equal(t, restarted.Name(), tx.GetBest(index).Source.Name())
}
