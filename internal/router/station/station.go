// Package station sends the routes that a router has received to BMP monitoring stations (RFC 7854).
// A station has a set of changed prefixes for each peer and no queue of messages, so a slow one only gets fewer intermediate states.
package station

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bmp"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

const (
	// MaxCount limits the stations of a router.
	MaxCount = 8

	// writeTimeout ends a connection whose station does not read, since its sets keep withdrawn prefixes in the table.
	writeTimeout  = 2 * time.Minute
	dialTimeout   = 10 * time.Second
	maxRetryDelay = 30 * time.Second
	// coalescingDelay separates the passes over the peers, unless the last one has left changes.
	coalescingDelay = 20 * time.Millisecond
	// tablePollInterval is how often a connection checks whether a peer's first table has ended.
	tablePollInterval = 250 * time.Millisecond

	routesPrePolicy, routesPostPolicy, routesBoth = "pre-policy", "post-policy", "both"
)

// alarmBMPStationUnreachable (warning) means that a BMP station gets no routes. The router reconnects within 30 seconds. Action: Start
// the station, or remove it.
const alarmBMPStationUnreachable = "bmp_station_unreachable"

// Config is a [[bmp_station]] table.
type Config struct {
	// Address is the station's `host:port`, for plain TCP.
	Address string `toml:"address"`
	// Routes is `pre-policy`, `post-policy` (the usable routes after import) or `both`. Default: `"pre-policy"`.
	Routes string `toml:"routes,omitempty"`
}

// Validate checks the table.
func (c Config) Validate() error {
	if !slices.Contains([]string{"", routesPrePolicy, routesPostPolicy, routesBoth}, c.Routes) {
		return fmt.Errorf("bmp_station routes is %q, expected %q, %q or %q", c.Routes, routesPrePolicy, routesPostPolicy, routesBoth)
	}
	return daemon.ValidateAddress("bmp_station address", c.Address)
}

// IsPrePolicy reports whether the station gets the routes as they were received.
func (c Config) IsPrePolicy() bool { return c.Routes != routesPostPolicy }

// Session is an established BGP session. It is immutable but for end, which needs a transaction.
type Session struct {
	*bgp.Session
	ASN    uint32
	Source *rib.Source
	// AwaitsTable reports whether the peer has yet to end its first table.
	AwaitsTable func() bool

	startedAt, endedAt time.Time
	// distinguisher is the lowest number that no other session with RemoteAddress had at the start.
	distinguisher uint64
}

// Monitor owns the connections to a router's stations.
type Monitor struct {
	table      *rib.Table
	logger     *slog.Logger
	alarms     *daemon.Alarms
	initiation []byte

	// sessions and connections are guarded by the table's transactions.
	sessions    map[*rib.Source]*Session
	connections []*connection

	mutex    sync.Mutex
	stations map[Config]*station
	workers  sync.WaitGroup
}

type station struct {
	stop context.CancelFunc
	// err is nil while the station is connected, and before the first attempt has failed.
	err error
}

// NewMonitor returns a Monitor without stations. routerName is the sysName that stations get.
func NewMonitor(table *rib.Table, logger *slog.Logger, alarms *daemon.Alarms, routerName string) *Monitor {
	return &Monitor{
		table: table, logger: logger, alarms: alarms, initiation: bmp.AppendInitiation(nil, "Pathseal "+daemon.GetVersion(), routerName),
		sessions: map[*rib.Source]*Session{}, stations: map[Config]*station{},
	}
}

// AddSession precedes the session's first route.
func (m *Monitor) AddSession(tx *rib.Tx, session *Session) {
	session.startedAt = time.Now()
	isTaken := map[uint64]bool{}
	for _, other := range m.sessions {
		if other.RemoteAddress == session.RemoteAddress {
			isTaken[other.distinguisher] = true
		}
	}
	for isTaken[session.distinguisher] {
		session.distinguisher++
	}
	m.sessions[session.Source] = session
	for _, current := range m.connections {
		current.addFeed(tx, session)
	}
}

