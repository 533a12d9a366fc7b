package checker

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
)

// maxRelayCount is the largest number of routers that relay one RTR session.
const maxRelayCount = 8

// hadPathToCache reports whether one chain of signing routers, which may be empty, joined router with cache from start to end.
// A member's cache is reached only through that member's routers.
func (h *History) hadPathToCache(router *inventory.Node, cacheID string, start, end time.Time) bool {
	cache := h.inventory.FindNode(cacheID)
	isVisited := map[*inventory.Node]bool{router: true}
	for relayCount, reached := 0, []*inventory.Node{router}; relayCount <= maxRelayCount && len(reached) > 0; relayCount++ {
		var next []*inventory.Node
		for _, current := range reached {
			if slices.Contains(current.Caches, cache.ID) && !h.wasCut(current.ID, cache.ID, scopeCacheRouter, start, end) {
				return true
			}
			for _, peer := range h.peers[current.Name] {
				if !isVisited[peer] && (cache.ASN == 0 || cache.ASN == peer.ASN) && h.hadRelaySession(current, peer, start, end) {
					isVisited[peer] = true
					next = append(next, peer)
				}
			}
		}
		reached = next
	}
	return false
}

// hadRelaySession is false after any command to either router, which may have shut the session down or turned its relay off.
func (h *History) hadRelaySession(a, b *inventory.Node, start, end time.Time) bool {
	hadCommand := func(router *inventory.Node) bool { return h.commands[router].overlapsPeriod(time.Time{}, end) }
	return a.Signing && b.Signing && !hadCommand(a) && !hadCommand(b) && !h.wasCut(a.ID, b.ID, scopeView, start, end)
}
