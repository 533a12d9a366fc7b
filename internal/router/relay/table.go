package relay

import (
	"cmp"
	"maps"
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
)

// Cache is one of the router's own caches.
type Cache struct {
	Identity identity.Identity
	// Address is empty unless the cache answers the router directly.
	Address string
}

// Link is a relay session.
type Link struct {
	Multiplexer
	// IsInternal is true for iBGP, which also carries the paths to the network's own caches.
	IsInternal bool

	received Announcement
	// endSequence orders the links by when a stream that the router opened on them last ended.
	endSequence uint64
	// openedCounts counts those streams by the link from which they came, which is nil for the router's own.
	openedCounts map[*Link]int
}

// Table holds the router's caches and its peers' paths.
type Table struct {
	ID  NodeID
	ASN uint32
	// Caches and Position describe the router's own RTR sessions and view.
	Caches   []Cache
	Position model.Position

	links       []*Link
	endSequence uint64
	// avoidedHops holds, for some of Caches, the path of the last stream. Every other stream's end clears it.
	avoidedHops map[identity.Identity][]NodeID
}

// AddLink ranks link as if it had ended the latest stream, so that a peer gains nothing from a new session.
func (t *Table) AddLink(link *Link) {
	link.endSequence, link.openedCounts = t.endSequence, map[*Link]int{}
	t.links = append(t.links, link)
}

// RemoveLink forgets the paths of link and ends its streams.
func (t *Table) RemoveLink(link *Link) {
	t.links = slices.DeleteFunc(t.links, func(other *Link) bool { return other == link })
	link.AbortStreams()
}

// ApplyAnnouncement replaces the paths of link, and reports whether the router's own announcements may have changed.
func (t *Table) ApplyAnnouncement(link *Link, announcement Announcement) (hasChanged bool) {
	announcement.Paths = slices.DeleteFunc(slices.Clone(announcement.Paths), func(path Path) bool {
		return !t.isPermitted(link, path.Cache) || slices.Contains(path.Hops, t.ID)
	})
	hasChanged = link.received.Sender != announcement.Sender || !ArePathsEqual(link.received.Paths, announcement.Paths)
	link.received = announcement
	return hasChanged
}

// ArePathsEqual reports whether both lists have the same paths in the same order.
func ArePathsEqual(left, right []Path) bool {
	return slices.EqualFunc(left, right, func(x, y Path) bool { return x.Cache == y.Cache && slices.Equal(x.Hops, y.Hops) })
}

// isPermitted reports whether link may carry a path or a stream to cache.
func (t *Table) isPermitted(link *Link, cache identity.Identity) bool {
	return cache.IsFederation() || link.IsInternal && cache.ASN == t.ASN
}

// GetPeerPosition returns the highest position that a peer announces.
func (t *Table) GetPeerPosition() (highest model.Position) {
	for _, link := range t.links {
		if link.received.Position.Compare(highest) > 0 {
			highest = link.received.Position
		}
	}
	return highest
}

// CreateAnnouncement returns, for each cache, the shortest path that does not pass the peer of link.
// The router's own caches come first, so that invented ones cannot displace them.
func (t *Table) CreateAnnouncement(link *Link) Announcement {
	shortest := map[identity.Identity][]NodeID{}
	for _, cache := range t.Caches {
		if cache.Address != "" {
			shortest[cache.Identity] = nil
		}
	}
	for _, other := range t.links {
		for _, path := range other.received.Paths {
			hops, isKnown := shortest[path.Cache]
			if (!isKnown || len(path.Hops) < len(hops)) && len(path.Hops) < MaxHopCount && other != link &&
				!slices.Contains(path.Hops, link.received.Sender) {
				shortest[path.Cache] = path.Hops
			}
		}
	}
	getRank := func(cache identity.Identity) int {
		if slices.ContainsFunc(t.Caches, func(own Cache) bool { return own.Identity == cache }) {
			return 0
		}
		return len(shortest[cache])
	}
	announcement := Announcement{Sender: t.ID, Position: t.Position}
	for _, cache := range slices.SortedFunc(maps.Keys(shortest), func(x, y identity.Identity) int {
		return cmp.Or(cmp.Compare(getRank(x), getRank(y)), cmp.Compare(x.ASN, y.ASN), cmp.Compare(x.Name, y.Name))
	}) {
		if t.isPermitted(link, cache) && len(announcement.Paths) < MaxPathCount {
			announcement.Paths = append(announcement.Paths, Path{cache, append([]NodeID{t.ID}, shortest[cache]...)})
		}
	}
	return announcement
}

