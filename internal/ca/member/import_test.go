package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

func TestReleasedEventLogsAreImportedWhole(t *testing.T) {
	for directory, expectedEmergencyCount := range map[string]int{releasedMemberDirectory: 1, secondMemberDirectory: 2} {
		log := eventLog{path: directory + "events.jsonl"}
		events := testutil.Must(log.readEvents())
		now := events[len(events)-1].Time.Add(time.Hour)
		index := log.buildIndex()
		history := index.BuildHistory(nil, nil, true, now)
		history.ASN = 64502
		entries := convertHistory(history, index.ListEmergencyKeys())
		writer := ledger.Writer{Identity: "ca", Member: history.ASN, IsCA: true}
		state, refusals := new(ledger.State).AppendEntries(writer, now, entries...)
		require.Equal(t, make([]*ledger.Refusal, len(entries)), refusals)
		repeated, _ := state.AppendEntries(writer, now, entries...)
		require.Equal(t, state.CountEntries(), repeated.CountEntries())

		for _, event := range events {
			key, _ := state.GetKey(history.ASN, event.SKI)
			switch event.Type {
			case api.EventSigningSwitched:
				require.WithinDuration(t, event.Time, key.ActivatedAt, time.Second)
				require.True(t, key.Imported && key.Router == "r4")
			case api.EventRevocationAcknowledged:
				require.WithinDuration(t, event.Time, key.Revocation.At, 0)
				require.Equal(t, event.Emergency, key.Cause == ledger.CauseEmergency)
				require.Equal(t, event.Actor, key.Revocation.Actor)
			}
		}
		emergencies := state.ListEmergencies(func(emergency ledger.Emergency) bool {
			return emergency.Imported && emergency.Finish.IsSet() && emergency.Finish.At.Sub(emergency.Request.At).Abs() < time.Minute
		})
		require.Len(t, emergencies, expectedEmergencyCount, directory)
		require.Len(t, state.GetMember(history.ASN).Gaps, len(history.Gaps))
	}
}
