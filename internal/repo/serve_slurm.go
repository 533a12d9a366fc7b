package repo

import (
	"encoding/base64"
	"net/http"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki"
)

// newSLURMHandler tells standard validators which router keys are revoked although their certificates may be published.
func (s *rrdpServer) newSLURMHandler(skiEncoding *base64.Encoding) errorHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		view, err := s.replica.readServable(request)
		if err != nil {
			return err
		}
		keys := s.slurmKeys.getValue(view.state, s.replica.getRevocations(view.state), listSLURMFilters)
		content, err := rpki.EncodeSLURM(keys, skiEncoding)
		if err == nil {
			writer.Header().Set("Cache-Control", "no-store")
			writeContent(writer, "application/json", content)
		}
		return err
	}
}

// listSLURMFilters removes a key under any ASN only for the federation, since a member can certify and revoke another's public key.
func listSLURMFilters(state *ledger.State, records revocation.Set) (filters []rpki.SLURMFilter) {
	isListed := map[model.SKI]bool{}
	for _, key := range state.GetNotices().Revoked {
		filters, isListed[key.SKI] = append(filters, rpki.SLURMFilter{KeyID: key.KeyID, IsByFederation: true}), true
	}
	for _, record := range listPublishedRecords(state, records) {
		if !isListed[record.SKI] {
			filters = append(filters, rpki.SLURMFilter{KeyID: record.KeyID})
		}
	}
	return filters
}
