package router

import (
	"bytes"
	"math"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// maxInputBatchSize is the number of prefixes after which a batch takes no further message.
const maxInputBatchSize = 1024

// Values of inputEntry.path that stand for no route.
const (
	pathWithdrawn = -1
	pathMalformed = -2
)

// inputPath is a set of attributes that consecutive entries share.
type inputPath struct {
	rib.Attributes
	// keys has one element per hop, nil where the key is not in the view.
	keys                         []*routerKey
	hasUnknownKey, hasRemovedKey bool
	id                           rib.AttributesID
}

func (p *inputPath) isSigned() bool { return len(p.Hops) > 0 || p.Flags&rib.FlagSignedOrigin != 0 }

// inputEntry is the announcement or withdrawal of one prefix.
type inputEntry struct {
	prefix             bgp.Prefix
	arrivalTime        time.Duration
	path               int32
	signatureOffset    int32
	indexHint          rib.Index
	hasIndex, isResign bool
	// updateNumber is not zero for an entry that is verified in the background.
	updateNumber uint32
	// If needsVerification is set, the signatures of the unverifiedCount most recent hops decide the state.
	needsVerification bool
	unverifiedCount   uint8
	state             model.RouteState
}

// inputBatch carries one peer's updates, in order, through parsing, validation and commit.
type inputBatch struct {
	peer         *peer
	cause        transition.Cause
	startTime    time.Duration
	messageCount int
	isTableFull  bool
	entries      []inputEntry
	paths        []inputPath
	signatures   []p256.Signature
	unverified   []*inputEntry
	update       bgp.Update
	parsedPath   bgpsec.Path
}

var inputBatchPool pool.Pool[inputBatch]

func newInputBatch(p *peer, cause transition.Cause) *inputBatch {
	batch := inputBatchPool.Get()
	batch.peer, batch.cause, batch.startTime = p, cause, clock.Now()
	return batch
}

func (b *inputBatch) free() {
	b.reset()
	b.peer, b.isTableFull = nil, false
	inputBatchPool.Put(b)
}

func (b *inputBatch) reset() {
	b.entries, b.paths, b.signatures, b.messageCount = b.entries[:0], b.paths[:0], b.signatures[:0], 0
}

// extendSlice lengthens a slice by one element, whose earlier content stays for its memory to be reused.
func extendSlice[T any](slice *[]T) *T {
	*slice = slices.Grow(*slice, 1)[:len(*slice)+1]
	return &(*slice)[len(*slice)-1]
}

// finishPath returns the number of the path added last, merging it with an equal one before it.
func (b *inputBatch) finishPath() int32 {
	last := len(b.paths) - 1
	if last > 0 {
		previous, added := &b.paths[last-1], &b.paths[last]
		if previous.Header == added.Header && slices.Equal(previous.Hops, added.Hops) &&
			bytes.Equal(previous.ASPath, added.ASPath) && bytes.Equal(previous.Transitive, added.Transitive) {
			b.paths = b.paths[:last]
			last--
		}
	}
	return int32(last)
}

func (b *inputBatch) addEntries(prefixes []bgp.Prefix, path int32, signatures []p256.Signature, arrivalTime time.Duration) {
	for _, prefix := range prefixes {
		b.entries = append(b.entries, inputEntry{prefix: prefix, path: path, arrivalTime: arrivalTime, signatureOffset: int32(len(b.signatures))})
	}
	b.signatures = append(b.signatures, signatures...)
}

// addStoredRoutes adds the peer's routes from the table in the order of their arrival.
func (b *inputBatch) addStoredRoutes(indexes []rib.Index) {
	r, source := b.peer.router, b.peer.source
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, index := range indexes {
		route, arrivalTime := source.GetLatestRoute(index), b.startTime
		switch route.State() {
		case model.RouteAbsent:
			continue
		case model.RoutePending:
			arrivalTime = source.GetArrivalTime(index)
		case model.RouteInvalid:
			arrivalTime = math.MinInt64 // Before every view, so that the route cannot become pending again.
		default:
		}
		path := extendSlice(&b.paths)
		r.table.Load(route.Attributes(), &path.Attributes)
		b.addEntries([]bgp.Prefix{r.table.GetPrefix(index)}, b.finishPath(), r.table.GetSignatures(source, route.Slot(), index), arrivalTime)
	}
}

func (b *inputBatch) getSignedPath(entry *inputEntry) bgpsec.Path {
	hops := b.paths[entry.path].Hops
	return bgpsec.Path{Hops: hops, Signatures: b.signatures[entry.signatureOffset:][:len(hops)]}
}

// process validates and commits the entries, and empties the batch. The caller holds the peer's inputMutex.
func (b *inputBatch) process() {
	if len(b.entries) > 0 {
		b.compareWithTable(b.classifyEntries())
		b.deferEntries()
		b.verify()
		b.commit()
	}
	b.reset()
}

func (b *inputBatch) commit() {
	r, p := b.peer.router, b.peer
	r.lock(b.cause)
	defer r.unlock()
	r.updateFreshness()
	for index := range b.paths {
		path := &b.paths[index]
		path.id = r.table.Intern(&path.Attributes)
		path.hasRemovedKey = slices.ContainsFunc(path.keys, func(key *routerKey) bool { return key != nil && key.withdrawn })
	}
	for index := range b.entries {
		b.prefetchFrom(index)
		b.commitEntry(&b.entries[index])
	}
	for index := range b.paths {
		if id := b.paths[index].id; id != 0 {
			r.table.Release(id)
		}
	}
	r.counters.UpdatesReceived += uint64(b.messageCount)
	p.updateCount += uint64(b.messageCount)
	r.recorder.recordResignCount(p.config.Name)
	limit := int(p.policy.Load().MaxPrefixes)
	if p.output != nil && (b.isTableFull || limit > 0 && p.source.PrefixCount()-p.retained.Len() > limit) {
		p.refusedUntil = r.now.Add(limitRetryFactor * r.config.ConnectRetry.Duration())
		p.output.session.Close(errPrefixLimit)
	}
}

// prefetchFrom is called for each entry in turn, and prefetches at the start of each group that has no indexes yet.
func (b *inputBatch) prefetchFrom(position int) {
	if position%rib.PrefetchLength != 0 || b.entries[position].hasIndex {
		return
	}
	prefixes := make([]bgp.Prefix, 0, rib.PrefetchLength)
	for _, entry := range b.entries[position:min(position+rib.PrefetchLength, len(b.entries))] {
		prefixes = append(prefixes, entry.prefix)
	}
	b.peer.router.table.PrefetchPrefixes(prefixes, b.peer.lastIndex+1)
}

func (b *inputBatch) commitEntry(entry *inputEntry) {
	r, p := b.peer.router, b.peer
	if entry.updateNumber != 0 && entry.updateNumber != p.source.GetUpdateNumber(entry.indexHint) {
		return // A later update to the prefix has overtaken this one.
	}
	if entry.updateNumber != 0 {
		p.deferred.prefixes.Remove(entry.indexHint)
	}
	if entry.indexHint == 0 {
		entry.indexHint = p.lastIndex + 1 // Routers tend to number prefixes in the same order.
	}
	var index rib.Index
	var found bool
	if entry.path >= 0 && b.paths[entry.path].id != 0 {
		index, found = r.table.AddPrefix(entry.prefix, entry.indexHint)
	}
	if !found {
		b.isTableFull = b.isTableFull || entry.path >= 0
		b.commitWithdrawal(entry)
		return
	}
	if entry.updateNumber == 0 {
		p.lastIndex = index
	}
	path, signatures := &b.paths[entry.path], b.getSignedPath(entry).Signatures
	if path.hasRemovedKey && (entry.state == model.RouteValid || entry.state == model.RoutePending) {
		entry.state = model.RouteInvalid
	}
	isResign := r.table.Announce(p.source, index, rib.NewRoute(path.id, entry.state), signatures, entry.arrivalTime)
	if isResign && entry.state == model.RouteValid {
		r.lastResignAt = r.now
	}
	if b.cause != transition.CauseUpdate {
		return
	}
	p.retained.Remove(index)
	if isResign {
		r.counters.ResignsReceived++
		r.counters.ResignSegments += uint64(len(signatures))
	}
}

func (b *inputBatch) commitWithdrawal(entry *inputEntry) {
	r, p := b.peer.router, b.peer
	index, found := r.table.FindPrefix(entry.prefix, entry.indexHint)
	if entry.path == pathMalformed && (!found || p.source.GetLatestRoute(index) == 0) {
		r.recorder.recordDiscard(entry.prefix, p.config.Name)
	}
	if !found {
		return
	}
	if entry.path == pathMalformed {
		r.recorder.cause = transition.CauseMalformed
	}
	r.table.Withdraw(p.source, index)
	p.retained.Remove(index)
	r.recorder.cause, p.lastIndex = b.cause, index
}
