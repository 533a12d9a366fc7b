package rtr

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/pace"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// A session sends expeditedReportCount reports early, and then one per expeditedReportInterval.
const (
	expeditedReportCount    = 16
	expeditedReportInterval = 250 * time.Millisecond
)

// Handler receives the events of a Client. Calls of one Client do not overlap.
type Handler interface {
	// VerifyAttestation is called before each Update of an extended session. An error ends the session.
	VerifyAttestation(model.Attestation) error
	// HandleUpdate receives the immutable result of each complete transfer, even an empty one.
	// The Handler may replace Keys and ROAs with equal tables, which the Client then uses as its own.
	HandleUpdate(*Update)
	// HandleProbes receives the cache's complete, sorted probe list.
	HandleProbes([]api.Probe)
	// HandleError receives each failure. The connection stays open only after No Data Available.
	HandleError(err error, connected bool)
}

// ClientOptions configures a Client.
type ClientOptions struct {
	Address string
	// PlainTCP selects standard RTR without TLS. Otherwise Credentials are required, and the server
	// must be a cache of the same network or of the federation.
	PlainTCP bool
	// ROAOnly means that the cache's router keys are not used, so its data need not stay fresh.
	ROAOnly     bool
	Credentials *identity.Credentials
	Cycle       time.Duration
	Handler     Handler
	// Revocations, if set, is called like Handler.
	Revocations RevocationReceiver
	// Batches is optional, and requires Revocations.
	Batches BatchHolder
	// Identity, unless zero, is the only server that is accepted.
	Identity identity.Identity
	// DialRelay, if set, replaces the TCP connection to Address. It must return when the context of Run ends.
	DialRelay func() (net.Conn, error)
	// OnOverdueChange, if set, follows each change of Client.IsOverdue. It must neither block nor call the Client.
	OnOverdueChange func()
}

// Client mirrors one cache. It queries periodically and on Serial Notify, and reconnects after failures.
type Client struct {
	options        ClientOptions
	report         atomic.Pointer[api.RouterReport]
	reportChanged  chan struct{}
	refreshPending chan struct{}
	isQueryPending atomic.Bool
	reportPacer    *pace.Pacer
	watchdog       watchdog
	ping           pingRequest
	server         atomic.Pointer[identity.Identity]
	offeredBase    atomic.Pointer[Update]
	// timeout limits the handshake, each write and each pause within a response.
	timeout time.Duration
	// minTimeout is a time.Duration: see SetDirectTimeout.
	minTimeout atomic.Int64
	// base is the Update from which the next Serial Query starts, or nil.
	base *Update
	// refreshDelay follows a successful query, and retryDelay a failed one.
	refreshDelay, retryDelay       time.Duration
	hasSynchronized, hasServedKeys bool
	versions                       versionState
}

// NewClient returns a client that does nothing until Run is called.
func NewClient(options ClientOptions) *Client {
	delay := model.Cycle(options.Cycle).PollInterval()
	return &Client{options: options, reportChanged: make(chan struct{}, 1), refreshPending: make(chan struct{}, 1),
		refreshDelay: delay, retryDelay: delay, reportPacer: pace.NewPacer(expeditedReportCount, expeditedReportInterval),
		watchdog: watchdog{cycle: model.Cycle(options.Cycle), onChange: options.OnOverdueChange}}
}

// setBase records a complete transfer, and adopts the Refresh and Retry Intervals of a standard cache.
// They are shortened where the data would otherwise expire or, if it holds keys, approach staleness.
func (c *Client) setBase(update *Update) {
	c.base, c.hasSynchronized = update, true
	if update.Extended {
		c.refreshDelay = model.Cycle(c.options.Cycle).PollInterval()
		c.retryDelay = c.refreshDelay
		return
	}
	limit := update.ExpireInterval / 2
	if !c.options.ROAOnly && (update.Keys.Len() > 0 || c.hasServedKeys) {
		limit = min(limit, c.options.Cycle/2)
		c.hasServedKeys = true
	}
	c.refreshDelay, c.retryDelay = min(update.refreshInterval, limit), min(update.retryInterval, limit)
}

