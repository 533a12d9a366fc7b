package rtr

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/roa"
)

const (
	// flushThreshold bounds the output that a session buffers.
	flushThreshold = 32 << 10
	// expireSeconds is the largest Expire Interval that RFC 8210 allows, so that a standard router
	// keeps routing through a repository outage for as long as it can.
	expireSeconds = 172800
	// minExpireSeconds is the smallest one.
	minExpireSeconds = 600
)

// serverSession is the cache's side of one connection.
type serverSession struct {
	*stream
	server *Server
	wakeup chan struct{}
	// getPeer returns the identity of the handshake.
	getPeer func() (identity.Identity, error)
	// refreshRequestedAt is the clock.Now of the latest refresh request that no read has followed, or 0.
	refreshRequestedAt atomic.Int64
	answers            []api.ProbeAnswer
	details            *api.RouterDetails
	// notifiedAt is the clock.Now of the Serial Notify that no query has followed, or 0.
	notifiedAt    atomic.Int64
	hasServedKeys atomic.Bool
	// directReport is the latest report, or nil if the session is relayed.
	directReport atomic.Pointer[api.RouterReport]

	mutex        sync.Mutex // held while writing; protects the fields below
	version      uint8
	negotiated   bool
	announcedID  bool      // a Cache Response has carried the session ID
	notified     bool      // a Serial Notify was sent after the latest query
	sentSnapshot *snapshot // nil if the latest query got no data
	heldKeys     []Key     // the keys that the router may hold, or nil if that is unknown
	sentProbes   []api.Probe
	reporterID   uint64 // 0 until listProbes needs it
	// sentRevocations is nil unless the router has subscribed to the revocation records.
	sentRevocations     *revocation.Cursor
	sendsRepositoryTime bool
	acceptsBatches      bool
	sentBatches         *revocation.HeldBatches
}

// getSessionID returns a different ID for each protocol version, as RFC 8210 recommends.
func (s *serverSession) getSessionID() uint16 {
	return s.server.options.SessionID ^ [latestVersion + 1]uint16{1 << 15, 0, 1 << 14}[s.version]
}

// getSnapshot returns the data that the session may serve, or nil. A standard router takes
// End of Data as proof of freshness, so it gets no stale data, except from findStaleRevocation.
func (s *serverSession) getSnapshot() *snapshot {
	if current := s.server.current.Load(); current != nil && (s.extended || !current.IsStale(clock.Now(), s.server.options.Cycle)) {
		return current
	}
	return nil
}

// computeExpireSeconds returns the Expire Interval of a response. That of stale data excludes its age, so no router uses it longer.
func (s *serverSession) computeExpireSeconds(current *snapshot) uint32 {
	now := clock.Now()
	if s.extended || !current.IsStale(now, s.server.options.Cycle) {
		return expireSeconds
	}
	return uint32(max(expireSeconds-1-(now-current.ReadAt)/time.Second, minExpireSeconds))
}

func (s *serverSession) handleRequests() error {
	for {
		message, err := s.readPDU()
		if err != nil {
			return err
		}
		s.readTimeout = expireSeconds * time.Second
		if s.extended {
			s.readTimeout = max(model.Cycle(s.server.options.Cycle).FreshnessLimit(), time.Minute)
		}
		switch message.getType() {
		case typeSerialQuery, typeResetQuery:
			err = s.answerQuery(message)
		case typeReport:
			err = s.handleReport(message)
		case typeReportDetails:
			s.details, err = parseReportDetails(message)
		case typeSubscription:
			s.handleSubscription(message)
		case typeRecordList:
			err = s.answerRecordList(message)
		case typeSignedBatch:
			err = s.handleBatch(message)
		case typeRefreshRequest:
			s.refreshRequestedAt.Store(int64(clock.Now()))
			if callback := s.server.options.OnRefreshRequest; callback != nil {
				callback()
			}
		case typeErrorReport:
			err = parseErrorReport(message)
		default:
			err = newError(CodeInvalidRequest, "PDU type %d is not a request", message.getType())
		}
		if err != nil && !isClosedByPeer(err) { // After a failed write, the remaining input may hold an Error Report.
			return err
		}
	}
}

