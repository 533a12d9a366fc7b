package virtual

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// bufferBytes is the size of each send and receive buffer.
const bufferBytes = 256 << 10

// connection is one end of a TCP connection.
type connection struct {
	world         *World
	process       *Process
	descriptor    uintptr
	flow          Flow
	latency       time.Duration
	local, remote *net.TCPAddr
	peer          *connection

	unsent, received   bytes.Buffer
	deliveredBytes     uint64
	delivery           *time.Timer
	isDeliveryPending  bool
	readable, writable condition
	writeMutex         sync.Mutex

	hasKeepAlive, isWriteClosed, isClosed, hasReceivedFIN, hasReceivedRST bool
}

// condition is a sync.Cond with a deadline.
type condition struct {
	*sync.Cond
	deadline time.Time
	timer    *time.Timer
}

func (c *condition) setDeadline(deadline time.Time) {
	c.deadline = deadline
	c.Broadcast()
}

func (c *condition) hasExpired() bool { return !c.deadline.IsZero() && time.Until(c.deadline) <= 0 }

func (c *condition) waitForChange() {
	if !c.deadline.IsZero() {
		if c.timer == nil {
			c.timer = time.AfterFunc(time.Hour, c.Broadcast)
		}
		c.timer.Reset(time.Until(c.deadline))
		defer c.timer.Stop()
	}
	c.Wait()
}

func (w *World) newConnection(process *Process, flow Flow, latency time.Duration) *connection {
	w.lastDescriptor++
	c := &connection{world: w, process: process, descriptor: w.lastDescriptor, flow: flow, latency: latency}
	c.readable.Cond, c.writable.Cond = sync.NewCond(noLock{}), sync.NewCond(noLock{})
	runAs(nil, func() { c.delivery = time.AfterFunc(time.Hour, c.deliverBytes) }) // The kernel outlives the process.
	c.delivery.Stop()
	w.connections[c.descriptor], process.connections[c.descriptor] = c, c
	return c
}

func (c *connection) scheduleDelivery(delay time.Duration) {
	if !c.isDeliveryPending {
		c.isDeliveryPending = true
		c.delivery.Reset(delay)
	}
}

// deliverBytes moves unsent data, and then a FIN, to the peer.
func (c *connection) deliverBytes() {
	c.isDeliveryPending = false
	if c.world.connections[c.descriptor] == nil || c.world.isDropped(c.flow) {
		return
	}
	peer, rate := c.peer, c.world.getRate(c.flow)
	if peer.isClosed {
		isPeerGone := c.world.connections[peer.descriptor] == nil && !c.hasReceivedFIN
		if !c.world.isDropped(peer.flow) && (c.unsent.Len() > 0 && (c.hasReceivedFIN || isPeerGone) || c.hasKeepAlive && isPeerGone) {
			c.hasReceivedRST = true
			c.readable.Broadcast()
			c.writable.Broadcast()
		}
		if c.isClosed {
			delete(c.world.connections, c.descriptor)
		}
		return
	}
	data := c.unsent.Next(max(min(rate, bufferBytes-peer.received.Len()), 0))
	peer.received.Write(data)
	c.deliveredBytes += uint64(len(data))
	peer.hasReceivedFIN = c.isWriteClosed && c.unsent.Len() == 0
	if c.isClosed && peer.hasReceivedFIN {
		delete(c.world.connections, c.descriptor)
		if peer.unsent.Len() > 0 {
			peer.scheduleDelivery(c.latency)
		}
	}
	if len(data) > 0 && rate < bufferBytes {
		c.scheduleDelivery(time.Duration(len(data)) * time.Second / time.Duration(rate))
	}
	peer.readable.Broadcast()
	c.writable.Broadcast()
}

// abandon forgets the connection without a FIN.
func (c *connection) abandon() {
	c.isClosed = true
	delete(c.world.connections, c.descriptor)
}

func (c *connection) newError(operation string, cause error) error {
	if errno, isErrno := cause.(syscall.Errno); isErrno {
		cause = os.NewSyscallError(operation, errno)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.local, Addr: c.remote, Err: cause}
}

