package revocations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

func TestOnlyScheduledAndOrderedRecordsWaitForTheReadOfTheirPublication(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	newEntry := func(kind ledger.Kind, cause ledger.Cause, actor string) ledger.Entry {
		return ledger.Entry{
			Kind: kind, Cause: cause, Actor: actor, Time: now, Member: 1, ASN: 1, SKI: model.SKI{1}, ExpiresAt: now.Add(24 * time.Hour),
		}
	}
	published, withdrawn := newEntry(ledger.KindKeyPublished, "", ""), newEntry(ledger.KindKeyWithdrawn, "", "")
	order := ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "o", Actor: "federation", Time: now, ExpiresAt: now.Add(time.Hour)}
	ordered := newEntry(ledger.KindKeyRevoked, ledger.CauseEmergency, order.Actor)
	scheduled := newEntry(ledger.KindKeyRevoked, ledger.CauseScheduled, "schedule")
	overdue := ordered
	overdue.Time = order.ExpiresAt
	for name, test := range map[string]struct {
		entries     []ledger.Entry
		isRequested bool
		isUrgent    bool
	}{
		"scheduled":          {[]ledger.Entry{published, scheduled, withdrawn}, false, false},
		"ordered":            {[]ledger.Entry{published, order, ordered, withdrawn}, false, false},
		"requested too":      {[]ledger.Entry{published, order, ordered, withdrawn}, true, true},
		"still published":    {[]ledger.Entry{published, order, ordered}, false, true},
		"no order":           {[]ledger.Entry{published, ordered, withdrawn}, false, true},
		"key after order":    {[]ledger.Entry{order, published, ordered, withdrawn}, false, true},
		"after the deadline": {[]ledger.Entry{published, order, overdue, withdrawn}, false, true},
		"retired before":     {[]ledger.Entry{published, order, scheduled, withdrawn, ordered}, false, true},
		"another actor":      {[]ledger.Entry{published, order, newEntry(ordered.Kind, ordered.Cause, "member"), withdrawn}, false, true},
		"by the federation": {
			[]ledger.Entry{published, order, newEntry(ledger.KindKeyRevokedByFederation, "", order.Actor), withdrawn}, false, true,
		},
	} {
		state := new(ledger.State).ApplyEntries(test.entries...)
		records := deriveRecords(nil, &State{Ledger: state, FindPublicKey: func(uint32, model.SKI) (key [65]byte) { return key }})
		require.Len(t, records, 1, name)
		if test.isRequested {
			records[0].Justification = &revocation.Justification{}
		}
		require.Equal(t, test.isUrgent, isUrgentRecord(state, records[0]), name)
	}
}
