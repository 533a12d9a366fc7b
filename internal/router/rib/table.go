// Package rib owns the routing table: Adj-RIB-In, route selection, and the indexes by key and next hop.
//
// A prefix has a dense Index and a list of eight-byte candidates, the selected one first. Attributes
// are interned. All of it is outside the Go heap.
//
// The table is reached only through transactions, which return copies and never table memory. A
// transaction is short: it does not block, make system calls or start another one. Work on many
// prefixes uses Scan or Sweep, which split it into transactions of bounded length.
package rib

import (
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/transition"
)

const initialCapacity = 4096

// Table holds the routes of all sources and selects the best to each prefix. It is safe for concurrent use.
type Table struct {
	// bulkMutex admits either one long update or the long reads to mutex, so a short transaction waits for at most one.
	bulkMutex sync.RWMutex
	priority  updatePriority
	mutex     sync.RWMutex
	// maintenanceTimer is set from the scheduling of maintenance to its end.
	maintenanceTimer *time.Timer
	tx               Tx
}

// ReadTx is a transaction that reads the table. Several can run at once. An Index, PathID or Route
// is valid only within the transaction that returned it.
type ReadTx struct {
	prefixes prefixIndex
	// entries holds, by Index, a prefix's only candidate or a reference to its list.
	entries array[candidate]
	// words holds path records, signature blocks and candidate lists.
	words      arena
	paths      pathIndex
	headers    interner[headerID, headerValue]
	nextHops   interner[policy.NextHop, nextHopValue]
	keys       interner[model.KeyID, keyValue]
	sourceKeys interner[sourceKeyID, sourceKeyValue]
	// groups, sets and attestations hold packed routes' signatures.
	groups       arena
	sets         setStore
	attestations attestationStore
	// sources is indexed by candidate.source. Element 0 and those of removed sources are nil.
	sources    []*Source
	statistics Statistics
	// retiredKeys follows SetRetiredKeys, and retiredHopCount counts the hops of usable routes under those keys.
	retiredKeys     KeySet
	retiredHopCount int

	prefersSignedAfterLength bool
	held, unforwarded        Set
}

// Tx is a transaction that changes the table. It excludes all others.
type Tx struct {
	ReadTx
	now              time.Time
	cause            transition.Cause
	isBulk, isClosed bool

	hasChangedRoutes, hasResigned, hasReleased bool
	reportsAlternatives, reportsEqualRoutes    bool

	// emptyIndexes holds the prefixes that have lost their last route.
	emptyIndexes        Set
	pinningSets         []*Set
	insertsSinceReclaim int

	resigner resigner

	observer           Observer
	nextHopTracker     NextHopTracker
	subscribers        []Subscriber
	releaseSubscribers []func(*Tx)
	holdSubscribers    []func(*Set)
	keyDrained         chan<- struct{}
	bestChanges        []BestChange
	signals            []chan<- struct{}
	continuation       func()
}

// StateCounts counts routes by state. The count of model.RouteAbsent is meaningless.
type StateCounts [model.RouteStateCount]int

// Statistics describes the table's activity and size.
type Statistics struct {
	BestCounts StateCounts
	// BestChangeCount does not count re-signs.
	BestChangeCount            uint64
	LastChangeAt, LastResignAt time.Time
	// SignatureLossCount counts the changes from a signed to an unsigned route, and LastSignatureLoss is the prefix of the latest.
	SignatureLossCount uint64
	LastSignatureLoss  bgp.Prefix
	Usage
}

// Usage describes the size of the table's interned data.
type Usage struct{ AttributesCount, KeyCount, SignatureCount, SetCount int }

// NewTable returns an empty table. The caller must Close it.
func NewTable() *Table {
	table := &Table{}
	table.tx.prefixes = newPrefixIndex()
	table.tx.sources = []*Source{nil}
	table.tx.sets.words.isSparse = true
	table.tx.resize(initialCapacity)
	return table
}