func (s *serverSession) handleReport(message pdu) error {
	if err := s.checkRevocation((*identity.Credentials).CheckLeafRevocation); err != nil {
		return err
	}
	peer, err := s.getPeer()
	if err != nil {
		return err
	}
	if local := s.credentials.Identity(); peer.Role != identity.RoleRouter || !local.IsFederation() && local.ASN != peer.ASN {
		return newError(CodeInvalidRequest, "%s may not report through %s", peer, local)
	}
	report, err := parseReport(message, s.answers)
	if err != nil {
		return err
	}
	report.ASN, report.Router = peer.ASN, peer.Name
	report.Details = s.details
	s.answers = report.Answers
	if message.getField()&relayedReportBit == 0 {
		s.directReport.Store(&report)
	}
	if callback := s.server.options.OnReport; callback != nil {
		callback(report)
	}
	return nil
}

// answerQuery also serves the routers of a revoked member, which must learn of the revocation.
func (s *serverSession) answerQuery(query pdu) error {
	if err := s.checkRevocation((*identity.Credentials).CheckLeafRevocation); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.negotiated {
		s.version = query.getVersion()
		s.negotiated = true
		notify.Send(s.wakeup) // for the initial probes
	} else if query.getVersion() != s.version {
		return newError(CodeUnexpectedVersion, "query has version %d in a session of version %d", query.getVersion(), s.version)
	}
	s.notified = false
	s.notifiedAt.Store(0)
	current := s.getSnapshot()
	if err := s.sendRevocations(current); err != nil {
		return err
	}
	if current == nil {
		current = s.findStaleRevocation(query)
	}
	if current == nil {
		s.sentSnapshot = nil
		return s.sendErrorReport(s.version, newError(CodeNoDataAvailable, "the cache has no fresh validated repository read"))
	}
	if query.getType() == typeResetQuery {
		return s.sendResponse(current, responseChanges{
			keys:        sortedset.Diff(nil, current.Keys, compareKeys),
			roas:        iterateAnnouncements(current.ROAs),
			retiredKeys: sortedset.Diff(nil, current.RetiredKeys, compareRetiredKeys),
			aspas:       current.ASPAs.GetRecords(),
		})
	}
	if query.getField() == s.getSessionID() {
		if changes, ok := current.computeDelta(query.getSerial(), s.extended); ok {
			return s.sendResponse(current, responseChanges{
				keys: slices.Values(changes.keys), roas: slices.Values(changes.roas), retiredKeys: slices.Values(changes.retiredKeys),
				aspas: listASPAChanges(changes.replacedASPAs, current.ASPAs),
			})
		}
	} else if s.announcedID {
		return newError(CodeCorruptData, "query has session ID %d, expected %d", query.getField(), s.getSessionID())
	}
	s.notified = true // The Reset Query that follows needs no prompt.
	output := encoder{version: s.version}
	output.addPDU(typeCacheReset, 0)
	return s.flushOutput(&output)
}

// responseChanges leads from the router's data to the current snapshot.
type responseChanges struct {
	keys        iter.Seq[keyChange]
	roas        iter.Seq[roa.Change]
	retiredKeys iter.Seq[retiredKeyChange]
	aspas       []aspa.Record
}

