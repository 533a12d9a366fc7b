package bgp

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/host"
)

// Package net caches the names and indexes of interfaces for a minute, during which an interface can
// be renamed or created again. A zone is therefore resolved at each use and passed on as an index.

// resolveZone returns the current index of the interface that zone names or numbers, or 0 for no zone.
func resolveZone(zone string) (uint32, error) {
	if zone == "" {
		return 0, nil
	}
	link, err := net.InterfaceByName(zone)
	if err == nil {
		return uint32(link.Index), nil
	}
	index, parseErr := strconv.ParseUint(zone, 10, 31)
	if parseErr != nil {
		return 0, fmt.Errorf("interface %q: %w", zone, err)
	}
	return uint32(index), nil
}

// withInterface sets the zone of an IPv6 link-local address to index.
func withInterface(address netip.Addr, index uint32) netip.Addr {
	if index == 0 || !address.IsLinkLocalUnicast() {
		return address
	}
	return address.WithZone(strconv.FormatUint(uint64(index), 10))
}

// getInterfaceIndex returns the interface of a connection to an IPv6 link-local address, and otherwise 0.
func getInterfaceIndex(connection host.Conn) (index uint32) {
	socket, err := connection.SyscallConn()
	if err != nil {
		return 0
	}
	// This fails only on a closed connection, which the next operation reports.
	_ = controlSocket(socket, func(descriptor int) error {
		remote, err := unix.Getpeername(descriptor)
		if address, isIPv6 := remote.(*unix.SockaddrInet6); isIPv6 {
			index = address.ZoneId
		}
		return err
	})
	return index
}
