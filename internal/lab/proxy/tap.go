package proxy

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/config"
)

// maxWatchedPrefixes bounds the messages that one direction of a link remembers.
const maxWatchedPrefixes = 1 << 16

// tap is one direction of a BGP link, across its TCP connections.
type tap struct {
	proxy *proxy
	// stream is the connection that most recently carried a KEEPALIVE, or nil if it has closed.
	stream atomic.Pointer[messageStream]

	mutex       sync.Mutex
	lastUpdates map[bgp.Prefix][]byte // has a key for each watched prefix
	update      bgp.Update
}

// messageStream is one direction of one TCP connection. Each write ends at a message boundary,
// and a net.Conn does not interleave writes, so an injected message never splits another.
type messageStream struct {
	tap         *tap
	destination net.Conn
}

// writeWholeMessages forwards the complete messages at the start of data and returns their length.
func (s *messageStream) writeWholeMessages(data []byte) (int, error) {
	length, hasKeepalive := s.observeMessages(data)
	writtenCount, err := s.destination.Write(data[:length])
	if hasKeepalive {
		s.tap.stream.Store(s)
	}
	return writtenCount, err
}

func (s *messageStream) observeMessages(data []byte) (offset int, hasKeepalive bool) {
	s.tap.mutex.Lock()
	defer s.tap.mutex.Unlock()
	for {
		message, length, err := bgp.SplitMessage(data[offset:])
		switch {
		case err != nil:
			return len(data), false // The receiver handles broken framing.
		case length == 0:
			return offset, hasKeepalive
		case message.Type == bgp.TypeKeepalive:
			hasKeepalive = true
		case message.Type == bgp.TypeUpdate && len(s.tap.lastUpdates) > 0:
			s.tap.recordUpdate(data[offset : offset+length])
		}
		offset += length
	}
}

func (t *tap) recordUpdate(message []byte) {
	encoding := bgp.Encoding{FourByteASN: true, BGPsec: [bgp.FamilyCount]bool{true, true}}
	if bgp.ParseUpdate(message[bgp.HeaderLength:], encoding, &t.update) != nil {
		return
	}
	record := func(prefixes []bgp.Prefix, message []byte) {
		for _, prefix := range prefixes {
			if _, isWatched := t.lastUpdates[prefix]; isWatched {
				t.lastUpdates[prefix] = bytes.Clone(message)
			}
		}
	}
	record(t.update.Withdrawn, nil)
	record(slices.Concat(t.update.Announced[:]...), message)
}

func (s *Set) getTap(sender, receiver string) (*tap, error) {
	if t := s.taps[[2]string{sender, receiver}]; t != nil {
		return t, nil
	}
	return nil, config.InputErrorf("no proxied BGP link joins %s and %s", sender, receiver)
}

// WatchPrefix starts remembering the last UPDATE for prefix from node sender to node receiver.
func (s *Set) WatchPrefix(sender, receiver string, prefix netip.Prefix) error {
	t, err := s.getTap(sender, receiver)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !prefix.IsValid() || len(t.lastUpdates) >= maxWatchedPrefixes {
		return config.InputErrorf("cannot watch %s: a link watches at most %d valid prefixes", prefix, maxWatchedPrefixes)
	}
	if t.lastUpdates == nil {
		t.lastUpdates = map[bgp.Prefix][]byte{}
	}
	if key := bgp.PrefixFrom(prefix); t.lastUpdates[key] == nil {
		t.lastUpdates[key] = nil
	}
	return nil
}

// GetLastUpdate returns the last announcement of a watched prefix, or nil after a withdrawal.
func (s *Set) GetLastUpdate(sender, receiver string, prefix netip.Prefix) ([]byte, error) {
	t, err := s.getTap(sender, receiver)
	if err != nil || !prefix.IsValid() {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastUpdates[bgp.PrefixFrom(prefix)], nil
}

// InjectMessage writes message into the established session from node sender to node receiver.
func (s *Set) InjectMessage(sender, receiver string, message []byte) error {
	t, err := s.getTap(sender, receiver)
	if err != nil {
		return err
	}
	stream := t.stream.Load()
	if stream == nil || t.proxy.getUnblockSignal() != nil {
		return fmt.Errorf("the BGP session from %s to %s is closed or blocked", sender, receiver)
	}
	_, err = stream.destination.Write(message)
	return err
}
