package control

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// floodClientCount clients of one member repeat a request without a pause. One more replaces floodROACount ROAs each time.
	floodClientCount = 64
	floodROACount    = 256

	hostingPollInterval = 100 * time.Millisecond
	// connectionIdleDuration outlasts the connections with which the supervisors have polled every hosted CA.
	connectionIdleDuration = 100 * time.Second
)

// Hosting describes the process that hosts every CA. A revocation's time lasts from the request of an emergency until the
// repository has acknowledged its revocation.
type Hosting struct {
	// RevocationSeconds and FloodedRevocationSeconds are sorted. The latter are measured while another member floods the process.
	RevocationSeconds        []float64 `json:"revocation_seconds"`
	FloodedRevocationSeconds []float64 `json:"flooded_revocation_seconds"`
	FloodRequestsPerSecond   float64   `json:"flood_requests_per_second"`
	// Restart starts with the process, and Takeover with `ca takeover` after the active process is killed.
	Restart  HostingStart `json:"restart"`
	Takeover HostingStart `json:"takeover"`
}

// HostingStart describes the start of every CA.
type HostingStart struct {
	// Seconds lasts until the process is ready, and RevocationSeconds until that of an emergency that is requested at once.
	Seconds           float64 `json:"seconds"`
	RevocationSeconds float64 `json:"revocation_seconds"`
	CPUSeconds        float64 `json:"cpu_seconds"`
	// Peak holds the highest of the samples.
	Peak Footprint `json:"peak"`
}

func (b *benchmark) measureHosting(ctx context.Context) (err error) {
	m, result := b.inventory, &Hosting{}
	b.result.Hosting = result
	processes := m.ListNodes(identity.RoleHostedCA)
	// One router of each network, so that no emergency meets an earlier one or the flood of its own member.
	routers := slices.CompactFunc(m.FilterNodes(func(node *inventory.Node) bool { return node.Signing && node.Lightweight }),
		func(x, y *inventory.Node) bool { return x.ASN == y.ASN })
	takeRouter := func() *inventory.Node {
		router := routers[len(routers)-1]
		routers = routers[:max(len(routers)-1, 2)]
		return router
	}
	timeRevocations := func() (seconds []float64, err error) {
		for range b.options.RolloverCount {
			clock.Sleep(ctx, settleDuration)
			startTime := time.Now()
			err = errors.Join(err, b.revokeKey(ctx, processes[0], takeRouter()))
			seconds = append(seconds, time.Since(startTime).Seconds())
		}
		slices.Sort(seconds)
		return seconds, err
	}
	b.reporter.Printf("Measuring emergencies beside another member's flood")
	if result.RevocationSeconds, err = timeRevocations(); err != nil {
		return err
	}
	stopFlood, err := b.startFlood(ctx, routers[0].ASN)
	if err != nil {
		return err
	}
	result.FloodedRevocationSeconds, err = timeRevocations()
	if result.FloodRequestsPerSecond = stopFlood(); err != nil {
		return err
	}
	b.reporter.Printf("Restarting the hosting process, and then letting its standby take over")
	if err := b.client.KillNodes(ctx, processes[0]); err != nil {
		return err
	}
	result.Restart, err = b.measureStart(ctx, processes[0], takeRouter(), func() error { return b.client.StartNodes(ctx, processes[0]) })
	if err = errors.Join(err, b.client.KillNodes(ctx, processes[0])); err != nil {
		return err
	}
	result.Takeover, err = b.measureStart(ctx, processes[1], takeRouter(), func() error {
		return m.Post(ctx, processes[1], api.PathLease, nil, nil)
	})
	return errors.Join(err, b.client.StartNodes(ctx, processes[0]), b.switchBack(ctx, processes[0]))
}

// switchBack makes process active again, because the other phases use only a network's first CA.
func (b *benchmark) switchBack(ctx context.Context, process *inventory.Node) error {
	err := retryRequest(ctx, func() error { return b.inventory.Post(ctx, process, api.PathLease, nil, nil) })
	if err == nil {
		err = retryRequest(ctx, func() error { return b.inventory.Get(ctx, process, daemon.ReadyPath, nil) })
	}
	return errors.Join(err, b.waitForConvergence(ctx))
}

