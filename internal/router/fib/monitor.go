package fib

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/router/policy"
)

const (
	eventBufferBytes = 4 << 20
	maxEventBytes    = 32 << 10
)

// Monitor follows the kernel's links and, if it has a table, the routes of other protocols.
type Monitor struct {
	socket *os.File
	// table is that of Pathseal's routes. Next hops resolve through it and the main and local tables.
	table          uint32
	lastGeneration uint32

	// mutex guards network, which only Run's goroutine changes. No other lock is taken under it.
	mutex   sync.RWMutex
	network *network
}

// OpenMonitor subscribes to the kernel's events and reads its state. With table 0 it follows only links.
func OpenMonitor(table uint32) (*Monitor, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("opening a netlink socket: %w", err)
	}
	m := &Monitor{socket: os.NewFile(uintptr(descriptor), "netlink"), table: table}
	if err = subscribeToEvents(descriptor, table != 0); err == nil {
		err = m.reloadNetwork(nil)
	}
	if err != nil {
		m.Close()
		return nil, fmt.Errorf("reading the kernel's links and routes: %w", err)
	}
	return m, nil
}

// Close ends the subscription.
func (m *Monitor) Close() { _ = m.socket.Close() }

func subscribeToEvents(descriptor int, includesRoutes bool) error {
	// The filter drops the echo of Pathseal's own routes, which would overflow the socket. It reads
	// rtm_protocol only in route messages; the low octet of nlmsg_type comes first on amd64 and arm64.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 4},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: unix.RTM_NEWROUTE, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: unix.NLMSG_HDRLEN + protocolOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: Protocol, Jf: 1},
		{Code: unix.BPF_RET, K: 0},
		{Code: unix.BPF_RET, K: maxEventBytes},
	}
	groups := uint32(unix.RTMGRP_LINK)
	if includesRoutes {
		groups |= unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE | 1<<(unix.RTNLGRP_NEXTHOP-1)
		// This needs CAP_NET_ADMIN in the initial namespace. Without it, overflows are only more frequent.
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, eventBufferBytes)
	}
	return errors.Join(
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}))
}

// Run calls onChange after each change until ctx ends. downInterfaces lists the links that have gone down.
func (m *Monitor) Run(ctx context.Context, onChange func(downInterfaces []uint32)) error {
	defer context.AfterFunc(ctx, m.Close)()
	for buffer := make([]byte, maxEventBytes); ; {
		downInterfaces, err := m.readEvent(buffer)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("following the kernel's links and routes: %w", err)
		}
		onChange(downInterfaces)
	}
}

func (m *Monitor) readEvent(buffer []byte) (downInterfaces []uint32, err error) {
	length, err := m.socket.Read(buffer)
	if errors.Is(err, unix.ENOBUFS) || length == len(buffer) {
		// The lost events may include a link's flap, so every link gets a new generation.
		previous := m.network.links
		err = m.reloadNetwork(nil)
		for index, link := range previous {
			if link.isUp && !m.network.links[index].isUp {
				downInterfaces = append(downInterfaces, index)
			}
		}
		return downInterfaces, err
	}
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseNetlinkMessage(buffer[:length])
	needsReload := false
	m.mutex.Lock()
	for _, message := range messages {
		switch message.Header.Type {
		case unix.RTM_NEWLINK, unix.RTM_DELLINK:
			index := uint32(nl.DeserializeIfInfomsg(message.Data).Index)
			wasUp := m.network.links[index].isUp
			m.applyLinkEvent(message)
			if wasUp && !m.network.links[index].isUp {
				downInterfaces = append(downInterfaces, index)
			}
			needsReload = needsReload || !wasUp && m.network.links[index].isUp && m.network.hasSilentRoutes
		case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
			m.applyRouteEvent(message)
		case unix.RTM_DELNEXTHOP:
			id := parseObjectID(message.Data) // The kernel removes its IPv4 routes without events.
			m.network.removeIPv4Paths(func(via path) bool { return via.objectID == id })
		}
	}
	m.mutex.Unlock()
	if needsReload {
		err = m.reloadNetwork(m.network.links)
	}
	return downInterfaces, err
}

