package proxy

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/bgp/bfd"
	"pathseal.example/pathseal/internal/lab/inventory"
)

// bfdTTL is the only one that single-hop BFD accepts.
const bfdTTL = 255

// bfdWorkerName is the argument 0 that makes this executable run as the process that relays BFD.
const bfdWorkerName = "pathseal-lab-bfd"

// bfdWorkerNiceness is the minimum, because that process handles the packets of up to 256 routers' workers. With the niceness of one
// of those, its share of a busy host's CPU time was below what the packets needed.
const bfdWorkerNiceness = -20

// bfdRequest sets the state of the relay of each proxy in it, by Connection.Listen. The response is an error text, or empty.
type bfdRequest map[string]bfdRelayState

type bfdRelayState struct {
	Relay     *inventory.BFDRelay
	IsBlocked bool
}

func init() { bfd.RunIfWorker(bfdWorkerName, bfdWorkerNiceness, serveBFDRequests) }

// serveBFDRequests returns when input ends. The relays end with the process.
func serveBFDRequests(input io.Reader, output io.Writer) {
	blockedFlags := map[string]*atomic.Bool{}
	applyRequest := func(request bfdRequest) (errorText string) {
		for address, state := range request {
			if blockedFlags[address] == nil {
				blockedFlags[address] = &atomic.Bool{}
				if err := relayBFD(state.Relay, blockedFlags[address]); err != nil {
					return fmt.Sprintf("proxy on %s: %v", address, err)
				}
			}
			blockedFlags[address].Store(state.IsBlocked)
		}
		return ""
	}
	decoder := json.NewDecoder(input)
	for request := (bfdRequest{}); decoder.Decode(&request) == nil; clear(request) {
		_ = json.NewEncoder(output).Encode(applyRequest(request)) // It fails only when the parent has exited.
	}
}

func listenUDP(address string) (*net.UDPConn, error) {
	listenConfig := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (optionErr error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TTL, bfdTTL)
		})
		return cmp.Or(controlErr, optionErr)
	}}
	socket, err := listenConfig.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

// relayBFD forwards datagrams in both directions, and drops them while isBlocked is true.
func relayBFD(relay *inventory.BFDRelay, isBlocked *atomic.Bool) error {
	front, frontErr := listenUDP(relay.Listen)
	back, backErr := listenUDP(relay.Source)
	target, targetErr := net.ResolveUDPAddr("udp", relay.Target)
	if err := cmp.Or(frontErr, backErr, targetErr); err != nil {
		return err
	}
	forward := func(source *net.UDPConn, send func(data []byte, sender netip.AddrPort)) {
		for buffer := make([]byte, 256); ; {
			if length, sender, err := source.ReadFromUDPAddrPort(buffer); err == nil && !isBlocked.Load() {
				send(buffer[:length], sender)
			}
		}
	}
	// A router receives on the BFD port, whatever its source port. Another proxy receives where it sends.
	frontPort := front.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	var client atomic.Pointer[netip.AddrPort]
	go forward(front, func(data []byte, sender netip.AddrPort) {
		if strconv.Itoa(int(frontPort)) == inventory.BFDPort {
			sender = netip.AddrPortFrom(sender.Addr(), frontPort)
		}
		client.Store(&sender)
		_, _ = back.WriteToUDP(data, target) // BFD detects the loss.
	})
	go forward(back, func(data []byte, _ netip.AddrPort) {
		if address := client.Load(); address != nil {
			_, _ = front.WriteToUDPAddrPort(data, *address)
		}
	})
	return nil
}
