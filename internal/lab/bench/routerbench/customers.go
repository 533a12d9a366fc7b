package routerbench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/progress"
	"pathseal.example/pathseal/internal/router"
)

// CustomersOptions selects the workload of RunCustomers.
type CustomersOptions struct {
	lab.FormatOptions
	Seed          uint64 `json:"seed"`
	RouteCount    int    `json:"prefix_count"`
	CustomerCount int    `json:"customer_count"`
	// IsMerged is as in IngestOptions.
	IsMerged bool `json:"merged,omitempty"`
}

// CustomersResult holds the measurements of RunCustomers.
type CustomersResult struct {
	CustomersOptions
	// Load is the first transfer of the table, and Rollover its re-signing with a new key.
	Load     Transfer `json:"load"`
	Rollover Transfer `json:"rollover"`
}

// Transfer is the router's cost until every customer has every route.
type Transfer struct {
	Seconds     float64 `json:"seconds"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	OutputBytes int     `json:"output_bytes"`
	RSSBytes    int64   `json:"rss_bytes"`
}

// customersBenchmark is a router between a provider of an aged signed table and many signed customers.
type customersBenchmark struct {
	*testbed
	sinks []*sink
	pid   int
}

// RunCustomers measures a key switch of the router. It checks every route of the first customer, and counts those of the others.
func RunCustomers(ctx context.Context, options CustomersOptions, reporter *progress.Reporter) (*CustomersResult, error) {
	if err := cmp.Or(checkRouteCount(options.RouteCount), validateFormat(&options.FormatOptions)); err != nil {
		return nil, err
	}
	if options.CustomerCount < 1 || options.CustomerCount > maxPeerCount {
		return nil, config.InputErrorf("--customers %d is not between 1 and %d", options.CustomerCount, maxPeerCount)
	}
	step := reporter.Start("Loading and re-signing (routes generated, sent and checked)", (3+2*options.CustomerCount)*options.RouteCount)
	defer step.Abort()
	table := IngestOptions{FormatOptions: options.FormatOptions, Seed: options.Seed, RouteCount: options.RouteCount}
	table.IsMerged = options.IsMerged
	w, err := generateWorkload(ctx, table, selectKind(options.FormatOptions, kindAgedBGPsec), step)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "pathseal-customers-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	b := &customersBenchmark{testbed: newTestbed(ctx, directory, w)}
	defer b.stop()
	result := &CustomersResult{CustomersOptions: options}
	if err := b.measureTransfers(result); err != nil {
		return nil, err
	}
	step.Done()
	return result, nil
}

func (b *customersBenchmark) measureTransfers(result *CustomersResult) error {
	w := b.workload
	newKey, err := generateKey(routerASN)
	if err != nil {
		return err
	}
	provider := newSyntheticPeer(feederASN, router.RoleProvider, w.chunks...)
	provider.capabilities = w.getCapabilities()
	peers := []*syntheticPeer{provider}
	settings := []router.PeerConfig{provider.settings}
	for index := range result.CustomerCount {
		customer := newSyntheticPeer(firstPeerASN+uint32(index), router.RoleCustomer)
		b.sinks = append(b.sinks, newSink(len(w.routes), index == 0))
		customer.capabilities = w.getCapabilities()
		customer.handleMessage = b.sinks[index].receiveMessage
		customer.capabilities.Features |= bgp.FeatureCompactResign
		customer.capabilities.ExtendedMessage = true
		customer.reportError = b.cancel
		peers = append(peers, customer)
		settings = append(settings, customer.settings)
	}
	data := w.buildCacheData(nil)
	data.Keys = append(data.Keys, newKey.Key)
	arguments, err := b.writeRouterConfig(data, settings...)
	if err == nil {
		b.pid, err = b.startProcess(arguments)
	}
	if err == nil {
		result.Load, err = b.measureCustomers(func() error { return b.connectPeers(peers...) })
	}
	if err != nil {
		return err
	}
	w.keys[0] = newKey
	if err := b.writeSigningKey(); err != nil {
		return err
	}
	result.Rollover, err = b.measureCustomers(func() error { return syscall.Kill(b.pid, syscall.SIGHUP) })
	return err
}

// measureCustomers calls start, and waits until every customer has received the whole table.
func (b *customersBenchmark) measureCustomers(start func() error) (Transfer, error) {
	before, beforeErr := usage.ReadProcess(b.pid)
	startTime := time.Now()
	if err := cmp.Or(beforeErr, start()); err != nil {
		return Transfer{}, err
	}
	for _, customer := range b.sinks {
		if err := customer.waitForRoutes(b.ctx, b.workload.step); err != nil {
			return Transfer{}, err
		}
	}
	after, err := usage.ReadProcess(b.pid)
	transfer := Transfer{
		Seconds: time.Since(startTime).Seconds(), CPUSeconds: after.CPUSeconds - before.CPUSeconds, RSSBytes: after.RSSBytes,
	}
	for _, customer := range b.sinks {
		chunks, byteCount := customer.takeOutput()
		transfer.OutputBytes += byteCount
		if customer.storesMessages {
			err = errors.Join(err, b.workload.checkOutput(b.ctx, firstPeerASN, chunks))
		}
	}
	return transfer, err
}