// SetReport replaces the report that extended sessions send. It does not block.
// The caller must not modify report afterwards.
func (c *Client) SetReport(report *api.RouterReport) {
	c.report.Store(report)
	notify.Send(c.reportChanged)
}

// ExpediteReport shortens the pause that precedes the sending of the latest report. It does not block.
func (c *Client) ExpediteReport() { c.reportPacer.Expedite() }

// RequestRefresh asks the cache to read the repository. It does not block: a request that is
// rate-limited, or made while there is no extended session, is deferred.
func (c *Client) RequestRefresh() { notify.Send(c.refreshPending) }

// RequestQuery makes the client query a standard cache with router keys before its Refresh Interval ends, unless
// the last query failed. It does not block.
func (c *Client) RequestQuery() { c.isQueryPending.Store(true) }

func (c *Client) getMaxReconnectDelay() time.Duration {
	return min(model.Cycle(c.options.Cycle).PollInterval(), 5*time.Second)
}

// Run keeps a session open until ctx ends.
func (c *Client) Run(ctx context.Context) {
	backOff := retry.NewBackOff(c.getMaxReconnectDelay())
	for startedAt := time.Now(); ctx.Err() == nil; {
		c.adjustTimeout(time.Since(startedAt))
		startedAt = time.Now()
		c.base = cmp.Or(c.offeredBase.Swap(nil), c.base)
		previous := c.base
		err := c.runHighestVersion(ctx)
		if ctx.Err() != nil {
			return
		}
		if c.base != previous {
			backOff.Reset()
		}
		delay := backOff.NextBackOff()
		if _, ok := errors.AsType[*Error](err); ok {
			if c.base == nil && c.options.PlainTCP && c.hasSynchronized {
				delay = c.retryDelay // A Reset Query has failed, so an immediate one would fail too.
			}
			c.base = nil // The two sides may disagree about the data, so start from a Reset Query.
		}
		c.watchdog.recordFailure()
		c.options.Handler.HandleError(err, false)
		clock.Sleep(ctx, delay)
	}
}

func (c *Client) runSession(ctx context.Context, version uint8) error {
	credentials := c.options.Credentials
	if !c.options.PlainTCP && credentials == nil {
		return errors.New(`transport "tls" requires a [tls] table`)
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	socket, err := c.dialCache(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := socket
	if !c.options.PlainTCP {
		tlsConfig := credentials.NewClientConfig(c.acceptServer)
		tlsConfig.NextProtos = []string{ExtensionProtocol, previousProtocol}
		connection = tls.Client(socket, tlsConfig)
	}
	transport, err := openStream(ctx, connection, credentials, c.timeout)
	if err != nil {
		return err
	}
	if server, err := identity.FromConnection(transport.tlsState); err == nil {
		c.server.Store(&server)
	}
	transport.watchdog, transport.minTimeout = &c.watchdog, &c.minTimeout
	if transport.tlsState.NegotiatedProtocol == previousProtocol {
		version = min(version, 1)
	}
	session := &clientSession{stream: transport, client: c, version: version, versionRetryAt: c.scheduleVersionRetry()}
	session.hasInheritedVersion = c.options.PlainTCP && version < latestVersion && c.base != nil && c.base.Version == version
	if session.extended {
		group.Go(func() { cancel(session.sendReports(ctx, version)) })
		group.Go(func() { cancel(session.sendRefreshRequests(ctx, version)) })
	}
	err = session.markUnansweredQuery(session.pollCache())
	_ = session.sendErrorReport(session.version, err) // The session ends in either case.
	session.announceTimeout(err)
	cancel(err)
	return context.Cause(ctx)
}
