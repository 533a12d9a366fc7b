// Package fib owns a router's use of the Linux kernel's routing: the state of links, the resolution
// of BGP next hops, and the installed routes.
package fib

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/bgp"
)

const (
	// Protocol marks Pathseal's routes. Routes with another protocol are never removed.
	Protocol = 201
	// Metric is above those of connected and default static routes, which therefore win. In the
	// router's table, a route with this metric is replaced whatever its protocol, and resolves no next hop.
	Metric = 2010
	// probeMetric is an arbitrary metric that no route is expected to have.
	probeMetric = 1<<32 - Metric

	// requestsPerWrite is small enough for the errors of all requests to fit in a default socket buffer.
	requestsPerWrite = 128
	// A write ends once it has maxWriteSize bytes, because the kernel refuses one that exceeds the socket buffer.
	maxWriteSize = 32 << 10
)

// Gateway is where the kernel sends the traffic of a route. The zero value means no route.
type Gateway struct {
	Address     netip.Addr
	Interface   uint32
	IsBlackhole bool
	// generation changes whenever the kernel may have flushed the routes through Interface.
	generation uint32
}

func (g *Gateway) matches(via path) bool {
	return g.Address == via.gateway && g.Interface == via.interfaceIndex
}

// routeRequest is a request to point prefix at gateway, or to remove its route.
type routeRequest struct {
	prefix  bgp.Prefix
	gateway Gateway
	// equalGateways, unless nil, replaces gateway by several.
	equalGateways []Gateway
	// objectID, unless zero, names a nexthop group that stands for gateway.
	objectID uint32
	// isProbe requests the replacement of a route that does not exist, which changes nothing.
	isProbe bool
}

// kernelTable is a kernel routing table. It is not safe for concurrent use.
type kernelTable struct {
	descriptor int
	id         uint32
	// portID is in the events that the requests cause.
	portID   uint32
	requests []byte
}

// openKernelTable opens the table with the given number; 254 is the main one.
func openKernelTable(id uint32) (*kernelTable, error) {
	descriptor, err := host.OpenNetlinkSocket(0)
	if err != nil {
		return nil, err
	}
	var address unix.Sockaddr
	err = unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK})
	if err == nil {
		address, err = unix.Getsockname(descriptor)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return &kernelTable{descriptor: descriptor, id: id, portID: address.(*unix.SockaddrNetlink).Pid}, nil
}

// close leaves the routes in the kernel, so that forwarding continues during a restart.
func (t *kernelTable) close() { _ = unix.Close(t.descriptor) }

// writeRoutes replaces or removes each route atomically, and calls onRefused for those that the kernel refuses.
func (t *kernelTable) writeRoutes(routes []routeRequest, onRefused func(index int, err error)) {
	for start, end := 0, 0; start < len(routes); start = end {
		t.requests = t.requests[:0]
		for ; end < min(start+requestsPerWrite, len(routes)) && len(t.requests) < maxWriteSize; end++ {
			t.appendRequest(&routes[end], uint32(end))
		}
		_, err := unix.Write(t.descriptor, t.requests)
		if err == nil {
			err = t.readErrors(routes, onRefused)
		}
		for index := start; err != nil && index < end; index++ {
			onRefused(index, err)
		}
	}
}

// readErrors does not wait: the kernel handles requests within the write, and answers only those that fail.
func (t *kernelTable) readErrors(routes []routeRequest, onRefused func(index int, err error)) (overflowErr error) {
	for reply := make([]byte, unix.NLMSG_HDRLEN+4); ; {
		_, _, err := unix.Recvfrom(t.descriptor, reply, unix.MSG_DONTWAIT)
		switch {
		case errors.Is(err, unix.EAGAIN):
			return overflowErr
		case errors.Is(err, unix.ENOBUFS):
			overflowErr = err
			continue
		case err != nil:
			return err
		}
		index := int(binary.NativeEndian.Uint32(reply[8:]))
		errno := unix.Errno(-binary.NativeEndian.Uint32(reply[unix.NLMSG_HDRLEN:]))
		if index < len(routes) && (errno != unix.ESRCH || routes[index].gateway != Gateway{}) {
			onRefused(index, fmt.Errorf("route %s: %w", routes[index].prefix, errno))
		}
	}
}

