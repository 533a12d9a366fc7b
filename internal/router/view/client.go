package view

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// Options configures a Client.
type Options struct {
	Caches     []CacheConfig
	ROASources []ROASourceConfig
	// NeedsKeys is true for a BGPsec router, which expects a view from a standard cache too.
	NeedsKeys bool
	// StartedAt, on clock.Now, is when the router started. The first view must have been read later.
	StartedAt time.Duration
	Cycle     time.Duration
	// Credentials may be nil if every cache has the transport "tcp".
	Credentials *identity.Credentials
	// DataDirectory, if set, holds the revocation records and the withdrawn keys across restarts.
	DataDirectory string
	Logger        *slog.Logger
	// Relay, if set, requires OnRelayStatus, which follows each change of Client.GetRelayStatus.
	Relay         Relay
	OnRelayStatus func()
	// Tunnel, if set, is used while every cache is a standard one.
	Tunnel Tunnel
}

// Client maintains a router's view. It is safe for concurrent use.
type Client struct {
	options           Options
	verifier          attestationVerifier
	current           atomic.Pointer[View]
	changed           chan struct{}
	probesChanged     chan struct{}
	cachesChanged     chan struct{}
	loadingChanged    chan struct{}
	saveRequested     chan struct{}
	identitiesChanged chan struct{}
	stateFile         *stateFile // nil without a data directory
	timer             *time.Timer
	tunnelSession     *tunnelSession

	mutex    sync.Mutex
	sessions []*cacheSession // in configured order
	// loading holds the sessions of LoadSources, of which selector knows nothing.
	loading     []*cacheSession
	selector    selector
	probes      []api.Probe
	countProbes []api.Probe
	// probeBuffers belongs to updateProbes.
	probeBuffers [2][]api.Probe
	report       *api.RouterReport
	relay        relayState
	// identities is identityFile.Identities.
	identities map[string]identity.Identity
}

// NewClient returns a client that connects when Run is called.
func NewClient(options Options) *Client {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	client := &Client{
		options:           options,
		verifier:          attestationVerifier{credentials: options.Credentials},
		changed:           make(chan struct{}, 1),
		probesChanged:     make(chan struct{}, 1),
		cachesChanged:     make(chan struct{}, 1),
		loadingChanged:    make(chan struct{}, 1),
		saveRequested:     make(chan struct{}, 1),
		identitiesChanged: make(chan struct{}, 1),
		relay:             relayState{changed: make(chan struct{}, 1), peerRevoked: make(chan struct{}, 1)},
		timer:             time.NewTimer(options.Cycle),
		selector:          selector{cycle: model.Cycle(options.Cycle), startedAt: options.StartedAt, needsKeys: options.NeedsKeys},
	}
	client.tunnelSession = newTunnelSession(client)
	client.loadState()
	client.loadIdentities()
	client.SetCaches(options.Caches, options.ROASources...)
	return client
}

// SetViewWait says how long after its start the router waits for the first view. A standard cache beside
// a Pathseal cache provides that view only in the last tenth of viewWait. It must precede Run.
func (c *Client) SetViewWait(viewWait time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.selector.attestedWait = viewWait - viewWait/10
}

// Run maintains the RTR sessions and the expiry timer until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { c.saveState(ctx) })
	if c.options.Tunnel != nil {
		group.Go(func() { c.tunnelSession.run(ctx) })
	}
	if c.options.Relay != nil {
		group.Go(func() { c.superviseRelay(ctx) })
		group.Go(func() { c.saveIdentities(ctx) })
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.cachesChanged:
		case <-c.timer.C:
		}
		c.mutex.Lock()
		for _, session := range slices.Concat(c.sessions, c.loading) {
			if session.cancel == nil {
				sessionContext, cancel := context.WithCancel(ctx)
				session.cancel = cancel
				group.Go(func() { session.rtrClient.Run(sessionContext) })
			}
		}
		c.updateView()
		c.mutex.Unlock()
	}
}

// Current returns the view, or nil before the first.
func (c *Client) Current() *View { return c.current.Load() }

// GetOrigins returns the ROA payloads in use. The pointer changes only with the content.
func (c *Client) GetOrigins() *Origins {
	_, origins := c.GetState()
	return origins
}

// GetState returns the results of Current and GetOrigins at one moment.
func (c *Client) GetState() (*View, *Origins) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.selector.view, c.selector.origins
}

// Changed returns a channel of capacity 1 that signals new origins and each new view, even if only ReadAt has advanced.
func (c *Client) Changed() <-chan struct{} { return c.changed }

// Probes returns the union of the connected caches' drain probes. The caller must not modify it.
func (c *Client) Probes() []api.Probe {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.probes
}

// ListCountProbes is Probes for those with CountOnly.
func (c *Client) ListCountProbes() []api.Probe {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.countProbes
}

// ProbesChanged returns a channel of capacity 1 that signals each change of Probes or ListCountProbes.
func (c *Client) ProbesChanged() <-chan struct{} { return c.probesChanged }

// Report sends report, whose lists the caller must not modify, to every cache without blocking. It replaces an unsent report.
// The caches take the ASN and the router name from the TLS certificate.
func (c *Client) Report(report api.RouterReport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A router cannot tell which position an emergency waits for, and the caches' read limit makes new positions rare.
	isUrgent := c.report != nil &&
		(c.report.Position != report.Position || api.NewEmergencyProbeRounds(c.probes).HasNewZeroAnswer(c.report.Answers, report.Answers))
	c.report = &report
	sendReport := func(rtrClient *rtr.Client) {
		rtrClient.SetReport(c.report)
		if isUrgent {
			rtrClient.ExpediteReport()
		}
	}
	sendReport(c.tunnelSession.rtrClient)
	for _, session := range c.listSessions() {
		sendReport(session.rtrClient)
	}
}

