package rtr

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// clientSession is the router's side of one connection.
type clientSession struct {
	*stream
	client     *Client
	version    uint8
	negotiated bool
	// hasInheritedVersion is true until the first response of a session that continues a standard cache's serial in a lower version.
	hasInheritedVersion bool
	notified            bool // a Serial Notify has arrived after the latest query
	probes              []api.Probe
	// isSubscribed means that the cache sends revocation records instead of retired keys.
	isSubscribed bool
	batches      batchExchange
	// versionRetryAt, unless zero, is when the session ends with errVersionRetry.
	versionRetryAt time.Time
	// queriedAt, on clock.Now, precedes the latest query.
	queriedAt time.Duration
	// attestation is the latest one received. The cache omits it while the position is unchanged.
	attestation model.Attestation
}

// pollCache alternates between querying and waiting until the session fails.
func (s *clientSession) pollCache() error {
	handler := s.client.options.Handler
	if err := s.subscribeToRevocations(); err != nil {
		return err
	}
	for {
		update, err := s.queryCache()
		if err == nil && s.client.base == nil {
			update, err = s.confirmFirstUpdate(update)
		}
		delay := s.client.retryDelay
		switch {
		case hasCode(err, CodeNoDataAvailable):
			handler.HandleError(err, true)
		case err != nil:
			return err
		default:
			update.VersionError = s.client.versions.recordTransfer(update.Version)
			handler.HandleUpdate(update)
			s.client.setBase(update)
			delay = s.client.refreshDelay
		}
		hasVersionRetry := !s.versionRetryAt.IsZero()
		if hasVersionRetry {
			delay = min(delay, max(time.Until(s.versionRetryAt), 0))
		}
		checkInterval := delay
		if err == nil && !s.extended && s.client.hasServedKeys {
			checkInterval = model.Cycle(s.client.options.Cycle).RefreshTimeout() / queryChecksPerTimeout
		}
		if err := s.waitForNextQuery(time.Now().Add(delay), checkInterval); err != nil {
			return err
		}
		if hasVersionRetry && !time.Now().Before(s.versionRetryAt) {
			return errVersionRetry
		}
	}
}

// confirmFirstUpdate queries again if update may be a stale cache's withdrawal for another process at this address, which has
// equal Refresh and Retry Intervals and a shortened Expire Interval. That cache then answers No Data Available.
func (s *clientSession) confirmFirstUpdate(update *Update) (*Update, error) {
	if s.extended || update.Keys.Len() == 0 || update.refreshInterval != update.retryInterval ||
		update.ExpireInterval >= expireSeconds*time.Second {
		return update, nil
	}
	s.client.base = update
	defer func() { s.client.base = nil }()
	return s.queryCache()
}

// queryChecksPerTimeout bounds how often Client.RequestQuery causes a query within one refresh timeout.
const queryChecksPerTimeout = 3

// waitForNextQuery is waitForNotify, but also returns if Client.RequestQuery has been called, which it checks once per checkInterval.
func (s *clientSession) waitForNextQuery(deadline time.Time, checkInterval time.Duration) error {
	for time.Until(deadline) > checkInterval {
		if err := s.waitForNotify(time.Now().Add(checkInterval)); err != nil || s.notified || s.client.isQueryPending.Load() {
			return err
		}
	}
	return s.waitForNotify(deadline)
}

func (s *clientSession) queryCache() (*Update, error) {
	result := Update{ROAs: &roa.Table{}, Extended: s.extended, HasRevocations: s.isSubscribed}
	output := encoder{version: s.version}
	base := s.client.base
	isIncremental := base != nil && base.Version == s.version && base.Extended == s.extended && base.HasRevocations == s.isSubscribed
	if isIncremental {
		result = *base
		output.addPDU(typeSerialQuery, base.sessionID, base.serial)
	} else {
		output.addPDU(typeResetQuery, 0)
	}
	result.Attestation = s.attestation
	s.client.isQueryPending.Store(false)
	s.queriedAt = clock.Now()
	result.ReadAt = s.queriedAt
	s.notified = false
	if err := s.flushOutput(&output); err != nil {
		return nil, err
	}
	response, err := s.readResponsePDU()
	switch {
	case err != nil:
		return nil, err
	case response.getType() == typeCacheReset && isIncremental:
		s.client.base = nil
		if s.hasInheritedVersion { // The cache may have been upgraded.
			return nil, errVersionReset
		}
		return s.queryCache()
	case response.getType() != typeCacheResponse:
		return nil, newError(CodeCorruptData, "response starts with PDU type %d, expected Cache Response", response.getType())
	case isIncremental && (response.getField() != base.sessionID || s.version != base.Version):
		return nil, newError(CodeCorruptData, "response has session ID %d and version %d, expected %d and %d",
			response.getField(), s.version, base.sessionID, base.Version)
	}
	s.hasInheritedVersion = false
	result.sessionID = response.getField()
	result.Version = s.version
	return s.receiveTransfer(&transfer{result: result, base: base})
}

