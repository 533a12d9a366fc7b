// Package reverse owns connections on which the side that dials is the HTTP server, so that a router needs no inbound
// management port. The router opens a mutual TLS connection to its CA and upgrades it. From then on the CA sends HTTP/2
// requests, which the router authorizes with the identity of that handshake.
package reverse

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/identity"
)

// Path is where a CA accepts the upgrade. It is a POST, which is logged with its actor, because it decides who gets the router's keys.
const Path = "/v1/router-connection"

const (
	protocolName = "pathseal-reverse/1"
	// maxRedialDelay bounds the delay between two attempts to reach a CA that is down.
	maxRedialDelay = time.Second
	// redialTimeout is the time within which a running router replaces a connection that has ended.
	redialTimeout = 2 * maxRedialDelay
)

var errClosed = errors.New("the connection was closed")

// upgradedConnection hides the *tls.Conn from net/http, which would otherwise expect HTTP/2 to be negotiated in the handshake.
type upgradedConnection struct {
	net.Conn
	reader    io.Reader
	state     tls.ConnectionState
	closed    chan struct{}
	closeOnce sync.Once
}

// newUpgradedConnection takes the bytes that were read from connection after the upgrade's last header.
func newUpgradedConnection(connection net.Conn, state tls.ConnectionState, buffered []byte) *upgradedConnection {
	reader := io.MultiReader(bytes.NewReader(bytes.Clone(buffered)), connection)
	return &upgradedConnection{Conn: connection, reader: reader, state: state, closed: make(chan struct{})}
}

// Read implements net.Conn.
func (c *upgradedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// Close implements net.Conn. It does not wait to send a TLS alert.
func (c *upgradedConnection) Close() (err error) {
	c.closeOnce.Do(func() {
		close(c.closed)
		if secured, isTLS := c.Conn.(*tls.Conn); isTLS {
			err = secured.NetConn().Close()
		} else {
			err = c.Conn.Close()
		}
	})
	return err
}

// waitForEnd returns the reason once the connection is closed, ctx has ended, the peer is revoked, or credentials no longer have
// certificate. The peer knows only that one, and would refuse the connection when it expires.
func (c *upgradedConnection) waitForEnd(ctx context.Context, credentials *identity.Credentials, certificate []byte) error {
	for {
		changed := credentials.WatchTrust()
		if err := credentials.CheckRevocation(c.state); err != nil {
			return err
		}
		if !bytes.Equal(certificate, credentials.GetCertificate()) {
			return errors.New("this node's TLS certificate was replaced")
		}
		select {
		case <-changed:
		case <-c.closed:
			return errClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func newProtocols() *http.Protocols {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true) // The upgraded connection already has TLS.
	return &protocols
}
