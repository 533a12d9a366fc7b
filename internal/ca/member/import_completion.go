package member

import (
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// completeImport appends the result of listOmittedEntries. isComplete is false if the call must be repeated.
func (m *member) completeImport(ctx context.Context) (isComplete bool, err error) {
	m.mutex.Lock()
	recorded, emergencySKIs := m.ledger, m.getHistory().ListEmergencyKeys()
	m.mutex.Unlock()
	omitted := listOmittedEntries(recorded, m.buildHistory(), emergencySKIs)
	entries := excludeRetiringRouters(recorded, omitted, m.Repository.EstimateTime().Add(-2*m.Settings.Cycle.Duration()))
	if err := m.log.commitEntries(ctx, entries...); err != nil {
		return false, err
	}
	return len(entries) == len(omitted), nil
}

// listOmittedEntries returns the entries that recorded lacks for the keys and emergencies of history that had ended before the
// member's import. Another host may have made that import, from its own event log.
func listOmittedEntries(recorded *rollover.Ledger, history api.KeyHistory, emergencySKIs map[model.SKI]time.Time) []ledger.Entry {
	importedAt := recorded.GetMember(recorded.Member).HistoryImport.At
	omitted := api.KeyHistory{ASN: history.ASN}
	var withdrawals []ledger.Entry
	for _, key := range history.Keys {
		switch known, isKnown := recorded.GetKey(recorded.Member, key.SKI); {
		case !isKnown && !key.RevokedAt.IsZero() && key.RevokedAt.Before(importedAt):
			omitted.Keys = append(omitted.Keys, key)
		case isEndedAtRequest(&known, emergencySKIs[key.SKI], key.RevokedAt):
			withdrawals = append(withdrawals,
				ledger.Entry{Kind: ledger.KindKeyWithdrawn, Member: history.ASN, SKI: key.SKI, OccurredAt: key.RevokedAt, Imported: true})
		}
	}
	for _, r := range history.Rollovers {
		if r.IsFinished() && r.StartedAt.Before(importedAt) && !recorded.HasRequest(ledger.KindEmergencyRequested, r.ID) {
			omitted.Rollovers = append(omitted.Rollovers, r)
		}
	}
	return append(convertHistory(omitted, emergencySKIs), withdrawals...)
}

// isEndedAtRequest reports whether the ledger ends the validity of key while its emergency revocation was still unpublished.
// A later requestedAt is that of a repetition by a CA with a restored disk.
func isEndedAtRequest(key *ledger.Key, requestedAt, acknowledgedAt time.Time) bool {
	isWitnessed := !key.PublishedAt.IsZero() || !key.WithdrawnAt.IsZero()
	return !isWitnessed && !requestedAt.IsZero() && !requestedAt.After(key.Revocation.At) && key.Revocation.At.Before(acknowledgedAt)
}

// excludeRetiringRouters returns entries without those of a router that has retired a key after since.
// Routes under that key may still be in use, and the entry of an earlier emergency would end that.
func excludeRetiringRouters(recorded *rollover.Ledger, entries []ledger.Entry, since time.Time) []ledger.Entry {
	retired := recorded.ListKeys(func(key *ledger.Key) bool {
		return key.Member == recorded.Member && key.Cause == ledger.CauseScheduled && (key.IsPublished() || key.WithdrawnAt.After(since))
	})
	return slices.DeleteFunc(slices.Clone(entries), func(entry ledger.Entry) bool {
		return slices.ContainsFunc(retired, func(key ledger.Key) bool { return entry.Router == "" || entry.Router == key.Router })
	})
}
