package lab

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"syscall"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
)

const localhostIP = "127.0.0.1"

// PortRange is an inclusive range of TCP ports. It implements pflag.Value.
type PortRange struct{ First, Last uint16 }

// DefaultPorts holds the largest preset and lies below the kernel's ephemeral ports.
var DefaultPorts = PortRange{First: 2000, Last: 16383}

func (r *PortRange) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// Type returns the placeholder of the flag's value.
func (*PortRange) Type() string { return "FIRST-LAST" }

// Set parses "FIRST-LAST".
func (r *PortRange) Set(text string) error {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 16)
	last, lastErr := strconv.ParseUint(lastText, 10, 16)
	if firstErr != nil || lastErr != nil || first == 0 || first > last {
		return errors.New("expected FIRST-LAST with 1 <= FIRST <= LAST <= 65535")
	}
	*r = PortRange{First: uint16(first), Last: uint16(last)}
	return nil
}

// DrawLoopbackHost returns one of 16 million loopback addresses. Labs on different addresses
// cannot collide, whatever their ports and whether or not they are running yet.
func DrawLoopbackHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

// getLoopbackIP returns the address of a loopback host, or an empty string for any other host.
func getLoopbackIP(host string) string {
	if host == "localhost" {
		return localhostIP
	}
	if address, err := netip.ParseAddr(host); err == nil && address.IsLoopback() {
		return host
	}
	return ""
}

// GetListenAddress returns the address on which a node accepts connections to address.
func GetListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address) // The allocator formatted it.
	if ip := getLoopbackIP(host); ip != "" {
		return net.JoinHostPort(ip, port)
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// GetDialAddress returns how a node on sourceHost refers to address. It avoids a host's own name,
// which may resolve to an address other than the source address of its connections.
func GetDialAddress(sourceHost, address string) string {
	host, port, _ := net.SplitHostPort(address) // The allocator formatted it.
	if ip := getLoopbackIP(host); ip != "" {
		host = ip
	} else if host == sourceHost {
		host = localhostIP
	}
	return net.JoinHostPort(host, port)
}

// clearPort returns address with port 0, at which a router never dials a passive peer.
func clearPort(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return net.JoinHostPort(host, "0")
}

// portAllocator returns the ports of a range in rotation, from a random start. Two hosts get
// the same port only after the whole range has been used.
type portAllocator struct {
	ports               PortRange
	offset, neededCount int
	isTried             map[string]bool // by address
	isExhausted         bool
	// overflowHosts maps a loopback host that has no free port to the address that continues it.
	overflowHosts map[string]string
}

func newPortAllocator(ports PortRange) *portAllocator {
	return &portAllocator{ports: ports, offset: rand.IntN(1 << 30), isTried: map[string]bool{}, overflowHosts: map[string]string{}}
}

// allocateAddress returns host with a port that is not in use on this machine.
// If there is none, a loopback host with DefaultPorts continues on another loopback address.
// For any other host, checkCapacity returns an error.
func (a *portAllocator) allocateAddress(host string) string {
	if overflowHost, found := a.overflowHosts[host]; found {
		return a.allocateAddress(overflowHost)
	}
	a.neededCount++
	size := int(a.ports.Last-a.ports.First) + 1
	for endOffset := a.offset + size; a.offset < endOffset && !a.isExhausted; {
		address := net.JoinHostPort(host, strconv.Itoa(int(a.ports.First)+a.offset%size))
		a.offset++
		if a.isTried[address] || strings.HasSuffix(address, ":"+inventory.BFDPort) { // A BFD relay listens on its proxy's port.
			continue
		}
		a.isTried[address] = true
		if !isAddressInUse(GetListenAddress(address)) {
			return address
		}
	}
	if a.ports == DefaultPorts && getLoopbackIP(host) != "" && !a.isExhausted {
		a.overflowHosts[host] = DrawLoopbackHost()
		return a.allocateAddress(host)
	}
	a.isExhausted = true
	return net.JoinHostPort(host, "0")
}

func isAddressInUse(address string) bool {
	listener, err := host.Listen(context.Background(), address)
	if err == nil {
		_ = listener.Close()
	}
	return errors.Is(err, syscall.EADDRINUSE)
}

func (a *portAllocator) checkCapacity() error {
	if a.isExhausted {
		return config.InputErrorf("the lab needs %d free ports, more than --ports %s has", a.neededCount, &a.ports)
	}
	return nil
}
