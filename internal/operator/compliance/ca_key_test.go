package compliance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

func TestSuspectedCAKeyHasOneRowFromTheStartOfItsRollover(t *testing.T) {
	type summary = ledger.Summary
	request := ledger.Decision{At: getDay(39.99), SuspectedAt: getDay(39.98)}
	recordReplacement := func(s *summary, ski model.SKI) {
		s.Members[0].EndedCAKeys, s.Members[0].CAKeyCompromises = []model.SKI{ski}, []ledger.Decision{request}
	}
	for name, test := range map[string]struct {
		change   func(*summary)
		expected []string
	}{
		"unfinished":             {func(*summary) {}, []string{Unknown}},
		"unfinished for a day":   {func(s *summary) { s.Time = getDay(41) }, []string{Exceeded}},
		"of another member":      {func(s *summary) { s.SuspectedCAKeys[0].Member++ }, nil},
		"in the ledger":          {func(s *summary) { recordReplacement(s, model.SKI{9}) }, []string{Compliant}},
		"after another rollover": {func(s *summary) { recordReplacement(s, model.SKI{8}) }, []string{Compliant, Unknown}},
		"suspicion not in the ledger": {func(s *summary) {
			s.Time, s.SuspectedCAKeys[0].FinishedAt = getDay(41), getDay(40)
		}, []string{Compliant}},
		"member revoked": {func(s *summary) {
			s.Time, s.Members[0].Revocations = getDay(41), []ledger.Decision{newDecision(40)}
		}, []string{Compliant}},
	} {
		s := newSummary()
		s.SuspectedCAKeys = []ledger.SuspectedCAKey{{Member: memberASN, SKI: model.SKI{9}, Request: request}}
		test.change(&s)
		var verdicts []string
		for _, row := range BuildReport(s, time.Time{}, time.Time{}).Emergencies {
			if row.StartedAt.Equal(request.SuspectedAt) {
				verdicts = append(verdicts, row.Verdict)
			}
		}
		require.Equal(t, test.expected, verdicts, name)
	}
}
