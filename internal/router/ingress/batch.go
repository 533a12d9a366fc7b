package ingress

import (
	"bytes"
	"math"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/background"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

const (
	// maxBatchSize is the number of prefixes after which a batch takes no further message.
	maxBatchSize = 1024
	// minTransferSize is the number of changed routes from which a batch counts as part of a table transfer.
	minTransferSize = 256
	// minBulkSize is the number of prefixes from which a batch yields to smaller ones.
	minBulkSize = 128
	// minLargeInputSize is the number of bytes in one read from which its batches count as large.
	minLargeInputSize = 2048
	// sessionStartDuration is how long all batches of a new session yield to others, because many sessions can start at once.
	sessionStartDuration = time.Second
)

// Values of entry.path that stand for no route.
const (
	pathWithdrawn = -1
	pathMalformed = -2
)

// receivedPath is a set of attributes that consecutive entries share.
type receivedPath struct {
	policy.Attributes
	match policy.Match
	// acceptedTransitive is memory for the acceptedPath of a compact re-sign.
	acceptedTransitive []byte
	// rekeyedCount is the number of most recent hops that include all whose SKI a compact re-sign changed.
	rekeyedCount uint8
	// keys has one element per hop, which is nil where the Validator lacks the key.
	keys                           []*Key
	hasUnknownKey, hasWithdrawnKey bool
	// isResolved means that keys is set. lastAccepted starts the list of the path's elements of batch.acceptedPaths.
	isResolved   bool
	lastAccepted int32
}

// acceptedPath is a receivedPath after one decision of the import policy.
type acceptedPath struct {
	// Attributes alias those of the receivedPath. They are not set if the decision is a rejection.
	policy.Attributes
	decision policy.Decision
	// received is a position in batch.paths, and previous one in batch.acceptedPaths or noPosition.
	received, previous int32
	id                 rib.PathID
}

// entry is the announcement or withdrawal of one prefix.
type entry struct {
	prefix      bgp.Prefix
	arrivalTime time.Duration
	// path and accepted are positions in batch.paths and batch.acceptedPaths.
	path, accepted              int32
	signatureOffset, hintOffset int32
	// firstCheck is the position of the most recent hop among the checks of a verifier.
	firstCheck int32
	// item is a position in batch.items, or noPosition. position is that of a packed route in its set.
	item       int32
	index      rib.Index
	position   uint8
	hasIndex   bool
	isDeferred bool
	// If needsVerification is set, the signatures of the unverifiedCount most recent hops decide the state.
	needsVerification          bool
	unverifiedCount, hintCount uint8
	state                      model.RouteState
}

// batch carries one peer's updates, in order, through parsing, validation and commit.
type batch struct {
	pool         *pool.Pool[batch]
	receiver     *Receiver
	session      *bgp.Session
	importPolicy *policy.Import
	aspas        *aspa.Table
	// generation is at most that of importPolicy and of the Validator.
	generation   uint64
	cause        transition.Cause
	startTime    time.Duration
	messageCount int
	// firstSequence is the position of the first entry among all entries of the receiver.
	firstSequence           uint64
	hasPending, hasDeferred bool
	// isBulk marks a part of a table transfer, however small.
	isBulk bool
	// hasToken means that the batch holds one of Pipeline.parserTokens.
	hasToken bool

	entries       []entry
	paths         []receivedPath
	acceptedPaths []acceptedPath
	signatures    []p256.Signature
	// hints has those of the verified hops of each entry.
	hints      []p256.Hint
	update     bgp.Update
	parsedPath bgpsec.Path
	// attributeByteCount is the length of the variable attributes in paths.
	attributeByteCount int
	packedData

	// These are used only if the entries are compact re-signs.
	resigns      []resignEntry
	resignGroups []resignGroup
	resignPaths  map[resignBase]int32
}

// Every session can have a small batch at the same time. In a common pool, all would grow large.
var smallBatches, largeBatches pool.Pool[batch]

// newBatch is called with r.mutex held.
func (r *Receiver) newBatch(cause transition.Cause, batches *pool.Pool[batch]) *batch {
	return r.newSessionBatch(r.session, cause, batches)
}

func (r *Receiver) newSessionBatch(session *bgp.Session, cause transition.Cause, batches *pool.Pool[batch]) *batch {
	b := batches.Get()
	b.pool = batches
	b.receiver = r
	b.session = session
	b.generation = r.pipeline.migrator.generation.Load()
	b.importPolicy = r.importPolicy.Load()
	b.aspas = r.pipeline.options.GetValidator().GetASPAs()
	b.cause = cause
	b.startTime = clock.Now()
	return b
}

func (b *batch) free() {
	b.entries = b.entries[:0]
	b.paths = b.paths[:0]
	b.acceptedPaths = b.acceptedPaths[:0]
	b.signatures = b.signatures[:0]
	b.receiver = nil
	b.session = nil
	b.importPolicy, b.aspas = nil, nil
	b.messageCount = 0
	b.hasPending = false
	b.isBulk = false
	b.resigns = b.resigns[:0]
	b.resignGroups = b.resignGroups[:0]
	b.hints = b.hints[:0]
	b.hasDeferred, b.attributeByteCount = false, 0
	b.resetPacked()
	b.pool.Put(b)
}

// finishPath returns the position of the path added last, merging it with an equal one before it.
func (b *batch) finishPath() int32 {
	last := len(b.paths) - 1
	added := &b.paths[last]
	if last > 0 && haveEqualAttributes(&b.paths[last-1].Attributes, &added.Attributes) {
		b.paths = b.paths[:last]
		return int32(last - 1)
	}
	added.match = b.importPolicy.MatchASPAs(b.importPolicy.Match(&added.Attributes), &added.Attributes, b.aspas)
	added.isResolved = false
	added.lastAccepted = noPosition
	b.attributeByteCount += len(added.ASPath) + len(added.Transitive) + len(added.ClusterList)
	return int32(last)
}

func haveEqualAttributes(left, right *policy.Attributes) bool {
	return bytes.Equal(left.ASPath, right.ASPath) && left.Header == right.Header && slices.Equal(left.Hops, right.Hops) &&
		bytes.Equal(left.Transitive, right.Transitive) && bytes.Equal(left.ClusterList, right.ClusterList) &&
		slices.Equal(left.PathKeys, right.PathKeys)
}

// addEntries adds entries whose BGPsec signatures, if any, the caller appends next.
func (b *batch) addEntries(prefixes []bgp.Prefix, path int32, arrivalTime time.Duration) {
	for _, prefix := range prefixes {
		b.addEntry(prefix, path, arrivalTime)
	}
}

func (b *batch) addEntry(prefix bgp.Prefix, path int32, arrivalTime time.Duration) *entry {
	if path >= 0 && b.paths[path].match.Reason.IsLoop() && !b.receiver.pipeline.keepsLoops.Load() {
		path = pathWithdrawn
	}
	// Field stores avoid a stack temporary, whose copy stalls store forwarding.
	b.entries = append(b.entries, entry{})
	added := &b.entries[len(b.entries)-1]
	added.prefix = prefix
	added.path = path
	added.arrivalTime = arrivalTime
	added.signatureOffset = int32(len(b.signatures))
	added.item = noPosition
	return added
}

// addStoredMember adds a packed route of the table. hops and changed are as for addStoredItem.
func (b *batch) addStoredMember(
	tx *rib.ReadTx, prefix bgp.Prefix, route *rib.Route, hops []bgpsec.Hop, changed []packed.Attestation, arrivalTime time.Duration,
) *entry {
	item := b.addStoredItem(tx, route, hops, changed)
	added := b.addEntry(prefix, b.items[item].path, arrivalTime)
	added.item, added.position = item, route.Position
	return added
}

// addStoredRoute adds one of the peer's routes from the table, unless it is absent.
func (b *batch) addStoredRoute(tx *rib.ReadTx, index rib.Index, route rib.Route) {
	arrivalTime := b.startTime
	switch route.State {
	case model.RouteAbsent:
		return
	case model.RoutePending:
		arrivalTime = tx.GetArrivalTime(route)
	case model.RouteInvalid:
		arrivalTime = math.MinInt64 // Before every view, so that the route cannot become pending again.
	default:
	}
	if route.Group != 0 {
		b.addStoredMember(tx, tx.GetPrefix(index), &route, nil, nil, arrivalTime)
		return
	}
	tx.LoadReceived(route.Path, &pool.ExtendSlice(&b.paths).Attributes)
	b.addEntry(tx.GetPrefix(index), b.finishPath(), arrivalTime)
	b.signatures = tx.AppendSignatures(b.signatures, route)
}

// getSignedPath returns no signatures for a packed entry.
func (b *batch) getSignedPath(entry *entry) bgpsec.Path {
	if entry.item != noPosition {
		return bgpsec.Path{}
	}
	hops := b.paths[entry.path].Hops
	return bgpsec.Path{Hops: hops, Signatures: b.signatures[entry.signatureOffset:][:len(hops)]}
}

// processUpdates validates and commits the entries, some of them later, and frees the batch.
// The caller holds the receiver's mutex.
func (b *batch) processUpdates() {
	r := b.receiver
	r.countUpdates(b.messageCount)
	b.firstSequence = r.deferred.allocateSequences(len(b.entries))
	b.classifyEntries()
	if b.hasPending {
		b.releaseToken()
		r.deferred.wait() // A pending route needs its predecessor, so it must not overtake it.
	}
	deferredCount := b.compareWithTable()
	b.hasDeferred = deferredCount > 0
	if count := len(b.entries) - deferredCount; count > 0 {
		b.verify(false)
		b.commit(false, b.isBulk || count >= minBulkSize)
	}
	b.releaseToken()
	if deferredCount == 0 {
		b.free()
		return
	}
	isLimited := !b.session.Features.Has(bgp.FeatureCompactResign)
	if isLimited {
		r.deferred.updateTokens <- struct{}{}
	}
	r.deferBatch(b.session, func() {
		background.AcquireSlot(background.PriorityInput)
		defer background.ReleaseSlot()
		background.Run(b.countSigned(deferredCount), func() { b.verify(true) })
	}, func() {
		b.commit(true, true)
	}, func() {
		b.free()
		if isLimited {
			<-r.deferred.updateTokens
		}
	})
}

// countSigned returns about how many of entryCount signed entries have signatures of their own.
func (b *batch) countSigned(entryCount int) int {
	if len(b.signatures) == 0 {
		return len(b.items)
	}
	return entryCount
}

func (r *Receiver) countUpdates(count int) {
	r.updateCount.Add(uint64(count))
	r.pipeline.updateCount.Add(uint64(count))
}

// newUpdateBatch blocks for a large batch while too many others are in progress.
func (r *Receiver) newUpdateBatch(isLarge bool) *batch {
	if !isLarge {
		return r.newBatch(transition.CauseUpdate, &smallBatches)
	}
	r.pipeline.parserTokens <- struct{}{}
	b := r.newBatch(transition.CauseUpdate, &largeBatches)
	b.hasToken = true
	return b
}

func (b *batch) releaseToken() {
	if b.hasToken {
		<-b.receiver.pipeline.parserTokens
		b.hasToken = false
	}
}

// findIndexes looks up the entries' prefixes, and prefetches the peer's routes to them.
func (b *batch) findIndexes(tx *rib.ReadTx) {
	lastIndex := rib.Index(b.receiver.lastIndex.Load())
	for start := 0; start < len(b.entries); start += rib.PrefetchLength {
		b.prefetchFrom(tx, start, lastIndex+1)
		indexes := make([]rib.Index, 0, rib.PrefetchLength)
		for position := start; position < min(start+rib.PrefetchLength, len(b.entries)); position++ {
			entry := &b.entries[position]
			entry.index, entry.hasIndex = tx.FindPrefix(entry.prefix, lastIndex+1)
			if entry.hasIndex {
				lastIndex = entry.index
				indexes = append(indexes, entry.index)
			}
		}
		tx.PrefetchRoutes(b.receiver.source, indexes)
	}
	b.receiver.lastIndex.Store(uint32(lastIndex))
}

// compareWithTable skips the oldest hops that equal those of the peer's valid route to the same
// prefix, and marks the re-signs and table transfers that later updates may overtake.
func (b *batch) compareWithTable() (deferredCount int) {
	if len(b.signatures) == 0 && (len(b.items) == 0 || len(b.entries) < minTransferSize) {
		return 0
	}
	r := b.receiver
	changeCount := 0
	r.table.Read(func(tx *rib.ReadTx) {
		b.findIndexes(tx)
		for position := range b.entries {
			entry := &b.entries[position]
			if entry.needsVerification && entry.hasIndex && entry.item == noPosition && !r.pipeline.isReplacingKey.Load() {
				verifiedCount, isResign := tx.CompareWithValid(r.source, entry.index, &b.paths[entry.path].Attributes,
					b.getSignedPath(entry).Signatures)
				entry.unverifiedCount -= uint8(verifiedCount)
				entry.isDeferred = isResign
			}
			if entry.needsVerification && !entry.isDeferred {
				changeCount++
			}
		}
	})
	canDefer := !b.hasPending && b.cause == transition.CauseUpdate && b.session != nil && len(b.entries) >= background.MinBatchSize
	for position := range b.entries {
		entry := &b.entries[position]
		entry.isDeferred = canDefer && entry.needsVerification && (entry.isDeferred || changeCount >= minTransferSize)
		if entry.isDeferred {
			deferredCount++
		}
	}
	return deferredCount
}

// prefetchFrom is called for each entry in turn, and prefetches at the start of each group that has no indexes yet.
func (b *batch) prefetchFrom(tx *rib.ReadTx, position int, hint rib.Index) {
	if position%rib.PrefetchLength != 0 || b.entries[position].hasIndex {
		return
	}
	prefixes := make([]bgp.Prefix, 0, rib.PrefetchLength)
	for end := min(position+rib.PrefetchLength, len(b.entries)); position < end; position++ {
		prefixes = append(prefixes, b.entries[position].prefix)
	}
	tx.PrefetchPrefixes(prefixes, hint)
}

// getAttributes returns nil for a rejected path.
func (p *acceptedPath) getAttributes() *policy.Attributes {
	if p.decision.Reason != policy.ReasonAccepted {
		return nil
	}
	return &p.Attributes
}
