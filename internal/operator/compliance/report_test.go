package compliance

import (
	"bytes"
	"encoding/csv"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
)

func getDay(day float64) time.Time {
	return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(day * float64(24*time.Hour)))
}

// newHistory has a key in use from day 0 to 25, and its successor from an emergency.
func newHistory() api.KeyHistory {
	return api.KeyHistory{
		ASN: 64500, KeyLifetimeSeconds: maxKeyLifetime.Seconds(),
		Keys: []api.Key{
			{Router: "a", State: api.KeyRevoked, KeyTimeline: api.KeyTimeline{ActivatedAt: getDay(0), RetiredAt: getDay(25)}},
			{Router: "a", State: api.KeyActive, KeyTimeline: api.KeyTimeline{ActivatedAt: getDay(25)}},
			{Router: "a", State: api.KeyStandby},
		},
		Rollovers: []api.Rollover{{Router: "a", Emergency: true, Phase: api.PhaseDone, RequestedAt: getDay(25), FinishedAt: getDay(25.03)}},
	}
}

func TestOnlyCompleteDataWithinTheLimitsIsCompliant(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*api.KeyHistory)
		expected string
	}{
		"unchanged":         {func(*api.KeyHistory) {}, Compliant},
		"retired key":       {func(h *api.KeyHistory) { h.Keys[0].RetiredAt = getDay(30.01) }, Exceeded},
		"active key":        {func(h *api.KeyHistory) { h.Keys[1].ActivatedAt = getDay(9) }, Exceeded},
		"shorter lifetime":  {func(h *api.KeyHistory) { h.KeyLifetimeSeconds /= 2 }, Exceeded},
		"longer lifetime":   {func(h *api.KeyHistory) { h.KeyLifetimeSeconds *= 2; h.Keys[0].RetiredAt = getDay(31) }, Exceeded},
		"no activation":     {func(h *api.KeyHistory) { h.Keys[1].ActivatedAt = time.Time{} }, Unknown},
		"no retirement":     {func(h *api.KeyHistory) { h.Keys[1].State = api.KeyUnknown }, Unknown},
		"exposed key":       {func(h *api.KeyHistory) { h.Keys[2].State = api.KeyExposed }, Unknown},
		"bound above limit": {func(h *api.KeyHistory) { h.Keys[1].ActivatedAt, h.Keys[1].ActivationEstimated = getDay(0), true }, Unknown},
		"gap":               {func(h *api.KeyHistory) { h.Gaps = []api.HistoryGap{{To: getDay(11)}} }, Unknown},
		"earlier gap":       {func(h *api.KeyHistory) { h.Gaps = []api.HistoryGap{{To: getDay(9)}} }, Compliant},
		"no keys":           {func(h *api.KeyHistory) { h.Keys = nil }, Unknown},
		"slow emergency":    {func(h *api.KeyHistory) { h.Rollovers[0].FinishedAt = getDay(25.05) }, Exceeded},
		"stalled emergency": {func(h *api.KeyHistory) { h.Rollovers[0].Phase = api.PhaseRevoke }, Exceeded},
		"running emergency": {func(h *api.KeyHistory) {
			h.Rollovers[0].Phase, h.Rollovers[0].RequestedAt = api.PhaseDrain, getDay(39.99)
		}, Unknown},
		"pre-empted emergency": {func(h *api.KeyHistory) {
			h.Rollovers = slices.Insert(h.Rollovers, 0, api.Rollover{Router: "a", Emergency: true, Phase: api.PhasePreempted, RequestedAt: getDay(24.98)})
		}, Exceeded},
	} {
		history := newHistory()
		test.change(&history)
		report := BuildReport([]api.KeyHistory{history}, nil, getDay(10), getDay(40))
		require.Equal(t, test.expected, report.ListRows()[1][1], name)
		require.Equal(t, test.expected == Compliant, report.Compliant, name)
	}
	require.False(t, BuildReport([]api.KeyHistory{newHistory()}, errors.New("ca b: refused"), getDay(10), getDay(40)).Compliant)
}

func TestCSVHoldsNoFormula(t *testing.T) {
	for name, expected := range map[string]string{"=1+1": "'=1+1", " @x": "' @x", "a;-2": "a;'-2", "umeå-1": "umeå-1", "a\n+1": `a\n+1`} {
		history := newHistory()
		history.Keys[0].Router = name
		var text bytes.Buffer
		require.NoError(t, BuildReport([]api.KeyHistory{history}, nil, time.Time{}, getDay(40)).WriteCSV(&text))
		require.Equal(t, expected, testutil.Must(csv.NewReader(&text).ReadAll())[2][3])
	}
}