// RequestRefresh asks every cache to read the repository, without blocking. A rate-limited request
// is deferred. Changed signals the result even if the repository is unchanged.
func (c *Client) RequestRefresh() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, session := range c.listSessions() {
		session.rtrClient.RequestRefresh()
	}
	c.relay.isPingDue = true
	c.notifySupervisor()
}

// RequestQuery asks every standard cache for a new End of Data, without blocking.
func (c *Client) RequestQuery() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, session := range c.sessions {
		session.rtrClient.RequestQuery()
	}
}

// SetCaches replaces the list of caches and ROA sources. Sessions to caches that remain listed stay open.
func (c *Client) SetCaches(caches []CacheConfig, roaSources ...ROASourceConfig) {
	if isOrphaned := c.replaceSessions(listSessionConfigs(caches, roaSources)); isOrphaned {
		c.RequestRefresh()
	}
	notify.Send(c.cachesChanged)
}

func (c *Client) replaceSessions(caches []sessionConfig) (isOrphaned bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	removed := slices.Concat(c.sessions, c.loading)
	c.sessions, c.loading = nil, nil
	var sources []*source
	for _, cache := range caches {
		var session *cacheSession
		if index := slices.IndexFunc(removed, cache.matchesSession); index >= 0 {
			session = removed[index]
			removed = slices.Delete(removed, index, index+1)
		} else {
			session = newCacheSession(c, cache)
		}
		c.sessions = append(c.sessions, session)
		sources = append(sources, session.source)
	}
	c.selector.replaceSources(sources, clock.Now())
	for _, session := range removed {
		if session.cancel != nil {
			session.cancel()
		}
		if session.relayed != nil {
			session.relayed.cancel()
		}
	}
	c.forgetIdentities()
	if c.options.Tunnel != nil && !c.needsTunnel() {
		c.options.Tunnel.CloseConnection()
	}
	c.updateView()
	c.updateProbes()
	return c.selector.isOrphaned()
}

// CacheStatuses describes the sessions to caches in configured order.
func (c *Client) CacheStatuses() []api.CacheStatus { return c.listStatuses(false) }

// ROASourceStatuses describes the sessions to ROA sources in configured order.
func (c *Client) ROASourceStatuses() []api.CacheStatus { return c.listStatuses(true) }

func (c *Client) listStatuses(isROASource bool) (statuses []api.CacheStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, session := range c.sessions {
		if session.isROASource != isROASource {
			continue
		}
		status := api.CacheStatus{Address: session.config.Address, Connected: session.connected, LastError: session.lastError,
			Selected: c.selector.selected == session.source, ROAOnly: c.selector.isROAOnly(session.source)}
		if session.latest != nil && session.latest.VersionError != nil {
			status.LastError = session.latest.VersionError.Error()
		}
		if cache, isKnown := c.identities[session.address]; isKnown && !session.isPlainTCP {
			status.Identity = cache.String()
		}
		if session.connected && session.rtrClient.IsOverdue() && session.relayed != nil {
			status.Connected, status.LastError = false, "the cache does not answer"
		}
		if relayed := session.relayed; relayed != nil {
			status.Relay = &api.RelayedSession{Peer: relayed.relayPeer, Connected: relayed.connected, LastError: relayed.lastError}
		}
		if table := c.selector.getOwnROAs(session.source, clock.Now()); table != nil {
			status.ROACount = table.Len()
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// updateView requires c.mutex.
func (c *Client) updateView() {
	c.updateLoading()
	now := ReadClocks()
	previousOrigins := c.selector.origins
	c.selector.updateView(now)
	if c.needsTunnel() && c.selector.awaitsConfirmation() {
		c.tunnelSession.rtrClient.RequestRefresh()
	}
	c.timer.Reset(c.selector.computeTimerDelay(now))
	c.notifySupervisor()
	previousView := c.current.Swap(c.selector.view)
	if previousOrigins != c.selector.origins || previousView != c.selector.view {
		notify.Send(c.changed)
		notify.Send(c.saveRequested)
	}
}

// updateProbes requires c.mutex.
func (c *Client) updateProbes() {
	union, spare := append(c.probeBuffers[0][:0], c.tunnelSession.probes...), c.probeBuffers[1]
	for _, session := range c.listSessions() {
		union, spare = sortedset.AppendUnion(spare[:0], union, session.probes, rtr.CompareProbes), union
	}
	if c.probeBuffers = [2][]api.Probe{}; len(union) > 0 {
		c.probeBuffers = [2][]api.Probe{union, spare}
	}
	var countProbes []api.Probe
	probes := union[:0]
	for _, probe := range union {
		if probe.CountOnly {
			countProbes = append(countProbes, probe)
		} else {
			probes = append(probes, probe)
		}
	}
	if !slices.Equal(probes, c.probes) || !slices.Equal(countProbes, c.countProbes) {
		c.probes, c.countProbes = append([]api.Probe(nil), probes...), countProbes
		notify.Send(c.probesChanged)
		c.relay.probeVersion++
		c.notifySupervisor()
	}
}
