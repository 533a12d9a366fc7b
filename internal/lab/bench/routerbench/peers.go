package routerbench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/progress"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const (
	maxPeerCount = 2000
	// One prefix in signedStride also has a signed route, and one in roaStride has a ROA.
	signedStride = 20
	roaStride    = 2
	// idleDuration is how long the probe runs before the first event.
	idleDuration = time.Second
	firstPeerASN = 4_200_000_000
)

// PeersOptions selects the workload of RunPeers.
type PeersOptions struct {
	lab.FormatOptions
	Seed       uint64 `json:"seed"`
	RouteCount int    `json:"prefix_count"`
	// PeerCount peers together announce every prefix once more. CustomerCount of them receive the full table.
	PeerCount     int `json:"peer_count"`
	CustomerCount int `json:"customer_count"`
}

// PeersResult holds the measurements of RunPeers.
type PeersResult struct {
	PeersOptions
	// MaxPauseMS and RSSBytes are the largest values of Events.
	MaxPauseMS float64       `json:"max_pause_ms"`
	RSSBytes   int64         `json:"rss_bytes"`
	Events     []EventResult `json:"events"`
}

// EventResult covers the time from an event until the router has the expected routes and empty queues.
type EventResult struct {
	Name       string  `json:"name"`
	Seconds    float64 `json:"seconds"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// MaxPauseMS is the longest delay of an unrelated update through the router.
	MaxPauseMS float64 `json:"max_pause_ms"`
	// RSSBytes is the largest sample of the router's RSS.
	RSSBytes int64 `json:"rss_bytes"`
}

// peersBenchmark is a router with a provider of a full table, a provider of signed routes and many peers.
type peersBenchmark struct {
	*testbed
	table                    *workload
	provider, signedProvider *syntheticPeer
	peers                    []*syntheticPeer
	probe                    probe
	pid                      int
}

// event is a change to the router's inputs. apply also updates the counts that the router must reach.
type event struct {
	name  string
	apply func(expected *routerCounts) error
}

// RunPeers measures how long table-wide events delay unrelated updates.
func RunPeers(ctx context.Context, options PeersOptions, reporter *progress.Reporter) (*PeersResult, error) {
	if err := cmp.Or(checkRouteCount(options.RouteCount), validateFormat(&options.FormatOptions)); err != nil {
		return nil, err
	}
	if options.PeerCount < 1 || options.PeerCount > maxPeerCount {
		return nil, config.InputErrorf("--peers %d is not between 1 and %d", options.PeerCount, maxPeerCount)
	}
	if options.CustomerCount < 0 || options.CustomerCount > options.PeerCount {
		return nil, config.InputErrorf("--customers %d is not between 0 and --peers %d", options.CustomerCount, options.PeerCount)
	}
	signedCount := max(options.RouteCount/signedStride, 1)
	step := reporter.Start("Generating routes", options.RouteCount+signedCount)
	defer step.Abort()
	table, tableErr := generateWorkload(ctx, IngestOptions{Seed: options.Seed, RouteCount: options.RouteCount}, kindUnsigned, step)
	signedOptions := IngestOptions{FormatOptions: options.FormatOptions, Seed: options.Seed, RouteCount: signedCount}
	signed, signedErr := generateWorkload(ctx, signedOptions, selectKind(options.FormatOptions, kindRandomBGPsec), step)
	directory, err := os.MkdirTemp("", "pathseal-peers-")
	defer func() { _ = os.RemoveAll(directory) }()
	if err := cmp.Or(tableErr, signedErr, err); err != nil {
		return nil, err
	}
	step.Done()
	b := &peersBenchmark{
		testbed: newTestbed(ctx, directory, signed), table: table, peers: generatePeers(table, options),
		provider:       newSyntheticPeer(feederASN, router.RoleProvider, table.chunks...),
		signedProvider: newSyntheticPeer(feederASN, router.RoleProvider, signed.chunks...),
	}
	b.signedProvider.capabilities = signed.getCapabilities()
	defer b.stop()
	result := &PeersResult{PeersOptions: options}
	return result, b.measureEvents(result, reporter)
}

// generatePeers divides the shuffled prefixes among the peers by Zipf's law.
func generatePeers(table *workload, options PeersOptions) (peers []*syntheticPeer) {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	zipf := rand.NewZipf(random, 1.01, 5, uint64(options.PeerCount-1))
	chunks := make([][]byte, options.PeerCount)
	// The order is that of generateWorkload, in which each group has one origin.
	for group := range slices.Chunk(random.Perm(options.RouteCount), prefixesPerUpdate) {
		peerIndex := zipf.Uint64()
		var prefixes []bgp.Prefix
		for _, index := range group {
			prefixes = append(prefixes, getPrefix(index))
		}
		hops := []bgpsec.Hop{{ASN: firstPeerASN + uint32(peerIndex), PCount: 1}, table.getOrigin(group[0])}
		chunks[peerIndex] = appendUpdate(chunks[peerIndex], &bgp.Attributes{ASPath: bgpsec.AppendASPath(nil, hops)}, prefixes...)
	}
	for rank, index := range random.Perm(options.PeerCount) {
		role := router.RolePeer
		if rank < options.CustomerCount {
			role = router.RoleCustomer
		}
		peers = append(peers, newSyntheticPeer(firstPeerASN+uint32(index), role, chunks[index]))
	}
	return peers
}

func (b *peersBenchmark) measureEvents(result *PeersResult, reporter *progress.Reporter) error {
	// A signed route has its own origin, so each prefix with a ROA gets one for both.
	payloads := slices.Concat(b.table.listROAs(roaStride), b.workload.listROAs(roaStride))
	events := b.listEvents(payloads)
	if err := b.startRouter(b.workload.buildCacheData(payloads)); err != nil {
		return err
	}
	expected := routerCounts{sessions: 2, unsigned: 1} // Those of the probe.
	if _, err := b.waitForCounts(expected); err != nil {
		return err
	}
	for _, e := range events {
		reporter.Printf("Measuring %s", e.name)
		measured, err := b.measureEvent(e, &expected)
		if err != nil {
			return fmt.Errorf("%s: %w", e.name, err)
		}
		result.Events = append(result.Events, measured)
		result.MaxPauseMS = max(result.MaxPauseMS, measured.MaxPauseMS)
		result.RSSBytes = max(result.RSSBytes, measured.RSSBytes)
	}
	return nil
}

// startRouter configures every peer, and connects only those of the probe.
func (b *peersBenchmark) startRouter(cacheData *rtr.Data) error {
	probePeers := b.probe.createPeers()
	settings := []router.PeerConfig{probePeers[0].settings, probePeers[1].settings}
	for _, peer := range append([]*syntheticPeer{b.provider, b.signedProvider}, b.peers...) {
		peer.settings.ExportDeny = []string{probePrefix.String()}
		settings = append(settings, peer.settings)
	}
	arguments, err := b.writeRouterConfig(cacheData, settings...)
	if err == nil {
		b.pid, err = b.startProcess(arguments)
	}
	if err == nil {
		err = b.connectPeers(probePeers...)
	}
	if err == nil {
		_, err = b.probe.takeMaxDelay(b.ctx)
	}
	return err
}

func (b *peersBenchmark) listEvents(payloads []roa.Payload) []event {
	routeCount, signedCount := len(b.table.routes), len(b.workload.routes)
	// An AS0 ROA invalidates the routes below it that have no ROA of their own.
	const coveredCount = 1 << 16
	covering := roa.Payload{Prefix: netip.PrefixFrom(getPrefix(0).Netip().Addr(), 8), MaxLength: 8}
	countInvalidated := func(prefixCount int) int { return min(prefixCount, coveredCount) / roaStride }
	afterROA := b.workload.buildCacheData(append(slices.Clip(payloads), covering))
	afterRevocation := *afterROA
	afterRevocation.Keys = slices.DeleteFunc(slices.Clone(afterROA.Keys), func(key rtr.Key) bool { return key.ASN == feederASN })
	return []event{
		{"idle", func(*routerCounts) error { clock.Sleep(b.ctx, idleDuration); return nil }},
		{"sessions_start", func(expected *routerCounts) error {
			expected.sessions = expected.sessions + 2 + len(b.peers)
			expected.unsigned += 2 * routeCount
			expected.valid = signedCount
			return b.connectPeers(append([]*syntheticPeer{b.provider, b.signedProvider}, b.peers...)...)
		}},
		{"provider_closes", func(expected *routerCounts) error {
			disconnectPeers(b.provider)
			expected.sessions, expected.unsigned = expected.sessions-1, expected.unsigned-routeCount
			return nil
		}},
		{"provider_returns", func(expected *routerCounts) error {
			expected.sessions, expected.unsigned = expected.sessions+1, expected.unsigned+routeCount
			return b.connectPeers(b.provider)
		}},
		{"all_peers_close", func(expected *routerCounts) error {
			disconnectPeers(b.peers...)
			expected.sessions, expected.unsigned = expected.sessions-len(b.peers), expected.unsigned-routeCount
			return nil
		}},
		{"all_peers_return", func(expected *routerCounts) error {
			expected.sessions, expected.unsigned = expected.sessions+len(b.peers), expected.unsigned+routeCount
			return b.connectPeers(b.peers...)
		}},
		{"roa_changes", func(expected *routerCounts) error {
			b.cache.Publish(*afterROA)
			expected.unsigned -= 2 * countInvalidated(routeCount)
			expected.valid -= countInvalidated(signedCount)
			return nil
		}},
		{"key_revoked", func(expected *routerCounts) error {
			b.cache.Publish(afterRevocation)
			expected.valid = 0
			return nil
		}},
	}
}

func (b *peersBenchmark) measureEvent(e event, expected *routerCounts) (result EventResult, err error) {
	startTime := time.Now()
	before, beforeErr := usage.ReadCPUTime(b.pid)
	if err := cmp.Or(beforeErr, e.apply(expected)); err != nil {
		return result, err
	}
	result.RSSBytes, err = b.waitForCounts(*expected)
	if err != nil {
		return result, err
	}
	maxDelay, err := b.probe.takeMaxDelay(b.ctx)
	after, afterErr := usage.ReadCPUTime(b.pid)
	result.Name = e.name
	result.Seconds = time.Since(startTime).Seconds()
	result.CPUSeconds = (after - before).Seconds()
	result.MaxPauseMS = maxDelay.Seconds() * 1000
	return result, cmp.Or(err, afterErr)
}
