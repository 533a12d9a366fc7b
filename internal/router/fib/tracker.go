package fib

import (
	"context"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/gaissmai/bart"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	nextHopsPerTransaction = 64
	// pollInterval separates resolutions while a change to a BGP route would give no signal.
	pollInterval = 250 * time.Millisecond
)

// tracker keeps the gateway of every next hop in the table. It implements rib.NextHopTracker.
type tracker struct {
	table   *rib.Table
	monitor *Monitor
	signal  chan struct{}
	// requests carries channels, each of which is closed after the next resolution.
	requests chan chan struct{}

	// mutex guards the remaining fields. It is taken within a transaction, and before that of monitor.
	mutex    sync.Mutex
	nextHops map[policy.NextHop]trackedNextHop
	// indirect holds the addresses of the next hops whose resolution depends on BGP routes.
	indirect *bart.Lite
	// refusedGateways is true for the gateways through which the kernel accepts no route.
	refusedGateways map[Gateway]bool
}

type trackedNextHop struct {
	resolution
	// isNew is true until the table has been told the result of a recursive resolution.
	isNew bool
	// refusedGateway is set instead of gateway while the kernel refuses it.
	refusedGateway Gateway
	// prefixes holds those whose BGP routes the resolution has read.
	prefixes []bgp.Prefix
}

// OnNextHopAdded resolves a next hop at once, so that its route can replace a selected one without a withdrawal.
func (t *tracker) OnNextHopAdded(tx *rib.ReadTx, nextHop policy.NextHop) (isResolvable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := t.resolveNextHop(tx, nextHop)
	added.isNew = true
	t.nextHops[nextHop] = added
	notify.Send(t.signal)
	return added.gateway != Gateway{}
}

// OnRouteReplaced resolves nextHop again if that has depended on prefix. It leaves the gateway to resolveAll, which reports its changes.
func (t *tracker) OnRouteReplaced(tx *rib.ReadTx, prefix bgp.Prefix, nextHop policy.NextHop) (isResolvable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked := t.nextHops[nextHop]
	if !slices.Contains(tracked.prefixes, prefix) {
		return true
	}
	current := t.resolveNextHop(tx, nextHop)
	tracked.prefixes, tracked.isNew = current.prefixes, true
	t.nextHops[nextHop] = tracked
	notify.Send(t.signal)
	return current.gateway != Gateway{}
}

// OnNextHopRemoved stops tracking a next hop.
func (t *tracker) OnNextHopRemoved(nextHop policy.NextHop) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.nextHops, nextHop)
}

