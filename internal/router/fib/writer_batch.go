package fib

import (
	"errors"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/router/rib"
)

// dequeueRoutes fills w.indexes and w.routes, and reports whether any prefix was queued.
func (w *Writer) dequeueRoutes(tx *rib.ReadTx) bool {
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	if len(w.lostSources) > 0 { // Its groups change first, in the next batch.
		return false
	}
	dequeued := w.bulk.Take(w.changed.Take(w.indexes[:0], batchSize), batchSize)
	w.indexes, w.routes = dequeued[:0], w.routes[:0]
	for _, index := range dequeued {
		prefix, key := tx.GetPrefix(index), w.tracker.findGateways(tx, index)
		w.tracker.signalIfCovering(prefix)
		if number := w.groups.selectGroup(index, &key); number == 0 || number != w.groups.getInstalled(index) {
			w.groups.setInstalled(index, number)
			w.writing.Add(index)
			w.indexes, w.routes = append(w.indexes, index), append(w.routes, Route{prefix, key.pair[0], w.groups.byNumber[number].id})
		}
	}
	return len(dequeued) > 0
}

func (w *Writer) writeBatch(kernel *Table) {
	var lostSources []*rib.Source
	w.accessQueues(func(*rib.ReadTx) { lostSources, w.lostSources = w.lostSources, nil })
	w.groups.dropFailedGateways(lostSources)
	hasWork := false
	w.accessQueues(func(tx *rib.ReadTx) { hasWork = w.dequeueRoutes(tx) })
	if !hasWork {
		return
	}
	var refused []rib.Index
	var removals []Route
	var lastErr error
	kernel.Write(w.routes, func(position int, err error) {
		refused, removals, lastErr = append(refused, w.indexes[position]), append(removals, Route{Prefix: w.routes[position].Prefix}), err
	})
	// The route that a refused one should replace may depend on a revoked key.
	kernel.Write(removals, func(int, error) {})
	w.writeCount.Add(uint64(len(w.routes)))
	w.accessQueues(func(*rib.ReadTx) {
		for _, index := range w.indexes {
			w.writing.Remove(index)
			w.refused.Remove(index)
		}
		for _, index := range refused {
			w.groups.setInstalled(index, 0)
			w.refused.Add(index)
			w.lastErr = lastErr
		}
	})
	notify.Send(w.signal)
}

// refreshBackups queues the prefixes that need another group, if the writer is idle and anything has changed.
func (w *Writer) refreshBackups() {
	var changedAt time.Time
	isBusy := true
	w.accessQueues(func(tx *rib.ReadTx) {
		changedAt, isBusy = tx.GetStatistics().LastChangeAt, w.bulk.Len()+w.changed.Len() > batchSize
	})
	if isBusy {
		return
	}
	err := w.groups.removeUnusedGroups()
	for needsScan := w.hasNetworkChanged.Swap(false) || !changedAt.Equal(w.scannedChangeAt); needsScan; {
		w.queueChangedGroups()
		var creationErr error
		needsScan, creationErr = w.groups.createGroups()
		err = errors.Join(err, creationErr)
	}
	w.scannedChangeAt = changedAt
	if err != nil {
		w.groupLog.Do(func() {
			w.logger.Warn("nexthop groups failed; a link failure rewrites routes one by one", "error", err)
		})
	}
	notify.Send(w.signal)
}

func (w *Writer) queueChangedGroups() {
	w.groups.dropFailedGateways(nil)
	clear(w.groups.demand)
	for start, limit := rib.Index(0), rib.Index(1); start < limit; start += batchSize {
		w.accessQueues(func(tx *rib.ReadTx) {
			w.tracker.mutex.Lock()
			defer w.tracker.mutex.Unlock()
			limit = tx.GetIndexLimit()
			for index := start; index < min(start+batchSize, limit); index++ {
				if key := w.tracker.findGateways(tx, index); w.groups.selectGroup(index, &key) != w.groups.getInstalled(index) {
					w.bulk.Add(index)
				}
			}
		})
	}
}
