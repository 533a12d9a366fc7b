package routerbench

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/progress"
	"pathseal.example/pathseal/internal/router"
)

const clientPollInterval = 20 * time.Millisecond

// RouteServerOptions selects the workload of RunRouteServer.
type RouteServerOptions struct {
	Seed        uint64 `json:"seed"`
	RouteCount  int    `json:"prefix_count"`
	ClientCount int    `json:"client_count"`
	// Address is the server's. It and the next ClientCount addresses must be local. The default is on loopback.
	Address netip.Addr `json:"-"`
	// BIRDPath is a BIRD 2 executable that gets the workload too.
	BIRDPath string `json:"-"`
	// MaxRSSBytes ends the benchmark if a server exceeds it. Zero stands for half of the available memory.
	MaxRSSBytes int64 `json:"-"`
}

// RouteServerResult holds the measurements of RunRouteServer.
type RouteServerResult struct {
	RouteServerOptions
	// AnnouncedCount counts the routes of all clients.
	AnnouncedCount int          `json:"announced_count"`
	Pathseal       ServerResult `json:"pathseal"`
	BIRD           ServerResult `json:"bird,omitzero"`
}

// ServerResult has the cost of the clients' first announcements, and of the end of the largest client's session.
// Each lasts until every client has exactly the expected routes, and has the largest sample of the server's RSS.
type ServerResult struct {
	Load      Transfer `json:"load"`
	Departure Transfer `json:"departure"`
}

// routeServerBenchmark is one server with its clients.
type routeServerBenchmark struct {
	*testbed
	options RouteServerOptions
	clients []*exchangeClient
	peers   []*syntheticPeer
	pid     int
}

// RunRouteServer measures a route server on unsigned routes. It returns an error if a client ends with a wrong route.
func RunRouteServer(ctx context.Context, options RouteServerOptions, reporter *progress.Reporter) (result *RouteServerResult, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	e := generateExchange(options)
	result = &RouteServerResult{RouteServerOptions: options, AnnouncedCount: e.routeCount}
	reporter.Printf("Measuring Pathseal")
	result.Pathseal, err = measureRouteServer(ctx, options, e, (*routeServerBenchmark).configurePathseal)
	if err == nil && options.BIRDPath != "" {
		reporter.Printf("Measuring BIRD")
		result.BIRD, err = measureRouteServer(ctx, options, e, (*routeServerBenchmark).configureBIRD)
	}
	return result, err
}

// validate also applies the defaults.
func (o *RouteServerOptions) validate() (err error) {
	if !o.Address.IsValid() {
		octets := netip.MustParseAddr(lab.DrawLoopbackHost()).As4()
		o.Address = netip.AddrFrom4([4]byte{octets[0], octets[1], octets[2] / 2, octets[3]})
	}
	switch {
	case o.ClientCount < 2 || o.ClientCount > maxPeerCount:
		return config.InputErrorf("--clients %d is not between 2 and %d", o.ClientCount, maxPeerCount)
	case !o.Address.Is4():
		return config.InputErrorf("--address %s is invalid: expected an IPv4 address", o.Address)
	case o.BIRDPath != "" && o.Address.IsLoopback():
		return config.InputErrorf("--bird requires an --address outside 127.0.0.0/8, where BIRD accepts no directly connected peer")
	case o.MaxRSSBytes == 0:
		o.MaxRSSBytes, err = usage.ReadAvailableMemory()
		o.MaxRSSBytes /= 2
	}
	return cmp.Or(err, checkRouteCount(o.RouteCount))
}

