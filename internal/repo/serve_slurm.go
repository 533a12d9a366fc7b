package repo

import (
	"encoding/base64"
	"net/http"
	"slices"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki"
)

// newSLURMHandler tells standard validators which router keys are revoked although their output may still have them.
func (s *rrdpServer) newSLURMHandler(skiEncoding *base64.Encoding) errorHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		current, err := s.replica.readRevocationState(request)
		if err != nil {
			return err
		}
		records := s.replica.getRevocations(s.replica.view.Load().state) // current may have uncommitted entries.
		keys := s.slurmKeys.getValue(current, records, listSLURMFilters)
		content, err := rpki.EncodeSLURM(keys, skiEncoding)
		if err == nil {
			writer.Header().Set("Cache-Control", "no-store")
			writeContent(writer, "application/json", content)
		}
		return err
	}
}

// readRevocationState returns the latest state once the replica has every acknowledged revocation record. It needs no leader.
// An error makes a validator keep its last file, whereas an incomplete file would restore revoked keys.
func (r *replica) readRevocationState(request *http.Request) (*state, error) {
	if hasLeader(r.view.Load()) {
		if view, err := r.readConfirmed(request.Context()); err == nil {
			return view.state, r.checkServable(request, view)
		}
	}
	if !r.hasIntactRecords() {
		return nil, r.explainUnavailability()
	}
	return r.getLatestState(), r.revocations.ReadFromMajority(request.Context())
}

// listSLURMFilters removes a key under any ASN only for the federation, since a member can certify and revoke another's public key.
// A filter outlasts the certificate's withdrawal, because a validator's output is older than the file.
func listSLURMFilters(state *ledger.State, records revocation.Set) (filters []rpki.SLURMFilter) {
	isListed, cutoff := map[model.SKI]bool{}, state.GetExpiryCutoff()
	for _, key := range state.GetNotices().Revoked {
		filters, isListed[key.SKI] = append(filters, rpki.SLURMFilter{KeyID: key.KeyID, IsByFederation: true}), true
	}
	published, _ := revocation.Set(nil).AddRecords(listPublishedRecords(state, records))
	for _, record := range records {
		isRequired := !record.IsRetired() && !record.IsExpired(cutoff) || published.FindRecord(record.KeyID) != nil ||
			record.RevokedAt.After(cutoff.Add(-ledger.RetiredKeyRetention)) && precedesWithdrawal(state, record)
		if isRequired && !isListed[record.SKI] {
			isListed[record.SKI] = record.Cause == revocation.CauseFederation
			filters = append(filters, rpki.SLURMFilter{KeyID: record.KeyID, IsByFederation: isListed[record.SKI]})
		}
	}
	return filters
}

// precedesWithdrawal reports whether the certificate of record was still published after the revocation.
func precedesWithdrawal(state *ledger.State, record *revocation.Record) bool {
	return slices.ContainsFunc(state.ListHolders(record.SKI), func(key ledger.Key) bool {
		return key.KeyID == record.KeyID && record.RevokedAt.Before(revocation.TruncateTime(key.WithdrawnAt))
	})
}
