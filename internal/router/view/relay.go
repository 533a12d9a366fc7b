package view

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/relay"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// This file decides which caches the router also reaches through its peers.
//
// The rule: while no direct session keeps the view current, each overdue cache to which a peer has a path gets a
// second session, through the relay. Both sessions of a cache feed one source, so the selector sees no difference.

// Relay reaches caches through the router's peers. tunnel.Service documents the methods.
type Relay interface {
	SetState(caches []relay.Cache, position model.Position, probeVersion uint64)
	Announced() <-chan struct{}
	Dialled() <-chan struct{}
	GetPeerPosition() model.Position
	HasPath(cache identity.Identity) bool
	DialCache(cache identity.Identity) (connection net.Conn, peerName string, err error)
}

// RelayStatus describes the router's use of the relay.
type RelayStatus struct {
	// IsNeeded means that no direct session keeps the view current, and that the relay may reach an overdue cache.
	IsNeeded bool
	// IsInUse means that a relayed session has delivered data.
	IsInUse bool
	// LacksFederationCache means that the router's Pathseal caches are all its network's, to which no other network has a path.
	LacksFederationCache bool
}

// relayState is guarded by Client.mutex.
type relayState struct {
	// changed wakes superviseRelay.
	changed      chan struct{}
	status       RelayStatus
	probeVersion uint64
	announced    relayNews
	// awaited is a peer's position that the view has lacked since behindSince, or zero. The times are on clock.Now.
	awaited                  model.Position
	behindSince, refreshedAt time.Duration
	// heardAt is when a cache last sent data or probes, and pingedAt when the sessions were last pinged.
	heardAt   time.Duration
	pingedAt  time.Time
	isPingDue bool
	// peerRevoked follows NotePeerRevocation.
	peerRevoked      chan struct{}
	urgentlyPingedAt time.Time
}

// relayNews is what a router tells its peers that it has received from a cache.
type relayNews struct {
	position     model.Position
	probeVersion uint64
}

// These cover one emergency. While news keeps coming, some peer is always ahead, so without a lower sustained rate every
// router of the federation would query each of its caches four times a second. See journal/federation-emergency-speed.md.
const (
	pingBurstCount         = 4
	announcementBurstCount = 8
)

// urgentPingBurstCount is how many pings in a row are outside those limits. One more is per model.Cycle.PollInterval,
// which adds little to the load of a federation-wide emergency.
const urgentPingBurstCount = 4

// NotePeerRevocation is called when a peer names a key of the view as revoked. It does not block.
func (c *Client) NotePeerRevocation() { notify.Send(c.relay.peerRevoked) }

// pingUrgently detects a silent loss of the caches within the shortest timeout, whatever news and slow answers came before.
// It follows a revocation at a peer, and a peer's dial, since neighbours can lose their caches together.
func (c *Client) pingUrgently(limiter *rate.Limiter) {
	if c.relay.status.IsNeeded || time.Since(c.relay.urgentlyPingedAt) < c.selector.cycle.OverdueTimeout() || !limiter.Allow() {
		return
	}
	c.relay.urgentlyPingedAt = time.Now()
	for _, session := range c.listSessions() {
		if !session.isPlainTCP {
			session.rtrClient.ForgetSlowAnswers()
			session.rtrClient.Ping()
		}
	}
}

// takeToken returns 0 if it has taken a token of limiter, and otherwise the delay until there is one.
func takeToken(limiter *rate.Limiter) time.Duration {
	reservation := limiter.Reserve()
	delay := reservation.Delay()
	if delay > 0 {
		reservation.Cancel()
	}
	return delay
}

// updateAnnouncedNews returns the delay until it is due again.
func (c *Client) updateAnnouncedNews(limiter *rate.Limiter) time.Duration {
	if latest := (relayNews{c.getPosition(), c.relay.probeVersion}); latest != c.relay.announced {
		if delay := takeToken(limiter); delay > 0 {
			return delay
		}
		c.relay.announced = latest
	}
	return c.selector.cycle.PollInterval()
}

// GetRelayStatus returns what Options.OnRelayStatus has announced.
func (c *Client) GetRelayStatus() RelayStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.relay.status
}

// HasPathsealCache reports whether a cache has the transport "tls".
func (c *Client) HasPathsealCache() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.selector.hasAttestedSource()
}

// HasResponsiveCache reports whether a direct or relayed session with a Pathseal cache has neither failed nor become overdue.
// A relayed session that is about to start counts too.
func (c *Client) HasResponsiveCache() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.listSessions(), func(session *cacheSession) bool {
		if session.rtrClient.IsOverdue() {
			return session.direct == nil && session.relayed == nil && !session.isPlainTCP && c.options.Relay.HasPath(c.identities[session.address])
		}
		return !session.isPlainTCP && session.lastError == ""
	})
}