// readWithoutBlocking has the results of the system call.
func (c *connection) readWithoutBlocking(buffer []byte) (int, error) {
	switch {
	case c.received.Len() > 0:
		if c.peer.unsent.Len() > 0 {
			c.peer.scheduleDelivery(2 * c.latency)
		}
		return c.received.Read(buffer)
	case c.hasReceivedFIN:
		return 0, nil
	case c.hasReceivedRST:
		return 0, syscall.ECONNRESET
	}
	return 0, syscall.EAGAIN
}

// writeWithoutBlocking has the results of the system call.
func (c *connection) writeWithoutBlocking(data []byte) (int, error) {
	if c.isWriteClosed || c.hasReceivedRST {
		return 0, syscall.EPIPE
	}
	capacity := c.world.getRate(c.flow)
	if capacity == 0 {
		capacity = bufferBytes
	}
	count := min(len(data), capacity-c.unsent.Len())
	if count <= 0 && len(data) > 0 {
		return 0, syscall.EAGAIN
	}
	c.scheduleDelivery(c.latency)
	return c.unsent.Write(data[:max(count, 0)])
}

// retryUntilDone calls attempt after each change of ready until it returns true.
func (c *connection) retryUntilDone(operation string, ready *condition, attempt func() bool) error {
	for ; ; ready.waitForChange() {
		switch {
		case c.isClosed:
			return c.newError(operation, net.ErrClosed)
		case ready.hasExpired():
			return c.newError(operation, os.ErrDeadlineExceeded)
		case attempt():
			return nil
		}
	}
}

func (c *connection) Read(buffer []byte) (count int, err error) {
	waitErr := c.retryUntilDone("read", &c.readable, func() bool {
		count, err = c.readWithoutBlocking(buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	switch {
	case waitErr != nil:
		return 0, waitErr
	case err != nil:
		return 0, c.newError("read", err)
	case count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return count, nil
}

func (c *connection) Write(data []byte) (total int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	waitErr := c.retryUntilDone("write", &c.writable, func() bool {
		var count int
		count, err = c.writeWithoutBlocking(data[total:])
		total += count
		return total == len(data) || err != nil && !errors.Is(err, syscall.EAGAIN)
	})
	if waitErr == nil && err != nil {
		return total, c.newError("write", err)
	}
	return total, waitErr
}

func (c *connection) CloseWrite() error {
	c.isWriteClosed = true
	c.scheduleDelivery(c.latency)
	return nil
}

func (c *connection) Close() error {
	if c.isClosed {
		return c.newError("close", net.ErrClosed)
	}
	c.isClosed = true
	delete(c.process.connections, c.descriptor)
	c.readable.Broadcast()
	c.writable.Broadcast()
	if c.peer.unsent.Len() > 0 {
		c.peer.scheduleDelivery(c.latency)
	}
	return c.CloseWrite()
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.readable.setDeadline(deadline)
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.writable.setDeadline(deadline)
	return nil
}

func (c *connection) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	c.hasKeepAlive = config.Enable
	return nil
}

// SetLinger has no effect: Close always sends a FIN.
func (c *connection) SetLinger(int) error { return nil }

func (c *connection) LocalAddr() net.Addr { return c.local }

func (c *connection) RemoteAddr() net.Addr { return c.remote }

func (c *connection) SyscallConn() (syscall.RawConn, error) { return rawConnection{c}, nil }

type rawConnection struct{ *connection }

func (c rawConnection) Control(operation func(descriptor uintptr)) error {
	if c.isClosed {
		return c.newError("raw-control", net.ErrClosed)
	}
	operation(c.descriptor)
	return nil
}

func (c rawConnection) Read(attempt func(descriptor uintptr) bool) error {
	return c.retryUntilDone("raw-read", &c.readable, func() bool { return attempt(c.descriptor) })
}

func (c rawConnection) Write(attempt func(descriptor uintptr) bool) error {
	return c.retryUntilDone("raw-write", &c.writable, func() bool { return attempt(c.descriptor) })
}
