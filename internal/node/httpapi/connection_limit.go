package httpapi

import (
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// connectionLimiter keeps a server's connections from using all file descriptors. At its limit, a new connection replaces
// the oldest one of the address that has the most. A fixed limit per address would refuse the clients behind a TCP balancer.
type connectionLimiter struct {
	maxCount int

	mutex sync.Mutex
	// connectionsByHost lists the oldest connection first.
	connectionsByHost map[string][]net.Conn
	count             int
}

// computeMaxConnectionCount leaves a quarter of the file descriptors for files and other connections.
func computeMaxConnectionCount() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt
	}
	return int(min(limit.Cur, math.MaxInt32)) / 4 * 3
}

func newConnectionLimiter(maxCount int) *connectionLimiter {
	return &connectionLimiter{maxCount: maxCount, connectionsByHost: map[string][]net.Conn{}}
}

// observeState is an http.Server.ConnState.
func (l *connectionLimiter) observeState(connection net.Conn, state http.ConnState) {
	if state == http.StateActive || state == http.StateIdle {
		return
	}
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn() // Closing it does not wait to send an alert.
	}
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state != http.StateNew {
		l.removeConnection(host, connection)
		return
	}
	l.connectionsByHost[host] = append(l.connectionsByHost[host], connection)
	l.count++
	if l.count <= l.maxCount {
		return
	}
	for other, connections := range l.connectionsByHost {
		if len(connections) > len(l.connectionsByHost[host]) {
			host = other
		}
	}
	oldest := l.connectionsByHost[host][0]
	l.removeConnection(host, oldest)
	_ = oldest.Close()
}

func (l *connectionLimiter) removeConnection(host string, connection net.Conn) {
	connections := l.connectionsByHost[host]
	index := slices.Index(connections, connection)
	if index < 0 {
		return
	}
	l.count--
	l.connectionsByHost[host] = slices.Delete(connections, index, index+1)
	if len(connections) == 1 {
		delete(l.connectionsByHost, host)
	}
}
