package revocation

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"
)

// MaxHeldBatchBytes limits the contents of HeldBatches, which is about 7,000 records, or 300 that were each signed alone.
const MaxHeldBatchBytes = 1 << 20

// EncodedBatch is an immutable Batch as a node stores it and passes it on. Its signatures are not verified.
type EncodedBatch struct {
	// Content is the Batch in JSON.
	Content []byte
	Records []*Record
}

// ParseBatch decodes an EncodedBatch.Content.
func ParseBatch(content []byte) (Batch, *EncodedBatch, error) {
	var batch Batch
	if err := json.Unmarshal(content, &batch); err != nil {
		return batch, nil, err
	}
	records, err := ParseRecords(batch.Records)
	return batch, &EncodedBatch{content, records}, err
}

// HeldBatches is an immutable list of the batches that a router can return after all caches and replicas have lost them, the oldest first.
type HeldBatches []*EncodedBatch

// AddBatch returns h with added, and without the expired batches and the oldest that exceed MaxHeldBatchBytes.
func (h HeldBatches) AddBatch(added *EncodedBatch, now time.Time) HeldBatches {
	if slices.ContainsFunc(h, func(held *EncodedBatch) bool { return bytes.Equal(held.Content, added.Content) }) {
		return h
	}
	next := slices.DeleteFunc(slices.Concat(h, HeldBatches{added}), func(held *EncodedBatch) bool {
		return len(HeldBatches{held}.ListRecords(now)) == 0
	})
	for next.CountBytes() > MaxHeldBatchBytes {
		next = next[1:]
	}
	return next
}

// CountBytes returns the size of the contents.
func (h HeldBatches) CountBytes() (byteCount int) {
	for _, held := range h {
		byteCount += len(held.Content)
	}
	return byteCount
}

// ListRecords returns the records that have not expired at now.
func (h HeldBatches) ListRecords(now time.Time) (records []*Record) {
	for _, held := range h {
		records = append(records, held.Records...)
	}
	return slices.DeleteFunc(records, func(record *Record) bool { return record.IsExpired(now) })
}

// SelectBatches returns the batches that have a record of a key in records.
func (h HeldBatches) SelectBatches(records Set) HeldBatches {
	return slices.DeleteFunc(slices.Clone(h), func(held *EncodedBatch) bool {
		return !slices.ContainsFunc(held.Records, func(record *Record) bool { return records.FindRecord(record.KeyID) != nil })
	})
}