func (s *clientSession) receiveTransfer(pending *transfer) (*Update, error) {
	for complete := false; !complete; {
		message, err := s.readResponsePDU()
		if err != nil {
			return nil, err
		}
		complete, err = pending.addPDU(message)
		if err != nil {
			return nil, err
		}
	}
	if s.extended {
		s.attestation = pending.result.Attestation
		if err := s.client.options.Handler.VerifyAttestation(s.attestation); err != nil {
			return nil, newError(CodeCorruptData, "attestation of position %+v is invalid: %v", s.attestation.Position, err)
		}
	}
	// A pointer into pending would keep its base alive, and so every earlier Update of the session.
	return new(pending.result), s.checkRevocation((*identity.Credentials).CheckRevocation)
}

// waitForNotify returns nil after a Serial Notify or at deadline.
func (s *clientSession) waitForNotify(deadline time.Time) error {
	for !s.notified {
		if err := s.returnBatches(); err != nil {
			return err
		}
		err := s.waitForInput(deadline)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		} else if err != nil {
			return err
		}
		if message, err := s.dispatchPDU(); err != nil {
			return err
		} else if message != nil {
			return newError(CodeCorruptData, "PDU of type %d answers no query", message.getType())
		}
	}
	return nil
}

func (s *clientSession) readResponsePDU() (pdu, error) {
	for {
		if message, err := s.dispatchPDU(); message != nil || err != nil {
			return message, err
		}
	}
}

// dispatchPDU reads one PDU. It handles the types that may arrive at any time, and returns any other.
func (s *clientSession) dispatchPDU() (pdu, error) {
	message, err := s.readPDU()
	if err != nil {
		return nil, err
	}
	switch message.getType() {
	case typeErrorReport:
		// No Data Available in the query's version shows that the cache supports it, even if the connection ends next.
		s.negotiated = s.negotiated || ErrorCode(message.getField()) == CodeNoDataAvailable && message.getVersion() == s.version
		return nil, parseErrorReport(message)
	case typeSerialNotify:
		s.notified = true
		return nil, nil
	case typeRevocations:
		return nil, s.receiveRevocations(message)
	case typeRecordList, typeSignedBatch:
		return nil, s.receiveBatchPDU(message)
	case typeProbes:
		s.probes, err = parseProbes(message, s.probes)
		if err == nil {
			s.client.options.Handler.HandleProbes(s.probes)
		}
		return nil, err
	}
	if !s.negotiated {
		s.version = min(s.version, message.getVersion())
		s.negotiated = true
	}
	if message.getVersion() != s.version {
		return nil, newError(CodeUnexpectedVersion, "PDU has version %d in a session of version %d", message.getVersion(), s.version)
	}
	return message, nil
}

// sendReports sends the latest report at the start of the session and after each change. The
// minimum interval grows with the answer count, which bounds the CPU time when many keys roll at once.
func (s *clientSession) sendReports(ctx context.Context, version uint8) error {
	var sent *api.RouterReport
	var sentAnswers []api.ProbeAnswer
	for {
		if latest := s.client.report.Load(); latest != sent {
			report := *latest
			output := acquireEncoder(version)
			report.Answers = sortedset.From(report.Answers[:min(len(report.Answers), MaxListLength)], compareAnswers)
			if sent == nil || sent.Details != report.Details {
				if err := output.addReportDetails(report.Details); err != nil {
					return err
				}
			}
			output.addReport(&report, sentAnswers, s.client.getReportFlags())
			err := s.flushOutput(output)
			if output.release(); err != nil {
				return err
			}
			sent = latest
			sentAnswers = report.Answers
			pause := min(time.Duration(len(sentAnswers))*50*time.Microsecond, s.client.options.Cycle/20)
			s.client.reportPacer.Pause(ctx, pause)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.client.reportChanged:
		}
	}
}

func (s *clientSession) sendRefreshRequests(ctx context.Context, version uint8) error {
	limiter := NewRefreshLimiter(s.client.options.Cycle)
	var requestedAt time.Time
	defer func() {
		if time.Since(requestedAt) < 2*s.writeTimeout+model.Cycle(s.client.options.Cycle).PollInterval() {
			s.client.RequestRefresh() // The failed connection may not have delivered it.
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.client.refreshPending:
		}
		requestedAt = time.Now()
		if !clock.Sleep(ctx, limiter.Reserve().Delay()) {
			return ctx.Err()
		}
		output := encoder{version: version}
		output.addPDU(typeRefreshRequest, 0)
		if err := s.flushOutput(&output); err != nil {
			return err
		}
	}
}

// NewRefreshLimiter returns the rate limit that routers apply to refresh requests and caches to
// unscheduled reads: a burst of four, then one per second. A refresh can wait at both limits, so at a short cycle
// the interval is a quarter of CutOffTimeout. Otherwise a router with working caches would start the unsigned fallback.
func NewRefreshLimiter(cycle time.Duration) *rate.Limiter {
	return rate.NewLimiter(rate.Every(min(model.Cycle(cycle).CutOffTimeout()/4, time.Second)), 4)
}
