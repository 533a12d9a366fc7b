package revocations

import (
	"encoding/json"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

// maxProofBytes bounds what one request adds to a replica's log.
const maxProofBytes = 12 << 10

// proof is the content of revocation.Justification.Proof.
type proof struct {
	revocation.SignedRequest
	// AdmittedAt is the time of the first replica, which gives every replica the same record.
	AdmittedAt time.Time `json:"admitted_at"`
}

var allowRequester = httpapi.AllowAnyNetwork(identity.RoleCA, identity.RoleOperator)

// admitProof adds the results of admitRequest for the signer of evidence, and returns them. claimed is a peer's record of it, or nil.
func (s *Server) admitProof(evidence proof, claimed *revocation.Record) (key ledger.Key, records []*revocation.Record, err error) {
	content, err := json.Marshal(evidence)
	if err != nil || len(content) > maxProofBytes {
		return key, nil, httpapi.Errorf(http.StatusBadRequest, "the signed request is invalid or exceeds %d bytes", maxProofBytes)
	}
	signer, err := s.options.Credentials.Verify(evidence.GetSignedBytes(), evidence.Signature.Value, evidence.Signature.Chain)
	if err != nil {
		return key, nil, httpapi.Errorf(http.StatusForbidden, "signature of the request: %w", err)
	}
	if !allowRequester(s.options.Credentials.Identity(), signer) {
		return key, nil, httpapi.Errorf(http.StatusForbidden, "the request is signed by %s, expected a CA or an operator", signer)
	}
	var request revocation.Request
	if err := json.Unmarshal(evidence.Content, &request); err != nil {
		return key, nil, httpapi.Errorf(http.StatusBadRequest, "content of the request: %w", err)
	}
	if state := s.options.GetState(); claimed != nil && state.lacksKey(request.SKI) {
		records, err = admitClaimedKey(claimed, signer, request, evidence.AdmittedAt)
	} else {
		key, records, err = admitRequest(state, s.GetLog(), signer, request, evidence.AdmittedAt)
	}
	if err == nil {
		records[0].Justification.Proof = string(content)
		s.addRecords(records)
	}
	return key, records, err
}

// AdmitRequests implements feed.Holder. It adds only what the requesters' signed requests in claimed justify.
func (s *Server) AdmitRequests(claimed []*revocation.Record) {
	for _, record := range claimed {
		var evidence proof
		if record.Justification != nil && json.Unmarshal([]byte(record.Justification.Proof), &evidence) == nil {
			_, _, _ = s.admitProof(evidence, record) // A record that this replica cannot verify needs the signatures of two others.
		}
	}
}
