package compliance

import (
	"bytes"
	"encoding/csv"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

const memberASN = 64500

func getDay(day float64) time.Time {
	return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(day * float64(24*time.Hour)))
}

func newDecision(day float64) ledger.Decision {
	return ledger.Decision{Position: uint64(day*1000) + 1, At: getDay(day)}
}

func newKey(index byte, publicationDay float64) ledger.Key {
	return ledger.Key{
		KeyID: model.KeyID{ASN: memberASN, SKI: model.SKI{index}}, Member: memberASN, Router: "a",
		PublishedAt: getDay(publicationDay), ExpiresAt: getDay(publicationDay + 90),
	}
}

// newSummary has, on day 40, a key in use from day 0 to 25, its successor from an emergency, and a standby.
func newSummary() ledger.Summary {
	old, active := newKey(1, 0), newKey(2, 0)
	old.ActivatedAt, old.ReplacedAt = getDay(0), getDay(25)
	old.Revocation = newDecision(25.01)
	old.Cause = ledger.CauseEmergency
	old.WithdrawnAt = getDay(25.01)
	active.ActivatedAt = getDay(25)
	return ledger.Summary{
		Time: getDay(40), Keys: []ledger.Key{old, active, newKey(3, 25)},
		Members: []ledger.Member{{ASN: memberASN, FirstEntryAt: getDay(0), Certification: newDecision(0),
			HistoryImport: newDecision(0)}},
		Emergencies: []ledger.Emergency{{Member: memberASN, Router: "a", KeyID: old.KeyID, Request: newDecision(25),
			Finish: newDecision(25.03)}},
	}
}

// revokeActiveKey revokes the active key on day 39.
func revokeActiveKey(s *ledger.Summary, cause ledger.Cause, suspicionDay float64) {
	s.Keys[1].Revocation = newDecision(39)
	s.Keys[1].Cause = cause
	s.Keys[1].Revocation.SuspectedAt = getDay(suspicionDay)
}

func TestOnlyCompleteDataWithinTheLimitsIsCompliant(t *testing.T) {
	type summary = ledger.Summary
	for name, test := range map[string]struct {
		change   func(*summary)
		expected string
	}{
		"unchanged":           {func(*summary) {}, Compliant},
		"retired key":         {func(s *summary) { s.Keys[0].ActivatedAt = getDay(-5.01) }, Exceeded},
		"active key":          {func(s *summary) { s.Keys[1].ActivatedAt = getDay(9) }, Exceeded},
		"expired key":         {func(s *summary) { s.Keys[1].ActivatedAt, s.Keys[1].ExpiresAt = getDay(9), getDay(38) }, Compliant},
		"no activation":       {func(s *summary) { s.Keys[1].ActivatedAt = time.Time{} }, Unknown},
		"no end":              {func(s *summary) { s.Keys[1].PublishedAt = time.Time{} }, Unknown},
		"key before a ledger": {func(s *summary) { s.Keys[2].Router, s.StartedAt = "", getDay(25) }, Unknown},
		"bound above limit":   {func(s *summary) { s.Keys[1].ActivatedAt, s.Keys[1].ActivationEstimated = getDay(0), true }, Unknown},
		"gap":                 {func(s *summary) { s.Members[0].Gaps = []ledger.Gap{{To: getDay(11)}} }, Unknown},
		"earlier gap":         {func(s *summary) { s.Members[0].Gaps = []ledger.Gap{{To: getDay(9)}} }, Compliant},
		"recovery":            {func(s *summary) { s.Recoveries = []ledger.Gap{{From: getDay(9), To: getDay(11)}} }, Unknown},
		"earlier recovery":    {func(s *summary) { s.Recoveries = []ledger.Gap{{From: getDay(8), To: getDay(9)}} }, Compliant},
		"no keys":             {func(s *summary) { s.Keys = nil }, Unknown},
		"no import":           {func(s *summary) { s.Members[0].HistoryImport = ledger.Decision{} }, Unknown},
		"new member": {func(s *summary) { s.Members = append(s.Members, ledger.Member{ASN: 1, FirstEntryAt: getDay(20)}) },
			Compliant},
		"member before the ledger": {func(s *summary) {
			s.StartedAt = getDay(20)
			s.Members = append(s.Members, ledger.Member{ASN: 1, FirstEntryAt: getDay(20)})
		}, Unknown},
		"slow emergency":                 {func(s *summary) { s.Emergencies[0].Finish = newDecision(25.05) }, Exceeded},
		"late request":                   {func(s *summary) { s.Emergencies[0].Request.SuspectedAt = getDay(24.98) }, Exceeded},
		"finish before the publication":  {func(s *summary) { s.Keys[0].WithdrawnAt = getDay(25.05) }, Exceeded},
		"finish without the publication": {func(s *summary) { s.Keys[0].WithdrawnAt = time.Time{} }, Exceeded},
		"unconfirmed emergency":          {func(s *summary) { s.Emergencies[0].Finish = ledger.Decision{} }, Unknown},
		"unconfirmed earlier emergency": {func(s *summary) {
			key := newKey(9, 0)
			key.WithdrawnAt = getDay(5.01)
			s.Keys = append(s.Keys, key)
			s.Emergencies = append(s.Emergencies, ledger.Emergency{Member: memberASN, KeyID: key.KeyID, Request: newDecision(5)})
		}, Unknown},
		"running emergency": {func(s *summary) {
			s.Emergencies = append(s.Emergencies, ledger.Emergency{Member: memberASN, KeyID: s.Keys[1].KeyID, Request: newDecision(39.99)})
		}, Unknown},
		"stalled emergency": {func(s *summary) {
			s.Emergencies = append(s.Emergencies, ledger.Emergency{Member: memberASN, KeyID: s.Keys[1].KeyID, Request: newDecision(39.9)})
		}, Exceeded},
		"emergency that the federation ends": {func(s *summary) {
			s.Emergencies = append(s.Emergencies, ledger.Emergency{Member: memberASN, KeyID: s.Keys[1].KeyID, Request: newDecision(38.99)})
			revokeActiveKey(s, ledger.CauseFederation, 39)
		}, Compliant},
		"emergency that a new enrolment ends": {func(s *summary) {
			s.Emergencies[0].Finish = ledger.Decision{}
			s.Members[0].Certification = newDecision(25.02)
		}, Compliant},
		"late revocation by the federation": {func(s *summary) { revokeActiveKey(s, ledger.CauseFederation, 38.9) }, Exceeded},
		"unpublished revocation":            {func(s *summary) { revokeActiveKey(s, ledger.CauseEmergency, 39) }, Exceeded},
		"late revocation of the member": {func(s *summary) {
			s.Members[0].Revocations = []ledger.Decision{{Position: 1, At: getDay(39), SuspectedAt: getDay(38.9)}}
		}, Exceeded},
	} {
		summary := newSummary()
		test.change(&summary)
		report := BuildReport(summary, getDay(10), time.Time{})
		require.Equal(t, test.expected, report.ListRows()[1][1], name)
		require.Equal(t, test.expected == Compliant, report.Compliant, name)
	}
	require.False(t, BuildFailedReport(errors.New("repo b: refused"), getDay(10), getDay(40)).Compliant)
}

