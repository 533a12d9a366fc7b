package scenarios

import (
	"encoding/binary"
	"io"
	"net"
	"slices"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/inventory"
)

// hideExtensions routes a BGP session through a relay that makes each router see the other as a standard BGPsec peer.
func (s *starLab) hideExtensions(source, destination string) {
	s.relaySession(source, destination, relayWithoutExtensions)
}

// relaySession runs relay for each direction of each connection of a BGP session.
func (s *starLab) relaySession(source, destination string, relay func(output, input net.Conn)) {
	index := slices.IndexFunc(s.Connections, func(connection inventory.Connection) bool {
		return connection.Source == source && connection.Destination == destination
	})
	require.GreaterOrEqual(s.t, index, 0)
	listener, err := new(net.ListenConfig).Listen(s.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = listener.Close() })
	s.editConfig(source, s.Connections[index].Listen, listener.Addr().String())
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", s.Connections[index].Listen)
			if err != nil {
				_ = inbound.Close()
				continue
			}
			go relay(outbound, inbound)
			go relay(inbound, outbound)
		}
	}()
}

// relayWithoutExtensions gives every experimental capability of the OPEN a code that no router knows.
func relayWithoutExtensions(output, input net.Conn) {
	const firstExperimentalCode, unusedCode, parametersOffset = 239, 254, 10
	defer func() { _ = output.Close() }()
	header := make([]byte, bgp.HeaderLength)
	if _, err := io.ReadFull(input, header); err != nil || bgp.MessageType(header[18]) != bgp.TypeOpen {
		return
	}
	body := make([]byte, binary.BigEndian.Uint16(header[16:])-bgp.HeaderLength)
	if _, err := io.ReadFull(input, body); err != nil {
		return
	}
	for parameters := body[parametersOffset:]; len(parameters) > 0; parameters = parameters[2+parameters[1]:] {
		for capabilities := parameters[2 : 2+parameters[1]]; len(capabilities) > 0; capabilities = capabilities[2+capabilities[1]:] {
			if capabilities[0] >= firstExperimentalCode {
				capabilities[0] = unusedCode
			}
		}
	}
	if _, err := output.Write(append(header, body...)); err == nil {
		_, _ = io.Copy(output, input)
	}
}