func (s *serverSession) sendResponse(current *snapshot, changes responseChanges) error {
	output := acquireEncoder(s.version)
	defer output.release()
	output.addPDU(typeCacheResponse, s.getSessionID())
	if s.extended {
		if s.sentSnapshot == nil || s.sentSnapshot.Attestation.Position != current.Attestation.Position {
			output.addAttestation(current.Attestation)
		}
		output.addViewStatus(clock.Now()-current.ReadAt, current.DegradedASNs)
	}
	hasTrustUpdate := s.sentSnapshot != nil && bytes.Equal(s.sentSnapshot.TrustUpdate, current.TrustUpdate)
	if s.extended && len(current.TrustUpdate) > 0 && !hasTrustUpdate {
		output.addTrustUpdate(current.TrustUpdate)
	}
	if err := s.sendRetiredKeys(output, changes.retiredKeys); err != nil {
		return err
	}
	for change := range changes.roas {
		output.addPrefix(change)
		if err := s.flushFullOutput(output); err != nil {
			return err
		}
	}
	if s.version == 0 {
		output.addPDU(typeEndOfData, s.getSessionID(), current.serial)
	} else {
		if err := s.sendKeys(output, changes.keys); err != nil {
			return err
		}
		if err := s.sendASPAs(output, changes.aspas); err != nil {
			return err
		}
		pollSeconds := uint32(min(max(model.Cycle(s.server.options.Cycle).PollInterval(), time.Second), 2*time.Hour) / time.Second)
		output.addPDU(typeEndOfData, s.getSessionID(), current.serial, pollSeconds, pollSeconds, s.computeExpireSeconds(current))
		s.hasServedKeys.Store(true)
	}
	s.sentSnapshot, s.announcedID = current, true
	if err := s.flushOutput(output); err != nil {
		return err
	}
	s.heldKeys = current.Keys
	return nil
}

func (s *serverSession) sendKeys(output *encoder, keys iter.Seq[keyChange]) error {
	if !s.extended { // An extended session applies a response as a whole, and its order keeps equal expiries together.
		keys = slices.Values(slices.SortedFunc(keys, compareKeyChanges))
	}
	var expiry time.Time
	for change := range keys {
		if s.extended && !change.Item.ExpiresAt.Equal(expiry) {
			expiry = change.Item.ExpiresAt
			output.addKeyExpiry(expiry)
		}
		output.addRouterKey(change)
		if err := s.flushFullOutput(output); err != nil {
			return err
		}
	}
	return nil
}

func (s *serverSession) sendRetiredKeys(output *encoder, changes iter.Seq[retiredKeyChange]) error {
	if !s.extended || s.sentRevocations != nil {
		return nil
	}
	for change := range changes {
		output.addRetiredKey(change)
		if err := s.flushFullOutput(output); err != nil {
			return err
		}
	}
	return nil
}

func (s *serverSession) flushFullOutput(output *encoder) error {
	if len(output.buffer) < flushThreshold {
		return nil
	}
	return s.flushOutput(output)
}

// runNotifier sends the PDUs that answer no query, until ctx ends or a write fails.
func (s *serverSession) runNotifier(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.wakeup:
			if err := s.sendNotifications(); err != nil {
				return err
			}
		}
	}
}

func (s *serverSession) sendNotifications() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.negotiated {
		return nil
	}
	output := acquireEncoder(s.version)
	defer output.release()
	if current := s.getSnapshot(); current != nil {
		requestedAt := s.refreshRequestedAt.Load()
		refreshed := requestedAt != 0 && int64(current.ReadAt) >= requestedAt && s.refreshRequestedAt.CompareAndSwap(requestedAt, 0)
		if !s.notified && (refreshed || s.sentSnapshot == nil || !s.server.isEquivalent(s.sentSnapshot, current, s.extended)) {
			s.notified = true
			s.notifiedAt.Store(int64(clock.Now()))
			output.addPDU(typeSerialNotify, s.getSessionID(), current.serial)
		}
	} else if !s.notified && s.findUnsentRevocations(nil) != nil {
		s.notified = true
		output.addPDU(typeSerialNotify, s.getSessionID(), s.server.options.FirstSerial)
	}
	if probes := s.listProbes(); !slices.Equal(probes, s.sentProbes) {
		output.addProbes(s.sentProbes, probes)
		s.sentProbes = probes
	}
	s.addUnsentBatches(output)
	return s.flushOutput(output)
}

// isFollowingKeys reports whether the router has received the keys, and has ignored no Serial Notify for a cycle.
func (s *serverSession) isFollowingKeys() bool {
	notifiedAt := time.Duration(s.notifiedAt.Load())
	return s.hasServedKeys.Load() && (notifiedAt == 0 || clock.Now()-notifiedAt < s.server.options.Cycle)
}
