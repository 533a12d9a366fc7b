package ingress

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file moves the table from one generation of policies and ROAs to the next. See journal/atomic-generations.md.

// A chunk ends with the word of a rib.Set in which it reaches either count. A withdrawal can wait for one chunk.
const (
	maxChunkPrefixCount   = 2048
	maxChunkMigratedCount = 512
)

// GenerationChange describes how a generation differs from the one before it.
type GenerationChange struct {
	Cause transition.Cause
	// Prepare, if set, is called outside transactions before each use of the other functions.
	Prepare func()
	// Affects reports whether the import of a receiver's route to a prefix can have another result.
	Affects func(*Receiver, bgp.Prefix) bool
	// AffectsPath, if set, is Affects for a change that depends on the path. Its calls do not overlap.
	AffectsPath func(*Receiver, *rib.ReadTx, rib.PathID) bool
	// OnMigrate gets each prefix once, in the transaction that migrates it, as a word of a rib.Set.
	OnMigrate func(tx *rib.Tx, wordIndex int, mask uint64)
}

// Migration applies a GenerationChange to the stored routes.
type Migration struct {
	GenerationChange
	pipeline *Pipeline
	// remaining holds the prefixes that have yet to be migrated. It is guarded like the sets of migrator.
	remaining rib.Set
	// queued holds the prefixes whose changes were queued for a peer or the kernel at the start. Finish takes them first.
	queued *rib.Set
}

// migrator holds the state of all migrations. They wait for no receiver, so a flooding peer delays none.
type migrator struct {
	// generation rises in the transaction that starts a migration.
	generation atomic.Uint64
	// chunkMutex is held from the choice of a chunk to its commit. It is taken before the table's lock.
	chunkMutex sync.Mutex

	// The remaining fields need either a rib.Tx, or chunkMutex and then a rib.ReadTx.
	active    []*Migration
	lastCause transition.Cause
	// unvisited holds at least the prefixes that remain in any migration. All migrations share its cursor,
	// so each ends after one pass, however many start after it.
	unvisited rib.Set
	// changed and bulkChanged hold the held prefixes whose selected route has changed, which are migrated first.
	changed, bulkChanged rib.Set
	// outdated holds the prefixes to which a batch of an earlier generation has stored a route.
	outdated rib.Set
	// hasWorker is true while a goroutine migrates the members of changed, bulkChanged and outdated.
	hasWorker bool
}

// StartMigration holds all prefixes. It must follow the switch of the import policies or of the Validator's ROAs, in the same
// transaction. A prefix whose selected route changes is then migrated at once; the others need Finish.
func (p *Pipeline) StartMigration(tx *rib.Tx, change GenerationChange) *Migration {
	m := &p.migrator
	started := &Migration{GenerationChange: change, pipeline: p}
	started.remaining.AddBelow(tx.GetIndexLimit())
	m.unvisited.AddSet(&started.remaining)
	started.queued = tx.HoldPrefixes(&started.remaining)
	if m.generation.Add(1) == 1 {
		tx.Subscribe(p.prioritizeChanges)
	}
	m.active, m.lastCause = append(m.active, started), change.Cause
	return started
}

// MigratePrefixes returns once the members of prefixes are migrated. It empties prefixes.
func (m *Migration) MigratePrefixes(prefixes *rib.Set) {
	for m.pipeline.migrateChunk(prefixes) {
	}
}

// Finish returns once all prefixes are migrated.
func (m *Migration) Finish() {
	state := &m.pipeline.migrator
	for _, queue := range [...]*rib.Set{m.queued, &state.unvisited} {
		for m.hasRemaining() && m.pipeline.migrateChunk(queue) {
		}
	}
	m.pipeline.options.Table.Update(m.Cause, func(*rib.Tx) {
		state.active = slices.DeleteFunc(state.active, func(other *Migration) bool { return other == m })
	})
}

func (m *Migration) hasRemaining() (hasRemaining bool) {
	m.pipeline.options.Table.Read(func(*rib.ReadTx) { hasRemaining = m.remaining.Len() > 0 })
	return hasRemaining
}

func (p *Pipeline) prioritizeChanges(tx *rib.Tx, changes []rib.BestChange, isBulk bool) {
	held := tx.GetHeld()
	if held.Len() == 0 {
		return
	}
	queue := &p.migrator.changed
	if isBulk {
		queue = &p.migrator.bulkChanged
	}
	for _, change := range changes {
		if !change.Kind.IsResign() {
			queue.AddWord(change.WordIndex, change.Mask&held.GetWord(change.WordIndex))
		}
	}
	p.startWorker()
}

// markOutdated holds a prefix until all of its routes have been imported again.
func (p *Pipeline) markOutdated(tx *rib.Tx, index rib.Index) {
	tx.HoldPrefix(index)
	p.migrator.outdated.Add(index)
	p.startWorker()
}

func (m *migrator) countPrioritized() int {
	return m.changed.Len() + m.bulkChanged.Len() + m.outdated.Len()
}

// startWorker needs a rib.Tx.
func (p *Pipeline) startWorker() {
	m := &p.migrator
	if m.hasWorker || m.countPrioritized() == 0 {
		return
	}
	m.hasWorker = true
	go func() {
		for hasWork := true; hasWork; {
			p.migrateChunk(&rib.Set{})
			hasWork = false
			p.options.Table.Update(transition.CausePolicy, func(*rib.Tx) {
				hasWork = m.countPrioritized() > 0
				m.hasWorker = hasWork
			})
		}
	}()
}

