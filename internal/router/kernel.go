package router

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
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
	// The table's lock guards the sets. As for a peer, changes pass a refresh of the whole table.
	changed, refresh, failed *rib.Set
}

func (r *router) newKernelWriter(tx *rib.Tx) *kernelWriter {
	k := &kernelWriter{router: r, signal: newSignal(), networkSignal: newSignal(), changed: tx.NewSet(), refresh: tx.NewSet(), failed: tx.NewSet()}
	tx.WatchBest(k.changed, k.refresh, k.signal)
	return k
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
	_ = k.router.table.Scan(rib.WholeTable(), func(tx *rib.ReadTx, index rib.Index) { // It fails only after this goroutine has ended.
		if wholeTable && tx.GetBest(index).IsBest || k.failed.Contains(index) {
			k.refresh.Add(index)
		}
	}, nil)
}

// getKernelNextHop returns the zero Addr for a prefix that must have no kernel route.
func getKernelNextHop(tx *rib.ReadTx, index rib.Index) netip.Addr {
	if route := tx.GetBest(index); route.IsBest && route.State != model.RouteLocal {
		return netip.AddrFrom16(tx.GetHeader(route.Path).NextHop.Address).Unmap()
	}
	return netip.Addr{}
}

func (k *kernelWriter) removeUnknownRoutes() error {
	prefixes, err := k.table.ListPrefixes()
	for position := 0; err == nil && position < len(prefixes); position++ {
		isSelected := true
		k.router.table.Read(func(tx *rib.ReadTx) {
			index, found := tx.FindPrefix(bgp.PrefixFrom(prefixes[position]), 0)
			isSelected = found && getKernelNextHop(tx, index).IsValid()
		})
		if !isSelected {
			err = k.table.Remove(prefixes[position])
		}
	}
	return err
}

func (k *kernelWriter) writeBatch() (lastErr error) {
	var indexes, written []rib.Index
	var prefixes []netip.Prefix
	var nextHops []netip.Addr
	k.router.table.Read(func(tx *rib.ReadTx) {
		indexes = k.refresh.Take(k.changed.Take(nil, kernelBatchSize), kernelBatchSize)
		for _, index := range indexes {
			k.failed.Add(index) // This also keeps the index from being reused after the transaction.
			prefixes, nextHops = append(prefixes, tx.GetPrefix(index).Netip()), append(nextHops, getKernelNextHop(tx, index))
		}
	})
	for position, index := range indexes {
		if err := k.writeRoute(prefixes[position], nextHops[position]); err == nil {
			written = append(written, index)
		} else {
			lastErr = err
		}
	}
	var failedCount int
	k.router.table.Read(func(*rib.ReadTx) {
		for _, index := range written {
			k.failed.Remove(index)
		}
		failedCount = k.failed.Len()
	})
	if len(indexes) > 0 {
		k.signal.notify()
	}
	if lastErr != nil || failedCount == 0 {
		k.router.daemon.Alarms.Set(lastErr != nil, "kernel_routes_refused", daemon.SeverityCritical,
			fmt.Sprintf("%d routes are not in the kernel: %v", failedCount, lastErr))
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