// run resolves all next hops again after each signal. onMoved gets those that stay resolvable through another gateway.
func (t *tracker) run(ctx context.Context, isWriterStarted func() bool, onMoved func([]policy.NextHop)) {
	var request chan struct{}
	for {
		startedAt := time.Now()
		resolvability, moved, needsPolling := t.resolveAll()
		// A peer that keeps sending new next hops gets at most half of a core.
		pause := time.After(time.Since(startedAt))
		if len(resolvability) > 0 {
			t.table.SetNextHopsResolvable(resolvability)
		}
		if len(moved) > 0 {
			onMoved(moved)
		}
		if request != nil {
			close(request)
			request = nil
		}
		var pollTimeout <-chan time.Time
		if needsPolling || !isWriterStarted() {
			pollTimeout = time.After(pollInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-t.signal:
			<-pause
		case request = <-t.requests:
		case <-pollTimeout:
		}
	}
}

// ResolveNextHops returns true once the table's selection reflects the recursive resolution of the
// routes that it has now, or false if ctx ends first. It requires Run.
func (w *Writer) ResolveNextHops(ctx context.Context) bool {
	resolved := make(chan struct{})
	select {
	case w.tracker.requests <- resolved:
	case <-ctx.Done():
	}
	select {
	case <-resolved:
		return true
	case <-ctx.Done():
		return false
	}
}

func (t *tracker) resolveAll() (resolvability map[policy.NextHop]bool, moved []policy.NextHop, needsPolling bool) {
	t.mutex.Lock()
	nextHops := slices.Collect(maps.Keys(t.nextHops))
	t.mutex.Unlock()
	resolvability = map[policy.NextHop]bool{}
	indirect := &bart.Lite{}
	for chunk := range slices.Chunk(nextHops, nextHopsPerTransaction) {
		t.table.Read(func(tx *rib.ReadTx) {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			for _, nextHop := range chunk {
				previous, isTracked := t.nextHops[nextHop]
				if !isTracked {
					continue
				}
				current := t.resolveNextHop(tx, nextHop)
				t.nextHops[nextHop] = current
				needsPolling = needsPolling || current.usesAlternative || current.usesDeletedRoute
				wasResolvable, isResolvable := previous.gateway != Gateway{}, current.gateway != Gateway{}
				if previous.isNew || wasResolvable != isResolvable {
					resolvability[nextHop] = isResolvable
				}
				if wasResolvable && isResolvable && previous.gateway != current.gateway {
					moved = append(moved, nextHop)
				}
				if address := nextHop.GetAddress(); current.isIndirect {
					indirect.Insert(netip.PrefixFrom(address, address.BitLen()))
					// Until indirect is stored, the writer does not signal changes that cover the address.
					needsPolling = needsPolling || !t.indirect.Contains(address)
				}
			}
		})
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.indirect = indirect
	return resolvability, moved, needsPolling
}

func listUsableNextHops(tx *rib.ReadTx, prefix bgp.Prefix) (nextHops []policy.NextHop) {
	index, found := tx.FindPrefix(prefix, 0)
	if !found {
		return nil
	}
	for route := range tx.Routes(index) {
		if route.IsBest {
			nextHops = slices.Insert(nextHops, 0, tx.GetHeader(route.Path).NextHop)
		} else if route.State.IsUsable() {
			nextHops = append(nextHops, tx.GetHeader(route.Path).NextHop)
		}
	}
	return nextHops
}

// findGateway returns the gateway of best, a prefix's selected route. The caller holds mutex.
func (t *tracker) findGateway(tx *rib.ReadTx, best *rib.Route) (gateway Gateway) {
	if best.IsBest {
		header := tx.GetHeader(best.Path)
		gateway = t.nextHops[header.NextHop].gateway
		gateway.IsBlackhole = header.Flags&policy.FlagBlackhole != 0
	}
	return gateway
}

// findGateways returns the gateways that the kernel route to a prefix requires. The caller holds mutex.
func (t *tracker) findGateways(tx *rib.ReadTx, index rib.Index) (key groupKey) {
	best := tx.GetBest(index)
	if !best.IsBest {
		return key
	}
	pair := &key.pair
	pair[0] = t.findGateway(tx, &best)
	// The backup carries traffic only until the prefix is selected and written again, so the first
	// steps of the selection suffice.
	backupRank := int64(math.MinInt64)
	for route := range tx.Routes(index) {
		if route.IsBest || !route.State.IsUsable() || pair[0].Interface == 0 {
			continue
		}
		header := tx.GetHeader(route.Path)
		rank := int64(header.LocalPref)<<17 - int64(header.PathLength)
		if route.State == model.RouteValid {
			rank += 1 << 16
		}
		gateway := t.nextHops[header.NextHop].gateway
		if rank > backupRank && gateway.Interface != 0 && gateway.Interface != pair[0].Interface {
			pair[1] = gateway
			backupRank = rank
			key.source = best.Source
		}
	}
	return key
}

// signalIfCovering starts a resolution if the changed prefix covers a next hop. The caller holds mutex.
func (t *tracker) signalIfCovering(prefix bgp.Prefix) {
	if t.indirect.Size() > 0 && t.indirect.OverlapsPrefix(prefix.Netip()) {
		notify.Send(t.signal)
	}
}