func (m *Monitor) newLink(flags uint32) link {
	m.lastGeneration++
	return link{isEnabled: flags&unix.IFF_UP != 0, isUp: flags&unix.IFF_LOWER_UP != 0, generation: m.lastGeneration}
}

func (m *Monitor) applyLinkEvent(message syscall.NetlinkMessage) {
	header := nl.DeserializeIfInfomsg(message.Data)
	if header.Family != unix.AF_UNSPEC { // A bridge reports its ports with the same message types.
		return
	}
	index, current := uint32(header.Index), m.newLink(header.Flags)
	previous := m.network.links[index]
	if previous.isUp && current.isUp {
		return
	}
	m.network.links[index] = current
	if message.Header.Type == unix.RTM_DELLINK {
		delete(m.network.links, index)
	}
	if previous.isEnabled && !current.isEnabled {
		m.flushIPv4Paths(index)
	}
}

// flushIPv4Paths repeats what the kernel does, without events, when a link is disabled or loses its last IPv4 address.
func (m *Monitor) flushIPv4Paths(index uint32) {
	m.network.removeIPv4Paths(func(via path) bool { return via.interfaceIndex == index && via.routeType != unix.RTN_LOCAL })
}

func (m *Monitor) applyRouteEvent(message syscall.NetlinkMessage) {
	if message.Header.Type == unix.RTM_NEWROUTE {
		m.addRoute(m.network, message.Data, message.Header.Flags&unix.NLM_F_REPLACE != 0)
		return
	}
	prefix, paths := parseRoute(message.Data)
	if len(paths) == 0 {
		return
	}
	m.network.editPaths(prefix, func(via path) bool { return slices.Contains(paths, via) }, nil)
	index := paths[0].interfaceIndex
	isAddress := func(via path) bool { return via.interfaceIndex == index && via.routeType == unix.RTN_LOCAL }
	if link, found := m.network.links[index]; found && prefix.Addr().Is4() && isAddress(paths[0]) && m.network.listIPv4Prefixes(isAddress) == nil {
		link.generation = m.newLink(0).generation
		m.network.links[index] = link
		m.flushIPv4Paths(index)
	}
}

func (m *Monitor) addRoute(target *network, body []byte, isReplacement bool) {
	if body[protocolOffset] == Protocol {
		return
	}
	prefix, paths := parseRoute(body)
	if len(paths) == 0 || !slices.Contains([]uint32{m.table, unix.RT_TABLE_MAIN, unix.RT_TABLE_LOCAL}, paths[0].table) {
		return
	}
	target.hasSilentRoutes = target.hasSilentRoutes || prefix.Addr().Is4() && (len(paths) > 1 || paths[0].objectID != 0)
	target.editPaths(prefix, func(via path) bool {
		return slices.Contains(paths, via) || isReplacement && via.table == paths[0].table && via.metric == paths[0].metric
	}, paths)
}

// reloadNetwork reads the routes again, and the links too if links is nil. Events that arrive
// meanwhile stay queued and correct the result, so an interrupted dump is not an error.
func (m *Monitor) reloadNetwork(links map[uint32]link) error {
	loaded := &network{links: links}
	if links == nil {
		listed, err := netlink.LinkList()
		if err != nil && !errors.Is(err, nl.ErrDumpInterrupted) {
			return err
		}
		loaded.links = map[uint32]link{}
		for _, item := range listed {
			loaded.links[uint32(item.Attrs().Index)] = m.newLink(item.Attrs().RawFlags)
		}
	}
	if m.table != 0 {
		if err := dumpRoutes(func(body []byte) { m.addRoute(loaded, body, false) }); err != nil && !errors.Is(err, nl.ErrDumpInterrupted) {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.network = loaded
	return nil
}

func (m *Monitor) resolve(nextHop policy.NextHop, listNextHops listNextHopsFunc) resolution {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.network.resolve(nextHop, listNextHops)
}

// isCurrent reports whether the link of a gateway has stayed up since the gateway was resolved.
func (m *Monitor) isCurrent(gateway Gateway) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	link := m.network.links[gateway.Interface]
	return link.isUp && link.generation == gateway.generation
}
