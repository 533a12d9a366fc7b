package virtual

import (
	"cmp"
	"context"
	"hash/crc32"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/host"
)

const (
	// firstDescriptor keeps the descriptors of connections invalid for the kernel.
	firstDescriptor = 1 << 30
	// connectTimeout is that of Linux with the default tcp_syn_retries.
	connectTimeout        = 127 * time.Second
	retransmissionTimeout = time.Second
)

// Route is where a dialled address leads.
type Route struct {
	Machine *Machine
	// Address is that of the listener. SourceIP, unless it is empty, replaces the source address.
	Address, SourceIP string
}

// Flow is one direction of a connection.
type Flow struct {
	Sender, Receiver *Machine
	DialledAddress   string
}

// Impairment slows or drops the packets of some flows.
type Impairment struct {
	MatchesFlow func(Flow) bool
	// BytesPerSecond is 0 to drop every packet. Otherwise it is also the size of the socket buffers.
	BytesPerSecond int
}

// AddImpairment applies impairment until remove is called.
func (w *World) AddImpairment(impairment *Impairment) (remove func()) {
	w.impairments = append(w.impairments, impairment)
	return func() {
		w.impairments = slices.DeleteFunc(w.impairments, func(other *Impairment) bool { return other == impairment })
		w.resumeTransmissions()
	}
}

// getRate returns the BytesPerSecond of flow, or bufferBytes if it is not impaired.
func (w *World) getRate(flow Flow) int {
	rate := bufferBytes
	for _, impairment := range w.impairments {
		if impairment.MatchesFlow(flow) {
			rate = min(rate, impairment.BytesPerSecond)
		}
	}
	return rate
}

func (w *World) isDropped(flow Flow) bool { return flow.Receiver.isOff || w.getRate(flow) == 0 }

func (w *World) resumeTransmissions() {
	for _, c := range listByDescriptor(w.connections) {
		c.scheduleDelivery(drawDuration(c.latency, retransmissionTimeout))
	}
}

func listByDescriptor(connections map[uintptr]*connection) (sorted []*connection) {
	for _, descriptor := range slices.Sorted(maps.Keys(connections)) {
		sorted = append(sorted, connections[descriptor])
	}
	return sorted
}

// getLatency returns the one-way delay between two machines, which is constant and symmetric.
func getLatency(a, b *Machine) time.Duration {
	checksum := crc32.ChecksumIEEE([]byte(min(a.Name, b.Name) + max(a.Name, b.Name)))
	latency := a.world.MinLatency + time.Duration(checksum)%(a.world.MaxLatency-a.world.MinLatency)
	if a.Site != b.Site {
		latency += a.world.SiteLatency
	}
	return latency
}

