package fib

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/policy"
)

// reloadRetryDelay separates the attempts to read the kernel's state, each of which needs free descriptors.
const reloadRetryDelay = time.Second

// maxReloadDelay limits how long a stream of events that never empties the socket postpones a reload.
const maxReloadDelay = time.Second

var errReloadFailed = errors.New("reading the kernel's links and routes")

// Monitor follows the kernel's links and, if it has a table, its nexthop objects and the routes of other protocols.
type Monitor struct {
	socket subscription
	// table is that of Pathseal's routes. Next hops resolve through it and the main and local tables.
	table          uint32
	lastGeneration uint32
	// tiedPrefixes holds the prefixes that have had several routes with one table and metric. It outlasts a
	// reload, because the queued events are older than that.
	tiedPrefixes map[netip.Prefix]bool
	// replacementTimeout is how long another program may take between deleting an IPv6 route and adding its replacement.
	replacementTimeout time.Duration
	// expiringPrefixes holds the prefixes of the deleted routes that the copy still has, the oldest first.
	expiringPrefixes []netip.Prefix
	// reloadDeadline is zero unless an event requires a reload. Until then, queued events precede that reload.
	reloadDeadline time.Time
	// These signal that the router's own routes or nexthop objects may differ from what it wrote.
	ownRoutesChanged, ownObjectsChanged chan struct{}
	// ownRoutesFlushed signals that the kernel itself may have removed some of the router's routes.
	ownRoutesFlushed chan struct{}

	// writeMutex excludes the router's own writes from a dump.
	writeMutex sync.Mutex
	// mutex guards network, which only Run's goroutine changes. No other lock is taken under it.
	mutex   sync.RWMutex
	network *network
}

// OpenMonitor subscribes to the kernel's events and reads its state. With table 0 it follows only links.
func OpenMonitor(table uint32) (*Monitor, error) {
	socket, err := subscribeToNetwork(table != 0)
	if err != nil {
		return nil, err
	}
	m := &Monitor{
		socket: socket, table: table, network: &network{}, tiedPrefixes: map[netip.Prefix]bool{}, replacementTimeout: 200 * time.Millisecond,
		ownRoutesChanged: make(chan struct{}, 1), ownObjectsChanged: make(chan struct{}, 1), ownRoutesFlushed: make(chan struct{}, 1),
	}
	err = m.reloadNetwork(nil)
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close ends the subscription.
func (m *Monitor) Close() { _ = m.socket.Close() }

// Run calls onChange after each change, also of an address, until ctx ends. downInterfaces lists the links that have gone down.
func (m *Monitor) Run(ctx context.Context, logger *slog.Logger, onChange func(downInterfaces []uint32)) error {
	defer context.AfterFunc(ctx, m.Close)()
	failureLog := rate.Sometimes{Interval: time.Minute}
	for buffer := make([]byte, maxEventBytes); ; {
		downInterfaces, err := m.readEvent(buffer)
		if errors.Is(err, errReloadFailed) {
			failureLog.Do(func() { logger.Warn("the copy of the kernel's state is outdated; retrying", "error", err) })
			// Events still apply until the deadline, at which readEvent reads the whole state.
			err = m.socket.SetReadDeadline(time.Now().Add(reloadRetryDelay))
		}
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("following the kernel's links and routes: %w", err)
		}
		onChange(downInterfaces)
	}
}

// readEvent applies one event. If that requires a reload, which takes time in proportion to all of the kernel's
// routes, the queued events share it. A link that has gone down is returned first, and the next call reloads.
func (m *Monitor) readEvent(buffer []byte) (downInterfaces []uint32, err error) {
	for m.reloadDeadline.IsZero() || time.Now().Before(m.reloadDeadline) && m.socket.hasEvents() {
		downInterfaces, err = m.applyNextEvent(buffer)
		if err != nil || len(downInterfaces) > 0 || m.reloadDeadline.IsZero() {
			return downInterfaces, err
		}
	}
	return nil, m.reloadNetwork(m.network.links)
}

