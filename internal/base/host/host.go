// Package host owns a node's access to its operating system: TCP, the boot clock and the flushing of files.
// A main function may call Install to replace it, as the simulator's does.
package host

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Conn is a TCP connection. The descriptor of its SyscallConn may be passed to the functions of this package.
type Conn interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetKeepAliveConfig(net.KeepAliveConfig) error
}

// Listener is a TCP listener. Each connection that Accept returns is a Conn.
type Listener interface {
	net.Listener
	syscall.Conn
}

// Host is an operating system. The functions of this package document its methods.
type Host interface {
	Dial(ctx context.Context, dialer *net.Dialer, address string) (Conn, error)
	Listen(ctx context.Context, config *net.ListenConfig, address string) (Listener, error)
	TransferBytes(syscallNumber, descriptor uintptr, buffer []byte) (int, error)
	GetQueueLength(descriptor int, request uint) (uint32, error)
	GetTCPInfo(descriptor int) (*unix.TCPInfo, error)
	OpenNetlinkSocket(flags int) (descriptor int, err error)
	ReadBootClock() time.Duration
	ReadBootID() ([]byte, error)
	SyncFile(file *os.File) error
	GetStandardError() io.Writer
}

var current Host = linux{}

// Install replaces the host of the process, and returns the previous one. It must precede every other call of this package.
func Install(replacement Host) (previous Host) {
	previous, current = current, replacement
	return previous
}

// Dial opens a TCP connection to address with the settings of dialer.
func Dial(ctx context.Context, dialer *net.Dialer, address string) (Conn, error) {
	return current.Dial(ctx, dialer, address)
}

// Listen opens a TCP listener with the default settings.
func Listen(ctx context.Context, address string) (Listener, error) {
	return ListenWithConfig(ctx, new(net.ListenConfig), address)
}

// ListenWithConfig opens a TCP listener with the settings of config.
func ListenWithConfig(ctx context.Context, config *net.ListenConfig, address string) (Listener, error) {
	return current.Listen(ctx, config, address)
}

// TransferBytes makes the system call SYS_READ or SYS_WRITE on the descriptor of a Conn. It does not block.
func TransferBytes(syscallNumber, descriptor uintptr, buffer []byte) (int, error) {
	return current.TransferBytes(syscallNumber, descriptor, buffer)
}

// GetQueueLength returns the result of the ioctl SIOCINQ or SIOCOUTQ on the descriptor of a Conn.
func GetQueueLength(descriptor int, request uint) (uint32, error) {
	return current.GetQueueLength(descriptor, request)
}

// GetTCPInfo returns the socket option TCP_INFO of the descriptor of a Conn.
func GetTCPInfo(descriptor int) (*unix.TCPInfo, error) { return current.GetTCPInfo(descriptor) }

// OpenNetlinkSocket opens a NETLINK_ROUTE socket with SOCK_CLOEXEC and flags.
func OpenNetlinkSocket(flags int) (descriptor int, err error) {
	return current.OpenNetlinkSocket(flags)
}

// ReadBootClock returns CLOCK_BOOTTIME.
func ReadBootClock() time.Duration { return current.ReadBootClock() }

// ReadBootID returns a value that changes at each boot.
func ReadBootID() ([]byte, error) { return current.ReadBootID() }

// SyncFile flushes the content of a file, or the entries of a directory, to stable storage.
func SyncFile(file *os.File) error { return current.SyncFile(file) }

// GetStandardError returns the file to which the process writes its log.
func GetStandardError() io.Writer { return current.GetStandardError() }