func getAddressFamily(address netip.Addr) byte {
	if address.Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

func (t *kernelTable) appendRequest(route *routeRequest, sequence uint32) {
	order := binary.NativeEndian
	gateway := &route.gateway
	destination := route.prefix.Netip().Addr()
	messageType := uint16(unix.RTM_NEWROUTE)
	flags := uint16(unix.NLM_F_REQUEST | unix.NLM_F_CREATE | unix.NLM_F_REPLACE)
	routeType := byte(unix.RTN_UNICAST)
	routeFlags := uint32(0)
	switch {
	case *gateway == Gateway{}:
		messageType, flags, routeType = unix.RTM_DELROUTE, unix.NLM_F_REQUEST, unix.RTN_UNSPEC
	case gateway.IsBlackhole:
		routeType = unix.RTN_BLACKHOLE
	case route.objectID == 0 && route.equalGateways == nil:
		// The gateway is already resolved. The kernel's own lookup would refuse one whose longest match
		// has global scope (IPv4) or a gateway (IPv6), as the router's own routes do.
		routeFlags = unix.RTNH_F_ONLINK
	}
	metric := uint32(Metric)
	if route.isProbe {
		flags, metric = flags&^unix.NLM_F_CREATE, probeMetric
	}
	start := len(t.requests)
	dst := order.AppendUint16(order.AppendUint16(order.AppendUint32(t.requests, 0), messageType), flags) // struct nlmsghdr
	dst = order.AppendUint32(order.AppendUint32(dst, sequence), 0)
	dst = append(dst, getAddressFamily(destination), route.prefix.Bits, 0, 0) // struct rtmsg
	dst = append(dst, unix.RT_TABLE_UNSPEC, Protocol, unix.RT_SCOPE_UNIVERSE, routeType)
	dst = appendAddress(appendAttributeHeader(order.AppendUint32(dst, routeFlags), unix.RTA_DST, destination.BitLen()/8), destination)
	dst = order.AppendUint32(appendAttributeHeader(dst, unix.RTA_TABLE, 4), t.id)
	dst = order.AppendUint32(appendAttributeHeader(dst, unix.RTA_PRIORITY, 4), metric)
	switch {
	case route.objectID != 0:
		dst = order.AppendUint32(appendAttributeHeader(dst, attributeNexthopID, 4), route.objectID)
	case route.equalGateways != nil:
		dst = appendMultipath(dst, route.equalGateways, destination)
	case gateway.Address.IsValid():
		dst = order.AppendUint32(appendAttributeHeader(dst, unix.RTA_OIF, 4), gateway.Interface)
		dst = appendGatewayAddress(dst, gateway.Address, destination)
	}
	order.PutUint32(dst[start:], uint32(len(dst)-start))
	t.requests = dst
}

func appendGatewayAddress(dst []byte, gateway, destination netip.Addr) []byte {
	size := gateway.BitLen() / 8
	if gateway.Is4() == destination.Is4() {
		return appendAddress(appendAttributeHeader(dst, unix.RTA_GATEWAY, size), gateway)
	}
	dst = binary.NativeEndian.AppendUint16(appendAttributeHeader(dst, unix.RTA_VIA, 2+size), uint16(getAddressFamily(gateway)))
	return append(appendAddress(dst, gateway), 0, 0)
}

func appendAttributeHeader(dst []byte, attributeType uint16, size int) []byte {
	return binary.NativeEndian.AppendUint16(binary.NativeEndian.AppendUint16(dst, uint16(unix.SizeofRtAttr+size)), attributeType)
}

func appendAddress(dst []byte, address netip.Addr) []byte {
	octets := address.As16()
	return append(dst, octets[16-address.BitLen()/8:]...)
}