// Dial implements host.Host.
func (w *World) Dial(ctx context.Context, dialer *net.Dialer, address string) (host.Conn, error) {
	newError := func(cause error) error { return &net.OpError{Op: "dial", Net: "tcp", Err: cause} }
	caller := getCaller()
	route, hasRoute := w.Routes[address]
	if l := w.listeners[address]; !hasRoute && l != nil {
		route = Route{Machine: l.process.machine, Address: address}
	} else if !hasRoute {
		return nil, newError(os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	outbound, inbound := Flow{caller.machine, route.Machine, address}, Flow{route.Machine, caller.machine, address}
	latency := getLatency(caller.machine, route.Machine)
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(dialer.Timeout, connectTimeout))
	defer cancel()
	for delay := 2 * latency; clock.Sleep(ctx, delay) && (w.isDropped(outbound) || w.isDropped(inbound)); {
		delay = retransmissionTimeout
	}
	if ctx.Err() == context.DeadlineExceeded {
		return nil, newError(os.ErrDeadlineExceeded)
	} else if ctx.Err() != nil {
		return nil, newError(ctx.Err())
	}
	l := w.listeners[route.Address]
	if l == nil {
		return nil, newError(os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	client, server := w.newConnection(caller, outbound, latency), w.newConnection(l.process, inbound, latency)
	client.peer, server.peer = server, client
	client.hasKeepAlive, server.hasKeepAlive = dialer.KeepAlive >= 0, l.hasKeepAlive
	client.local, client.remote = &net.TCPAddr{IP: l.address.IP, Port: int(getEphemeralPort(client.descriptor))}, l.address
	if !hasRoute && l.address.IP.IsLoopback() {
		client.local.IP = net.IPv4(127, 0, 0, 1) // Linux selects this source for all of 127.0.0.0/8.
	}
	server.local, server.remote = l.address, client.local
	if route.SourceIP != "" {
		server.remote = &net.TCPAddr{IP: net.ParseIP(route.SourceIP), Port: client.local.Port}
	}
	if local, isSet := dialer.LocalAddr.(*net.TCPAddr); isSet {
		client.local.IP = local.IP
	}
	l.backlog = append(l.backlog, server)
	l.changed.Broadcast()
	return client, nil
}

func getEphemeralPort(descriptor uintptr) uint16 { return uint16(32768 + descriptor%28000) }

// noLock is the sync.Locker of a sync.Cond.
type noLock struct{}

func (noLock) Lock()   {}
func (noLock) Unlock() {}

type listener struct {
	process                *Process
	address                *net.TCPAddr
	backlog                []*connection
	changed                *sync.Cond
	hasKeepAlive, isClosed bool
}

// Listen implements host.Host.
func (w *World) Listen(_ context.Context, config *net.ListenConfig, address string) (host.Listener, error) {
	endpoint, err := netip.ParseAddrPort(address)
	if err == nil && endpoint.Port() == 0 {
		w.lastDescriptor++
		endpoint = netip.AddrPortFrom(endpoint.Addr(), getEphemeralPort(w.lastDescriptor))
	}
	if err != nil {
		return nil, err
	} else if w.listeners[endpoint.String()] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: os.NewSyscallError("bind", syscall.EADDRINUSE)}
	}
	l := &listener{
		process: getCaller(), address: net.TCPAddrFromAddrPort(endpoint), changed: sync.NewCond(noLock{}), hasKeepAlive: config.KeepAlive >= 0,
	}
	l.process.listeners = append(l.process.listeners, l)
	w.listeners[endpoint.String()] = l
	return l, nil
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) SyscallConn() (syscall.RawConn, error) { return nil, syscall.ENOTSUP }

func (l *listener) Accept() (net.Conn, error) {
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: net.ErrClosed}
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	if l.isClosed {
		return net.ErrClosed
	}
	delete(l.process.machine.world.listeners, l.address.String())
	for _, c := range l.backlog {
		_ = c.Close()
	}
	l.isClosed, l.backlog = true, nil
	l.changed.Broadcast()
	return nil
}

// TransferBytes implements host.Host.
func (w *World) TransferBytes(syscallNumber, descriptor uintptr, buffer []byte) (int, error) {
	if syscallNumber == syscall.SYS_WRITE {
		return w.connections[descriptor].writeWithoutBlocking(buffer)
	}
	return w.connections[descriptor].readWithoutBlocking(buffer)
}

// GetQueueLength implements host.Host.
func (w *World) GetQueueLength(descriptor int, request uint) (uint32, error) {
	if request == unix.SIOCINQ {
		return uint32(w.connections[uintptr(descriptor)].received.Len()), nil
	}
	return uint32(w.connections[uintptr(descriptor)].unsent.Len()), nil
}

// GetTCPInfo implements host.Host.
func (w *World) GetTCPInfo(descriptor int) (*unix.TCPInfo, error) {
	c := w.connections[uintptr(descriptor)]
	roundTripTime := uint32(2 * c.latency.Microseconds())
	info := &unix.TCPInfo{State: unix.BPF_TCP_ESTABLISHED, Rtt: roundTripTime, Min_rtt: roundTripTime, Bytes_acked: c.deliveredBytes}
	if c.hasReceivedFIN || c.hasReceivedRST {
		info.State = unix.BPF_TCP_CLOSE_WAIT
	}
	return info, nil
}
