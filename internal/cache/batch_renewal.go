package cache

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

// batchRenewer gets new signatures for the unscheduled records whose signers' credentials have been revoked.
// A repository that has lost those records would refuse their batches.
type batchRenewer struct {
	store       *revocationStore
	credentials *identity.Credentials
	// fetchBatch is feed.Reader.FetchVerifiedBatch at any replica.
	fetchBatch func(context.Context, []model.KeyID) (revocation.Batch, error)
}

func (r *batchRenewer) run(ctx context.Context, cycle model.Cycle) {
	for ctx.Err() == nil {
		trustChanged := r.credentials.WatchTrust()
		if r.renewBatches(ctx) == nil { // The reads of the repository and the store's alarm report the causes of a failure.
			select {
			case <-trustChanged:
			case <-ctx.Done():
			}
		}
		clock.Sleep(ctx, cycle.PollInterval())
	}
}

func (r *batchRenewer) renewBatches(ctx context.Context) error {
	if err := r.store.file.WaitUntilSaved(ctx); err != nil {
		return err
	}
	now := time.Now()
	isRequired := func(record *revocation.Record) bool { return !record.IsRetired() && !record.IsExpired(now) }
	stored, err := r.store.readBatches(isRequired)
	isRevoked := map[string]bool{} // by the signer's certificate
	hasRevokedSigner := func(signature revocation.Signature) bool {
		chain := string(slices.Concat(signature.Chain...))
		if _, isKnown := isRevoked[chain]; !isKnown {
			isRevoked[chain] = r.credentials.CheckChainRevocation(signature.Chain) != nil
		}
		return isRevoked[chain]
	}
	all := buildLog(stored).Set
	isInvalid := func(batch storedBatch) bool { return slices.ContainsFunc(batch.Signatures, hasRevokedSigner) }
	valid := buildLog(slices.DeleteFunc(stored, isInvalid))
	var keys []model.KeyID
	for _, record := range valid.ListUncovered(all) {
		if isRequired(record) {
			keys = append(keys, record.KeyID)
		}
	}
	for chunk := range slices.Chunk(keys, revocation.MaxBatchRecordCount) {
		batch, err := r.fetchBatch(ctx, chunk)
		if err != nil {
			return err
		}
		r.store.addRenewedBatch(batch)
	}
	return err
}

// addRenewedBatch is AddBatch for a verified batch that is kept even if it adds no record.
func (s *revocationStore) addRenewedBatch(batch revocation.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if records, _ := revocation.ParseRecords(batch.Records); len(records) > 0 {
		frame, _ := json.Marshal(batch) // A batch holds only bytes.
		s.file.AppendFrame(frame)
		s.renewedCount.Add(1)
		next, _ := s.log.AppendRecords(records)
		s.log = new(*next) // A new address makes a compaction in progress start again.
	}
}