// FindAddress returns the configured address to which a stream that source has opened along path may be connected, or "".
func (t *Table) FindAddress(source *Link, path Path) string {
	for _, cache := range t.Caches {
		if cache.Identity == path.Cache && cache.Address != "" && t.isPermitted(source, path.Cache) {
			return cache.Address
		}
	}
	return ""
}

// SelectLink returns the next link of a stream that came from source along passed, or nil. Both are zero for the router's own
// stream, apart from passed.Cache. It prefers the link whose last stream ended longest ago, so repeated attempts
// try every path, at each router on the way. Every other attempt first avoids the routers of the previous one, since many paths
// may lead through one that has hung. One source gets at most half of a link's streams.
func (t *Table) SelectLink(source *Link, passed Path) (selected *Link) {
	if source != nil && !t.isPermitted(source, passed.Cache) || slices.Contains(passed.Hops, t.ID) {
		return nil
	}
	hasPassed := func(hop NodeID) bool { return slices.Contains(passed.Hops, hop) }
	isAvoided := func(hop NodeID) bool { return slices.Contains(t.avoidedHops[passed.Cache], hop) }
	var selectedHopCount, selectedOverlap int
	for _, link := range t.links {
		hops := link.findHops(passed.Cache)
		if hops == nil || link == source || link.CountFreeStreams() <= link.openedCounts[source] ||
			len(passed.Hops)+len(hops) > MaxHopCount || slices.ContainsFunc(hops, hasPassed) {
			continue
		}
		overlap := min(slices.IndexFunc(hops, isAvoided), 0)
		if selected == nil || cmp.Or(cmp.Compare(overlap, selectedOverlap), cmp.Compare(link.endSequence, selected.endSequence),
			cmp.Compare(len(hops), selectedHopCount), cmp.Compare(selected.CountFreeStreams(), link.CountFreeStreams())) < 0 {
			selected, selectedHopCount, selectedOverlap = link, len(hops), overlap
		}
	}
	return selected
}

func (l *Link) findHops(cache identity.Identity) []NodeID {
	if index := slices.IndexFunc(l.received.Paths, func(path Path) bool { return path.Cache == cache }); index >= 0 {
		return l.received.Paths[index].Hops
	}
	return nil
}

// OpenStream continues a stream on link, the result of SelectLink. The caller calls recordEnd once, when it closes the stream.
func (t *Table) OpenStream(link, source *Link, passed Path) (stream *Stream, recordEnd func()) {
	link.openedCounts[source]++
	var avoidedHops []NodeID
	if t.avoidedHops[passed.Cache] == nil {
		avoidedHops = link.findHops(passed.Cache)
	}
	return link.OpenStream(Path{passed.Cache, append(slices.Clone(passed.Hops), t.ID)}), func() {
		t.endSequence++
		link.endSequence = t.endSequence
		t.setAvoidedHops(passed.Cache, avoidedHops)
		if link.openedCounts[source]--; link.openedCounts[source] == 0 {
			delete(link.openedCounts, source)
		}
	}
}

// setAvoidedHops ignores a cache that only peers name, so that they cannot make the map grow.
func (t *Table) setAvoidedHops(cache identity.Identity, hops []NodeID) {
	if t.avoidedHops == nil {
		t.avoidedHops = map[identity.Identity][]NodeID{}
	}
	if slices.ContainsFunc(t.Caches, func(own Cache) bool { return own.Identity == cache }) {
		t.avoidedHops[cache] = hops
	}
}
