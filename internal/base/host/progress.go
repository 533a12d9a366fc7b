package host

import (
	"cmp"
	"crypto/tls"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// progressCheckCount is the number of checks per idle timeout.
	progressCheckCount = 8
	// progressChunkBytes is the least output that counts as progress on a writer without a socket. It fills one TLS record.
	progressChunkBytes = 16 << 10
)

// DeadlineWriter is a connection or an HTTP response.
type DeadlineWriter interface {
	io.Writer
	SetWriteDeadline(time.Time) error
}

// WriteWithIdleTimeout writes data, and fails with os.ErrDeadlineExceeded once the receiver has accepted nothing for timeout.
// It replaces the write deadline. A deadline alone would fail a slow reader, because the kernel wakes a blocked writer only
// when a third of the send buffer, which can hold megabytes, is free.
func WriteWithIdleTimeout(writer DeadlineWriter, data []byte, timeout time.Duration) error {
	if socket := findSocket(writer); socket != nil {
		_ = writer.SetWriteDeadline(time.Time{}) // A closed connection fails the write.
		defer WatchOutputProgress(socket, timeout, func() { _ = writer.SetWriteDeadline(time.Now()) })()
		_, err := writer.Write(data)
		return err
	}
	for chunk := range slices.Chunk(data, progressChunkBytes) {
		_ = writer.SetWriteDeadline(time.Now().Add(timeout))
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// findSocket returns the TCP socket that carries writer, or nil.
func findSocket(writer io.Writer) (socket syscall.RawConn) {
	switch connection := writer.(type) {
	case *tls.Conn:
		return findSocket(connection.NetConn())
	case Conn:
		socket, _ = connection.SyscallConn()
	}
	return socket
}

// WatchOutputProgress calls onTimeout once the peer's TCP has acknowledged nothing for timeout, and at most an eighth later.
// It counts checks instead of elapsed time, so a pause of this process cannot cause that. No call follows the return of stop.
func WatchOutputProgress(socket syscall.RawConn, timeout time.Duration, onTimeout func()) (stop func()) {
	var state struct {
		sync.Mutex
		timer             *time.Timer // nil after stop
		acknowledgedBytes uint64
		idleCount         int
	}
	state.Lock()
	defer state.Unlock()
	state.idleCount = -1 // The first check reads the initial count, so that a write that does not block costs no system call.
	state.timer = time.AfterFunc(timeout/progressCheckCount, func() {
		state.Lock()
		defer state.Unlock()
		if state.timer == nil {
			return
		}
		state.idleCount++
		if info, err := ReadTCPInfo(socket); err == nil && info.Bytes_acked != state.acknowledgedBytes {
			state.acknowledgedBytes, state.idleCount = info.Bytes_acked, 0
		}
		if state.idleCount == progressCheckCount {
			onTimeout()
		} else {
			state.timer.Reset(timeout / progressCheckCount)
		}
	})
	return func() {
		state.Lock()
		defer state.Unlock()
		state.timer.Stop()
		state.timer = nil
	}
}

// ReadTCPInfo is GetTCPInfo for the SyscallConn of a Conn.
func ReadTCPInfo(socket syscall.RawConn) (info *unix.TCPInfo, err error) {
	controlErr := socket.Control(func(descriptor uintptr) { info, err = GetTCPInfo(int(descriptor)) })
	return info, cmp.Or(controlErr, os.NewSyscallError("getsockopt TCP_INFO", err))
}
