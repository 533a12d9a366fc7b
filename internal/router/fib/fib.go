// Package fib owns the routes that a router installs in the Linux kernel.
package fib

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// Protocol marks Pathseal's routes. Routes with another protocol are never removed.
	Protocol = 201
	// Metric is above those of connected and default static routes, which therefore win.
	Metric = 2010
)

// Table is a kernel routing table. It is not safe for concurrent use.
type Table struct {
	handle *netlink.Handle
	id     int
}

// Open opens the table with the given number; 254 is the main one.
func Open(id uint32) (*Table, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	return &Table{handle, int(id)}, err
}

// Close leaves the routes in the kernel, so that forwarding continues during a restart.
func (t *Table) Close() { t.handle.Close() }

func (t *Table) newRoute(prefix netip.Prefix) *netlink.Route {
	destination := &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
	return &netlink.Route{Dst: destination, Table: t.id, Protocol: Protocol, Priority: Metric}
}

// Replace atomically points prefix at nextHop. A next hop that is not on a connected
// network, such as that of an iBGP peer, is resolved through the kernel's routes.
func (t *Table) Replace(prefix netip.Prefix, nextHop netip.Addr) error {
	if nextHop.Is4() != prefix.Addr().Is4() {
		return fmt.Errorf("route %s has the next hop %s of another address family", prefix, nextHop)
	}
	route := t.newRoute(prefix)
	route.Gw = nextHop.AsSlice()
	err := t.handle.RouteReplace(route)
	if errors.Is(err, unix.ENETUNREACH) || errors.Is(err, unix.EHOSTUNREACH) {
		if resolved, lookupErr := t.handle.RouteGet(route.Gw); lookupErr == nil && len(resolved) > 0 && resolved[0].Gw != nil {
			route.Gw, route.LinkIndex = resolved[0].Gw, resolved[0].LinkIndex
			err = t.handle.RouteReplace(route)
		}
	}
	if err != nil {
		return fmt.Errorf("route %s via %s: %w", prefix, nextHop, err)
	}
	return nil
}

// Remove deletes the route to prefix, if there is one.
func (t *Table) Remove(prefix netip.Prefix) error {
	if err := t.handle.RouteDel(t.newRoute(prefix)); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("removing route %s: %w", prefix, err)
	}
	return nil
}

// ListPrefixes returns the prefixes of the routes that this or an earlier process installed.
func (t *Table) ListPrefixes() (prefixes []netip.Prefix, err error) {
	filter := &netlink.Route{Table: t.id, Protocol: Protocol}
	err = t.handle.RouteListFilteredIter(netlink.FAMILY_ALL, filter, netlink.RT_FILTER_TABLE|netlink.RT_FILTER_PROTOCOL, func(route netlink.Route) bool {
		address, _ := netip.AddrFromSlice(route.Dst.IP)
		if route.Family == netlink.FAMILY_V4 {
			address = address.Unmap()
		}
		bits, _ := route.Dst.Mask.Size()
		prefixes = append(prefixes, netip.PrefixFrom(address, bits))
		return true
	})
	return prefixes, err
}

// WatchNetwork calls notify, until done is closed, whenever a link, an address or a route of another
// protocol changes. Any of these can make the kernel drop routes silently, or change how a next hop resolves.
func WatchNetwork(done <-chan struct{}, notify func()) error {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	socket := os.NewFile(uintptr(descriptor), "netlink")
	// The filter drops the echo of Pathseal's own routes, which would overflow the socket. It reads
	// rtm_protocol only in route messages; the low octet of nlmsg_type comes first on amd64 and arm64.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 4},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: unix.RTM_NEWROUTE, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: unix.NLMSG_HDRLEN + 5},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: Protocol, Jf: 1},
		{Code: unix.BPF_RET, K: 0},
		{Code: unix.BPF_RET, K: unix.NLMSG_HDRLEN},
	}
	groups := unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE
	if err := errors.Join(
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: uint32(groups)}),
	); err != nil {
		return errors.Join(err, socket.Close())
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		for buffer := make([]byte, unix.NLMSG_HDRLEN); ; notify() {
			if _, err := socket.Read(buffer); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
		}
	})
	<-done
	return socket.Close()
}
