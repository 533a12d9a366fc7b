package bfd

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RFC 5881 sections 4 and 5.
const (
	controlPort     = 3784
	firstSourcePort = 49152
	sourcePortCount = 16384
	requiredTTL     = 255

	maxBindAttempts = 64
)

// socket is a connected, non-blocking UDP socket. Its I/O uses raw system calls, during which the
// Go scheduler cannot give the goroutine's processor away, and does not allocate.
type socket struct {
	connection net.Conn
	descriptor uintptr
	data       [256]byte
	control    struct {
		header unix.Cmsghdr
		ttl    [8]byte
	}
	vector  unix.Iovec
	message unix.Msghdr
}

type socketOption struct{ level, name, value int }

func openSocket(local, remote netip.AddrPort, options ...socketOption) (s *socket, err error) {
	s = &socket{}
	dialer := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(local), Control: func(_, _ string, raw syscall.RawConn) (optionErr error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			s.descriptor = descriptor
			for _, option := range options {
				optionErr = cmp.Or(optionErr, unix.SetsockoptInt(int(descriptor), option.level, option.name, option.value))
			}
		})
		return cmp.Or(controlErr, os.NewSyscallError("setsockopt", optionErr))
	}}
	s.connection, err = dialer.Dial("udp", remote.String())
	return s, err
}

// openReceiver connects to port 0 of remote, which Linux matches with every source port. Sessions
// thus share the control port, the kernel demultiplexes them, and each has its own buffer.
func openReceiver(local, remote netip.Addr) (*socket, error) {
	receiveTTL := socketOption{unix.IPPROTO_IP, unix.IP_RECVTTL, 1}
	if local.Is6() {
		receiveTTL = socketOption{unix.IPPROTO_IPV6, unix.IPV6_RECVHOPLIMIT, 1}
	}
	return openSocket(netip.AddrPortFrom(local, controlPort), netip.AddrPortFrom(remote, 0), receiveTTL, socketOption{unix.SOL_SOCKET, unix.SO_REUSEADDR, 1})
}

func openSender(local, remote netip.Addr, ttl int) (sender *socket, err error) {
	const networkControlClass = 0xc0 // DSCP CS6
	options := []socketOption{{unix.IPPROTO_IP, unix.IP_TTL, ttl}, {unix.IPPROTO_IP, unix.IP_TOS, networkControlClass}}
	if local.Is6() {
		options = []socketOption{{unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, ttl}, {unix.IPPROTO_IPV6, unix.IPV6_TCLASS, networkControlClass}}
	}
	for range maxBindAttempts {
		source := netip.AddrPortFrom(local, firstSourcePort+rand.N[uint16](sourcePortCount))
		if sender, err = openSocket(source, netip.AddrPortFrom(remote, controlPort), options...); !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	return sender, err
}

func (s *socket) close() { _ = s.connection.Close() }

// sendPacket ignores errors, because the peer detects the loss.
func (s *socket) sendPacket(p packet) {
	*(*[packetLength]byte)(s.data[:]) = p.encode()
	// A write that reports the ICMP error of an earlier packet sends nothing, so it is repeated.
	for range 2 {
		if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, s.descriptor, uintptr(unsafe.Pointer(&s.data)), packetLength); errno == 0 {
			return
		}
	}
}

// receiveDatagram returns the next datagram and its TTL, or false if none is waiting.
func (s *socket) receiveDatagram() (data []byte, ttl uint32, ok bool) {
	s.control.ttl = [8]byte{}
	s.vector.Base, s.message = &s.data[0], unix.Msghdr{Iov: &s.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.control))}
	s.vector.SetLen(len(s.data))
	s.message.SetControllen(int(unsafe.Sizeof(s.control)))
	length, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, s.descriptor, uintptr(unsafe.Pointer(&s.message)), 0)
	if errno != 0 {
		return nil, 0, false
	}
	return s.data[:length], binary.NativeEndian.Uint32(s.control.ttl[:]), true
}
