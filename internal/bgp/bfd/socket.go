package bfd

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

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

// socket is a connected UDP socket.
type socket struct {
	connection net.Conn
	raw        syscall.RawConn
}

type socketOption struct{ level, name, value int }

func openSocket(local, remote netip.AddrPort, options ...socketOption) (*socket, error) {
	dialer := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(local), Control: func(_, _ string, raw syscall.RawConn) (optionErr error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			for _, option := range options {
				optionErr = cmp.Or(optionErr, unix.SetsockoptInt(int(descriptor), option.level, option.name, option.value))
			}
		})
		return cmp.Or(controlErr, os.NewSyscallError("setsockopt", optionErr))
	}}
	connection, err := dialer.Dial("udp", remote.String())
	if err != nil {
		return nil, err
	}
	raw, err := connection.(*net.UDPConn).SyscallConn()
	return &socket{connection, raw}, err
}

// openReceiver connects to port 0 of remote, which Linux matches with every source port. Sessions
// thus share the control port, the kernel demultiplexes them, and each has its own buffer.
func openReceiver(local, remote netip.Addr) (*socket, error) {
	receiveTTL := socketOption{unix.IPPROTO_IP, unix.IP_RECVTTL, 1}
	if local.Is6() {
		receiveTTL = socketOption{unix.IPPROTO_IPV6, unix.IPV6_RECVHOPLIMIT, 1}
	}
	reuseAddress := socketOption{unix.SOL_SOCKET, unix.SO_REUSEADDR, 1}
	return openSocket(netip.AddrPortFrom(local, controlPort), netip.AddrPortFrom(remote, 0), receiveTTL, reuseAddress)
}

func openSender(local, remote netip.Addr, ttl int) (sender *socket, err error) {
	const networkControlClass = 0xc0 // DSCP CS6
	options := []socketOption{{unix.IPPROTO_IP, unix.IP_TTL, ttl}, {unix.IPPROTO_IP, unix.IP_TOS, networkControlClass}}
	if local.Is6() {
		options = []socketOption{
			{unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, ttl}, {unix.IPPROTO_IPV6, unix.IPV6_TCLASS, networkControlClass},
		}
	}
	for range maxBindAttempts {
		source := netip.AddrPortFrom(local, firstSourcePort+rand.N[uint16](sourcePortCount))
		sender, err = openSocket(source, netip.AddrPortFrom(remote, controlPort), options...)
		if !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	return sender, err
}

func (s *socket) close() { _ = s.connection.Close() }

// sendPacket ignores errors, because the peer detects the loss.
func (s *socket) sendPacket(p packet) {
	data := p.encode()
	// A write that reports the ICMP error of an earlier packet sends nothing.
	_, err := s.connection.Write(data[:])
	if err != nil {
		_, _ = s.connection.Write(data[:])
	}
}

// waitUntilReadable blocks until a datagram is waiting or deadline passes. It returns false once
// the socket is closed.
func (s *socket) waitUntilReadable(deadline time.Time) bool {
	err := cmp.Or(s.connection.SetReadDeadline(deadline), s.raw.Read(func(descriptor uintptr) bool {
		_, _, err := unix.Recvfrom(int(descriptor), nil, unix.MSG_PEEK)
		return err == nil
	}))
	return !errors.Is(err, net.ErrClosed)
}

// receiveDatagram returns the next datagram and its TTL, or false if none is waiting.
func (s *socket) receiveDatagram() (data []byte, ttl uint32, ok bool) {
	data, control := make([]byte, math.MaxUint8), make([]byte, unix.CmsgSpace(4))
	_ = s.raw.Control(func(descriptor uintptr) { // It fails only on a closed socket.
		length, _, _, _, err := unix.Recvmsg(int(descriptor), data, control, 0)
		if err == nil {
			data = data[:length]
			ok = true
		}
	})
	// The TTL is the only control message that the socket requests.
	return data, binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]), ok
}
