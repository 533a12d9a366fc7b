package fib

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file compares the kernel's table with the selected routes, and queues the differences.

const (
	// reconcileInterval bounds how long a change for which the kernel sends no event lasts.
	reconcileInterval = 5 * time.Minute
	// minReconcilePause separates comparisons. After a longer comparison, the pause is as long as that.
	minReconcilePause = 500 * time.Millisecond
)

// kernelRoute is a route with Pathseal's table and metric, as the kernel reports it.
type kernelRoute struct {
	prefix   netip.Prefix
	protocol uint8
	// paths is not empty.
	paths []path
	// hasOptions means that the route has metrics, such as an MTU, or a preferred source. The router writes neither.
	hasOptions bool
}

func hasRouteOptions(body []byte) bool {
	for record := range splitRecords(body[unix.SizeofRtMsg:]) {
		attributeType := binary.NativeEndian.Uint16(record[2:]) &^ unix.NLA_F_NESTED
		if (attributeType == unix.RTA_METRICS || attributeType == unix.RTA_PREFSRC) && len(record) > unix.SizeofRtAttr {
			return true
		}
	}
	return false
}

// dumpChunk is a part of a dump. The first and the last have no routes.
type dumpChunk struct {
	routes          []kernelRoute
	isFirst, isLast bool
	// err accompanies isLast.
	err error
	// followsOnlyFlush accompanies isLast if nothing but ownRoutesFlushed has signalled a change. The differences are then
	// routes that the kernel has flushed or that an IPv6 dump has skipped, and do not count as another program's changes.
	followsOnlyFlush bool
}

// comparison is the state of one pass over the kernel's table.
type comparison struct {
	// isHandled marks the prefixes that the dump has listed, or that were written after it started.
	isHandled       []bool
	differenceCount int
	// removesUnselected is false while an earlier process's routes may still be needed.
	removesUnselected bool
	removalErr        error
}

func (c *comparison) markHandled(index rib.Index) (wasHandled bool) {
	c.isHandled = append(c.isHandled, make([]bool, max(int(index)+1-len(c.isHandled), 0))...)
	wasHandled = c.isHandled[index]
	c.isHandled[index] = true
	return wasHandled
}

// dumpOnDemand sends the kernel's routes to chunks after each signal of a possible change. It has
// its own goroutine, so that a dump of a full table does not delay a failover.
func (w *Writer) dumpOnDemand(ctx context.Context, chunks chan<- dumpChunk) {
	send := func(chunk dumpChunk) bool {
		select {
		case chunks <- chunk:
			return true
		case <-ctx.Done():
			return false
		}
	}
	for timeout := reconcileInterval; ; {
		followsFlush := false
		select {
		case <-ctx.Done():
			return
		case <-w.tracker.monitor.ownRoutesChanged:
		case <-w.tracker.monitor.ownRoutesFlushed:
			followsFlush = true
		case <-time.After(timeout):
		}
		for w.isBusy() && ctx.Err() == nil {
			time.Sleep(coalescingDelay)
		}
		startedAt := time.Now()
		send(dumpChunk{isFirst: true})
		err := dumpOwnRoutes(w.tracker.monitor.table, func(routes []kernelRoute) bool { return send(dumpChunk{routes: routes}) })
		send(dumpChunk{isLast: true, err: err, followsOnlyFlush: followsFlush && len(w.tracker.monitor.ownRoutesChanged) == 0})
		timeout = reconcileInterval
		if err != nil {
			timeout = time.Second
		}
		select {
		case <-ctx.Done():
		case <-time.After(max(time.Since(startedAt), minReconcilePause)):
		}
	}
}

// HasOwnRoutes reports whether the kernel's table still has routes of an earlier process.
func HasOwnRoutes(table uint32) (hasRoutes bool, err error) {
	err = dumpOwnRoutes(table, func([]kernelRoute) bool {
		hasRoutes = true
		return false
	})
	return hasRoutes, err
}

// dumpOwnRoutes calls visit with the routes that have table and Metric, until it returns false.
func dumpOwnRoutes(table uint32, visit func([]kernelRoute) bool) error {
	var routes []kernelRoute
	err := dumpRoutes(func(body []byte) bool {
		prefix, paths := parseRoute(body)
		if len(paths) > 0 && paths[0].table == table && paths[0].metric == Metric {
			routes = append(routes, kernelRoute{prefix, body[protocolOffset], paths, hasRouteOptions(body)})
		}
		if len(routes) < batchSize {
			return true
		}
		full := routes
		routes = make([]kernelRoute, 0, batchSize)
		return visit(full)
	})
	if len(routes) > 0 {
		visit(routes)
	}
	if errors.Is(err, nl.ErrDumpInterrupted) { // A route that the dump has skipped is only written again.
		return nil
	}
	return err
}

