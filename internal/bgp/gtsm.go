package bgp

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/host"
)

// gtsmTTL is the TTL with which both sides of a GTSM session send (RFC 5082).
const gtsmTTL = 255

func getMinTTL(hops uint8) int { return gtsmTTL + 1 - int(hops) }

// setTTLOptions makes socket send to remote with gtsmTTL and drop segments below minTTL.
func setTTLOptions(socket syscall.RawConn, remote netip.Addr, minTTL int) error {
	level, sendOption, receiveOption := unix.IPPROTO_IP, unix.IP_TTL, unix.IP_MINTTL
	if remote.Is6() {
		level, sendOption, receiveOption = unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, unix.IPV6_MINHOPCOUNT
	}
	return controlSocket(socket, func(descriptor int) error {
		sendErr := unix.SetsockoptInt(descriptor, level, sendOption, gtsmTTL)
		receiveErr := unix.SetsockoptInt(descriptor, level, receiveOption, minTTL)
		return os.NewSyscallError("setsockopt for GTSM", cmp.Or(sendErr, receiveErr))
	})
}

// prepareListenerForGTSM lets a SYN-ACK pass the check at remote. The listener serves peers without
// GTSM too, so it cannot filter by TTL, and saves each SYN for acceptWithGTSM.
func prepareListenerForGTSM(listener host.Listener, remote netip.Addr) error {
	socket, err := listener.SyscallConn()
	if err != nil || remote.Is6() && getHostAddress(listener.Addr()).Is4() {
		return err
	}
	return cmp.Or(setTTLOptions(socket, remote, 0), controlSocket(socket, func(descriptor int) error {
		return os.NewSyscallError("setsockopt TCP_SAVE_SYN", unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_SAVE_SYN, 1))
	}))
}

// acceptWithGTSM protects an accepted connection. It also checks the SYN's TTL, because the kernel
// may have queued whole messages before the filter was set. A SYN cookie leaves no SYN to check.
func acceptWithGTSM(connection host.Conn, hops uint8) error {
	socket, err := connection.SyscallConn()
	if err != nil || hops == 0 {
		return err
	}
	const ipv4TTLOffset, ipv6HopLimitOffset = 8, 7
	remote := getHostAddress(connection.RemoteAddr())
	offset := ipv4TTLOffset
	if remote.Is6() {
		offset = ipv6HopLimitOffset
	}
	return cmp.Or(setTTLOptions(socket, remote, getMinTTL(hops)), controlSocket(socket, func(descriptor int) error {
		var headers [512]byte
		length := uint32(len(headers))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_SAVED_SYN,
			uintptr(unsafe.Pointer(&headers)), uintptr(unsafe.Pointer(&length)), 0)
		if errno != 0 {
			return os.NewSyscallError("getsockopt TCP_SAVED_SYN", errno)
		}
		if length > 0 && int(headers[offset]) < getMinTTL(hops) {
			return fmt.Errorf("the peer connected with TTL %d, but GTSM requires at least %d", headers[offset], getMinTTL(hops))
		}
		return nil
	}))
}
