package station

import (
	"math"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/bmp"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// batchSize is the number of a peer's prefixes that one transaction encodes.
const batchSize = 512

// connection encodes the messages for one station. Only its goroutine reads the table for it.
type connection struct {
	table *rib.Table
	// policies has isPostPolicy for each stream that the station gets.
	policies []bool
	signal   chan struct{}
	// feeds is guarded by the table's transactions. A peer's sessions are in order.
	feeds []*feed

	indexes              []rib.Index
	announced, withdrawn []bgp.Prefix
	stored, received     policy.Attributes
	updates, messages    []byte
}

// feed is what one station knows about one session.
type feed struct {
	session *Session
	peer    bmp.Peer
	// changed is nil once the session has ended.
	changed *rib.Set
	// announced holds, for each of connection.policies, the prefixes to which the station has a route.
	announced [2]rib.Set
	phase     feedPhase
}

type feedPhase int

const (
	phaseNew feedPhase = iota
	// phaseUp lasts until the peer's first table has ended. The routes that the session already has, or has taken over
	// under graceful restart without a change, are queued then.
	phaseUp
	phaseTable
	phaseUpdates
	phaseDown
)

func newConnection(table *rib.Table, settings Config) *connection {
	policies := []bool{!settings.IsPrePolicy()}
	if settings.Routes == routesBoth {
		policies = append(policies, true)
	}
	return &connection{table: table, policies: policies, signal: make(chan struct{}, 1)}
}

func (c *connection) addFeed(tx *rib.Tx, session *Session) {
	c.feeds = append(c.feeds, &feed{
		session: session, changed: tx.WatchSource(session.Source, c.signal),
		peer: bmp.Peer{Address: session.RemoteAddress, RouterID: session.RemoteID, ASN: session.ASN, Distinguisher: session.distinguisher},
	})
	tx.Notify(c.signal)
}

func (c *connection) endFeed(tx *rib.Tx, source *rib.Source) {
	for _, current := range c.feeds {
		if current.session.Source == source {
			current.stopWatching(tx)
		}
	}
	tx.Notify(c.signal)
}

func (f *feed) stopWatching(tx *rib.Tx) {
	if f.changed != nil {
		tx.UnwatchSource(f.session.Source, f.changed)
		f.changed = nil
	}
}

// sendChanges writes at most one batch for each peer, and returns the delay until it is due again without a signal.
func (c *connection) sendChanges(writeMessages func([]byte) error) (delay time.Duration, err error) {
	var due []*feed
	delay = math.MaxInt64
	isOpen := c.table.Read(func(*rib.ReadTx) {
		for _, current := range c.feeds {
			if current.phase != phaseUpdates || current.changed == nil || current.changed.Len() > 0 {
				due = append(due, current)
			}
		}
	})
	for _, current := range due {
		isScanDue := false
		c.table.ReadBulk(func(tx *rib.ReadTx) {
			isScanDue = c.advanceFeed(tx, current)
			if isScanDue || current.changed != nil && current.changed.Len() > 0 {
				delay = 0
			} else if current.phase == phaseUp {
				delay = min(delay, tablePollInterval)
			}
		})
		if isScanDue {
			c.queueTable(current)
		}
		if len(c.messages) > 0 {
			if err := writeMessages(c.messages); err != nil {
				return 0, err
			}
			c.messages = c.messages[:0]
		}
	}
	if isDown := func(current *feed) bool { return current.phase == phaseDown }; slices.ContainsFunc(due, isDown) {
		c.table.Update(transition.CauseLocal, func(*rib.Tx) { c.feeds = slices.DeleteFunc(c.feeds, isDown) })
	}
	if !isOpen {
		return 0, rib.ErrClosed
	}
	return delay, nil
}

// advanceFeed appends the feed's next messages, and reports whether queueTable is due.
func (c *connection) advanceFeed(tx *rib.ReadTx, current *feed) (isScanDue bool) {
	session := current.session
	if current.phase == phaseNew {
		c.messages = current.peer.AppendUp(c.messages, session.startedAt, &session.Opening, session.Source.Name())
		current.phase = phaseUp
	}
	if current.changed == nil {
		c.messages = current.peer.AppendDown(c.messages, session.endedAt, session.Err())
		current.phase = phaseDown
		return false
	}
	// The table does not keep the time of a route, so only a change that is sent at once has one.
	eventTime := time.Time{}
	if current.phase == phaseUpdates && current.changed.Len() <= batchSize {
		eventTime = time.Now()
	}
	c.indexes = current.changed.Take(c.indexes[:0], batchSize)
	endsTable := current.phase == phaseTable && current.changed.Len() == 0
	for position, isPostPolicy := range c.policies {
		c.encodeRoutes(tx, session.Source, &current.announced[position], isPostPolicy)
		for family := range bgp.Family(bgp.FamilyCount) {
			if endsTable && session.Local.Families[family] && session.Remote.Families[family] {
				c.updates = bgp.AppendEndOfRIB(c.updates, family)
			}
		}
		c.messages = current.peer.AppendRoutes(c.messages, eventTime, isPostPolicy, c.updates)
	}
	if endsTable {
		current.phase = phaseUpdates
	}
	// A peer need not send End-of-RIB, so the routes that precede the connection do not wait for it for long.
	isTableOverdue := time.Since(session.startedAt) > writeTimeout
	isScanDue = current.phase == phaseUp && (isTableOverdue || !session.AwaitsTable()) && tx.GetCounts(session.Source).RetainedCount == 0
	if isScanDue {
		current.phase = phaseTable
	}
	return isScanDue
}

// queueTable queues the session's routes that the station lacks.
func (c *connection) queueTable(current *feed) {
	var scope rib.Scope
	c.table.Read(func(tx *rib.ReadTx) { scope = tx.GetSourceScope(current.session.Source) })
	_ = c.table.Scan(scope, func(tx *rib.ReadTx, index rib.Index) { // The next pass notices a closed table.
		if current.changed != nil && !current.announced[0].Contains(index) && tx.GetLatest(current.session.Source, index).Source != nil {
			current.changed.Add(index)
		}
	}, nil)
}

// findRoute returns the zero Route if the station must have none. A Peer Down message has withdrawn those that graceful restart retains.
func findRoute(tx *rib.ReadTx, source *rib.Source, index rib.Index, isPostPolicy bool) rib.Route {
	route := tx.GetLatest(source, index)
	if isPostPolicy {
		route = tx.GetUsable(source, index)
	}
	if route.IsRetained {
		return rib.Route{}
	}
	return route
}

// encodeRoutes replaces c.updates by the UPDATEs for c.indexes. Consecutive prefixes with one path share a message.
func (c *connection) encodeRoutes(tx *rib.ReadTx, source *rib.Source, announced *rib.Set, isPostPolicy bool) {
	c.updates, c.withdrawn = c.updates[:0], c.withdrawn[:0]
	var path rib.PathID
	for _, index := range c.indexes {
		route, prefix := findRoute(tx, source, index, isPostPolicy), tx.GetPrefix(index)
		if route.Source == nil {
			if announced.Remove(index) {
				c.withdrawn = append(c.withdrawn, prefix)
			}
			continue
		}
		if len(c.announced) > 0 && (route.Path != path || prefix.Family != c.announced[0].Family) {
			c.encodeAnnouncements(tx, path, source, isPostPolicy)
		}
		path, c.announced = route.Path, append(c.announced, prefix)
		announced.Add(index)
	}
	if len(c.announced) > 0 {
		c.encodeAnnouncements(tx, path, source, isPostPolicy)
	}
	c.updates = bgp.AppendWithdrawals(c.updates, c.withdrawn)
}

// encodeAnnouncements empties c.announced. A signed route gets the AS_PATH of its hops (RFC 8205 section 4.4).
func (c *connection) encodeAnnouncements(tx *rib.ReadTx, path rib.PathID, source *rib.Source, isPostPolicy bool) {
	stored := &c.received
	tx.LoadReceived(path, stored)
	nextHop, linkLocal := stored.GetNextHops()
	if isPostPolicy {
		stored = &c.stored
		tx.LoadAccepted(path, stored)
		if stored.Flags&policy.FlagBlackhole == 0 {
			nextHop, linkLocal = stored.GetNextHops()
		}
	}
	attributes := bgp.Attributes{
		Origin: stored.Origin, HasMED: stored.Flags&policy.FlagMED != 0, MED: stored.MED,
		HasLocalPref: isPostPolicy || stored.Flags&policy.FlagLocalPref != 0, LocalPref: stored.LocalPref,
		OnlyToCustomer: stored.OnlyToCustomer, OriginatorID: c.received.OriginatorID, ClusterList: stored.ClusterList,
		ASPath: bgpsec.AppendASPath(stored.ASPath, stored.Hops), Transitive: stored.Transitive,
		KeepsNonTransitive: true, LinkLocalNextHop: linkLocal,
	}
	encoding := bgp.Encoding{FourByteASN: true, Internal: isPostPolicy || source.IsInternal()}
	var isEncoded bool
	if c.updates, isEncoded = bgp.AppendAnnouncements(c.updates, encoding, &attributes, nextHop, c.announced); !isEncoded {
		encoding.ExtendedMessages = true
		c.updates, isEncoded = bgp.AppendAnnouncements(c.updates, encoding, &attributes, nextHop, c.announced)
	}
	if !isEncoded { // The station must not keep the previous routes.
		c.withdrawn = append(c.withdrawn, c.announced...)
	}
	c.announced = c.announced[:0]
}