func (m *Monitor) applyNextEvent(buffer []byte) (downInterfaces []uint32, err error) {
	length, err := m.socket.Read(buffer)
	if errors.Is(err, unix.ENOBUFS) || errors.Is(err, os.ErrDeadlineExceeded) || length == len(buffer) {
		return m.recoverLostEvents()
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
			// A link that comes up revives paths. One that is removed takes whole IPv4 multipath routes with it.
			changesPaths := !wasUp && m.network.links[index].isUp || message.Header.Type == unix.RTM_DELLINK
			needsReload = needsReload || changesPaths && m.network.hasSilentRoutes
		case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
			needsReload = m.applyRouteEvent(message) || needsReload
		case unix.RTM_NEWNEXTHOP, unix.RTM_DELNEXTHOP:
			m.applyObjectEvent(message)
		case unix.RTM_DELADDR:
			if m.mayFollowSilentIPv6Flush(message) {
				needsReload = true
				notify.Send(m.ownRoutesFlushed)
			}
		}
	}
	m.mutex.Unlock()
	if needsReload && m.reloadDeadline.IsZero() {
		m.reloadDeadline = time.Now().Add(maxReloadDelay)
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
	index := uint32(header.Index)
	current := m.newLink(header.Flags)
	previous := m.network.links[index]
	if previous.isUp && current.isUp {
		return
	}
	m.network.links[index] = current
	if message.Header.Type == unix.RTM_DELLINK {
		delete(m.network.links, index)
	}
	if previous.isEnabled && !current.isEnabled {
		m.flushPaths(m.network.routes.All(), index)
	}
}

// flushPaths repeats what the kernel does, without events, when a link is disabled or loses its last IPv4 address.
func (m *Monitor) flushPaths(routes iter.Seq2[netip.Prefix, []path], index uint32) {
	isFlushed := func(via path) bool { return via.interfaceIndex == index && via.routeType != unix.RTN_LOCAL }
	m.network.removePaths(routes, isFlushed)
}

// mayFollowSilentIPv6Flush reports whether the removal of an address may be the only event of an enabled link's loss
// of IPv6. With skip_notify_on_dev_down, the kernel does not report the routes that it has flushed before.
func (m *Monitor) mayFollowSilentIPv6Flush(removal syscall.NetlinkMessage) bool {
	header := nl.DeserializeIfAddrmsg(removal.Data)
	if header.Family != unix.AF_INET6 || !m.network.links[header.Index].isEnabled {
		return false
	}
	setting, err := os.ReadFile("/proc/sys/net/ipv6/route/skip_notify_on_dev_down")
	return err != nil || string(setting) != "0\n"
}

func (m *Monitor) applyObjectEvent(message syscall.NetlinkMessage) {
	id, changed := parseObject(message.Data)
	if isInTableRange(id, m.table) {
		notify.Send(m.ownObjectsChanged)
	}
	if message.Header.Type == unix.RTM_NEWNEXTHOP {
		m.network.objects[id] = changed
		return
	}
	delete(m.network.objects, id)
	// The kernel removes the object's routes, mostly without events.
	m.network.removePaths(m.network.routes.All(), func(via path) bool { return via.objectID == id })
}

func (m *Monitor) applyRouteEvent(message syscall.NetlinkMessage) (needsReload bool) {
	prefix, paths := m.network.parseRoute(message.Data)
	switch {
	case len(paths) == 0:
	case m.hasOwnMetric(paths[0]):
		notify.Send(m.ownRoutesChanged)
	case message.Header.Type == unix.RTM_NEWROUTE:
		// The first IPv4 address of a link revives its dead paths.
		needsReload = m.network.hasSilentRoutes && m.isOnlyIPv4Address(prefix, paths[0])
		isReplacement := message.Header.Flags&unix.NLM_F_REPLACE != 0
		m.addRoute(m.network, prefix, paths, isReplacement)
		// Only a dump shows the order of tied routes, unless the new one is the last.
		isLast := !isReplacement && len(paths) == 1 && (prefix.Addr().Is6() || message.Header.Flags&unix.NLM_F_APPEND != 0)
		needsReload = needsReload || m.tiedPrefixes[prefix] && !isLast
	default:
		needsReload = m.removeRoute(prefix, paths)
	}
	return needsReload
}

