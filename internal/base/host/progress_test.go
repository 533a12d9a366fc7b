package host

import (
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// slowSocket is a Host with one Conn. Its peer acknowledges a byte each second, and a write returns only after the last one.
type slowSocket struct {
	linux
	Conn
	readLimit         uint64
	acknowledgedBytes atomic.Uint64
	deadline          atomic.Pointer[time.Time]
}

func (s *slowSocket) SyscallConn() (syscall.RawConn, error) { return controlOnlySocket{}, nil }

type controlOnlySocket struct{ syscall.RawConn }

func (controlOnlySocket) Control(operation func(uintptr)) error {
	operation(0)
	return nil
}

func (s *slowSocket) GetTCPInfo(int) (*unix.TCPInfo, error) {
	return &unix.TCPInfo{Bytes_acked: s.acknowledgedBytes.Load()}, nil
}

func (s *slowSocket) SetWriteDeadline(deadline time.Time) error {
	s.deadline.Store(&deadline)
	return nil
}

func (s *slowSocket) Write(data []byte) (int, error) {
	for s.acknowledgedBytes.Load() < uint64(len(data)) {
		time.Sleep(time.Second)
		if deadline := s.deadline.Load(); !deadline.IsZero() && time.Now().After(*deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		s.acknowledgedBytes.Store(min(s.acknowledgedBytes.Load()+1, s.readLimit))
	}
	return len(data), nil
}

func TestWriteToASocketTimesOutOnlyWithoutAcknowledgements(t *testing.T) {
	const timeout, byteCount = 40 * time.Second, 1000
	for _, readLimit := range []uint64{0, byteCount / 2, byteCount} {
		synctest.Test(t, func(t *testing.T) {
			socket, startedAt := &slowSocket{readLimit: readLimit}, time.Now()
			defer Install(Install(socket))
			err := WriteWithIdleTimeout(socket, make([]byte, byteCount), timeout)
			if idleTime := time.Since(startedAt) - time.Duration(readLimit)*time.Second; readLimit == byteCount {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
				require.GreaterOrEqual(t, idleTime, timeout)
				require.LessOrEqual(t, idleTime, timeout+timeout/progressCheckCount+time.Second)
			}
		})
	}
}

func TestWriteToAPipeTimesOutOnlyWithoutReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, chunkCount = time.Minute, 10
		writer, reader := net.Pipe()
		go func() {
			for range chunkCount {
				time.Sleep(timeout / 2)
				_, _ = reader.Read(make([]byte, progressChunkBytes))
			}
		}()
		require.NoError(t, WriteWithIdleTimeout(writer, make([]byte, chunkCount*progressChunkBytes), timeout))
		require.ErrorIs(t, WriteWithIdleTimeout(writer, []byte{0}, timeout), os.ErrDeadlineExceeded)
	})
}