func (w *Writer) handleDumpChunk(kernel *kernelTable, chunk dumpChunk) {
	switch {
	case chunk.isFirst:
		w.comparison = &comparison{removesUnselected: w.isCleanupDue}
	case !chunk.isLast:
		w.compareRoutes(kernel, chunk.routes)
	default:
		finished := w.comparison
		if chunk.err == nil {
			w.queueMissingRoutes()
		}
		w.comparison = nil
		err := errors.Join(chunk.err, finished.removalErr)
		if finished.removesUnselected {
			err = errors.Join(err, w.groups.removeEarlierObjects())
		}
		w.setComparisonError(err)
		if !chunk.followsOnlyFlush {
			w.recordRepair(finished.differenceCount)
		}
		w.reconcileGroups()
	}
}

// compareRoutes queues the selected routes that differ from routes, and removes routes that are not selected.
func (w *Writer) compareRoutes(kernel *kernelTable, routes []kernelRoute) {
	var removals []routeRequest
	w.accessGateways(func(tx *rib.ReadTx) {
		for _, route := range routes {
			if route.hasOptions {
				w.groups.markRouteOptions(route.paths[0].objectID)
			}
			prefix := bgp.PrefixFrom(route.prefix)
			index, found := tx.FindPrefix(prefix, 0)
			if !found || !tx.GetBest(index).IsBest {
				if w.comparison.removesUnselected && route.protocol == Protocol {
					removals = append(removals, routeRequest{prefix: prefix})
				}
				continue
			}
			// Of several routes to one prefix, the kernel lists and uses the same one first.
			wasHandled := w.comparison.markHandled(index)
			if !wasHandled {
				w.queueIfDifferent(tx, index, &route)
			}
		}
	})
	w.tracker.monitor.writeRoutes(kernel, removals, func(_ int, err error) { w.comparison.removalErr = err })
}

func (w *Writer) queueMissingRoutes() {
	w.scanIndexes(func(tx *rib.ReadTx, index rib.Index) {
		wasHandled := w.comparison.markHandled(index)
		if !wasHandled {
			w.queueIfDifferent(tx, index, nil)
		}
	})
}

// queueIfDifferent is called within accessGateways. actual is nil if the kernel has no route.
func (w *Writer) queueIfDifferent(tx *rib.ReadTx, index rib.Index, actual *kernelRoute) {
	if w.changed.Contains(index) || w.bulk.Contains(index) || w.refused.Contains(index) {
		return
	}
	best := tx.GetBest(index)
	expected := routeRequest{
		gateway: w.tracker.findGateway(tx, &best), equalGateways: w.findEqualGateways(tx, w.multipath.listRoutes(tx, index)),
		objectID: w.groups.byNumber[w.groups.getInstalled(index)].id,
	}
	if expected.matches(actual) {
		return
	}
	// If its link has changed, the kernel has removed the route and the tracker is about to replace it.
	isOutdated := func(gateway Gateway) bool { return gateway.Interface != 0 && !w.tracker.monitor.isCurrent(gateway) }
	if !isOutdated(expected.gateway) && !slices.ContainsFunc(expected.equalGateways, isOutdated) {
		w.comparison.differenceCount++
	}
	w.groups.setInstalled(index, 0)
	w.bulk.Add(index)
	notify.Send(w.signal)
}

func (r *routeRequest) matches(actual *kernelRoute) bool {
	switch {
	case actual == nil || r.gateway == Gateway{}:
		return actual == nil && r.gateway == Gateway{}
	case actual.protocol != Protocol || actual.hasOptions || actual.paths[0].objectID != r.objectID:
		return false
	case r.objectID != 0:
		return true
	case r.gateway.IsBlackhole:
		return actual.paths[0].routeType == unix.RTN_BLACKHOLE
	case r.equalGateways != nil:
		return matchesPaths(r.equalGateways, actual.paths)
	}
	return actual.paths[0].routeType == unix.RTN_UNICAST && len(actual.paths) == 1 && r.gateway.matches(actual.paths[0])
}

// reconcileGroups queues the routes of each group whose objects another program has changed.
func (w *Writer) reconcileGroups() {
	w.groups.dropFailedGateways(nil)
	objects, err := listObjects()
	if err != nil {
		w.setComparisonError(fmt.Errorf("listing nexthop objects: %w", err))
		notify.Send(w.tracker.monitor.ownRoutesChanged) // That comparison ends with another attempt.
		return
	}
	changedCount := w.groups.abandonChangedGroups(objects)
	if changedCount > 0 {
		w.recordRepair(changedCount)
		w.regroupRoutes()
	}
}

func (w *Writer) setComparisonError(err error) {
	w.accessQueues(func(*rib.ReadTx) { w.repairs.comparisonErr = err })
}

func (w *Writer) recordRepair(routeCount int) {
	if routeCount == 0 {
		return
	}
	w.repairLog.Do(func() {
		w.logger.Warn("kernel routes were removed or changed from outside the router; writing them again", "route_count", routeCount)
	})
	w.accessQueues(func(*rib.ReadTx) { w.repairs.recordRepair(time.Now(), routeCount) })
}
