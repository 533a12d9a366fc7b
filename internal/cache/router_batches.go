package cache

import (
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/revocation/feed"
)

// batchDistributor has the routers keep the signed batches of the revocations that no CA has published, since no CA may know of them.
type batchDistributor struct {
	publisher *publisher
	store     *revocationStore
	// candidates is the last result of listWithheldRecords, and distributed the records for which batches was read.
	candidates, distributed revocation.Set
	batches                 revocation.HeldBatches
	// renewedCount is that of the store for which batches was read.
	renewedCount uint64
}

func (d *batchDistributor) run(ctx context.Context) {
	for clock.Sleep(ctx, model.Cycle(d.publisher.cycle).PollInterval()) {
		if d.updateBatches() {
			d.publisher.server.SetBatches(d.batches)
		}
	}
}

// listWithheldRecords returns the unscheduled records whose certificates are still published.
func (d *batchDistributor) listWithheldRecords() (withheld revocation.Set) {
	d.publisher.mutex.Lock()
	defer d.publisher.mutex.Unlock()
	log := d.store.GetLog()
	var records []*revocation.Record
	for _, key := range d.publisher.result.RouterKeys {
		if record := log.FindRecord(model.KeyID{ASN: key.ASN, SKI: key.SKI}); record != nil && !record.IsRetired() {
			records = append(records, record)
		}
	}
	withheld, _ = withheld.AddRecords(records)
	return withheld
}

// updateBatches reports whether it has replaced d.batches. A record counts from the second call, by which a running CA has published it.
func (d *batchDistributor) updateBatches() bool {
	previous := d.candidates
	d.candidates = d.listWithheldRecords()
	records := slices.DeleteFunc(slices.Clone(d.candidates), func(record *revocation.Record) bool {
		return previous.FindRecord(record.KeyID) == nil
	})
	renewedCount := d.store.renewedCount.Load()
	if d.store.checkSaved() != nil { // findBatches reads only the disk.
		renewedCount = d.renewedCount
	}
	if slices.Equal(records, d.distributed) && renewedCount == d.renewedCount {
		return false
	}
	stored, err := d.store.findBatches(records)
	if err != nil { // The store's alarm reports a failing disk.
		return false
	}
	d.batches, d.distributed, d.renewedCount = d.batches.SelectBatches(records), records, renewedCount
	for _, batch := range stored {
		d.batches = d.batches.AddBatch(batch.encoded, time.Now())
	}
	return true
}

// addReturnedBatch takes a batch from a router if the replicas have signed it. The read passes it on to them.
func addReturnedBatch(batch revocation.Batch, verifier feed.Verifier, store *revocationStore, reader *fetcher) {
	if records, err := verifier.VerifyBatch(batch); err == nil {
		store.AddBatch(batch, records)
		reader.publisher.publishRevocations()
		reader.requestRead()
	}
}
