package httpapi

import (
	"bytes"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// priorityProtocol is an ALPN name that no server selects. It is readable in the ClientHello, before any computation.
const priorityProtocol = "pathseal-priority"

// RequestPriority makes the handshakes of c wait only for those of other such clients. It must precede the first request.
// Any client can claim that, and then gains no more than a second queue.
func (c *Client) RequestPriority() {
	c.GetTransport().TLSClientConfig.NextProtos = []string{"http/1.1", priorityProtocol}
}

// QueueHandshakes wraps the listener under a TLS listener for Serve, so that at most one new connection per processor computes at
// a time. Thousands of runnable handshakes would otherwise delay every request on an established connection, Raft's too.
// A connection holds its slot only from the arrival of bytes until its next read or write, so a slow client delays no other.
func QueueHandshakes(listener net.Listener) net.Listener {
	return queueingListener{listener, make(chan struct{}, runtime.GOMAXPROCS(0)), make(chan struct{}, 1)}
}

type queueingListener struct {
	net.Listener
	slots, prioritySlots chan struct{}
}

// Accept implements net.Listener.
func (l queueingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &queuedConnection{Conn: connection, slots: l.slots, prioritySlots: l.prioritySlots}, nil
}

type queuedConnection struct {
	net.Conn
	// slots becomes prioritySlots before the first is taken, or never. prioritySlots is nil after the first read.
	slots, prioritySlots     chan struct{}
	holdsSlot, isEstablished atomic.Bool
}

func (c *queuedConnection) releaseSlot() {
	if c.holdsSlot.CompareAndSwap(true, false) {
		<-c.slots
	}
}

// leaveQueue is called on the connection's goroutine, before its first request is handled or when it ends.
func (c *queuedConnection) leaveQueue() {
	c.isEstablished.Store(true)
	c.releaseSlot()
}

// Read implements net.Conn. It sheds a connection that has waited until its client must have given up.
func (c *queuedConnection) Read(buffer []byte) (int, error) {
	c.releaseSlot()
	count, err := c.Conn.Read(buffer)
	if err != nil || c.isEstablished.Load() {
		return count, err
	}
	if c.prioritySlots != nil && bytes.Contains(buffer[:count], []byte(priorityProtocol)) {
		c.slots = c.prioritySlots
	}
	c.prioritySlots = nil
	select {
	case c.slots <- struct{}{}:
		c.holdsSlot.Store(true)
		return count, nil
	case <-time.After(connectTimeout):
		return 0, os.ErrDeadlineExceeded
	}
}

// Write implements net.Conn.
func (c *queuedConnection) Write(data []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(data)
}