func measureRouteServer(
	ctx context.Context, options RouteServerOptions, e *exchange, configure func(*routeServerBenchmark) ([]string, error),
) (result ServerResult, err error) {
	directory, err := os.MkdirTemp("", "pathseal-route-server-")
	if err != nil {
		return result, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	b := &routeServerBenchmark{testbed: newTestbed(ctx, directory, &workload{}), options: options}
	defer b.stop()
	b.routerHost = options.Address.String()
	var sessionCount atomic.Int64
	started := make(chan struct{})
	for number, address := range e.addresses {
		client := e.newClient(number)
		peer := &syntheticPeer{
			host: address.String(), settings: buildPeerConfig(address.String(), uint32(firstClientASN+number), ""),
			capabilities: buildCapabilities(false), handleMessage: client.receiveMessage,
			reportError: func(err error) {
				if number != largestClient || client.wrongCounts[phaseLoad].Load() > 0 {
					b.cancel(fmt.Errorf("session of client %d: %w", number, err))
				}
			},
			sendUpdates: func(session *bgp.Session) {
				sessionCount.Add(1)
				select {
				case <-started:
					writeChunks(session, e.updates[number:number+1])
				case <-session.Done():
				}
			},
		}
		peer.settings.RouteServerClient = true
		b.clients, b.peers = append(b.clients, client), append(b.peers, peer)
	}
	arguments, err := configure(b)
	if err == nil {
		b.pid, err = b.startProcess(arguments)
	}
	if err == nil {
		err = b.connectPeers(b.peers...)
	}
	if err == nil {
		_, err = b.waitForZero("sessions", func() int64 { return int64(len(b.peers)) - sessionCount.Load() })
	}
	if err == nil {
		result.Load, err = b.measurePhase(phaseLoad, b.clients, func() { close(started) })
	}
	if err == nil {
		result.Departure, err = b.measurePhase(phaseDeparture, b.clients[largestClient+1:], func() { disconnectPeers(b.peers[largestClient]) })
	}
	return result, err
}

func (b *routeServerBenchmark) measurePhase(phase int, clients []*exchangeClient, start func()) (result Transfer, err error) {
	for _, client := range clients {
		client.byteCount.Store(0)
	}
	startTime := time.Now()
	before, beforeErr := usage.ReadCPUTime(b.pid)
	start()
	result.RSSBytes, err = b.waitForZero("routes", func() (wrongCount int64) {
		for _, client := range clients {
			wrongCount += client.wrongCounts[phase].Load()
		}
		return wrongCount
	})
	after, afterErr := usage.ReadCPUTime(b.pid)
	result.Seconds, result.CPUSeconds = time.Since(startTime).Seconds(), (after - before).Seconds()
	for _, client := range clients {
		result.OutputBytes += int(client.byteCount.Load())
	}
	return result, cmp.Or(err, beforeErr, afterErr)
}

// waitForZero polls the number of wrong or missing subjects, and returns the server's largest RSS meanwhile.
func (b *routeServerBenchmark) waitForZero(subject string, countRemaining func() int64) (maxRSSBytes int64, err error) {
	var previousCount int64
	for progressTime := time.Now(); time.Since(progressTime) < stallTimeout; {
		if !clock.Sleep(b.ctx, clientPollInterval) {
			return 0, context.Cause(b.ctx)
		}
		count := countRemaining()
		process, err := usage.ReadProcess(b.pid)
		maxRSSBytes = max(maxRSSBytes, process.RSSBytes)
		if maxRSSBytes > b.options.MaxRSSBytes {
			return 0, fmt.Errorf("the server exceeds --max-memory %s while %d %s are wrong or missing",
				lab.FormatBytes(b.options.MaxRSSBytes), count, subject)
		}
		if count == 0 || err != nil {
			return maxRSSBytes, err
		}
		if count != previousCount {
			previousCount, progressTime = count, time.Now()
		}
	}
	return 0, fmt.Errorf("%d %s have been wrong or missing for %s", previousCount, subject, stallTimeout)
}

func (b *routeServerBenchmark) configurePathseal() ([]string, error) {
	var settings []router.PeerConfig
	for _, peer := range b.peers {
		settings = append(settings, peer.settings)
	}
	return b.writeRouterConfig(nil, settings...)
}

// birdRouteServerTemplate has one sorted table, from which "secondary" gives each client the first route that its filter accepts.
// That takes far less memory than a table for each client.
const birdRouteServerTemplate = `router id %s;
log stderr { warning, error, fatal };
define SERVER = %d;
protocol device {}
ipv4 table exchange sorted;
function export_to(int member_asn) {
	if (0, member_asn) ~ bgp_community then return false;
	if (0, SERVER) ~ bgp_community then {
		if (SERVER, member_asn) !~ bgp_community then return false;
		bgp_community.delete([(SERVER, *)]);
	}
	bgp_community.delete([(0, *)]);
	return true;
}
template bgp members { local %s port %s as SERVER; strict bind; passive; rs client; local role rs_server; }
`

const birdClientTemplate = "protocol bgp from members { neighbor %s as %d; " +
	"ipv4 { table exchange; secondary; import all; export where export_to(%[2]d); }; }\n"

func (b *routeServerBenchmark) configureBIRD() ([]string, error) {
	text := fmt.Appendf(nil, birdRouteServerTemplate, routerID, routerASN, b.routerHost, routerPort)
	for _, peer := range b.peers {
		text = fmt.Appendf(text, birdClientTemplate, peer.host, peer.settings.ASN)
	}
	configPath := filepath.Join(b.directory, "bird.conf")
	return []string{b.options.BIRDPath, "-f", "-c", configPath, "-s", filepath.Join(b.directory, "bird.ctl")},
		os.WriteFile(configPath, text, 0o600)
}
