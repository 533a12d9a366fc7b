package ingress

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/background"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

const (
	// A batch takes no further re-sign after this many routes or signatures.
	maxResignRouteCount       = 128 << 10
	maxResignAttestationCount = 2048
	// One transaction commits re-signs up to maxChunkWeight. Each weighs itemWeight, and 1 for each of its routes.
	maxChunkWeight = 16 << 10
	itemWeight     = 64
	// maxConvertedCount is the number of routes that do not keep their state after which a transaction ends, and
	// maxGeneralCount the number from which they are committed before the next.
	maxConvertedCount = 3072
	maxGeneralCount   = 16 << 10
	// maxCopiedAttestationCount is the most that a batch of announcements has. A re-sign of 100 bytes can name 256 groups,
	// and the general batch verifies every hop of each.
	maxCopiedAttestationCount = maxBatchSize * bgpsec.MaxHops
)

// resignItem is one packed re-sign.
type resignItem struct {
	set                              packed.SetHash
	members                          packed.Bitmap
	path, firstCheck                 int32
	attestationStart, attestationEnd int32
	// isVerified means that all keys of the path are in the view, and that the new signatures are correct.
	isVerified bool
}

// resignBatch carries packed re-signs through verification and commit. A re-sign names its whole path, so it is
// verified without the table. Routes that keep their state change a group at a time; the others go on to a batch.
type resignBatch struct {
	receiver      *Receiver
	session       *bgp.Session
	requestRoutes func([]packed.Request)
	startTime     time.Duration
	firstSequence uint64
	routeCount    int

	// Of each path, only the hops and keys are set.
	paths        []receivedPath
	items        []resignItem
	attestations []packed.Attestation

	// The remaining fields are used during the commit.
	// excluded holds the prefixes that a later update has superseded, and those that are in general.
	excluded rib.Set
	chunk    []rib.PackedResign
	general  *batch
	requests []packed.Request
	encoding []byte
	members  []bgp.Prefix
}

var resignBatches pool.Pool[resignBatch]

// newResignBatch is called with r.mutex held.
func (r *Receiver) newResignBatch(requestRoutes func([]packed.Request)) *resignBatch {
	b := resignBatches.Get()
	b.receiver = r
	b.session = r.session
	b.requestRoutes = requestRoutes
	b.startTime = clock.Now()
	return b
}

func (b *resignBatch) free() {
	*b = resignBatch{
		paths: b.paths[:0], items: b.items[:0], attestations: b.attestations[:0], chunk: b.chunk, encoding: b.encoding, members: b.members,
	}
	resignBatches.Put(b)
}

// reserveCapacity prepares for byteCount bytes of messages like the given one. Growing step by step would leave several times the
// batch's size in garbage.
func (b *resignBatch) reserveCapacity(message *packed.Message, byteCount int) {
	attestationCount := min(message.CountAttestations()*byteCount/message.Length*9/8, maxResignAttestationCount) + bgpsec.MaxHops
	b.attestations = slices.Grow(b.attestations, attestationCount)
	b.items = slices.Grow(b.items, attestationCount*len(message.Items)/message.CountAttestations())
}

func (b *resignBatch) isFull() bool {
	return b.routeCount >= maxResignRouteCount || len(b.attestations) >= maxResignAttestationCount
}

func (b *resignBatch) addPath(hops []bgpsec.Hop) int32 {
	path := pool.ExtendSlice(&b.paths)
	path.Hops = append(path.Hops[:0], hops...)
	return int32(len(b.paths) - 1)
}

func (b *resignBatch) addItem(path int32, set *packed.SetHash, members *packed.Bitmap, attestations []packed.Attestation) {
	start := int32(len(b.attestations))
	b.attestations = append(b.attestations, attestations...)
	b.items = append(b.items, resignItem{
		set: *set, members: *members, path: path, attestationStart: start, attestationEnd: int32(len(b.attestations)),
	})
	b.routeCount += members.Count()
}

func (b *resignBatch) getAttestations(item *resignItem) []packed.Attestation {
	return b.attestations[item.attestationStart:item.attestationEnd]
}

// processUpdates verifies and commits the batch later, and frees it. The caller holds the receiver's mutex.
func (b *resignBatch) processUpdates() {
	r := b.receiver
	r.countUpdates(len(b.items))
	b.firstSequence = r.deferred.allocateSequences(b.routeCount)
	r.deferBatch(b.session, func() {
		background.AcquireSlot(background.PriorityInput)
		defer background.ReleaseSlot()
		background.Run(len(b.attestations), b.verify)
	}, b.commit, b.free)
}

func (b *resignBatch) commit() {
	for items := b.items; len(items) > 0; {
		if !b.receiver.table.UpdateBulk(transition.CauseUpdate, func(tx *rib.Tx) { items = b.commitChunk(tx, items) }) {
			items = nil
		}
		if b.general != nil && (len(items) == 0 || len(b.general.entries) >= maxGeneralCount) {
			b.commitGeneral()
		}
	}
	if len(b.requests) > 0 {
		b.requestRoutes(b.requests)
	}
}

