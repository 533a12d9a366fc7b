package router

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/fib"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	kernelBatchSize = 256
	// kernelRetryDelay passes before refused routes are tried again, and kernelRefreshDelay
	// between a change to the network and the reinstallation of all routes.
	kernelRetryDelay   = 30 * time.Second
	kernelRefreshDelay = time.Second
)

// kernelWriter keeps a kernel routing table equal to the selected routes. A re-sign does not touch it.
type kernelWriter struct {
	router                *router
	table                 *fib.Table
	signal, networkSignal signal
	// The router's mutex guards the sets. As for a peer, changes pass a refresh of the whole table.
	changed, refresh, failed *rib.Set
}

func (r *router) newKernelWriter() *kernelWriter {
	return &kernelWriter{
		router: r, signal: newSignal(), networkSignal: newSignal(),
		changed: r.table.NewSet(), refresh: r.table.NewSet(), failed: r.table.NewSet(),
	}
}

func (k *kernelWriter) watchNetwork(ctx context.Context) error {
	return fib.WatchNetwork(ctx.Done(), k.networkSignal.notify)
}

func (k *kernelWriter) run(ctx context.Context) (err error) {
	if k.table, err = fib.Open(k.router.config.KernelTable); err != nil {
		return fmt.Errorf("kernel_table: %w", err)
	}
	defer k.table.Close()
	select {
	case <-k.router.advertising: // Until then, the previous process's routes forward the traffic.
	case <-ctx.Done():
		return nil
	}
	var retryTimeout, refreshTimeout <-chan time.Time
	cleanupTimeout := time.After(k.router.config.RestartTime.Duration())
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-k.signal:
		case <-k.networkSignal:
			if refreshTimeout == nil {
				refreshTimeout = time.After(kernelRefreshDelay)
			}
		case <-refreshTimeout:
			refreshTimeout = nil
			k.queueRefresh(true)
		case <-retryTimeout:
			retryTimeout = nil
			k.queueRefresh(false)
		case <-cleanupTimeout:
			if err := k.removeUnknownRoutes(); err != nil {
				k.router.logger.Warn("kernel routes of an earlier process were not removed", "error", err)
				cleanupTimeout = time.After(kernelRetryDelay)
			}
		}
		if err := k.writeBatch(); err != nil && retryTimeout == nil {
			retryTimeout = time.After(kernelRetryDelay)
		}
	}
}

func (k *kernelWriter) queueRefresh(wholeTable bool) {
	_ = k.router.scanTable(func(index rib.Index) { // It fails only after this goroutine has ended.
		if source, _ := k.router.table.GetBest(index); wholeTable && source != nil || k.failed.Contains(index) {
			k.refresh.Add(index)
		}
	}, nil)
}

// getNextHop returns the zero Addr for a prefix that must have no kernel route. The caller holds the mutex.
func (k *kernelWriter) getNextHop(index rib.Index) netip.Addr {
	if source, route := k.router.table.GetBest(index); source != nil && source != k.router.local {
		return netip.AddrFrom16(k.router.table.GetHeader(route.Attributes()).NextHop).Unmap()
	}
	return netip.Addr{}
}

func (k *kernelWriter) removeUnknownRoutes() error {
	prefixes, err := k.table.ListPrefixes()
	for position := 0; err == nil && position < len(prefixes); position++ {
		k.router.mutex.Lock()
		index, found := k.router.table.FindPrefix(bgp.PrefixFrom(prefixes[position]), 0)
		found = found && k.getNextHop(index).IsValid()
		k.router.mutex.Unlock()
		if !found {
			err = k.table.Remove(prefixes[position])
		}
	}
	return err
}

func (k *kernelWriter) writeBatch() (lastErr error) {
	r := k.router
	r.mutex.Lock()
	defer r.mutex.Unlock()
	indexes := k.refresh.Take(k.changed.Take(nil, kernelBatchSize), kernelBatchSize)
	for _, index := range indexes {
		k.failed.Add(index) // This also keeps the index from being reused while the mutex is released.
	}
	for _, index := range indexes {
		prefix, nextHop := r.table.GetPrefix(index).Netip(), k.getNextHop(index)
		r.mutex.Unlock()
		err := k.writeRoute(prefix, nextHop)
		r.mutex.Lock()
		if err == nil {
			k.failed.Remove(index)
		} else {
			lastErr = err
		}
	}
	if len(indexes) > 0 {
		k.signal.notify()
	}
	if lastErr != nil || k.failed.Len() == 0 {
		r.daemon.Alarms.Set(lastErr != nil, "kernel_routes_refused", daemon.SeverityCritical,
			fmt.Sprintf("%d routes are not in the kernel: %v", k.failed.Len(), lastErr))
	}
	return lastErr
}

// writeRoute removes the old route if the new one is refused: it may depend on a revoked key.
func (k *kernelWriter) writeRoute(prefix netip.Prefix, nextHop netip.Addr) (err error) {
	if nextHop.IsValid() {
		if err = k.table.Replace(prefix, nextHop); err == nil {
			return nil
		}
	}
	return errors.Join(err, k.table.Remove(prefix))
}
