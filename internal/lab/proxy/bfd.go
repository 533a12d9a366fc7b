package proxy

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/lab/inventory"
)

// bfdTTL is the only one that single-hop BFD accepts.
const bfdTTL = 255

func listenUDP(ctx context.Context, address string) (*net.UDPConn, error) {
	listenConfig := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (optionErr error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TTL, bfdTTL)
		})
		return cmp.Or(controlErr, optionErr)
	}}
	socket, err := listenConfig.ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return socket.(*net.UDPConn), nil
}

// relayBFD forwards datagrams in both directions until ctx ends, and drops them while p is blocked.
func (s *Set) relayBFD(ctx context.Context, p *proxy, relay *inventory.BFDRelay) error {
	front, frontErr := listenUDP(ctx, relay.Listen)
	back, backErr := listenUDP(ctx, relay.Source)
	target, targetErr := net.ResolveUDPAddr("udp", relay.Target)
	if err := cmp.Or(frontErr, backErr, targetErr); err != nil {
		return err
	}
	forward := func(source *net.UDPConn, send func(data []byte, sender netip.AddrPort)) {
		for buffer := make([]byte, 256); ; {
			length, sender, err := source.ReadFromUDPAddrPort(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err == nil && p.getUnblockSignal() == nil {
				send(buffer[:length], sender)
			}
		}
	}
	// A router receives on the BFD port, whatever its source port. Another proxy receives where it sends.
	frontPort := front.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	var client atomic.Pointer[netip.AddrPort]
	s.tasks.Go(func() {
		forward(front, func(data []byte, sender netip.AddrPort) {
			if strconv.Itoa(int(frontPort)) == inventory.BFDPort {
				sender = netip.AddrPortFrom(sender.Addr(), frontPort)
			}
			client.Store(&sender)
			_, _ = back.WriteToUDP(data, target) // BFD detects the loss.
		})
	})
	s.tasks.Go(func() {
		forward(back, func(data []byte, _ netip.AddrPort) {
			if address := client.Load(); address != nil {
				_, _ = front.WriteToUDPAddrPort(data, *address)
			}
		})
	})
	return nil
}