// waitForChunk returns once the chunk in progress is committed.
func (m *migrator) waitForChunk() {
	m.chunkMutex.Lock()
	defer m.chunkMutex.Unlock()
}

// chunkWord is one word of a rib.Set.
type chunkWord struct {
	index int
	mask  uint64
}

// routeGroup is what the routes of one storedBatch share.
type routeGroup struct {
	receiver *Receiver
	cause    transition.Cause
}

// chunk holds the prefixes that one transaction migrates.
type chunk struct {
	pipeline *Pipeline
	// migrations are those that were active when the chunk started. A later one migrates the prefixes again.
	migrations              []*Migration
	cause                   transition.Cause
	words                   []chunkWord
	isPrioritized           bool
	indexes                 map[routeGroup][]rib.Index
	prefixCount, routeCount int
}

// migrateChunk migrates prioritized prefixes or, if there are none, members of queue. It reports whether queue had any.
func (p *Pipeline) migrateChunk(queue *rib.Set) (hasMore bool) {
	m, table := &p.migrator, p.options.Table
	m.chunkMutex.Lock()
	defer m.chunkMutex.Unlock()
	c := &chunk{pipeline: p, indexes: map[routeGroup][]rib.Index{}}
	table.Read(func(*rib.ReadTx) {
		c.migrations, c.cause = slices.Clone(m.active), m.lastCause
	})
	for _, migration := range c.migrations {
		if migration.Prepare != nil {
			migration.Prepare()
		}
	}
	update := table.UpdateBulk
	var batches []*storedBatch
	table.Read(func(tx *rib.ReadTx) {
		hasMore = queue.Len() > 0
		c.isPrioritized = m.countPrioritized() > 0
		if m.changed.Len() > 0 {
			queue, update = &m.changed, table.Update
		} else if m.bulkChanged.Len() > 0 {
			queue = &m.bulkChanged
		} else if m.outdated.Len() > 0 {
			queue = &m.outdated
		}
		c.takePrefixes(tx, queue)
		for group, indexes := range c.indexes {
			batches = append(batches, loadStoredBatch(tx, group, indexes, tx.GetLatest))
		}
	})
	for _, stored := range batches {
		stored.validateRoutes()
	}
	if len(c.words) > 0 {
		update(c.cause, func(tx *rib.Tx) { c.commitPrefixes(tx, batches) })
	}
	for _, stored := range batches {
		if stored.hasPending {
			p.options.OnPending(stored.receiver)
		}
		stored.free()
	}
	return hasMore
}

func (c *chunk) takePrefixes(tx *rib.ReadTx, queue *rib.Set) {
	m := &c.pipeline.migrator
	for queue.Len() > 0 && c.prefixCount < maxChunkPrefixCount && c.routeCount < maxChunkMigratedCount {
		wordIndex, mask := queue.FindNextWord(64)
		outdated := m.outdated.RemoveWord(wordIndex, mask)
		for _, set := range [...]*rib.Set{queue, &m.changed, &m.bulkChanged} {
			set.RemoveWord(wordIndex, mask)
		}
		if mask &= tx.GetHeld().GetWord(wordIndex); mask == 0 {
			continue
		}
		c.words = append(c.words, chunkWord{wordIndex, mask})
		c.prefixCount += bits.OnesCount64(mask)
		for ; mask != 0; mask &= mask - 1 {
			c.addRoutes(tx, rib.GetFirstIndex(wordIndex, mask), outdated&mask&-mask != 0)
		}
	}
}

// addRoutes adds the routes to a prefix that the migrations affect.
func (c *chunk) addRoutes(tx *rib.ReadTx, index rib.Index, isOutdated bool) {
	for route := range tx.Routes(index) {
		if route.State == model.RouteLocal {
			continue
		}
		group := routeGroup{c.pipeline.receivers[route.Source], c.cause}
		if group.receiver == nil {
			continue
		}
		position := slices.IndexFunc(c.migrations, func(migration *Migration) bool {
			return migration.remaining.Contains(index) && (migration.Affects(group.receiver, tx.GetPrefix(index)) ||
				migration.AffectsPath != nil && migration.AffectsPath(group.receiver, tx, route.Path))
		})
		if position >= 0 {
			group.cause = c.migrations[position].Cause
		} else if !isOutdated {
			continue
		}
		// A receiver has two routes to a prefix while the later one is pending.
		if indexes := c.indexes[group]; len(indexes) == 0 || indexes[len(indexes)-1] != index {
			c.indexes[group] = append(indexes, index)
			c.routeCount++
		}
	}
}

// commitPrefixes stores the routes and releases the prefixes.
func (c *chunk) commitPrefixes(tx *rib.Tx, batches []*storedBatch) {
	m := &c.pipeline.migrator
	c.pipeline.options.BeforeCommit(tx)
	commitStoredBatches(tx, batches)
	for _, word := range c.words {
		for _, migration := range c.migrations {
			if mask := migration.remaining.RemoveWord(word.index, word.mask); mask != 0 {
				tx.SetCause(migration.Cause)
				migration.OnMigrate(tx, word.index, mask)
			}
		}
		released := word.mask &^ m.outdated.GetWord(word.index)
		for _, migration := range m.active {
			released &^= migration.remaining.GetWord(word.index)
		}
		tx.ReleaseHeld(word.index, released)
		m.changed.RemoveWord(word.index, released)
		m.bulkChanged.RemoveWord(word.index, released)
		unreleased := word.mask &^ released
		m.unvisited.AddWord(word.index, unreleased)
		if c.isPrioritized {
			m.bulkChanged.AddWord(word.index, unreleased)
		}
	}
	c.pipeline.startWorker()
}
