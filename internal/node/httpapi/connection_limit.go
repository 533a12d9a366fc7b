package httpapi

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/node/identity"
)

// maxParallelHandshakes is how many anonymous connections an address may have without losing one before an older one of another address.
const maxParallelHandshakes = 16

// connectionLimiter keeps a server's connections from using all file descriptors. At its limit, a new connection replaces
// the oldest one of the address that has the most. A fixed limit per address would refuse the clients behind a TCP balancer.
type connectionLimiter struct {
	maxCount int

	mutex sync.Mutex
	// A connection is anonymous until it sends a request under a client certificate, which the handshake has verified.
	anonymous, authenticated connectionSet
	// replicas is never evicted. Their addresses have the most connections, and Raft needs those.
	replicas connectionSet
}

type connectionSet struct {
	// connectionsByHost lists the oldest connection first.
	connectionsByHost map[string][]trackedConnection
	count             int
	lastSequence      uint64
}

type trackedConnection struct {
	net.Conn
	sequence uint64
}

func newConnectionLimiter(maxCount int) *connectionLimiter {
	return &connectionLimiter{
		maxCount:      maxCount,
		anonymous:     connectionSet{connectionsByHost: map[string][]trackedConnection{}},
		replicas:      connectionSet{connectionsByHost: map[string][]trackedConnection{}},
		authenticated: connectionSet{connectionsByHost: map[string][]trackedConnection{}},
	}
}

// observeState is an http.Server.ConnState.
func (l *connectionLimiter) observeState(connection net.Conn, state http.ConnState) {
	secured, isTLS := connection.(*tls.Conn)
	if isTLS && state != http.StateNew {
		if queued, isQueued := secured.NetConn().(*queuedConnection); isQueued {
			queued.leaveQueue()
		}
	}
	if state == http.StateIdle || state == http.StateActive && (!isTLS || len(secured.ConnectionState().PeerCertificates) == 0) {
		return
	}
	if isTLS {
		connection = secured.NetConn() // Closing it does not wait to send an alert.
	}
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch state {
	case http.StateNew:
		l.anonymous.addConnection(host, connection)
		switch {
		case l.anonymous.count+l.authenticated.count+l.replicas.count <= l.maxCount:
		case l.anonymous.count > l.maxCount/4: // That quarter lets new clients complete their handshakes.
			l.anonymous.evictConnection(maxParallelHandshakes)
		default:
			l.authenticated.evictConnection(1)
		}
	case http.StateActive:
		switch {
		case !l.anonymous.removeConnection(host, connection):
		case isReplica(secured) && l.replicas.count < l.maxCount/8:
			l.replicas.addConnection(host, connection)
		default:
			l.authenticated.addConnection(host, connection)
		}
	default:
		l.anonymous.removeConnection(host, connection)
		l.authenticated.removeConnection(host, connection)
		l.replicas.removeConnection(host, connection)
	}
}

func isReplica(connection *tls.Conn) bool {
	peer, _ := identity.FromConnection(connection.ConnectionState())
	return peer.Role == identity.RoleRepo
}

func (s *connectionSet) addConnection(host string, connection net.Conn) {
	s.lastSequence++
	s.connectionsByHost[host] = append(s.connectionsByHost[host], trackedConnection{connection, s.lastSequence})
	s.count++
}

// evictConnection closes the oldest connection among the addresses that have the most.
// An address with fewer than minCount counts as having that many. s must not be empty.
func (s *connectionSet) evictConnection(minCount int) {
	var host string
	var longest []trackedConnection
	for other, connections := range s.connectionsByHost {
		excess := max(len(connections), minCount) - max(len(longest), minCount)
		if longest == nil || excess > 0 || excess == 0 && connections[0].sequence < longest[0].sequence {
			host, longest = other, connections
		}
	}
	oldest := longest[0].Conn
	s.removeConnection(host, oldest)
	_ = oldest.Close()
}

func (s *connectionSet) removeConnection(host string, connection net.Conn) (found bool) {
	connections := s.connectionsByHost[host]
	index := slices.IndexFunc(connections, func(tracked trackedConnection) bool { return tracked.Conn == connection })
	if index < 0 {
		return false
	}
	s.count--
	s.connectionsByHost[host] = slices.Delete(connections, index, index+1)
	if len(connections) == 1 {
		delete(s.connectionsByHost, host)
	}
	return true
}