func (m *Monitor) hasOwnMetric(via path) bool { return via.table == m.table && via.metric == Metric }

// isOnlyIPv4Address reports whether changed, which is not in the copy, is the local route of an IPv4
// address on a link that has no other.
func (m *Monitor) isOnlyIPv4Address(prefix netip.Prefix, changed path) bool {
	isAddress := func(via path) bool {
		return via.interfaceIndex == changed.interfaceIndex && via.routeType == unix.RTN_LOCAL
	}
	return prefix.Addr().Is4() && isAddress(changed) && listPrefixes(m.network.routes.All4(), isAddress) == nil
}

// retainDeletedPaths returns the paths that stand in for a prefix's last IPv6 route until replacementTimeout,
// because FRR changes such a route by deleting and adding it. It also removes the expired ones.
func (m *Monitor) retainDeletedPaths(prefix netip.Prefix, deleted []path) (retained []path) {
	for ; len(m.expiringPrefixes) > 0; m.expiringPrefixes = m.expiringPrefixes[1:] {
		m.network.editPaths(m.expiringPrefixes[0], path.isExpired, nil)
		if remaining, _ := m.network.routes.Get(m.expiringPrefixes[0]); slices.ContainsFunc(remaining, path.isDeleted) {
			break
		}
	}
	known, _ := m.network.routes.Get(prefix)
	for _, via := range known {
		switch {
		case via.routeType != unix.RTN_UNICAST:
		case prefix.Addr().Is4() || !containsPath(deleted, via) || !via.gateway.IsValid() && via.objectID == 0:
			return nil
		default:
			via.expiresAt = clock.Now() + m.replacementTimeout
			retained = append(retained, via)
		}
	}
	m.expiringPrefixes = append(m.expiringPrefixes, prefix)
	return retained
}

func (m *Monitor) removeRoute(prefix netip.Prefix, paths []path) (needsReload bool) {
	m.network.editPaths(prefix, func(via path) bool { return containsPath(paths, via) }, m.retainDeletedPaths(prefix, paths))
	index := paths[0].interfaceIndex
	link, found := m.network.links[index]
	if !found || !m.isOnlyIPv4Address(prefix, paths[0]) {
		return false
	}
	link.generation = m.newLink(0).generation
	m.network.links[index] = link
	// The promotion of a secondary address also removes all local routes, but flushes nothing. Only a
	// dump distinguishes it from an address that was added after a flush.
	addresses, err := netlink.AddrList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: int(index)}}, netlink.FAMILY_V4)
	if err != nil || len(addresses) > 0 {
		return true
	}
	m.flushPaths(m.network.routes.All4(), index)
	return false
}

func (m *Monitor) addRoute(target *network, prefix netip.Prefix, paths []path, isReplacement bool) {
	if !slices.Contains([]uint32{m.table, unix.RT_TABLE_MAIN, unix.RT_TABLE_LOCAL}, paths[0].table) {
		return
	}
	target.hasSilentRoutes = target.hasSilentRoutes || len(paths) > 1 || paths[0].objectID != 0
	target.editPaths(prefix, func(via path) bool {
		isTied := via.table == paths[0].table && via.metric == paths[0].metric
		isRemoved := via.isDeleted() || containsPath(paths, via) || isReplacement && isTied
		if isTied && !isRemoved {
			m.tiedPrefixes[prefix] = true
		}
		return isRemoved
	}, paths)
}

