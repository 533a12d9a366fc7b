package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestEventLogCompletesAnEarlierImport(t *testing.T) {
	const asn = 64500
	now := time.Now().UTC()
	requestedAt, acknowledgedAt, importedAt := now.Add(-3*day), now.Add(-2*day), now.Add(-day)
	delayed, repeated, omitted, retired := model.SKI{1}, model.SKI{2}, model.SKI{3}, model.SKI{4}
	recorded := rollover.NewLedger(new(ledger.State).ApplyEntries(ledger.Entry{Kind: ledger.KindStarted, Time: importedAt},
		ledger.Entry{Kind: ledger.KindKeyRevoked, Time: requestedAt, Member: asn, SKI: delayed, Cause: ledger.CauseEmergency},
		ledger.Entry{Kind: ledger.KindKeyRevoked, Time: requestedAt.Add(-day), Member: asn, SKI: repeated, Cause: ledger.CauseEmergency},
		ledger.Entry{Kind: ledger.KindHistoryImported, Time: importedAt, Member: asn},
		ledger.Entry{Kind: ledger.KindKeyRevoked, Time: now, Member: asn, Router: "r1", SKI: retired, Cause: ledger.CauseScheduled},
		ledger.Entry{Kind: ledger.KindKeyWithdrawn, Time: now, Member: asn, SKI: retired}), asn)
	logged := api.KeyHistory{ASN: asn, Rollovers: []api.Rollover{
		{ID: "omitted", Router: "r1", Emergency: true, Phase: api.PhaseDone, OldSKI: omitted, StartedAt: requestedAt, FinishedAt: acknowledgedAt},
		{ID: "unfinished", Router: "r1", Emergency: true, Phase: api.PhaseDrain, StartedAt: requestedAt},
	}}
	emergencySKIs := map[model.SKI]time.Time{}
	for _, ski := range []model.SKI{delayed, repeated, omitted} {
		key := api.Key{KeyID: model.KeyID{ASN: asn, SKI: ski}, Router: "r1"}
		key.RevokedAt, emergencySKIs[ski] = acknowledgedAt, requestedAt
		logged.Keys = append(logged.Keys, key)
	}

	entries := listOmittedEntries(recorded, logged, emergencySKIs)
	require.Empty(t, excludeRetiringRouters(recorded, entries, now.Add(-time.Minute)))
	state, _ := recorded.AppendEntries(ledger.Writer{Member: asn, IsCA: true}, now, excludeRetiringRouters(recorded, entries, now)...)
	for ski, expected := range map[model.SKI]time.Time{delayed: acknowledgedAt, repeated: requestedAt.Add(-day), omitted: acknowledgedAt} {
		key, _ := state.GetKey(asn, ski)
		require.Equal(t, expected, key.GetEndOfValidity(), ski)
	}
	emergency, _ := state.GetEmergency(asn, "omitted")
	require.Equal(t, acknowledgedAt, emergency.Finish.At)
	completed := rollover.NewLedger(state, asn)
	require.Empty(t, completed.ListOpenEmergencies())
	require.Empty(t, listOmittedEntries(completed, logged, emergencySKIs))
}
