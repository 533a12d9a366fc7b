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
