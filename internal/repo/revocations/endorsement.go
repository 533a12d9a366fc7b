package revocations

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/revocation/feed"
)

const (
	// pathEndorse takes a claim by POST, and returns a revocation.Batch of what the replica has of it, with its signature.
	pathEndorse = "/v1/revocations/endorse"
	// maxBatchRequestBytes has room for revocation.MaxBatchRecordCount keys.
	maxBatchRequestBytes = 128 << 10
)

// claim is records for which only the sending replica vouches.
type claim struct {
	// Records is the input of revocation.ParseRecords.
	Records []byte `json:"records"`
	// IsRetry is revocation.BatchRequest.IsRetry.
	IsRetry bool `json:"retry,omitempty"`
}

// endorsement is a batch for a claim. missingCount is the number of claimed records that it does not cover.
type endorsement struct {
	batch        revocation.Batch
	missingCount int
}

// serveBatch signs records together with one peer. All caches ask for the same ones, so they share the result.
func (s *Server) serveBatch(request *http.Request) (revocation.Batch, error) {
	var input revocation.BatchRequest
	if err := httpapi.ReadJSON(request, maxBatchRequestBytes, &input); err != nil {
		return revocation.Batch{}, err
	}
	if len(input.Keys) > revocation.MaxBatchRecordCount {
		return revocation.Batch{}, httpapi.Errorf(http.StatusBadRequest, "keys has %d elements, expected at most %d",
			len(input.Keys), revocation.MaxBatchRecordCount)
	}
	if err := s.limits.waitForQuota(request, len(input.Keys)); err != nil {
		return revocation.Batch{}, err
	}
	var records []*revocation.Record
	for _, id := range input.Keys {
		if record := s.GetLog().FindRecord(id); record != nil {
			records = append(records, copyForBatch(record, isReplica(httpapi.GetCaller(request))))
		}
	}
	if len(records) == 0 {
		return revocation.Batch{}, nil
	}
	digest := fmt.Sprint(sha256.Sum256(revocation.AppendReplicaRecords(nil, records)), input.IsRetry)
	getBatch, _ := s.batches.LoadOrStore(digest, sync.OnceValue(func() revocation.Batch {
		result := s.signRecords(context.WithoutCancel(request.Context()), records, input.IsRetry)
		if result.missingCount > 0 {
			s.batches.Delete(digest)
		} else {
			time.AfterFunc(s.options.Timeout, func() { s.batches.Delete(digest) })
		}
		return result.batch
	}))
	batch := getBatch.(func() revocation.Batch)()
	if len(batch.Signatures) == 0 {
		// Peers of an earlier release complete a quorum but sign nothing, so a cache would have a fresh view without the records.
		return batch, httpapi.Errorf(http.StatusServiceUnavailable, "no other replica is running that can sign revocation records")
	}
	return batch, nil
}

// copyForBatch omits the proof, which the signatures replace.
func copyForBatch(record *revocation.Record, hasJustification bool) *revocation.Record {
	copied := *record
	if copied.Justification = nil; hasJustification && record.Justification != nil {
		copied.Justification = new(*record.Justification)
		copied.Justification.Proof = ""
	}
	return &copied
}

// signRecords returns a batch without signatures if no peer signs any of records.
func (s *Server) signRecords(ctx context.Context, records []*revocation.Record, isRetry bool) endorsement {
	own := claim{revocation.AppendReplicaRecords(nil, records), isRetry}
	if s.verifier.CountRequiredSignatures() > 1 {
		return s.collectEndorsement(ctx, own, records)
	} else if batch, err := feed.SignBatch(s.options.Credentials, revocation.Batch{Records: own.Records}); err == nil {
		return endorsement{batch: batch}
	}
	return endorsement{missingCount: len(records)}
}

// collectEndorsement returns the first endorsement that covers records, which own encodes, or else the best one.
func (s *Server) collectEndorsement(ctx context.Context, own claim, records []*revocation.Record) endorsement {
	// A cancelled request would close its connection, so the slower peers finish after the answer.
	ctx, cancel := context.WithTimeout(ctx, s.options.Timeout)
	time.AfterFunc(s.options.Timeout, cancel)
	peers := s.options.ListPeers()
	batches := make(chan revocation.Batch, len(peers))
	for _, peer := range peers {
		go func() {
			var batch revocation.Batch
			if s.options.Client.Post(ctx, peer.Address+pathEndorse, own, &batch) != nil {
				batch = revocation.Batch{}
			}
			batches <- batch
		}()
	}
	best := endorsement{missingCount: len(records) + 1}
	for range peers {
		if candidate, isValid := s.countersignBatch(<-batches, records); isValid && candidate.missingCount < best.missingCount {
			best = candidate
		}
		if best.missingCount == 0 {
			break
		}
	}
	return best
}

// countersignBatch refuses a peer's batch if it has anything that the claimed records lack.
func (s *Server) countersignBatch(batch revocation.Batch, claimed []*revocation.Record) (result endorsement, isValid bool) {
	if len(batch.Signatures) != 1 {
		return result, false
	}
	if name, err := s.verifier.VerifySignature(batch, batch.Signatures[0]); err != nil || name == s.options.Credentials.Identity().Name {
		return result, false
	}
	records, err := revocation.ParseRecords(batch.Records)
	own, _ := revocation.Set(nil).AddRecords(claimed)
	if err != nil || len(records) > len(claimed) ||
		slices.ContainsFunc(records, func(record *revocation.Record) bool { return !own.IncludesRecord(record) }) {
		return result, false
	}
	endorsed, _ := revocation.Set(nil).AddRecords(records)
	result.missingCount = len(endorsed.ListUncovered(claimed))
	result.batch, err = feed.SignBatch(s.options.Credentials, batch)
	return result, err == nil
}

// endorseClaim signs only what this replica has derived from its ledger, has admitted, or has in a batch of two others.
func (s *Server) endorseClaim(request *http.Request, input claim) (revocation.Batch, error) {
	claimed, err := revocation.ParseRecords(input.Records)
	if err != nil {
		return revocation.Batch{}, httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	if !input.IsRetry {
		s.waitUntilCovered(request.Context(), claimed)
	}
	var records []*revocation.Record
	log := s.GetLog()
	for _, record := range claimed {
		if own := log.FindRecord(record.KeyID); own != nil {
			records = append(records, own.Intersect(record))
		}
	}
	return feed.SignBatch(s.options.Credentials, revocation.Batch{Records: revocation.AppendReplicaRecords(nil, records)})
}

// waitUntilCovered reports whether the log covers records within half of the timeout, which leaves time for the answer.
func (s *Server) waitUntilCovered(ctx context.Context, records []*revocation.Record) bool {
	ctx, cancel := context.WithTimeout(ctx, s.options.Timeout/2)
	defer cancel()
	for log, changed := s.watchLog(); len(log.ListUncovered(records)) > 0; log, changed = s.watchLog() {
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		}
	}
	return true
}
