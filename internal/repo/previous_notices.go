package repo

import (
	"slices"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/revocation"
)

// buildPreviousNotices returns what stands in for records at a cache of release 0.3.0.
func buildPreviousNotices(state *ledger.State, records revocation.Set) ledger.Notices {
	notices := state.GetNotices()
	// Such a cache raises an alarm for a revocation without the trust anchor's signature. Withheld has that key.
	notices.Revoked = slices.DeleteFunc(slices.Clone(notices.Revoked), func(key ledger.KeyRevocation) bool { return len(key.Signature) == 0 })
	derived := ledger.Notices{EndedManifests: state.ListEndedManifests()}
	for _, record := range listPublishedRecords(state, records) {
		derived.Withheld = append(derived.Withheld, record.KeyID)
		if record.IsRetired() {
			derived.Retired = append(derived.Retired, ledger.RetiredKey{KeyID: record.KeyID, WithdrawnAt: record.RevokedAt})
		}
	}
	notices.Version += hashNotices(derived)
	notices.Withheld, notices.EndedManifests = derived.Withheld, derived.EndedManifests
	notices.Retired = append(derived.Retired, notices.Retired...)
	return notices
}
