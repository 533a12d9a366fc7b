package host

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxShortTransferBytes is the size of a BGP message without the extension of RFC 8654.
const maxShortTransferBytes = 4096

// linux is the Host of a real process.
type linux struct{}

func (linux) Dial(ctx context.Context, dialer *net.Dialer, address string) (Conn, error) {
	var connection net.Conn
	var err error
	if name, port, isName := splitHostName(address); isName {
		connection, err = dialName(ctx, dialer, name, port)
	} else {
		connection, err = dialer.DialContext(ctx, "tcp", address)
	}
	if err != nil {
		return nil, err
	}
	return connection.(*net.TCPConn), nil
}

func (linux) Listen(ctx context.Context, config *net.ListenConfig, address string) (Listener, error) {
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// TransferBytes does not tell the runtime of a short transfer, because that wakes the runtime's monitor thread,
// which costs more than the transfer.
func (linux) TransferBytes(syscallNumber, descriptor uintptr, buffer []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	if len(buffer) <= maxShortTransferBytes {
		count, _, errno = syscall.RawSyscall(syscallNumber, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	} else {
		count, _, errno = syscall.Syscall(syscallNumber, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	}
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func (linux) GetQueueLength(descriptor int, request uint) (uint32, error) {
	return unix.IoctlGetUint32(descriptor, request)
}

func (linux) GetTCPInfo(descriptor int) (*unix.TCPInfo, error) {
	return unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
}

func (linux) OpenNetlinkSocket(flags int) (int, error) {
	return unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|flags, unix.NETLINK_ROUTE)
}

func (linux) ReadBootClock() time.Duration { return ReadKernelClock(unix.CLOCK_BOOTTIME) }

func (linux) ReadBootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }

func (linux) SyncFile(file *os.File) error { return file.Sync() }

func (linux) GetStandardError() io.Writer { return os.Stderr }

// ReadKernelClock returns the kernel's clock with clockID, whichever Host is installed.
func ReadKernelClock(clockID int32) time.Duration {
	var now unix.Timespec
	// unix.ClockGettime announces a blocking call, which wakes the runtime's monitor thread.
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic("clock_gettime: " + errno.Error())
	}
	return time.Duration(now.Nano())
}