// Close frees the table's memory. Later transactions do not run.
func (t *Table) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tx.isClosed = true
	if t.maintenanceTimer != nil {
		t.maintenanceTimer.Stop()
	}
	tx := &t.tx
	for _, arena := range tx.listArenas() {
		arena.free()
	}
	for _, index := range []*offsetIndex{
		&tx.paths.offsetIndex, &tx.headers.index, &tx.nextHops.index, &tx.keys.index, &tx.sourceKeys.index, &tx.sets.index,
	} {
		index.slots.free()
	}
	tx.attestations.cache.free()
	tx.prefixes.keys.free()
	tx.prefixes.slots.free()
	tx.entries.free()
}

func (t *ReadTx) listArenas() [8]*arena {
	return [...]*arena{
		&t.words, &t.headers.words, &t.nextHops.words, &t.keys.words, &t.sourceKeys.words, &t.groups, &t.sets.words, &t.attestations.words,
	}
}

// Read runs read in a transaction. It returns false if the table is closed.
func (t *Table) Read(read func(*ReadTx)) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if !t.tx.isClosed {
		read(&t.tx.ReadTx)
	}
	return !t.tx.isClosed
}

// ReadBulk is Read for one chunk of a large read. It yields to short transactions.
func (t *Table) ReadBulk(read func(*ReadTx)) bool {
	t.bulkMutex.RLock()
	defer t.bulkMutex.RUnlock()
	t.priority.waitForUpdates()
	return t.Read(read)
}

// Update runs update in a transaction whose changes have the given cause. It returns false if the table is closed.
func (t *Table) Update(cause transition.Cause, update func(*Tx)) bool {
	return t.runUpdate(cause, false, update)
}

// UpdateBulk is Update for one chunk of a large change. It yields to other transactions, and
// subscribers queue its changes behind ordinary ones.
func (t *Table) UpdateBulk(cause transition.Cause, update func(*Tx)) bool {
	return t.runUpdate(cause, true, update)
}

func (t *Table) runUpdate(cause transition.Cause, isBulk bool, update func(*Tx)) bool {
	defer exitOnPanic()
	if isBulk {
		t.bulkMutex.Lock()
		t.priority.waitForUpdates()
	} else {
		t.priority.beginUpdate()
	}
	t.mutex.Lock()
	tx := &t.tx
	isOpen := !t.tx.isClosed
	needsFlush := false
	if isOpen {
		tx.now = time.Now()
		tx.cause = cause
		tx.isBulk = isBulk
		update(tx)
		needsFlush = tx.publishChanges()
		t.scheduleMaintenance()
	}
	observer := tx.observer
	signals := append(make([]chan<- struct{}, 0, 16), tx.signals...)
	tx.signals = tx.signals[:0]
	continuation := tx.continuation
	tx.continuation = nil
	t.mutex.Unlock()
	if isBulk {
		t.bulkMutex.Unlock()
	} else {
		t.priority.endUpdate()
	}
	if needsFlush {
		observer.Flush()
	}
	for _, signal := range signals {
		notify.Send(signal)
	}
	if continuation != nil {
		continuation()
	}
	return isOpen
}

// exitOnPanic ends the process, because net/http would recover and leave the router running on a half-changed table.
func exitOnPanic() {
	if value := recover(); value != nil {
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", value, debug.Stack())
		os.Exit(1)
	}
}

// CloseTable makes this transaction the last. Table.Close must follow.
func (t *Tx) CloseTable() { t.isClosed = true }

// Now returns the time at which the transaction started.
func (t *Tx) Now() time.Time { return t.now }

// Cause returns the cause of the transaction's changes.
func (t *Tx) Cause() transition.Cause { return t.cause }

// SetCause sets the cause of the transaction's further changes.
func (t *Tx) SetCause(cause transition.Cause) { t.cause = cause }

// Notify signals a channel, without blocking, once the transaction has ended.
func (t *Tx) Notify(signal chan<- struct{}) { t.signals = append(t.signals, signal) }

// SetContinuation sets the transaction's only continuation. The goroutine that started the transaction calls it last, after
// Observer.Flush and without the table's lock. It may start transactions, but must not wait for I/O.
func (t *Tx) SetContinuation(continuation func()) { t.continuation = continuation }

// GetStatistics describes the table's activity and size.
func (t *ReadTx) GetStatistics() Statistics {
	statistics := t.statistics
	statistics.AttributesCount, statistics.KeyCount = t.paths.count, t.keys.index.count
	statistics.SignatureCount += t.attestations.count
	statistics.SetCount = t.sets.index.count
	return statistics
}
