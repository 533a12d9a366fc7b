package rtr

import (
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

const cursorLength = 16

// RevocationReceiver holds the revocation records that a Client has received from its cache.
type RevocationReceiver interface {
	// GetRevocationCursor returns the last argument of AddRevocations, also one of an earlier process.
	GetRevocationCursor() revocation.Cursor
	// AddRevocations is called for a part of the answer to a query. HandleUpdate or HandleError follows, also for a cache without data.
	AddRevocations(records []*revocation.Record, next revocation.Cursor)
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

func (e *encoder) addCursor(cursor revocation.Cursor) {
	e.addUint64(cursor.Length)
	e.addUint64(cursor.Hash)
}

func readCursor(message pdu) revocation.Cursor {
	body := newDecoder(message)
	return revocation.Cursor{Length: body.readUint64(), Hash: body.readUint64()}
}

func (e *encoder) addSubscription(cursor revocation.Cursor) {
	defer e.endPDU(e.beginPDU(typeSubscription, 0))
	e.addCursor(cursor)
}

func (e *encoder) addRevocations(records []*revocation.Record, next revocation.Cursor) {
	defer e.endPDU(e.beginPDU(typeRevocations, 0))
	e.addCursor(next)
	e.buffer = revocation.AppendRecords(e.buffer, records)
}

func (s *serverSession) handleSubscription(message pdu) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sentRevocations = new(readCursor(message))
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
	for output := (encoder{version: s.version}); log != nil && *s.sentRevocations != log.GetEnd(); {
		var records []*revocation.Record
		records, *s.sentRevocations = log.ListChanges(*s.sentRevocations, time.Now())
		output.addRevocations(records, *s.sentRevocations)
		if err := s.flushOutput(&output); err != nil {
			return err
		}
	}
	return nil
}

func (s *clientSession) subscribeToRevocations() error {
	output := encoder{version: s.version}
	if receiver := s.client.options.Revocations; receiver != nil && s.hasLatestExtensions() {
		output.addSubscription(receiver.GetRevocationCursor())
		s.isSubscribed = true
	}
	return s.flushOutput(&output)
}

func (s *clientSession) receiveRevocations(message pdu) error {
	if !s.isSubscribed {
		return newError(CodeCorruptData, "PDU of type %d follows no subscription", message.getType())
	}
	records, err := revocation.ParseRecords(message[headerLength+cursorLength:])
	if err != nil {
		return message.newMalformedError()
	}
	if err := s.checkRevocation((*identity.Credentials).CheckRevocation); err != nil {
		return err
	}
	s.client.options.Revocations.AddRevocations(records, readCursor(message))
	return nil
}