// recoverLostEvents reads the kernel's state again. The lost events may include a link's flap or any
// change to the router's own routes and objects, so those are compared too.
func (m *Monitor) recoverLostEvents() (downInterfaces []uint32, err error) {
	// The queued events precede the lost ones, and would undo them.
	err = errors.Join(m.socket.SetReadDeadline(time.Time{}), m.socket.discardEvents())
	if err != nil {
		return nil, err
	}
	previous := m.network.links
	err = m.reloadNetwork(nil)
	for index, link := range previous {
		if link.isUp && !m.network.links[index].isUp {
			downInterfaces = append(downInterfaces, index)
		}
	}
	notify.Send(m.ownObjectsChanged)
	notify.Send(m.ownRoutesChanged)
	return downInterfaces, err
}

// listLinks keeps the generation of each link that was up and still is.
func (m *Monitor) listLinks() (map[uint32]link, error) {
	listed, err := netlink.LinkList()
	for errors.Is(err, nl.ErrDumpInterrupted) { // A link that the dump has skipped would count as down.
		listed, err = netlink.LinkList()
	}
	links := map[uint32]link{}
	for _, item := range listed {
		index := uint32(item.Attrs().Index)
		links[index] = m.newLink(item.Attrs().RawFlags)
		if previous := m.network.links[index]; previous.isUp && links[index].isUp {
			links[index] = previous
		}
	}
	return links, err
}

// reloadNetwork reads the objects and routes again, and the links too if links is nil. Events that
// arrive meanwhile stay queued and correct the result, so an interrupted dump is not an error.
func (m *Monitor) reloadNetwork(links map[uint32]link) (err error) {
	m.reloadDeadline = time.Time{}
	loaded := &network{links: links}
	if links == nil {
		loaded.links, err = m.listLinks()
	}
	if err == nil && m.table != 0 {
		// Linux resumes an IPv6 dump by counting routes, so concurrent changes make it skip unchanged ones.
		// Writes continue during a first dump if the copy, having lost no event, can show that.
		err = m.loadRoutes(loaded, links == nil)
		if err == nil && loaded.lacksIPv6PathOf(m.network) {
			err = m.loadRoutes(loaded, true)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errReloadFailed, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.network = loaded
	return nil
}

// writeRoutes calls kernel.writeRoutes once no dump blocks writes.
func (m *Monitor) writeRoutes(kernel *kernelTable, requests []routeRequest, onError func(position int, err error)) {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	kernel.writeRoutes(requests, onError)
}

// loadRoutes adds to the routes that target has.
func (m *Monitor) loadRoutes(target *network, blocksWrites bool) (err error) {
	if blocksWrites {
		m.writeMutex.Lock()
		defer m.writeMutex.Unlock()
	}
	target.objects, err = listObjects()
	if err != nil {
		return err
	}
	err = dumpRoutes(func(body []byte) bool {
		if body[protocolOffset] == Protocol {
			return true
		}
		if prefix, paths := target.parseRoute(body); len(paths) > 0 && !m.hasOwnMetric(paths[0]) {
			m.addRoute(target, prefix, paths, false)
		}
		return true
	})
	if errors.Is(err, nl.ErrDumpInterrupted) {
		return nil
	}
	return err
}

func (m *Monitor) resolveNextHop(nextHop policy.NextHop, listNextHops listNextHopsFunc) resolution {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.network.resolveNextHop(nextHop, listNextHops)
}

// FindPathToPeer ignores the router's own routes. interfaceIndex is that of the link on which address
// is, or zero. usesDefaultRoute is true if no route longer than a default route leads to address.
func (m *Monitor) FindPathToPeer(address netip.Addr) (interfaceIndex uint32, usesDefaultRoute bool) {
	nextHop := policy.NextHop{Address: address.As16(), Family: bgp.IPv6}
	if address.Is4() {
		nextHop.Family = bgp.IPv4
	}
	result := m.resolveNextHop(nextHop, nil)
	if result.isIndirect {
		return 0, result.gateway == Gateway{}
	}
	return result.gateway.Interface, false
}

// isCurrent reports whether the link of a gateway has stayed up since the gateway was resolved.
func (m *Monitor) isCurrent(gateway Gateway) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	link := m.network.links[gateway.Interface]
	return link.isUp && link.generation == gateway.generation
}
