package rtr

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
)

// computeTimeout returns the limit of a handshake, of a write without progress and of a pause within a response.
func computeTimeout(cycle time.Duration) time.Duration {
	return min(max(cycle, 5*time.Second), 30*time.Second)
}

// stream is the transport of one session, on either side. One goroutine reads; any may write.
type stream struct {
	pduReader
	connection  net.Conn
	credentials *identity.Credentials // nil on plain TCP
	tlsState    tls.ConnectionState
	// renewedPeerChain, unless it is nil, replaces the PeerCertificates of tlsState.
	renewedPeerChain atomic.Pointer[[]*x509.Certificate]
	// writeMutex orders the writes, and guards sentChainPEM, the latest own chain that the peer has.
	writeMutex   sync.Mutex
	sentChainPEM []byte
	writeTimeout time.Duration
	// readTimeout limits each read from the connection.
	readTimeout time.Duration
	// isIdle means that the peer owes no input, and that the reader has set the deadline. watchdog, if set, times all other reads.
	isIdle   bool
	watchdog *watchdog
	// minTimeout, if set, holds a time.Duration to which both timeouts are raised.
	minTimeout *atomic.Int64
}

// openStream completes the handshake if connection is a *tls.Conn.
func openStream(ctx context.Context, connection net.Conn, credentials *identity.Credentials, timeout time.Duration) (*stream, error) {
	result := &stream{connection: connection, readTimeout: timeout, writeTimeout: timeout}
	result.input = bufio.NewReader(result)
	if secured, ok := connection.(*tls.Conn); ok {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if credentials != nil { // A renewal during the handshake is sent again.
			result.sentChainPEM = credentials.GetChainPEM()
		}
		err := secured.HandshakeContext(ctx)
		// crypto/tls has no error value for a failed ALPN negotiation, on either side.
		if err != nil && strings.Contains(err.Error(), "application protocol") {
			return nil, fmt.Errorf("%w: %s", err, model.UpgradeAdvice)
		} else if err != nil {
			return nil, err
		}
		result.credentials = credentials
		result.tlsState = secured.ConnectionState()
		result.extended = result.hasLatestExtensions() || result.tlsState.NegotiatedProtocol == previousProtocol
	}
	return result, nil
}

// hasLatestExtensions reports whether the peer accepts the PDUs that previousProtocol lacks.
func (s *stream) hasLatestExtensions() bool {
	return s.tlsState.NegotiatedProtocol == ExtensionProtocol
}

func (s *stream) raiseTimeout(timeout time.Duration) time.Duration {
	if s.minTimeout == nil {
		return timeout
	}
	return max(timeout, time.Duration(s.minTimeout.Load()))
}

// Read implements io.Reader for the buffered input.
func (s *stream) Read(buffer []byte) (length int, err error) {
	if s.isIdle {
		return s.connection.Read(buffer)
	}
	if s.watchdog != nil {
		s.watchdog.beginWait()
		defer func() {
			if length > 0 {
				s.watchdog.endWait()
			}
		}()
	}
	if err := s.connection.SetReadDeadline(time.Now().Add(s.raiseTimeout(s.readTimeout))); err != nil {
		return 0, err
	}
	return s.connection.Read(buffer)
}

// flushOutput writes and empties the buffer of output.
func (s *stream) flushOutput(output *encoder) error {
	if len(output.buffer) == 0 {
		return nil
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := host.WriteWithIdleTimeout(s.connection, s.addRenewedChain(output.buffer), s.raiseTimeout(s.writeTimeout))
	output.buffer = output.buffer[:0]
	return err
}

// sendErrorReport reports err to the peer if it is a locally detected protocol error whose cause
// is not itself an Error Report.
func (s *stream) sendErrorReport(version uint8, err error) error {
	output := encoder{version: version}
	if report, ok := errors.AsType[*Error](err); ok && len(s.lastPDU) >= headerLength && s.lastPDU.getType() != typeErrorReport {
		output.addErrorReport(report, s.lastPDU)
	}
	return s.flushOutput(&output)
}

// checkRevocation returns an error if the peer's certificate was revoked after the handshake.
func (s *stream) checkRevocation(check func(*identity.Credentials, tls.ConnectionState) error) error {
	if s.credentials == nil {
		return nil
	}
	state := s.tlsState
	state.PeerCertificates = s.getPeerChain()
	return check(s.credentials, state)
}

func (s *stream) getPeerChain() []*x509.Certificate {
	if renewed := s.renewedPeerChain.Load(); renewed != nil {
		return *renewed
	}
	return s.tlsState.PeerCertificates
}
