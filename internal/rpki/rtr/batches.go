package rtr

import (
	"bytes"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/revocation"
)

// Routers keep the signed batches of the revocations that no CA has published, and return them to a cache that has lost them:
//
//  1. The router sets acceptsBatchesBit in its Subscription. The cache answers with an empty Record List.
//  2. The cache sends each batch of Server.SetBatches.
//  3. The router lists the records of its batches, then and in each later epoch. The cache lists those that it lacks.
//  4. The router sends the batches that have them.

// acceptsBatchesBit is in the header's field of a Subscription. A cache of an earlier release ignores it.
const acceptsBatchesBit = 2

// BatchHolder keeps a router's signed batches.
type BatchHolder interface {
	GetBatches() revocation.HeldBatches
	AddBatch(*revocation.EncodedBatch)
}

func (e *encoder) addRecordList(records []*revocation.Record) {
	defer e.endPDU(e.beginPDU(typeRecordList, 0))
	e.buffer = revocation.AppendRecords(e.buffer, records)
}

func (e *encoder) addBatch(batch *revocation.EncodedBatch) {
	if headerLength+len(batch.Content) <= maxListPDULength { // A replica signs no larger batch.
		defer e.endPDU(e.beginPDU(typeSignedBatch, 0))
		e.buffer = append(e.buffer, batch.Content...)
	}
}

func parseRecordList(message pdu) ([]*revocation.Record, error) {
	records, err := revocation.ParseRecords(message[headerLength:])
	if err != nil {
		return nil, message.newMalformedError()
	}
	return records, nil
}

func parseBatch(message pdu) (revocation.Batch, *revocation.EncodedBatch, error) {
	batch, encoded, err := revocation.ParseBatch(bytes.Clone(message[headerLength:]))
	if err != nil {
		err = message.newMalformedError()
	}
	return batch, encoded, err
}

// SetBatches replaces the batches that each router gets. An element that was in the last list must keep its address.
func (s *Server) SetBatches(batches revocation.HeldBatches) {
	s.batches.Store(&batches)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for session := range s.sessions {
		notify.Send(session.wakeup)
	}
}

// addUnsentBatches requires s.mutex.
func (s *serverSession) addUnsentBatches(output *encoder) {
	batches := s.server.batches.Load()
	if !s.acceptsBatches || batches == s.sentBatches {
		return
	}
	var sent revocation.HeldBatches
	if s.sentBatches == nil {
		output.addRecordList(nil)
	} else {
		sent = *s.sentBatches
	}
	for _, batch := range *batches {
		if !slices.Contains(sent, batch) {
			output.addBatch(batch)
		}
	}
	s.sentBatches = batches
}

// listMissingRecords returns those of records that the server lacks.
func (s *Server) listMissingRecords(records []*revocation.Record) []*revocation.Record {
	log := s.revocations.Load()
	if current := s.current.Load(); current != nil {
		log = current.Revocations
	}
	if log == nil {
		return records
	}
	return log.ListUncovered(records)
}

func (s *serverSession) answerRecordList(message pdu) error {
	records, err := parseRecordList(message)
	missing := s.server.listMissingRecords(records)
	if len(missing) == 0 {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	output := encoder{version: s.version}
	output.addRecordList(missing)
	return s.flushOutput(&output)
}

func (s *serverSession) handleBatch(message pdu) error {
	batch, encoded, err := parseBatch(message)
	if callback := s.server.options.OnBatch; err == nil && callback != nil && len(s.server.listMissingRecords(encoded.Records)) > 0 {
		callback(batch)
	}
	return err
}

// batchExchange is the router's state of the exchange in one session.
type batchExchange struct {
	// isSupported means that the cache has sent a Record List.
	isSupported, hasListed bool
	listedEpoch            uint64
	// requested holds the batches that the cache lacks.
	requested revocation.HeldBatches
}

// receiveBatchPDU writes nothing, because the cache may be in the middle of a response and not read.
func (s *clientSession) receiveBatchPDU(message pdu) error {
	holder := s.client.options.Batches
	if holder == nil || !s.isSubscribed {
		return newError(CodeCorruptData, "PDU of type %d follows no subscription", message.getType())
	}
	if message.getType() == typeSignedBatch {
		_, batch, err := parseBatch(message)
		if err == nil {
			holder.AddBatch(batch)
		}
		return err
	}
	records, err := parseRecordList(message)
	missing, _ := revocation.Set(nil).AddRecords(records)
	s.batches.isSupported = true
	for _, batch := range holder.GetBatches().SelectBatches(missing) {
		s.batches.requested = s.batches.requested.AddBatch(batch, time.Now())
	}
	return err
}

// returnBatches must be called between queries.
func (s *clientSession) returnBatches() error {
	exchange, epoch := &s.batches, s.attestation.Position.Epoch
	if !exchange.isSupported {
		return nil
	}
	output := encoder{version: s.version}
	if !exchange.hasListed || exchange.listedEpoch != epoch {
		exchange.hasListed, exchange.listedEpoch = true, epoch
		for records := range slices.Chunk(s.client.options.Batches.GetBatches().ListRecords(time.Now()), revocation.MaxPageRecordCount) {
			output.addRecordList(records)
		}
	}
	for _, batch := range exchange.requested {
		output.addBatch(batch)
	}
	exchange.requested = nil
	return s.flushOutput(&output)
}
