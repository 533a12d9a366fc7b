package bgp

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/host"
)

// maxUnsentBytes limits the data that waits in the send buffer ahead of a
// withdrawal or keepalive. It does not limit data in flight.
const maxUnsentBytes = 64 << 10

// controlSocket runs operation on the descriptor of socket.
func controlSocket(socket syscall.RawConn, operation func(descriptor int) error) error {
	var operationErr error
	controlErr := socket.Control(func(descriptor uintptr) { operationErr = operation(int(descriptor)) })
	return cmp.Or(controlErr, operationErr)
}

// limitUnsentBytes only improves latency, so it ignores an error.
func limitUnsentBytes(socket syscall.RawConn) {
	_ = controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

// deferPortSelection lets connections to different peers share a source port.
// It only conserves ephemeral ports, so it ignores an error.
func deferPortSelection(socket syscall.RawConn) {
	_ = controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}

func getUnreadByteCount(socket syscall.RawConn) (uint64, error) {
	return getQueueLength(socket, unix.SIOCINQ)
}

func getUnacknowledgedByteCount(socket syscall.RawConn) (uint64, error) {
	return getQueueLength(socket, unix.SIOCOUTQ)
}

func getQueueLength(socket syscall.RawConn, request uint) (uint64, error) {
	var length uint32
	err := controlSocket(socket, func(descriptor int) (err error) {
		length, err = host.GetQueueLength(descriptor, request)
		return os.NewSyscallError("ioctl", err)
	})
	return uint64(length), err
}

// isClosedByPeer reports whether the kernel has received a FIN or a reset. It is also true for a closed socket.
func isClosedByPeer(socket syscall.RawConn) bool {
	info, err := host.ReadTCPInfo(socket)
	return err != nil || info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE
}

func getAcknowledgedByteCount(socket syscall.RawConn) (uint64, error) {
	info, err := host.ReadTCPInfo(socket)
	if err != nil {
		return 0, err
	}
	return info.Bytes_acked, nil
}

// setMD5Password installs the RFC 2385 key for address. An empty password
// removes the key.
func setMD5Password(socket syscall.RawConn, address netip.Addr, password string) error {
	// Offsets of the address after the family field of sockaddr_in and sockaddr_in6.
	const ipv4Offset, ipv6Offset = 2, 6
	return controlSocket(socket, func(descriptor int) error {
		domain, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
		if err != nil {
			return os.NewSyscallError("getsockopt SO_DOMAIN", err)
		}
		option := unix.TCPMD5Sig{Keylen: uint16(len(password))}
		copy(option.Key[:], password)
		option.Addr.Family = uint16(domain)
		switch {
		case domain == unix.AF_INET6:
			octets := address.As16()
			copy(option.Addr.Data[ipv6Offset:], octets[:])
		case address.Is4():
			copy(option.Addr.Data[ipv4Offset:], address.AsSlice())
		default:
			// An IPv6 peer cannot connect to an IPv4 socket.
			return nil
		}
		return os.NewSyscallError("setsockopt TCP_MD5SIG", unix.SetsockoptTCPMD5Sig(descriptor, unix.IPPROTO_TCP, unix.TCP_MD5SIG, &option))
	})
}

// CheckMD5KeyCount returns an error unless this host lets one listener hold keyCount TCP-MD5 keys.
func CheckMD5KeyCount(keyCount int) error {
	if keyCount == 0 {
		return nil
	}
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(descriptor), "TCP-MD5 check")
	defer func() { _ = file.Close() }()
	socket, err := file.SyscallConn()
	address := netip.IPv4Unspecified()
	for index := 0; err == nil && index < keyCount; index++ {
		address = address.Next()
		err = setMD5Password(socket, address, "password")
		if errors.Is(err, unix.ENOMEM) {
			return fmt.Errorf("%d peer addresses need a TCP-MD5 key, but the sysctl net.core.optmem_max allows only %d", keyCount, index)
		}
	}
	return err
}

// getHostAddress returns the canonical IP address of a TCP endpoint.
func getHostAddress(address net.Addr) netip.Addr {
	tcpAddress, _ := address.(*net.TCPAddr)
	return canonicalizeAddress(tcpAddress.AddrPort().Addr())
}

func canonicalizeAddress(address netip.Addr) netip.Addr { return address.Unmap().WithZone("") }

// GetRoundTripTime returns the lowest round-trip time that TCP has measured, or 0 if it is unknown.
func (s *Session) GetRoundTripTime() (roundTripTime time.Duration) {
	_ = s.socket.Control(func(descriptor uintptr) { // It fails only on a closed socket.
		info, err := host.GetTCPInfo(int(descriptor))
		if err == nil && info.Min_rtt != math.MaxUint32 {
			roundTripTime = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTripTime
}
