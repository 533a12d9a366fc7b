// Package proxy owns the TCP proxies between a lab's nodes. A proxy can be blocked, which looks
// like a network partition, and on a BGP link it can observe, hold and inject messages.
package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
)

const (
	// A buffer starts small, because most connections are idle, and grows when a read fills it.
	// The maximum holds the longest BGP message.
	minBufferBytes = 2 << 10
	maxBufferBytes = 64 << 10

	dialTimeout         = 30 * time.Second
	acceptRetryInterval = 100 * time.Millisecond
	hangupCheckInterval = time.Second
)

// Set is a group of running proxies. It is safe for concurrent use.
type Set struct {
	barriers map[string]*barrier // by Connection.Listen
	taps     map[[2]string]*tap  // by the node IDs of sender and receiver
	cancel   context.CancelFunc
	tasks    sync.WaitGroup

	bfdRelays map[string]*inventory.BFDRelay // by Connection.Listen
	// mutex guards bfdProcess, and keeps its relays in the state of their barriers.
	mutex      sync.Mutex
	bfdProcess bfdProcess
}

type proxy struct {
	target string
	dialer net.Dialer
	// forwardTap and reverseTap are nil unless the connection is a BGP link.
	forwardTap, reverseTap *tap
	// barrier holds all data, and relayBarrier only the relay messages of a BGP link.
	barrier
	relayBarrier barrier
}

// Listen starts a proxy for each connection.
func Listen(connections []inventory.Connection) (*Set, error) {
	ctx, cancel := context.WithCancel(context.Background())
	set := &Set{barriers: map[string]*barrier{}, taps: map[[2]string]*tap{}, cancel: cancel, bfdRelays: map[string]*inventory.BFDRelay{}}
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false)
	for _, connection := range connections {
		p := &proxy{target: connection.Target}
		listener, err := host.ListenWithConfig(ctx, &listenConfig, connection.Listen)
		if err != nil {
			set.Close()
			return nil, fmt.Errorf("proxy from %s to %s: %w", connection.Source, connection.Destination, err)
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		if connection.BFD != nil {
			set.bfdRelays[connection.Listen] = connection.BFD
		}
		p.dialer = net.Dialer{Timeout: dialTimeout}
		if connection.SourceIP != "" {
			p.dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(connection.SourceIP)}
		}
		if connection.Kind == inventory.KindBGP {
			p.forwardTap, p.reverseTap = &tap{proxy: p}, &tap{proxy: p}
			set.taps[[2]string{connection.Source, connection.Destination}] = p.forwardTap
			set.taps[[2]string{connection.Destination, connection.Source}] = p.reverseTap
			set.barriers[connection.GetRelay().Listen] = &p.relayBarrier
		}
		set.barriers[connection.Listen] = &p.barrier
		set.tasks.Go(func() {
			for ctx.Err() == nil {
				if client, err := listener.Accept(); err == nil {
					set.tasks.Go(func() { p.serveClient(ctx, client.(host.Conn)) })
				} else if ctx.Err() == nil {
					time.Sleep(acceptRetryInterval)
				}
			}
		})
	}
	if err := set.updateBFDRelays(slices.Collect(maps.Keys(set.bfdRelays))); err != nil {
		set.Close()
		return nil, err
	}
	return set, nil
}

// Close closes every listener and connection.
func (s *Set) Close() {
	s.cancel()
	s.tasks.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bfdProcess.stopProcess()
}

// SetBlocked adds or removes blockID on the proxies with the given listen addresses.
// While a proxy has any blockID it delivers nothing, not even a close.
func (s *Set) SetBlocked(blockID string, listenAddresses []string, isBlocked bool) error {
	for _, address := range listenAddresses {
		if s.barriers[address] == nil {
			return config.InputErrorf("no proxy listens on %s", address)
		}
	}
	for _, address := range listenAddresses {
		s.barriers[address].setBlocked(blockID, isBlocked)
	}
	return s.updateBFDRelays(listenAddresses)
}

// updateBFDRelays gives the BFD relays of the proxies on listenAddresses the state of their barriers.
func (s *Set) updateBFDRelays(listenAddresses []string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := bfdRequest{}
	for _, address := range listenAddresses {
		if relay := s.bfdRelays[address]; relay != nil {
			request[address] = bfdRelayState{relay, s.barriers[address].getUnblockSignal() != nil}
		}
	}
	return s.bfdProcess.sendRequest(request)
}

// waitUntilUnblocked returns false if ctx ends first, or if newClient, which may be nil, disconnects.
// A connection attempt that is abandoned during a partition must never reach the target.
func (p *proxy) waitUntilUnblocked(ctx context.Context, newClient host.Conn) bool {
	for unblocked := p.getUnblockSignal(); unblocked != nil; unblocked = p.getUnblockSignal() {
		select {
		case <-unblocked:
		case <-time.After(hangupCheckInterval):
		case <-ctx.Done():
			return false
		}
		if newClient != nil && hasDisconnected(newClient) {
			return false
		}
	}
	return true
}

func hasDisconnected(connection host.Conn) (isDisconnected bool) {
	raw, err := connection.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			info, err := host.GetTCPInfo(int(descriptor))
			isDisconnected = err == nil && info.State != unix.BPF_TCP_ESTABLISHED
		})
	}
	return isDisconnected || err != nil
}

func (p *proxy) serveClient(ctx context.Context, client host.Conn) {
	ctx, closeBoth := context.WithCancel(ctx)
	defer closeBoth()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	if !p.waitUntilUnblocked(ctx, client) {
		return
	}
	server, err := host.Dial(ctx, &p.dialer, p.target)
	if err != nil {
		_ = client.SetLinger(0) // A reset is the closest equivalent of a refused connection.
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	forward := func(source, destination host.Conn, t *tap) {
		if p.forwardStream(ctx, source, destination, t) != nil {
			closeBoth()
		}
	}
	var reverse sync.WaitGroup
	reverse.Go(func() { forward(server, client, p.reverseTap) })
	forward(client, server, p.forwardTap)
	reverse.Wait()
}

// forwardStream copies one direction. It returns only read errors: after a failed write,
// the opposite direction must still deliver what destination had sent.
func (p *proxy) forwardStream(ctx context.Context, source, destination host.Conn, t *tap) error {
	write := destination.Write
	if t != nil {
		stream := &messageStream{tap: t, destination: destination}
		defer t.stream.CompareAndSwap(stream, nil)
		write = func(data []byte) (int, error) { return stream.writeWholeMessages(ctx, data) }
	}
	buffer := make([]byte, minBufferBytes)
	filledCount := 0
	for {
		readCount, err := source.Read(buffer[filledCount:])
		if !p.waitUntilUnblocked(ctx, nil) {
			return ctx.Err()
		}
		if errors.Is(err, io.EOF) {
			_ = destination.CloseWrite()
			return nil
		} else if err != nil {
			return err
		}
		data := buffer[:filledCount+readCount]
		writtenCount, err := write(data)
		if err != nil {
			return nil
		}
		if len(data) == len(buffer) && len(buffer) < maxBufferBytes {
			buffer = make([]byte, 2*len(buffer))
		}
		filledCount = copy(buffer, data[writtenCount:])
	}
}
