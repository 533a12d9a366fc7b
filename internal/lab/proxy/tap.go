package proxy

import (
	"fmt"
	"net"
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/config"
)

// tap is one direction of a BGP link, across its TCP connections.
type tap struct {
	proxy *proxy
	// stream is the connection that most recently carried a KEEPALIVE, or nil if it has closed.
	stream atomic.Pointer[messageStream]
}

// messageStream is one direction of one TCP connection. Each write ends at a message boundary,
// and a net.Conn does not interleave writes, so an injected message never splits another.
type messageStream struct {
	tap         *tap
	destination net.Conn
}

// writeWholeMessages forwards the complete messages at the start of data and returns their length.
func (s *messageStream) writeWholeMessages(data []byte) (int, error) {
	length, hasKeepalive := measureWholeMessages(data)
	writtenCount, err := s.destination.Write(data[:length])
	if hasKeepalive {
		s.tap.stream.Store(s)
	}
	return writtenCount, err
}

func measureWholeMessages(data []byte) (totalLength int, hasKeepalive bool) {
	for {
		message, length, err := bgp.SplitMessage(data[totalLength:])
		if err != nil {
			return len(data), false // The receiver handles broken framing.
		}
		if length == 0 {
			return totalLength, hasKeepalive
		}
		totalLength += length
		hasKeepalive = hasKeepalive || message.Type == bgp.TypeKeepalive
	}
}

// InjectMessage writes message into the established session from node sender to node receiver.
func (s *Set) InjectMessage(sender, receiver string, message []byte) error {
	t := s.taps[[2]string{sender, receiver}]
	if t == nil {
		return config.InputErrorf("no proxied BGP link joins %s and %s", sender, receiver)
	}
	stream := t.stream.Load()
	if stream == nil || t.proxy.getUnblockSignal() != nil {
		return fmt.Errorf("the BGP session from %s to %s is closed or blocked", sender, receiver)
	}
	_, err := stream.destination.Write(message)
	return err
}
