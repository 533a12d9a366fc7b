// Package tunnel runs the relay protocol: it moves bytes between BGP sessions, the router's RTR client and its caches.
package tunnel

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/relay"
)

var errNoPath = errors.New("no relay peer has a path to the cache")

// Service is a router's relay. It is safe for concurrent use.
type Service struct {
	announced, dialled chan struct{}

	// mutex guards the fields below, and those of each Link and stream. No I/O happens under it.
	mutex sync.Mutex
	table relay.Table
	links map[*relay.Link]*Link
	// unanswered holds the streams that are connected to a cache from which they have no byte yet.
	unanswered map[*stream]bool
	// probeVersion is the last argument of SetState.
	probeVersion uint64
}

// NewService returns the relay of a router in network asn.
func NewService(asn uint32) *Service {
	id := relay.NodeID(rand.Uint64()) //nolint:gosec // It detects loops and is no secret.
	return &Service{
		announced: make(chan struct{}, 1), dialled: make(chan struct{}, 1),
		table: relay.Table{ID: id, ASN: asn}, links: map[*relay.Link]*Link{}, unanswered: map[*stream]bool{},
	}
}

// SetState describes the router's caches and view to its peers. A new probeVersion repeats the
// announcement, so that a peer which has received no probes checks its own sessions.
func (s *Service) SetState(caches []relay.Cache, position model.Position, probeVersion uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasNewPaths := !slices.Equal(caches, s.table.Caches)
	if hasNewPaths || position != s.table.Position || probeVersion != s.probeVersion {
		s.table.Caches, s.table.Position, s.probeVersion = caches, position, probeVersion
		s.scheduleAnnouncements(hasNewPaths)
	}
	// The client tries another path at once, instead of after its timeout.
	for waiting := range s.unanswered {
		if s.table.FindAddress(&waiting.link.state, waiting.state.Path) == "" {
			waiting.closeLocked()
		}
	}
}

// scheduleAnnouncements requires s.mutex.
func (s *Service) scheduleAnnouncements(hasNewPaths bool) {
	for _, link := range s.links {
		link.hasNewPaths = link.hasNewPaths || hasNewPaths
		notify.Send(link.stateChanged)
	}
}

// Announced returns a channel of capacity 1 that signals each announcement of a peer.
func (s *Service) Announced() <-chan struct{} { return s.announced }

// Dialled returns a channel of capacity 1 that signals each connection to a cache for a peer, whose path should then be checked.
func (s *Service) Dialled() <-chan struct{} { return s.dialled }

// GetPeerPosition returns the highest position that a peer claims.
func (s *Service) GetPeerPosition() model.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.GetPeerPosition()
}

// HasPath reports whether DialCache would succeed.
func (s *Service) HasPath(cache identity.Identity) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.SelectLink(nil, relay.Path{Cache: cache}) != nil
}

// DialCache opens a stream towards cache without blocking. Whoever answers is unauthenticated.
func (s *Service) DialCache(cache identity.Identity) (connection net.Conn, peerName string, err error) {
	opened := s.openStream(nil, relay.Path{Cache: cache})
	if opened == nil {
		return nil, "", errNoPath
	}
	// The pipe provides the deadlines of a net.Conn. spliceStreams ends when either side closes.
	connection, inner := net.Pipe()
	go spliceStreams(opened, inner)
	return connection, opened.link.name, nil
}

// openStream returns nil if no link has a path.
func (s *Service) openStream(source *relay.Link, passed relay.Path) *stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.table.SelectLink(source, passed)
	if next == nil {
		return nil
	}
	state, recordEnd := s.table.OpenStream(next, source, passed)
	return newStream(s.links[next], state, recordEnd)
}
