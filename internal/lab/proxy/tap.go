package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/config"
)

// maxHeldBytes bounds the relay messages that one direction of a connection holds. More end the connection.
const maxHeldBytes = 16 << 20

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

	// mutex guards held, the relay messages that wait for the relay barrier.
	mutex sync.Mutex
	held  []byte
}

// writeWholeMessages forwards the complete messages at the start of data and returns their length.
func (s *messageStream) writeWholeMessages(ctx context.Context, data []byte) (int, error) {
	length, hasKeepalive := measureWholeMessages(data)
	passed, err := s.holdRelayMessages(ctx, data[:length])
	if err == nil {
		_, err = s.destination.Write(passed)
	}
	if hasKeepalive {
		s.tap.stream.Store(s)
	}
	return length, err
}

// holdRelayMessages returns the part of messages that may be forwarded now.
func (s *messageStream) holdRelayMessages(ctx context.Context, messages []byte) (passed []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasEmpty := len(s.held) == 0
	if wasEmpty && s.tap.proxy.relayBarrier.getUnblockSignal() == nil {
		return messages, nil
	}
	for len(messages) > 0 {
		message, length, _ := bgp.SplitMessage(messages)
		if length == 0 {
			length = len(messages) // The receiver handles broken framing.
		}
		if message.IsRelayExtension() {
			s.held = append(s.held, messages[:length]...)
		} else {
			passed = append(passed, messages[:length]...)
		}
		messages = messages[length:]
	}
	if wasEmpty && len(s.held) > 0 {
		go s.releaseHeldMessages(ctx)
	}
	if len(s.held) > maxHeldBytes {
		return nil, errors.Join(fmt.Errorf("held relay messages exceed %d bytes", maxHeldBytes), s.destination.Close())
	}
	return passed, nil
}

// releaseHeldMessages forwards held once neither barrier is blocked, unless ctx ends first.
func (s *messageStream) releaseHeldMessages(ctx context.Context) {
	p := s.tap.proxy
	for unblocked := p.relayBarrier.getUnblockSignal(); unblocked != nil; unblocked = p.relayBarrier.getUnblockSignal() {
		select {
		case <-unblocked:
		case <-ctx.Done():
			return
		}
	}
	if p.waitUntilUnblocked(ctx, nil) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		_, _ = s.destination.Write(s.held) // The next write of the stream reports a failure.
		s.held = nil
	}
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
