package fib

import (
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// dequeueRoutes fills w.indexes and w.routes, and reports whether any prefix was queued and not held.
func (w *Writer) dequeueRoutes(tx *rib.ReadTx) bool {
	if len(w.lostSources) > 0 { // Its groups change first, in the next batch.
		return false
	}
	held := tx.GetHeld()
	dequeued := w.bulk.TakeExcept(w.changed.TakeExcept(w.indexes[:0], batchSize, held), batchSize, held)
	w.indexes = dequeued[:0]
	w.routes = w.routes[:0]
	for _, index := range dequeued {
		prefix := tx.GetPrefix(index)
		equalRoutes := w.multipath.listRoutes(tx, index)
		if len(equalRoutes) > 1 {
			w.multipath.installed.Add(index)
		} else if w.multipath != nil {
			w.multipath.installed.Remove(index)
		}
		key, equalGateways := w.tracker.findGateways(tx, index), w.findEqualGateways(tx, equalRoutes)
		w.tracker.signalIfCovering(prefix)
		number := uint8(0)
		if equalGateways == nil {
			number = w.groups.selectGroup(index, &key)
		}
		if number == 0 || number != w.groups.getInstalled(index) {
			w.groups.setInstalled(index, number)
			w.writing.Add(index)
			w.indexes = append(w.indexes, index)
			w.routes = append(w.routes, routeRequest{
				prefix: prefix, gateway: key.pair[0], equalGateways: equalGateways, objectID: w.groups.byNumber[number].id,
			})
		}
	}
	return len(dequeued) > 0
}

func (w *Writer) writeBatch(kernel *kernelTable) {
	// The rest of a large change is then written once, and only its first routes are written again.
	if w.createDueGroups() {
		w.needsBackupScan.Store(true)
	}
	var lostSources []*rib.Source
	w.accessQueues(func(*rib.ReadTx) { lostSources, w.lostSources = w.lostSources, nil })
	w.groups.dropFailedGateways(lostSources)
	hasWork := false
	w.accessGateways(func(tx *rib.ReadTx) { hasWork = w.dequeueRoutes(tx) })
	if !hasWork {
		return
	}
	var refused []rib.Index
	var removals []routeRequest
	var lastErr error
	var missing rib.Set
	suspectGateways := map[Gateway]bool{}
	removeRoute := func(position int) {
		removals = append(removals, routeRequest{prefix: w.routes[position].prefix})
		if gateway := w.routes[position].gateway; gateway.Address.IsValid() && !gateway.IsBlackhole {
			suspectGateways[gateway] = true
			missing.Add(w.indexes[position])
		}
	}
	// A refused multipath route is replaced by the selected route alone, so that another route's gateway causes no loss.
	var selectedRoutes []routeRequest
	var selectedPositions []int
	w.tracker.monitor.writeRoutes(kernel, w.routes, func(position int, err error) {
		refused, lastErr = append(refused, w.indexes[position]), err
		route := &w.routes[position]
		if route.equalGateways == nil {
			removeRoute(position)
			return
		}
		selectedRoutes = append(selectedRoutes, routeRequest{prefix: route.prefix, gateway: route.gateway})
		selectedPositions = append(selectedPositions, position)
		for _, gateway := range route.equalGateways {
			suspectGateways[gateway] = true
		}
	})
	w.tracker.monitor.writeRoutes(kernel, selectedRoutes, func(number int, _ error) { removeRoute(selectedPositions[number]) })
	// The route that a refused one should replace may depend on a revoked key.
	w.tracker.monitor.writeRoutes(kernel, removals, func(int, error) {})
	w.probeGateways(kernel, suspectGateways)
	w.updateUnforwarded(&missing)
	w.writeCount.Add(uint64(len(w.routes)))
	w.accessQueues(func(*rib.ReadTx) {
		for _, index := range w.indexes {
			w.writing.Remove(index)
			w.refused.Remove(index)
			if w.comparison != nil {
				w.comparison.markHandled(index)
			}
		}
		for _, index := range refused {
			w.groups.setInstalled(index, 0)
			w.refused.Add(index)
			w.lastErr = lastErr
		}
	})
	notify.Send(w.signal)
}

// updateUnforwarded marks the prefixes of the batch whose route the kernel has refused twice in a row, and unmarks the others.
// missing holds those whose route through a gateway it has just refused. A first refusal mostly follows a change of the network
// that selection has yet to see, so it causes only an early retry.
func (w *Writer) updateUnforwarded(missing *rib.Set) {
	var changed []rib.Index
	w.accessQueues(func(tx *rib.ReadTx) {
		for _, index := range w.indexes {
			isMissing, isRepeated := missing.Contains(index), w.refused.Contains(index)
			if isMissing && !isRepeated {
				notify.Send(w.retrySignal)
			}
			if tx.IsUnforwarded(index) != (isMissing && isRepeated) {
				changed = append(changed, index)
			}
		}
	})
	if len(changed) > 0 {
		w.table.UpdateBulk(transition.CauseLocal, func(tx *rib.Tx) {
			for _, index := range changed {
				tx.SetUnforwarded(index, missing.Contains(index))
			}
		})
	}
}

// refreshBackups queues the prefixes that need another group, if the writer is idle and anything has changed.
func (w *Writer) refreshBackups() {
	if w.isBusy() {
		return
	}
	var changedAt time.Time
	w.table.Read(func(tx *rib.ReadTx) { changedAt = tx.GetStatistics().LastChangeAt })
	w.logGroupError(w.groups.removeUnusedGroups())
	needsScan := w.needsBackupScan.Swap(false)
	if needsScan || !changedAt.Equal(w.scannedChangeAt) {
		w.regroupRoutes()
	}
	w.scannedChangeAt = changedAt
}

// regroupRoutes creates the groups that the selected routes need, and queues those that need another.
func (w *Writer) regroupRoutes() {
	for needsScan := true; needsScan; {
		w.queueChangedGroups()
		needsScan = w.createDueGroups()
	}
	w.groups.resetDemand()
	notify.Send(w.signal)
}

func (w *Writer) createDueGroups() (isCreated bool) {
	isCreated, err := w.groups.createGroups()
	w.logGroupError(err)
	return isCreated
}

func (w *Writer) logGroupError(err error) {
	if err != nil {
		w.groupLog.Do(func() {
			w.logger.Warn("nexthop groups failed; a link failure rewrites routes one by one", "error", err)
		})
	}
}

func (w *Writer) queueChangedGroups() {
	w.groups.dropFailedGateways(nil)
	w.groups.resetDemand()
	w.scanIndexes(func(tx *rib.ReadTx, index rib.Index) {
		if w.findEqualGateways(tx, w.multipath.listRoutes(tx, index)) != nil {
			return
		}
		key := w.tracker.findGateways(tx, index)
		if w.groups.selectGroup(index, &key) != w.groups.getInstalled(index) {
			w.bulk.Add(index)
		}
	})
}