// superviseRelay starts and ends the relayed sessions, and tells the relay of the direct ones, until ctx ends.
func (c *Client) superviseRelay(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	timer := time.NewTimer(0)
	cycle := model.Cycle(c.options.Cycle)
	pings := rate.NewLimiter(rate.Every(cycle.RefreshTimeout()), pingBurstCount)
	announcements := rate.NewLimiter(rate.Every(cycle.RefreshTimeout()/2), announcementBurstCount)
	urgentPings := rate.NewLimiter(rate.Every(cycle.PollInterval()), urgentPingBurstCount)
	for {
		var isAnnounced, isDialled, hasPeerRevoked bool
		select {
		case <-ctx.Done():
			return
		case <-c.options.Relay.Announced():
			isAnnounced = true
		case <-c.options.Relay.Dialled():
			isDialled = true
		case <-c.relay.peerRevoked:
			hasPeerRevoked = true
		case <-c.relay.changed:
		case <-timer.C:
		}
		c.mutex.Lock()
		if isDialled || hasPeerRevoked {
			c.pingUrgently(urgentPings)
		}
		now := clock.Now()
		peerPosition := c.options.Relay.GetPeerPosition()
		// A peer announces what its cache has told it. Unless the router has had the same news, its sessions may be dead.
		hasMissedNews := peerPosition.Compare(c.getPosition()) > 0 || now-c.relay.heardAt > c.selector.cycle.OverdueTimeout()
		c.relay.isPingDue = c.relay.isPingDue || isDialled || isAnnounced && hasMissedNews
		timer.Reset(min(c.pingSessions(pings), c.followPeerPosition(peerPosition, now), c.updateAnnouncedNews(announcements)))
		previous := c.relay.status
		c.relay.status = c.updateRelayedSessions(ctx, &group, now)
		hasChanged := c.relay.status != previous
		c.options.Relay.SetState(c.listRelayCaches(), c.relay.announced.position, c.relay.announced.probeVersion)
		c.mutex.Unlock()
		if hasChanged {
			c.options.OnRelayStatus()
		}
	}
}

func (c *Client) getPosition() model.Position { return cmp.Or(c.selector.view, &View{}).Position }

// pingSessions carries out relayState.isPingDue at a bounded rate, and returns the delay until it is due again.
func (c *Client) pingSessions(limiter *rate.Limiter) time.Duration {
	if delay := c.selector.cycle.OverdueTimeout() - time.Since(c.relay.pingedAt); c.relay.isPingDue && delay > 0 {
		return delay
	}
	if c.relay.isPingDue {
		if delay := takeToken(limiter); delay > 0 {
			return delay
		}
		c.relay.isPingDue, c.relay.pingedAt = false, time.Now()
		for _, session := range c.listSessions() {
			if !session.isPlainTCP {
				session.rtrClient.Ping()
			}
		}
	}
	return c.selector.cycle.PollInterval()
}

// followPeerPosition asks the caches for a read while the view is behind a peer, and returns the delay until it is due again.
// A relayed router asks at once, because the federation's caches need not have read when the peer's own did.
func (c *Client) followPeerPosition(peerPosition model.Position, now time.Duration) time.Duration {
	state, cycle := &c.relay, c.selector.cycle
	if position := c.getPosition(); position.Compare(state.awaited) >= 0 || peerPosition.Compare(state.awaited) < 0 {
		state.awaited, state.behindSince = model.Position{}, now
		if peerPosition.Compare(position) <= 0 || !c.selector.hasAttestedSource() {
			return cycle.PollInterval()
		}
		state.awaited = peerPosition
	}
	refreshAt := max(state.behindSince, state.refreshedAt) + cycle.PeerLagTimeout()
	if state.status.IsInUse && state.refreshedAt < state.behindSince {
		refreshAt = state.behindSince + cycle.OverdueTimeout()
	}
	if now < refreshAt {
		return refreshAt - now
	}
	state.refreshedAt = now
	for _, session := range c.listSessions() {
		session.rtrClient.RequestRefresh()
	}
	return cycle.RefreshTimeout()
}

// keepsViewCurrent reports whether a direct session makes the relay unnecessary.
func (c *Client) keepsViewCurrent(session *cacheSession, now time.Duration) bool {
	cycle, required := c.selector.cycle, c.getPosition()
	if now-c.relay.behindSince >= cycle.PeerLagTimeout()+cycle.RefreshTimeout() && c.relay.awaited.Compare(required) > 0 {
		required = c.relay.awaited
	}
	switch {
	case session.isPlainTCP || session.rtrClient.IsOverdue():
		return false
	case session.latest == nil:
		return session.lastError == "" && session.relayed == nil // Its first transfer is in progress.
	default:
		return c.selector.view != nil && session.latest.Attestation.Position.Compare(required) >= 0 &&
			now-session.latest.ReadAt < cycle.MaxExpectedViewAge()
	}
}

