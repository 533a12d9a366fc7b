package rtr

import (
	"context"
	"errors"
	"io"
	"syscall"
)

// This file selects the protocol version of a client's sessions (RFC 8210 section 7).

// errVersionReset ends a session that has offered a lower version only to continue from a serial, which the cache no longer has.
var errVersionReset = errors.New("the cache has reset a session of an earlier protocol version")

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

// runHighestVersion runs a session, and another after each whose version the cache does not support. A serial belongs to
// one version, so the first session with a standard cache has that of the previous transfer.
func (c *Client) runHighestVersion(ctx context.Context) error {
	version := uint8(latestVersion)
	if c.base != nil && c.options.PlainTCP {
		version = c.base.Version
	}
	for {
		err := c.runSession(ctx, version)
		report, isReport := errors.AsType[*Error](err)
		_, isUnanswered := errors.AsType[unansweredError](err)
		switch {
		case errors.Is(err, errVersionReset), isUnanswered && c.base != nil: // A restarted cache may only close on an unknown session ID.
			c.base, version = nil, latestVersion
		case isUnanswered && version == aspaVersion: // Version 0 would lose the router keys, so only an Error Report leads to it.
			version--
		case !isReport || version == 0:
			return err
		case report.Code == CodeUnsupportedVersion:
			version = min(version-1, report.version)
		case version < aspaVersion || !c.options.PlainTCP:
			return err
		case report.Received && report.version < aspaVersion:
			version = aspaVersion - 1
		case report.Code == CodeASPAProviderList && !report.Received:
			version = aspaVersion - 1 // Earlier revisions of version 2 have another ASPA PDU, and the cache's other data is still needed.
		default:
			return err
		}
	}
}