func (b *resignBatch) commitGeneral() {
	b.general.classifyEntries()
	b.general.verify(true)
	b.general.commit(true, true)
	b.general.free()
	b.general = nil
}

// commitChunk commits the first items, and returns the others.
func (b *resignBatch) commitChunk(tx *rib.Tx, items []resignItem) []resignItem {
	r := b.receiver
	r.pipeline.options.BeforeCommit(tx)
	r.deferred.forgetSupersededBefore(b.firstSequence)
	for prefix := range r.deferred.superseded {
		if index, found := tx.FindPrefix(prefix, 0); found {
			b.excluded.Add(index)
		}
	}
	b.fillChunk(items)
	tx.FindSets(b.chunk, func(position int) *packed.SetHash { return &items[position].set })
	tx.PrefetchResigns(r.source, b.chunk)
	var position, validCount, segmentCount, convertedCount int
	for position < len(b.chunk) && convertedCount < maxConvertedCount {
		for range tx.ResignPacked(r.source, b.chunk[position:], &b.excluded) {
			resign := &b.chunk[position]
			validCount += resign.ValidCount
			segmentCount += resign.ValidCount * len(resign.Hops)
			if resign.Set == 0 {
				b.requests = append(b.requests, packed.Request{Set: items[position].set, Members: resign.Members})
			} else if !resign.Members.IsEmpty() {
				convertedCount += resign.Members.Count()
				b.convertToAnnouncements(&tx.ReadTx, &items[position], resign.Set, &resign.Members)
			}
			position++
		}
	}
	tx.FinishResigns()
	r.pipeline.resignCount.Add(uint64(validCount))
	r.pipeline.resignSegmentCount.Add(uint64(segmentCount))
	return items[position:]
}

// fillChunk sets b.chunk, except for the sets, to as many of the first items as one transaction commits. It needs that transaction.
func (b *resignBatch) fillChunk(items []resignItem) {
	b.chunk = b.chunk[:0]
	isReplacingKey := b.receiver.pipeline.isReplacingKey.Load()
	for weight := 0; len(b.chunk) < len(items) && weight < maxChunkWeight; {
		item := &items[len(b.chunk)]
		path := &b.paths[item.path]
		resign := pool.ExtendSlice(&b.chunk)
		resign.IsVerified = item.isVerified && !path.hasFlaggedKey() && !isReplacingKey
		resign.Members = item.members
		resign.Hops = path.Hops
		resign.Attestations = b.getAttestations(item)
		weight += itemWeight + item.members.Count()
	}
}

// convertToAnnouncements adds the routes that a re-sign names to the general batch, as the announcements that it stands for.
// It requests those to which the re-sign does not apply.
func (b *resignBatch) convertToAnnouncements(tx *rib.ReadTx, item *resignItem, set rib.SetID, remaining *packed.Bitmap) {
	r := b.receiver
	hops := b.paths[item.path].Hops
	changed := b.getAttestations(item)
	b.encoding = tx.AppendSetEncoding(b.encoding[:0], set)
	b.members, _ = packed.AppendMembers(b.members[:0], b.encoding) // A stored set is valid.
	request := packed.Request{Set: item.set}
	if b.general != nil {
		clear(b.general.storedItems)
	}
	for position := range remaining.Positions(len(b.members)) {
		prefix := b.members[position]
		if r.deferred.isSuperseded(prefix, b.firstSequence) {
			continue
		}
		index, found := tx.FindPrefix(prefix, 0)
		var route rib.Route
		if found && !b.excluded.Contains(index) {
			route = tx.GetLatest(r.source, index)
		}
		if !isResignOf(tx, &route, set, hops, len(changed)) || !b.hasCapacity() {
			request.Members.Add(position)
			continue
		}
		b.excluded.Add(index)
		b.general.addStoredMember(tx, prefix, &route, hops, changed, b.startTime).isDeferred = true
	}
	if request.Members != (packed.Bitmap{}) {
		b.requests = append(b.requests, request)
	}
}

func isResignOf(tx *rib.ReadTx, route *rib.Route, set rib.SetID, hops []bgpsec.Hop, changedCount int) bool {
	if route.Group == 0 || route.IsRetained || tx.GetGroupSet(route.Group) != set {
		return false
	}
	rekeyedCount := tx.CountRekeyedHops(route.Path, hops)
	return rekeyedCount >= 0 && rekeyedCount <= changedCount
}

// hasCapacity creates the general batch, and bounds the stored attributes and attestations that it copies.
func (b *resignBatch) hasCapacity() bool {
	if b.general == nil {
		b.general = b.receiver.newSessionBatch(b.session, transition.CauseUpdate, &largeBatches)
		b.general.firstSequence = b.firstSequence
	}
	return b.general.attributeByteCount < maxResignAttributeSize && len(b.general.attestations)+bgpsec.MaxHops <= maxCopiedAttestationCount
}

// hasFlaggedKey reports whether a key of the path has left the view since resolveKeys. It needs a transaction.
func (p *receivedPath) hasFlaggedKey() bool {
	return slices.ContainsFunc(p.keys, func(key *Key) bool { return key != nil && key.isWithdrawn })
}