func (c *Client) updateRelayedSessions(ctx context.Context, group *sync.WaitGroup, now time.Duration) (status RelayStatus) {
	isCurrent := slices.ContainsFunc(c.sessions, func(session *cacheSession) bool { return c.keepsViewCurrent(session, now) })
	status.LacksFederationCache = c.selector.hasAttestedSource()
	for _, session := range c.sessions {
		if session.isPlainTCP {
			continue
		}
		cache := c.learnIdentity(session)
		isKnown := cache != identity.Identity{}
		status.LacksFederationCache = status.LacksFederationCache && isKnown && !cache.IsFederation()
		isNeeded := isKnown && !isCurrent && (session.rtrClient.IsOverdue() || session.relayed != nil && !session.connected)
		status.IsNeeded = status.IsNeeded || isNeeded
		switch relayed := session.relayed; {
		case relayed == nil && isNeeded && c.options.Relay.HasPath(cache):
			c.startRelayedSession(ctx, group, session, cache)
		case relayed != nil && (!isNeeded || !relayed.connected && !c.options.Relay.HasPath(cache)):
			c.stopRelayedSession(session)
		case relayed != nil:
			status.IsInUse = status.IsInUse || relayed.latest != nil
		}
	}
	c.assignRelayedTimeouts()
	return status
}

// assignRelayedTimeouts gives one connected relayed session the timeout of a direct one. Slow relays then cannot end all sessions,
// whose new handshakes would take longer than the awaited answers. The others keep the short timeout, which replaces a stalled
// relay. So does an only session while another attempt is possible.
func (c *Client) assignRelayedTimeouts() {
	sessions, isAssigned := c.listSessions()[len(c.sessions):], false
	for _, relayed := range sessions {
		isSelected := !isAssigned && relayed.connected && (len(sessions) > 1 || !c.options.Relay.HasPath(c.identities[relayed.address]))
		relayed.rtrClient.SetDirectTimeout(isSelected)
		isAssigned = isAssigned || isSelected
	}
}

func (c *Client) startRelayedSession(ctx context.Context, group *sync.WaitGroup, direct *cacheSession, cache identity.Identity) {
	relayed := &cacheSession{source: direct.source, owner: c, config: direct.config, direct: direct}
	options := relayed.createClientOptions()
	options.Identity, options.OnOverdueChange = cache, c.notifySupervisor
	options.DialRelay = func() (net.Conn, error) {
		connection, peerName, err := c.options.Relay.DialCache(cache)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		relayed.relayPeer = peerName
		return connection, err
	}
	relayed.rtrClient = rtr.NewClient(options)
	relayed.rtrClient.SetReport(c.report)
	relayed.rtrClient.OfferBase(direct.retained)
	ctx, relayed.cancel = context.WithCancel(ctx)
	group.Go(func() { relayed.rtrClient.Run(ctx) })
	direct.relayed = relayed
}

func (c *Client) stopRelayedSession(direct *cacheSession) {
	direct.relayed.cancel()
	direct.relayed = nil
	direct.setUpdate(direct.latest)
	c.updateProbes()
	c.updateView()
}

// setUpdate records the session's latest data, or nil after a failure. The cache's source gets the newer of its two sessions.
func (s *cacheSession) setUpdate(update *rtr.Update) {
	direct := cmp.Or(s.direct, s)
	s.latest = update
	s.update = direct.latest
	var relayedUpdate *rtr.Update
	if direct.relayed != nil {
		relayedUpdate = direct.relayed.latest
	}
	if relayedUpdate != nil && (s.update == nil || compareUpdates(relayedUpdate, s.update) > 0) {
		s.update = relayedUpdate
	}
	direct.rtrClient.OfferBase(relayedUpdate)
}

// listSessions returns the direct sessions and the relayed ones.
func (c *Client) listSessions() []*cacheSession {
	sessions := slices.Clip(c.sessions)
	for _, session := range c.sessions {
		if session.relayed != nil {
			sessions = append(sessions, session.relayed)
		}
	}
	return sessions
}

func (c *Client) listRelayCaches() (caches []relay.Cache) {
	for _, session := range c.sessions {
		cache := relay.Cache{Identity: c.identities[session.address]}
		if session.latest != nil && !session.rtrClient.IsOverdue() {
			cache.Address = session.address
		}
		if !session.isPlainTCP && cache.Identity != (identity.Identity{}) {
			caches = append(caches, cache)
		}
	}
	return caches
}

func (c *Client) notifySupervisor() { notify.Send(c.relay.changed) }
