package rtr

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// This file lets a cache tell the end of a router's process from other ends of its session. See journal/drain-scope.md.
//
// The former closes a direct connection without an Error Report. A relayed one also closes with the BGP session that carries it.

// relayedReportBit is set in the header field of a relayed session's reports. A cache of release 0.3 ignores that field.
const relayedReportBit = 1

func (c *Client) getReportFlags() uint16 {
	if c.options.DialRelay != nil {
		return relayedReportBit
	}
	return 0
}

// announceTimeout sends an Error Report if err, which ends a direct extended session, is a timeout.
func (s *clientSession) announceTimeout(err error) {
	if s.extended && s.client.options.DialRelay == nil && errors.Is(err, os.ErrDeadlineExceeded) {
		output := encoder{version: s.version}
		output.addErrorReport(&Error{Code: CodeInternalError, Text: "the cache's response has timed out"}, nil)
		_ = s.flushOutput(&output) // The session ends in either case.
	}
}

func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// notifyDisconnect calls ServerOptions.OnDisconnect for a session that its router has closed, unless the same process has another one.
// It requires the mutex.
func (s *Server) notifyDisconnect(closed *serverSession) {
	last := closed.directReport.Load()
	if last == nil || s.options.OnDisconnect == nil {
		return
	}
	for session := range s.sessions {
		if other := session.directReport.Load(); other != nil && other.Incarnation == last.Incarnation && other.Router == last.Router {
			return
		}
	}
	s.options.OnDisconnect(*last)
}
