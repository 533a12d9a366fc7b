package scenarios

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/forge"
)

// The bodies of graceful restart capabilities (RFC 4724 section 3). By default BIRD and FRR only help
// a restarting peer, so they list no family. FRR sets the N bit of RFC 8538.
var (
	birdGracefulRestart         = []byte{0, 120}
	frrGracefulRestart          = []byte{0x40, 120}
	noForwardingGracefulRestart = []byte{0, 120, 0, 1, 1, 0}
)

// standardSpeaker is a BGPsec router for IPv4 that has no Pathseal extension and shares no session code with the product.
type standardSpeaker struct {
	asn             uint32
	address         string
	gracefulRestart []byte
	receivesBGPsec  bool
	// isLegacy means that it does not offer to send BGPsec.
	isLegacy bool
	// sessionCount counts established sessions, and withdrawalCount the withdrawn prefixes received.
	sessionCount, withdrawalCount atomic.Int32

	mutex sync.Mutex
	// routes are signed. They go unsigned to a router that does not offer to receive BGPsec.
	routes []*forge.Announcement
	// connection is nil while no session is established.
	connection  net.Conn
	sendsBGPsec bool
	// received tells for each prefix whether its route is signed.
	received map[bgp.Prefix]bool
}

// run connects again at once whenever the session ends.
func (s *standardSpeaker) run(ctx context.Context) {
	for clock.Sleep(ctx, 100*time.Millisecond) {
		if connection, err := host.Dial(ctx, new(net.Dialer), s.address); err == nil {
			s.runSession(ctx, connection)
		}
	}
}

func encodeBGPMessage(messageType bgp.MessageType, body []byte) []byte {
	header := binary.BigEndian.AppendUint16(bytes.Repeat([]byte{0xff}, 16), uint16(bgp.HeaderLength+len(body)))
	return slices.Concat(header, []byte{byte(messageType)}, body)
}

func readBGPMessage(input io.Reader) (messageType bgp.MessageType, body []byte, err error) {
	header := make([]byte, bgp.HeaderLength)
	if _, err := io.ReadFull(input, header); err != nil {
		return 0, nil, err
	}
	body = make([]byte, binary.BigEndian.Uint16(header[16:])-bgp.HeaderLength)
	_, err = io.ReadFull(input, body)
	return bgp.MessageType(header[18]), body, err
}

// The BGPsec capabilities for IPv4 (RFC 8205 section 2.1).
var bgpsecSendCapability, bgpsecReceiveCapability = []byte{7, 3, 8, 0, 1}, []byte{7, 3, 0, 0, 1}

func (s *standardSpeaker) encodeOpen() []byte {
	const version, holdSeconds, parameterCapabilities = 4, 90, 2
	multiprotocol := []byte{1, 4, 0, 1, 0, 1}
	fourByteASN := binary.BigEndian.AppendUint32([]byte{65, 4}, s.asn)
	capabilities := slices.Concat(multiprotocol, fourByteASN)
	if !s.isLegacy {
		capabilities = append(capabilities, bgpsecSendCapability...)
	}
	if s.gracefulRestart != nil {
		capabilities = slices.Concat(capabilities, []byte{64, byte(len(s.gracefulRestart))}, s.gracefulRestart)
	}
	if s.receivesBGPsec {
		capabilities = append(capabilities, bgpsecReceiveCapability...)
	}
	asn := binary.BigEndian.AppendUint16(nil, uint16(s.asn))
	return encodeBGPMessage(bgp.TypeOpen, slices.Concat([]byte{version}, asn, []byte{0, holdSeconds}, []byte{192, 0}, asn,
		[]byte{byte(len(capabilities) + 2), parameterCapabilities, byte(len(capabilities))}, capabilities))
}

// runSession ignores write errors, because the next read fails too.
func (s *standardSpeaker) runSession(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	_, _ = connection.Write(s.encodeOpen())
	messageType, open, err := readBGPMessage(connection)
	if err != nil || messageType != bgp.TypeOpen {
		return
	}
	keepalive := encodeBGPMessage(bgp.TypeKeepalive, nil)
	_, _ = connection.Write(keepalive)
	go func() {
		for clock.Sleep(ctx, time.Second) {
			_, _ = connection.Write(keepalive)
		}
	}()
	for isEstablished := false; ; {
		messageType, body, err := readBGPMessage(connection)
		switch {
		case err != nil:
			s.setSession(nil, false)
			return
		case messageType == bgp.TypeKeepalive && !isEstablished:
			isEstablished = true
			s.sessionCount.Add(1)
			s.setSession(connection, bytes.Contains(open, bgpsecReceiveCapability))
		case messageType == bgp.TypeUpdate:
			s.receiveUpdate(body)
		}
	}
}

func (s *standardSpeaker) setSession(connection net.Conn, sendsBGPsec bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connection, s.sendsBGPsec = connection, sendsBGPsec
	if connection != nil {
		// A real table takes time, during which only retention keeps the routes.
		time.Sleep(300 * time.Millisecond)
		s.sendRoutes()
		_, _ = connection.Write(bgp.AppendEndOfRIB(nil, bgp.IPv4))
	}
}

func (s *standardSpeaker) setRoutes(routes []*forge.Announcement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.routes = routes
	if s.connection != nil {
		s.sendRoutes()
	}
}

func (s *standardSpeaker) sendRoutes() {
	for _, route := range s.routes {
		route.IsSigned = s.sendsBGPsec
		route.NextHop = netip.MustParseAddr("192.0.2.9")
		_, _ = s.connection.Write(testutil.Must(route.EncodeMessage()))
	}
}

func (s *standardSpeaker) receiveUpdate(body []byte) {
	var update bgp.Update
	encoding := bgp.Encoding{FourByteASN: true, BGPsec: [bgp.FamilyCount]bool{bgp.IPv4: s.receivesBGPsec}}
	if err := bgp.ParseUpdate(body, encoding, &update); err != nil {
		panic(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.withdrawalCount.Add(int32(len(update.Withdrawn)))
	for _, prefix := range update.Withdrawn {
		delete(s.received, prefix)
	}
	for _, prefix := range update.Announced[bgp.IPv4] {
		s.received[prefix] = len(update.Attributes.BGPsecPath) > 0
	}
}

func (s *standardSpeaker) countSigned() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, isSigned := range s.received {
		if isSigned {
			count++
		}
	}
	return count
}

func (s *standardSpeaker) countReceived() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.received)
}
