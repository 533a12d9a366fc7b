//go:build interop

package interop

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
)

// mockPeer is a BGP speaker without timers that sends any UPDATE and keeps the routes it receives.
type mockPeer struct {
	*host
	asn        uint32
	connection net.Conn
	encoding   bgp.Encoding

	mutex sync.Mutex
	// routes holds the result of formatAttributes for each prefix.
	routes       map[bgp.Prefix]string
	lastUpdateAt time.Time
}

// dialRouter opens a session from h to the router of AS64500 at address. capabilities encodes further ones to offer.
func (h *host) dialRouter(address string, asn uint32, capabilities ...byte) *mockPeer {
	defer h.enterNamespace()()
	p := &mockPeer{host: h, asn: asn, encoding: bgp.Encoding{FourByteASN: true, Internal: asn == 64500}, routes: map[bgp.Prefix]string{}}
	high, low := byte(asn>>8), byte(asn)
	capabilities = append(capabilities, 1, 4, 0, 1, 0, 1, 1, 4, 0, 2, 0, 1, 65, 4, 0, 0, high, low)
	open := append([]byte{4, high, low, 0, 0, 10, 1, high, low, byte(2 + len(capabilities)), 2, byte(len(capabilities))}, capabilities...)
	var reader *bufio.Reader
	testutil.WaitForSuccess(h.t, convergenceTimeout, func() (err error) {
		p.connection, err = net.Dial("tcp", net.JoinHostPort(address, "179"))
		if err != nil {
			return err
		}
		reader = bufio.NewReaderSize(p.connection, 1<<16)
		_, err = p.connection.Write(bgp.AppendMessage(bgp.AppendMessage(nil, bgp.TypeOpen, open), bgp.TypeKeepalive, nil))
		for message := (bgp.Message{}); err == nil && message.Type != bgp.TypeKeepalive; {
			message, err = readMessage(reader)
		}
		if err != nil {
			_ = p.connection.Close()
		}
		return err
	})
	var reading sync.WaitGroup
	reading.Go(func() { p.readUpdates(reader) })
	h.t.Cleanup(func() {
		_ = p.connection.Close()
		reading.Wait()
	})
	return p
}

func readMessage(reader io.Reader) (bgp.Message, error) {
	header := make([]byte, bgp.HeaderLength)
	if _, err := io.ReadFull(reader, header); err != nil {
		return bgp.Message{}, err
	}
	message := bgp.Message{Type: bgp.MessageType(header[18]), Body: make([]byte, binary.BigEndian.Uint16(header[16:])-bgp.HeaderLength)}
	_, err := io.ReadFull(reader, message.Body)
	return message, err
}

func (p *mockPeer) readUpdates(reader io.Reader) {
	var update bgp.Update
	for message, err := readMessage(reader); err == nil; message, err = readMessage(reader) {
		if message.Type != bgp.TypeUpdate {
			continue
		}
		if err := bgp.ParseUpdate(message.Body, p.encoding, &update); err != nil || update.Malformed != nil {
			p.t.Errorf("%s received a malformed UPDATE: %v, %v", p.name, err, update.Malformed)
		}
		attributes := formatAttributes(&update.Attributes)
		p.mutex.Lock()
		for _, prefix := range update.Withdrawn {
			delete(p.routes, prefix)
		}
		for family, prefixes := range update.Announced {
			text := attributes + " via " + update.NextHop[family].String()
			for _, prefix := range prefixes {
				p.routes[prefix] = text
			}
		}
		p.lastUpdateAt = time.Now()
		p.mutex.Unlock()
	}
}

func formatAttributes(a *bgp.Attributes) string {
	return fmt.Sprintf("path %v origin %d med %t/%d pref %d otc %d communities %v", bgp.AppendASNs(nil, a.ASPath), a.Origin,
		a.HasMED, a.MED, a.LocalPref, a.OnlyToCustomer, slices.Sorted(slices.Values(bgp.GetCommunities(a.Transitive))))
}

func parsePrefix(text string) bgp.Prefix { return bgp.PrefixFrom(netip.MustParsePrefix(text)) }

func encodePath(asns ...uint32) (path []byte) {
	var encoder bgp.SequenceEncoder
	for _, asn := range asns {
		path = encoder.AppendASN(path, asn, 1)
	}
	return path
}

func (p *mockPeer) sendMessages(messages []byte) {
	_, err := p.connection.Write(messages)
	require.NoError(p.t, err)
}

func (p *mockPeer) announceRoute(prefix, nextHop string, attributes bgp.Attributes) {
	if attributes.ASPath == nil && !p.encoding.Internal {
		attributes.ASPath = encodePath(p.asn)
	}
	messages, _ := bgp.AppendAnnouncements(nil, p.encoding, &attributes, netip.MustParseAddr(nextHop), []bgp.Prefix{parsePrefix(prefix)})
	p.sendMessages(messages)
}

func (p *mockPeer) withdrawRoute(prefix string) {
	p.sendMessages(bgp.AppendWithdrawals(nil, []bgp.Prefix{parsePrefix(prefix)}))
}

func (p *mockPeer) getRoute(prefix string) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.routes[parsePrefix(prefix)]
}

func (p *mockPeer) copyRoutes() map[bgp.Prefix]string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.routes)
}

// waitForRoute waits until the route's attributes contain expected, or for an empty expected until it is withdrawn.
func (p *mockPeer) waitForRoute(prefix, expected string) {
	p.t.Helper()
	p.waitForText(expected, func() string { return p.getRoute(prefix) })
}
