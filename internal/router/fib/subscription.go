package fib

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/host"
)

const (
	eventBufferBytes = 4 << 20
	maxEventBytes    = 32 << 10
	routeEventGroups = unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE
	// Offsets in struct nlmsghdr. The low octet of nlmsg_type comes first on amd64 and arm64.
	messageTypeOffset = 4
	portIDOffset      = 12
	// coalescingDelay lets one signal stand for the route events of that long.
	coalescingDelay = 100 * time.Millisecond
)

// subscription is a netlink socket that receives the kernel's events.
type subscription struct{ *os.File }

func openSubscription(groups uint32, filter []unix.SockFilter, bufferBytes int) (subscription, error) {
	descriptor, err := host.OpenNetlinkSocket(unix.SOCK_NONBLOCK)
	if err != nil {
		return subscription{}, fmt.Errorf("opening a netlink socket: %w", err)
	}
	socket := subscription{os.NewFile(uintptr(descriptor), "netlink")}
	// This needs CAP_NET_ADMIN in the initial namespace. Without it, the buffer has the default size.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, bufferBytes)
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	err = errors.Join(
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program),
		unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}))
	if err != nil {
		return subscription{}, fmt.Errorf("subscribing to netlink events: %w", errors.Join(err, socket.Close()))
	}
	return socket, nil
}

// discardEvents empties the socket. Until it is empty, the kernel reports no further overflow.
func (s subscription) discardEvents() error {
	socket, err := s.SyscallConn()
	if err != nil {
		return err
	}
	return socket.Control(func(descriptor uintptr) {
		for err == nil || errors.Is(err, unix.ENOBUFS) {
			_, _, err = unix.Recvfrom(int(descriptor), nil, unix.MSG_DONTWAIT)
		}
	})
}

// hasEvents reports whether Read would return at once. Unlike MSG_PEEK, poll leaves the error of an overflow pending.
func (s subscription) hasEvents() bool {
	socket, err := s.SyscallConn()
	if err != nil {
		return false
	}
	readyCount := 0
	err = socket.Control(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	})
	return err == nil && readyCount > 0
}

// subscribeToNetwork omits the events of routes with Pathseal's protocol, which would overflow the socket.
func subscribeToNetwork(includesRoutes bool) (subscription, error) {
	groups := uint32(unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR)
	if includesRoutes {
		groups |= routeEventGroups | 1<<(unix.RTNLGRP_NEXTHOP-1)
	}
	return openSubscription(groups, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: messageTypeOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: unix.RTM_NEWROUTE, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: unix.NLMSG_HDRLEN + protocolOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: Protocol, Jf: 1},
		{Code: unix.BPF_RET, K: 0},
		{Code: unix.BPF_RET, K: maxEventBytes},
	}, eventBufferBytes)
}

// subscribeToForeignWrites receives the events of Pathseal's routes in kernel that kernel's own
// requests did not cause. Only their presence matters, so the buffer is minimal and may overflow.
func subscribeToForeignWrites(kernel *kernelTable) (subscription, error) {
	headerTable := kernel.id
	if headerTable > math.MaxUint8 {
		headerTable = unix.RT_TABLE_COMPAT
	}
	loadedPortID := binary.BigEndian.Uint32(binary.NativeEndian.AppendUint32(nil, kernel.portID)) // BPF loads in network byte order.
	return openSubscription(routeEventGroups, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: portIDOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: loadedPortID, Jt: 5},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: unix.NLMSG_HDRLEN + protocolOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: Protocol, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: unix.NLMSG_HDRLEN + tableOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: headerTable, Jf: 1},
		{Code: unix.BPF_RET, K: unix.NLMSG_HDRLEN},
		{Code: unix.BPF_RET, K: 0},
	}, 0)
}

// reportEvents calls onEvents after any events, received or lost, until ctx ends.
func (s subscription) reportEvents(ctx context.Context, onEvents func()) error {
	defer context.AfterFunc(ctx, func() { _ = s.Close() })()
	for buffer := make([]byte, unix.NLMSG_HDRLEN); ; {
		_, err := s.Read(buffer)
		if err == nil || errors.Is(err, unix.ENOBUFS) {
			time.Sleep(coalescingDelay)
			err = s.discardEvents()
		}
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("following the kernel's routes: %w", err)
		}
		onEvents()
	}
}
