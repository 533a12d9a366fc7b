package cachetunnel

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// Endpoint is the router's end of the tunnel. It has at most one connection, and is safe for concurrent use.
type Endpoint struct {
	// opened holds the connection until Accept takes it.
	opened chan net.Conn

	mutex        sync.Mutex
	connectionID uint64
	// pipe is the other end of that connection, or nil before the first.
	pipe net.Conn
}

// NewEndpoint returns an Endpoint without a connection.
func NewEndpoint() *Endpoint { return &Endpoint{opened: make(chan net.Conn, 1)} }

// RegisterRoutes lets the CAs of the router's network open a connection while isNeeded returns true.
func (e *Endpoint) RegisterRoutes(mux *httpapi.Mux, isNeeded func() bool) {
	authorities := httpapi.AllowSameNetwork(identity.RoleCA)
	httpapi.HandleJSON(mux, "POST "+pathOpen, authorities, func(_ *http.Request, input message) (message, error) {
		if !isNeeded() {
			return message{}, httpapi.Errorf(http.StatusConflict, "a cache tunnel requires bgpsec = true and only standard caches")
		}
		e.openConnection(input.ConnectionID)
		return message{}, nil
	})
	handle := func(path string, transfer func(pipe net.Conn, data []byte) ([]byte, error)) {
		httpapi.HandleJSON(mux, "POST "+path, authorities, func(request *http.Request, input message) (output message, err error) {
			pipe := e.findPipe(input.ConnectionID)
			if err = net.ErrClosed; pipe != nil {
				// The CA would not learn what an abandoned request has transferred.
				defer context.AfterFunc(request.Context(), func() { _ = pipe.Close() })()
				output.Data, err = transfer(pipe, input.Data)
			}
			if err != nil {
				return output, httpapi.Errorf(http.StatusGone, "the cache tunnel has ended at the router: %w", err)
			}
			return output, nil
		})
	}
	handle(pathWrite, func(pipe net.Conn, data []byte) ([]byte, error) { return nil, writeAll(pipe, data) })
	handle(pathRead, func(pipe net.Conn, _ []byte) ([]byte, error) { return readAvailable(pipe) })
	handle(pathClose, func(pipe net.Conn, _ []byte) ([]byte, error) { return nil, pipe.Close() })
	mux.MarkRoutine(pathWrite, pathRead, pathClose)
}

// readAvailable returns no bytes and no error after maxWait.
func readAvailable(pipe net.Conn) ([]byte, error) {
	_ = pipe.SetReadDeadline(time.Now().Add(maxWait)) // The read reports a closed connection.
	buffer := make([]byte, maxReadBytes)
	byteCount, err := pipe.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return buffer[:byteCount], err
}

func (e *Endpoint) openConnection(connectionID uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.closePipe()
	var connection net.Conn
	connection, e.pipe = net.Pipe()
	e.connectionID = connectionID
	e.opened <- connection
}

func (e *Endpoint) findPipe(connectionID uint64) net.Conn {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if connectionID != e.connectionID {
		return nil
	}
	return e.pipe
}

// Accept returns the next connection that a CA opens, or an error when ctx ends.
func (e *Endpoint) Accept(ctx context.Context) (net.Conn, error) {
	select {
	case connection := <-e.opened:
		return connection, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// CloseConnection ends the current connection, if there is one. It does not block.
func (e *Endpoint) CloseConnection() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.closePipe()
}

// closePipe requires the mutex, and leaves opened empty.
func (e *Endpoint) closePipe() {
	if e.pipe != nil {
		_ = e.pipe.Close()
	}
	select {
	case <-e.opened:
	default:
	}
}
