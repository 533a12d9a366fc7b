//go:build blackbox

package blackbox

import (
	"context"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"
)

// maxLinkDelay keeps re-signed routes in transit for longer than a revocation takes to spread.
// Without it, a fabric on loopback loses no route even with no drain gate.
const maxLinkDelay = 300 * time.Millisecond

var peerAddressPattern = regexp.MustCompile(`\[\[peer]]\nname = '(\w+)'\naddress = '([^']+)'`)

func formatLink(nameA, nameB string) string { return min(nameA, nameB) + "-" + max(nameA, nameB) }

// delayLinks returns a router's settings with a delaying relay in front of each BGP peer.
func (l *lab) delayLinks(ctx context.Context, routerName, settings string) string {
	for _, match := range peerAddressPattern.FindAllStringSubmatch(settings, -1) {
		link := formatLink(routerName, match[1])
		address := match[2]
		listener, err := net.Listen("tcp", net.JoinHostPort(l.host, "0"))
		l.requireSuccess(err)
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		settings = strings.Replace(settings, "'"+address+"'", "'"+listener.Addr().String()+"'", 1)
		l.linkCount++
		delay := maxLinkDelay >> (l.linkCount % 3)
		l.startTask(&l.clients, func() {
			for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
				if destination, err := net.Dial("tcp", address); err != nil {
					_ = source.Close()
				} else {
					l.startRelay(source, destination, link, delay)
					l.startRelay(destination, source, link, delay)
				}
			}
		})
	}
	return settings
}

func (l *lab) startRelay(source, destination net.Conn, link string, delay time.Duration) {
	type segment struct {
		dueAt time.Time
		data  []byte
	}
	segments := make(chan segment, 1024)
	l.relayedConnections.Store(source, link)
	l.startTask(&l.clients, func() {
		defer l.relayedConnections.Delete(source)
		defer close(segments)
		buffer := make([]byte, 64<<10)
		for length, err := source.Read(buffer); err == nil; length, err = source.Read(buffer) {
			segments <- segment{time.Now().Add(delay), slices.Clone(buffer[:length])}
		}
		if l.isStalled(link) { // A crash loses the data that the link has held back.
			_ = destination.Close()
		}
	})
	l.startTask(&l.clients, func() {
		for next := range segments {
			if l.delaysLinks.Load() {
				time.Sleep(time.Until(next.dueAt))
			}
			for l.isStalled(link) {
				time.Sleep(pollInterval / 10)
			}
			_, _ = destination.Write(next.data) // The opposite relay detects a failure and closes source.
		}
		_ = destination.Close()
	})
}

func (l *lab) isStalled(link string) bool {
	_, isStalled := l.stalledLinks.Load(link)
	return isStalled
}