// RemoveSession precedes the withdrawal of the routes of the closed session of source.
func (m *Monitor) RemoveSession(tx *rib.Tx, source *rib.Source) {
	m.sessions[source].endedAt = time.Now()
	delete(m.sessions, source)
	for _, current := range m.connections {
		current.endFeed(tx, source)
	}
}

// SetStations connects to the stations that are new in configured, until ctx ends, and disconnects from those that it lacks.
func (m *Monitor) SetStations(ctx context.Context, configured []Config) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for settings, current := range m.stations {
		if !slices.Contains(configured, settings) {
			current.stop()
			delete(m.stations, settings)
		}
	}
	for _, settings := range configured {
		if m.stations[settings] == nil {
			stationContext, stop := context.WithCancel(ctx)
			added := &station{stop: stop}
			m.stations[settings] = added
			m.workers.Go(func() { m.runStation(stationContext, settings, added) })
		}
	}
	m.updateAlarm()
}

// Close disconnects from every station.
func (m *Monitor) Close() {
	m.SetStations(context.Background(), nil)
	m.workers.Wait()
}

// updateAlarm requires mutex.
func (m *Monitor) updateAlarm() {
	var failures []string
	for settings, current := range m.stations {
		if current.err != nil {
			failures = append(failures, fmt.Sprintf("%s: %v", settings.Address, current.err))
		}
	}
	slices.Sort(failures)
	m.alarms.Set(len(failures) > 0, alarmBMPStationUnreachable, daemon.SeverityWarning, fmt.Sprint("BMP stations get no routes: ", failures))
}

func (m *Monitor) setError(current *station, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current.err = err
	m.updateAlarm()
}

func (m *Monitor) runStation(ctx context.Context, settings Config, current *station) {
	backOff := retry.NewBackOff(maxRetryDelay)
	backOff.InitialInterval = time.Second
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, backOff.NextBackOff()) {
		socket, err := host.Dial(ctx, &net.Dialer{Timeout: dialTimeout}, settings.Address)
		if connectedAt := time.Now(); err == nil {
			m.setError(current, nil)
			m.logger.Info("BMP station connected", "address", settings.Address)
			if err = m.serveStation(ctx, socket, settings); time.Since(connectedAt) > maxRetryDelay {
				backOff.Reset()
			}
		}
		if ctx.Err() == nil {
			m.setError(current, err)
		}
	}
}

func (m *Monitor) serveStation(ctx context.Context, socket host.Conn, settings Config) error {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_, _ = io.Copy(io.Discard, socket) // A station sends nothing.
	}()
	defer func() {
		_ = socket.Close()
		<-closed
	}()
	// A stop must not wait for a station that does not read.
	defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, func() { _ = socket.Close() }) })()
	current := newConnection(m.table, settings)
	m.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
		m.connections = append(m.connections, current)
		for session := range maps.Values(m.sessions) {
			current.addFeed(tx, session)
		}
	})
	defer m.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
		m.connections = slices.DeleteFunc(m.connections, func(other *connection) bool { return other == current })
		for _, remaining := range current.feeds {
			remaining.stopWatching(tx)
		}
	})
	writeMessages := func(messages []byte) error { return host.WriteWithIdleTimeout(socket, messages, writeTimeout) }
	for err := writeMessages(m.initiation); ; {
		if err != nil {
			return err
		}
		var delay time.Duration
		if delay, err = current.sendChanges(writeMessages); err != nil || delay == 0 && ctx.Err() == nil {
			continue
		}
		select {
		case <-ctx.Done():
			return writeMessages(bmp.AppendTermination(nil))
		case <-closed:
			return io.EOF
		case <-time.After(delay):
		case <-current.signal:
			clock.Sleep(ctx, coalescingDelay)
		}
	}
}