func TestEachCompromiseHasOneEmergencyRow(t *testing.T) {
	summary := newSummary()
	revokeActiveKey(&summary, ledger.CauseEmergency, 38.99)
	summary.Keys[1].WithdrawnAt = getDay(39)
	summary.Keys[2].Revocation = newDecision(39.5)
	summary.Keys[2].Cause = ledger.CauseMember
	summary.Members[0].Revocations = []ledger.Decision{newDecision(39.5)}
	var actual [][]any
	for _, entry := range BuildReport(summary, time.Time{}, time.Time{}).Emergencies {
		actual = append(actual, []any{entry.SKI[0], entry.Cause, entry.StartedAt, entry.EndedAt})
	}
	require.Equal(t, [][]any{
		{byte(1), ledger.CauseEmergency, getDay(25), getDay(25.03)},
		{byte(2), ledger.CauseEmergency, getDay(38.99), getDay(39)},
		{byte(0), ledger.CauseMember, getDay(39.5), getDay(39.5)},
	}, actual)
}

func TestKeyThatTheFederationRevokedBeforeARecordedActivationHasARow(t *testing.T) {
	for cause, expectedCount := range map[ledger.Cause]int{ledger.CauseMember: 3, ledger.CauseFederation: 3, ledger.CauseEmergency: 2} {
		summary := newSummary()
		summary.Keys[2].Revocation = newDecision(39)
		summary.Keys[2].WithdrawnAt = getDay(39)
		summary.Keys[2].Cause = cause
		report := BuildReport(summary, time.Time{}, time.Time{})
		require.Len(t, report.Keys, expectedCount, cause)
		require.True(t, report.Compliant, cause)
	}
}

func TestCSVHoldsNoFormula(t *testing.T) {
	for name, expected := range map[string]string{"=1+1": "'=1+1", " @x": "' @x", "a;-2": "a;'-2", "umeå-1": "umeå-1", "a\n+1": `a\n+1`} {
		summary := newSummary()
		summary.Keys[0].Router = name
		var text bytes.Buffer
		require.NoError(t, BuildReport(summary, time.Time{}, getDay(40)).WriteCSV(&text))
		require.Equal(t, expected, testutil.Must(csv.NewReader(&text).ReadAll())[2][3])
	}
}

func TestEmergencyRowShowsTheNoteOfItsFinish(t *testing.T) {
	summary := newSummary()
	summary.Emergencies[0].Finish.Reason = "the router could not be told to stop signing"
	rows := BuildReport(summary, time.Time{}, time.Time{}).ListRows()
	require.Contains(t, rows[len(rows)-1], summary.Emergencies[0].Finish.Reason)
}

func TestEmergencyOfARenamedRouterHasOneRow(t *testing.T) {
	summary := newSummary()
	summary.Emergencies[0].Router = "renamed"
	require.Len(t, listEmergencies(&summary), 1, "the emergency revoked the key of the former name")

	summary.Emergencies[0].KeyID, summary.Keys[1].Router = summary.Keys[1].KeyID, "renamed"
	require.Len(t, listEmergencies(&summary), 2, "the emergency concerns another router")
	summary.Keys[0].ReportedStolenAt = summary.Emergencies[0].Request.At
	require.Len(t, listEmergencies(&summary), 1, "the emergency reported the retired key of the former name")
}

func TestStandbyThatAnEmergencyRevokedByARecordHasNoRow(t *testing.T) {
	summary := newSummary()
	summary.Emergencies[0].Request.SuspectedAt = getDay(24).Add(time.Microsecond)
	standby := &summary.Keys[2]
	standby.Revocation, standby.Cause, standby.WithdrawnAt = newDecision(25.01), ledger.CauseEmergency, getDay(25.01)
	standby.Revocation.SuspectedAt = getDay(24) // A record has whole milliseconds.
	summary.Keys[0].Revocation.SuspectedAt = summary.Emergencies[0].Request.SuspectedAt
	require.Len(t, BuildReport(summary, time.Time{}, time.Time{}).Emergencies, 1)
}
