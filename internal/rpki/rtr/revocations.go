package rtr

import (
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

const (
	cursorLength = 16
	// repositoryTimeBit is in the header of a Subscription that asks for the repository's time, and of a Revocations PDU that has it.
	repositoryTimeBit = 1
)

// RevocationReceiver holds the revocation records that a Client has received from its cache.
type RevocationReceiver interface {
	// GetRevocationCursor returns the last argument of AddRevocations, also one of an earlier process.
	GetRevocationCursor() revocation.Cursor
	// AddRevocations is called for a part of the answer to a query. HandleUpdate or HandleError follows, also for a cache without data.
	// The times of records count on repositoryClock, which is not set if the cache lacks it.
	AddRevocations(records []*revocation.Record, next revocation.Cursor, repositoryClock clock.Remote)
}

// SetRevocations replaces the log that stands in for Data.Revocations before the first Publish.
func (s *Server) SetRevocations(log *revocation.Log) {
	s.revocations.Store(log)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for session := range s.sessions {
		notify.Send(session.wakeup)
	}
}

func (s *serverSession) getRepositoryTime() time.Time {
	if !s.sendsRepositoryTime || s.server.options.GetRepositoryTime == nil {
		return time.Time{}
	}
	return s.server.options.GetRepositoryTime()
}

func (e *encoder) addCursor(cursor revocation.Cursor) {
	e.addUint64(cursor.Length)
	e.addUint64(cursor.Hash)
}

func (d *decoder) readCursor() revocation.Cursor {
	return revocation.Cursor{Length: d.readUint64(), Hash: d.readUint64()}
}

func (e *encoder) addSubscription(cursor revocation.Cursor, flags uint16) {
	defer e.endPDU(e.beginPDU(typeSubscription, repositoryTimeBit|flags))
	e.addCursor(cursor)
}

// addRevocations omits a zero repositoryTime.
func (e *encoder) addRevocations(records []*revocation.Record, next revocation.Cursor, repositoryTime time.Time) {
	hasTime := !repositoryTime.IsZero()
	defer e.endPDU(e.beginPDU(typeRevocations, uint16(repositoryTimeBit*encodeFlag(hasTime))))
	e.addCursor(next)
	if hasTime {
		e.addUint64(uint64(repositoryTime.UnixMilli()))
	}
	e.buffer = revocation.AppendRecords(e.buffer, records)
}

func (s *serverSession) handleSubscription(message pdu) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sentRevocations, s.sendsRepositoryTime = new(newDecoder(message).readCursor()), message.getField()&repositoryTimeBit != 0
	s.acceptsBatches = message.getField()&acceptsBatchesBit != 0
}

// findUnsentRevocations returns the log of current, which may be nil, if the router has subscribed and lacks its end. It requires s.mutex.
func (s *serverSession) findUnsentRevocations(current *snapshot) *revocation.Log {
	log := s.server.revocations.Load()
	if current != nil {
		log = current.Revocations
	}
	if s.sentRevocations == nil || log == nil || *s.sentRevocations == log.GetEnd() {
		return nil
	}
	return log
}

// sendRevocations precedes the rest of an answer, so that a router applies the records together with the keys that replace theirs.
func (s *serverSession) sendRevocations(current *snapshot) error {
	log := s.findUnsentRevocations(current)
	output := acquireEncoder(s.version)
	defer output.release()
	for log != nil && *s.sentRevocations != log.GetEnd() {
		page := s.server.listRecords(log, *s.sentRevocations)
		*s.sentRevocations = page.next
		output.addRevocations(page.records, page.next, s.getRepositoryTime())
		if err := s.flushOutput(output); err != nil {
			return err
		}
	}
	return nil
}

// recordPage is an immutable result of revocation.Log.ListChanges.
type recordPage struct {
	log         *revocation.Log
	start, next revocation.Cursor
	records     []*revocation.Record
}

// listRecords remembers its latest result, which most sessions ask for.
func (s *Server) listRecords(log *revocation.Log, start revocation.Cursor) *recordPage {
	page := s.lastRecordPage.Load()
	if page == nil || page.log != log || page.start != start {
		page = &recordPage{log: log, start: start}
		page.records, page.next = log.ListChanges(start, time.Now())
		s.lastRecordPage.Store(page)
	}
	return page
}

func (s *clientSession) subscribeToRevocations() error {
	output := encoder{version: s.version}
	if receiver := s.client.options.Revocations; receiver != nil && s.hasLatestExtensions() {
		var flags uint16
		if s.client.options.Batches != nil {
			flags = acceptsBatchesBit
		}
		output.addSubscription(receiver.GetRevocationCursor(), flags)
		s.isSubscribed = true
	}
	return s.flushOutput(&output)
}

func (s *clientSession) receiveRevocations(message pdu) error {
	if !s.isSubscribed {
		return newError(CodeCorruptData, "PDU of type %d follows no subscription", message.getType())
	}
	body := newDecoder(message)
	next, repositoryClock := body.readCursor(), clock.Remote{}
	if message.getField()&repositoryTimeBit != 0 {
		if len(body.remaining) < 8 {
			return message.newMalformedError()
		}
		repositoryClock = clock.NewRemote(time.UnixMilli(int64(body.readUint64())), s.queriedAt, clock.Now())
	}
	records, err := revocation.ParseRecords(body.remaining)
	if err != nil {
		return message.newMalformedError()
	}
	if err := s.checkRevocation((*identity.Credentials).CheckRevocation); err != nil {
		return err
	}
	s.client.options.Revocations.AddRevocations(records, next, repositoryClock)
	return nil
}
