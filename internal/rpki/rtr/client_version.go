package rtr

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"
)

// This file selects the protocol version of a client's sessions (RFC 8210 section 7).

// errVersionReset ends a session that has offered a lower version only to continue from a serial, which the cache no longer has.
var errVersionReset = errors.New("the cache has reset a session of an earlier protocol version")

// errVersionRetry ends a session whose version an error has lowered.
var errVersionRetry = errors.New("the latest protocol version is due to be offered again")

// maxVersionRetryDelay is the default Retry Interval.
const maxVersionRetryDelay = 10 * time.Minute

// unansweredError means that a standard cache has closed the connection in place of its first response.
type unansweredError struct{ error }

func (e unansweredError) Unwrap() error { return e.error }

// markUnansweredQuery takes the error that has ended the session. A timeout says nothing about the cache's version.
func (s *clientSession) markUnansweredQuery(err error) error {
	if s.client.options.PlainTCP && !s.negotiated && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)) {
		return unansweredError{err}
	}
	return err
}

// versionState is what a Client remembers about the versions of its cache.
type versionState struct {
	// cause is the error because of which the current or latest session has offered less than latestVersion, or nil.
	cause error
	// isBaseLowered means that the latest complete transfer had a cause.
	isBaseLowered bool
	// highest is the highest version of a complete transfer.
	highest uint8
	// retryDelay is the lifetime of the latest session whose version was lowered without a refusal by the cache.
	retryDelay time.Duration
}

// recordTransfer returns the Update.VersionError of a transfer in version.
func (v *versionState) recordTransfer(version uint8) error {
	v.highest, v.isBaseLowered = max(v.highest, version), v.cause != nil
	if version == latestVersion {
		v.retryDelay = 0
	}
	if v.cause == nil || version == v.highest && !hasCode(v.cause, CodeASPAProviderList) {
		return nil
	}
	return fmt.Errorf("the session uses RTR version %d after an error: %w", version, v.cause)
}

// scheduleVersionRetry returns when a new session with a standard cache ends for another offer of latestVersion, or the zero time.
// A cache that has refused a version cannot acquire it while the connection lasts, but any other error may be temporary.
func (c *Client) scheduleVersionRetry() time.Time {
	state := &c.versions
	if state.cause == nil || hasCode(state.cause, CodeUnsupportedVersion) {
		return time.Time{}
	}
	state.retryDelay = min(max(2*state.retryDelay, c.getMaxReconnectDelay()), maxVersionRetryDelay)
	return time.Now().Add(state.retryDelay)
}

// runHighestVersion runs a session, and another after each whose version the cache does not support. A serial belongs to one
// version, so the first session with a standard cache has that of the previous transfer, unless an error had led to that version.
func (c *Client) runHighestVersion(ctx context.Context) error {
	version := uint8(latestVersion)
	if c.base != nil && c.options.PlainTCP && !c.versions.isBaseLowered {
		version = c.base.Version
	}
	c.versions.cause = nil
	// Version 0 would lose the router keys, so only a refusal leads to it.
	minVersion := uint8(1)
	for {
		err := c.runSession(ctx, version)
		report, isReport := errors.AsType[*Error](err)
		_, isUnanswered := errors.AsType[unansweredError](err)
		// A restarted cache may only close on an unknown session ID.
		if errors.Is(err, errVersionReset) || isUnanswered && c.base != nil && c.base.Version == version {
			c.base, err = nil, errVersionRetry
		}
		switch {
		case errors.Is(err, errVersionRetry):
			version, minVersion, c.versions.cause = latestVersion, 1, nil
			continue
		case isReport && report.Code == CodeUnsupportedVersion && version > 0:
			// Some caches refuse in version 0 because none is negotiated yet, so no version is skipped.
			minVersion = min(minVersion, report.version)
		case version <= minVersion || !c.options.PlainTCP:
			return err
		case isUnanswered, isReport && report.Received && report.version < version:
		case isReport && report.Code == CodeASPAProviderList && !report.Received:
			// Earlier revisions of version 2 have another ASPA PDU, and the cache's other data is still needed.
		default:
			return err
		}
		version, c.versions.cause = version-1, err
	}
}