func retryRequest(ctx context.Context, send func() error) error {
	for deadline := time.Now().Add(lab.DefaultStallTimeout); ; {
		if err := send(); err == nil || time.Now().After(deadline) || !clock.Sleep(ctx, hostingPollInterval) {
			return err
		}
	}
}

// revokeKey requests an emergency at process, and returns once the repository has its revocation.
func (b *benchmark) revokeKey(ctx context.Context, process, router *inventory.Node) error {
	authority := &inventory.Node{ASN: router.ASN, APIAddress: process.APIAddress}
	request := api.RolloverRequest{ID: "bench-" + time.Now().Format(time.RFC3339Nano), Router: router.Name, Emergency: true}
	var rollover api.Rollover
	err := retryRequest(ctx, func() error { return b.inventory.Post(ctx, authority, api.PathRollovers, request, &rollover) })
	for err == nil && rollover.RevocationAcknowledgedAt.IsZero() && !rollover.IsFinished() {
		err = b.inventory.Get(ctx, authority, api.PathRollovers+"/"+rollover.ID+"?phase="+rollover.Phase, &rollover)
	}
	return err
}

// startFlood sends requests as the operator of network asn until the call of stop, which returns the answers per second.
func (b *benchmark) startFlood(ctx context.Context, asn uint32) (stop func() float64, err error) {
	m := b.inventory
	authority, authorityErr := m.GetCA(asn)
	prefixes, prefixErr := m.ReadPrefixes(*m.FindNetwork(asn))
	if err := errors.Join(authorityErr, prefixErr); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	var answerCount atomic.Int64
	repeatRequest := func(send func() error) {
		clients.Go(func() {
			for ctx.Err() == nil {
				if send() == nil {
					answerCount.Add(1)
				}
			}
		})
	}
	for range floodClientCount {
		repeatRequest(func() error { return m.Get(ctx, authority, api.PathKeyHistory, nil) })
	}
	var change api.ROAChange
	var origin uint32
	repeatRequest(func() error {
		err := m.Post(ctx, authority, api.PathROAs, change, nil)
		if err == nil {
			change = api.ROAChange{Remove: change.Add, Add: listROAs(prefixes[0].Prefix, origin)}
			origin += floodROACount
		}
		return err
	})
	startTime := time.Now()
	return func() float64 {
		cancel()
		clients.Wait()
		return float64(answerCount.Load()) / time.Since(startTime).Seconds()
	}, nil
}

func listROAs(prefix netip.Prefix, firstOrigin uint32) (selectors []api.ROASelector) {
	for index := range uint32(floodROACount) {
		selectors = append(selectors, api.ROASelector{Prefix: prefix, ASN: new(firstOrigin + index)})
	}
	return selectors
}

// measureStart calls start, which makes process active, and meanwhile requests an emergency of router.
func (b *benchmark) measureStart(
	ctx context.Context, process, router *inventory.Node, start func() error,
) (result HostingStart, err error) {
	var health daemon.Health
	_ = b.inventory.Get(ctx, process, daemon.HealthPath, &health) // A stopped process has used no time.
	startTime, initialCPUSeconds := time.Now(), health.CPUSeconds
	if err := start(); err != nil {
		return result, err
	}
	revoked := make(chan error, 1)
	go func() {
		err := b.revokeKey(ctx, process, router)
		result.RevocationSeconds = time.Since(startTime).Seconds()
		revoked <- err
	}()
	err = retryRequest(ctx, func() error {
		if err := b.inventory.Get(ctx, process, daemon.HealthPath, &health); err != nil {
			return err
		}
		socketCount, err := usage.CountSockets(health.PID)
		result.Peak = Footprint{max(result.Peak.RSSBytes, health.RSSBytes), max(result.Peak.SocketCount, socketCount)}
		if !health.Ready {
			return errors.New("the hosting process is not ready")
		}
		return err
	})
	result.Seconds, result.CPUSeconds = time.Since(startTime).Seconds(), health.CPUSeconds-initialCPUSeconds
	err = errors.Join(err, <-revoked)
	return result, err
}
