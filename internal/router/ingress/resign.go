package ingress

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/background"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// resignGroup is what consecutive compact re-signs share.
type resignGroup struct {
	hopCount int
	// skis are those of the changed hops.
	skis [][20]byte
}

// resignEntry completes the entry at the same position in a batch of compact re-signs.
type resignEntry struct {
	group   int32
	baseTag bgpsec.BaseTag
}

// resignBase is what re-signs must share in order to share a receivedPath.
type resignBase struct {
	path   rib.PathID
	group  uint16
	reason policy.Reason
	state  model.RouteState
}

// ProcessResigns applies bgpsec.SubtypeResign messages from the last ReadMessages of the session.
// Each route has the effect of the full UPDATE, without running the import policy again.
// requestUpdates, which must not block, gets the prefixes for which the peer's stored route is not
// the one that was re-signed. An error ends the session.
func (r *Receiver) ProcessResigns(messages []bgp.Message, requestUpdates func([]bgp.Prefix)) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, message := range messages {
		opened, complete, err := r.extendOpenBatch(message.Body)
		if opened != nil {
			r.deferBatch(r.session, func() {
				r.deferred.closeBatch(opened, complete)
				opened.verifyResigns()
			}, func() {
				opened.commitResigns(requestUpdates)
			}, func() {
				r.deferred.detachBatch(opened)
				opened.free()
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

const (
	// maxResignSignatureCount is the number of signatures, changed or not, after which a batch takes no further message.
	maxResignSignatureCount = 1 << 14
	// maxResignAttributeSize bounds the bytes of stored attributes that one attempt copies. Further
	// entries count as mismatched: a route of 100 bytes can refer to 64 KiB.
	maxResignAttributeSize = 2 << 20
	// continuationTimeout is how long a batch waits for the messages that its sender has announced.
	continuationTimeout = 50 * time.Millisecond
)

// extendOpenBatch adds the routes of a message to the open batch. It returns that batch if it is new.
func (r *Receiver) extendOpenBatch(body []byte) (opened *batch, complete chan struct{}, err error) {
	d := &r.deferred
	d.openMutex.Lock()
	defer d.openMutex.Unlock()
	if d.open == nil || d.open.firstSequence+uint64(len(d.open.entries)) != d.nextSequence {
		opened = r.newBatch(transition.CauseUpdate, &largeBatches)
		d.open = opened
		d.openComplete = make(chan struct{})
		opened.firstSequence = d.nextSequence
	}
	b := d.open
	previousCount := len(d.open.entries)
	err = bgpsec.ParseResigns(body, b.addResign)
	r.countUpdates(len(b.entries) - previousCount)
	d.allocateSequences(len(b.entries) - previousCount)
	if !bgpsec.IsContinued(body) || len(b.signatures) >= maxResignSignatureCount {
		close(d.openComplete)
		d.open = nil
	}
	return opened, d.openComplete, err
}

// closeBatch returns once b takes no more messages.
func (d *deferredBatches) closeBatch(b *batch, complete <-chan struct{}) {
	select {
	case <-complete:
	case <-time.After(continuationTimeout):
		d.detachBatch(b)
	}
}

// detachBatch makes the next message start a new batch, if b is the open one.
func (d *deferredBatches) detachBatch(b *batch) {
	d.openMutex.Lock()
	defer d.openMutex.Unlock()
	if d.open == b {
		d.open = nil
	}
}

// addResign leaves space for the unchanged signatures.
func (b *batch) addResign(route *bgpsec.Resign) {
	if route.StartsGroup {
		group := pool.ExtendSlice(&b.resignGroups)
		group.hopCount = route.HopCount
		group.skis = group.skis[:0]
		for hop := range route.ChangedCount {
			group.skis = append(group.skis, route.GetSKI(hop))
		}
	}
	offset := len(b.signatures)
	b.signatures = slices.Grow(b.signatures, route.HopCount)[:offset+route.HopCount]
	hintOffset := len(b.hints)
	b.hints = append(b.hints, make([]p256.Hint, route.ChangedCount)...)
	for hop := range route.ChangedCount {
		b.signatures[offset+hop] = *route.GetSignature(hop)
		if hint := route.GetHint(hop); hint != nil {
			b.hints[hintOffset+hop] = *hint
		}
	}
	b.resigns = append(b.resigns, resignEntry{int32(len(b.resignGroups) - 1), route.BaseTag})
	b.entries = append(b.entries, entry{})
	added := &b.entries[len(b.entries)-1]
	added.prefix = route.Prefix
	added.arrivalTime = b.startTime
	added.isDeferred = true
	added.item = noPosition
	added.signatureOffset = int32(offset)
	added.hintOffset = int32(hintOffset)
	added.hintCount = uint8(route.ChangedCount)
}

// verifyResigns completes the uncommitted entries from the peer's stored routes, and decides their state.
func (b *batch) verifyResigns() {
	background.AcquireSlot(background.PriorityInput)
	defer background.ReleaseSlot()
	r := b.receiver
	validator := r.pipeline.options.GetValidator()
	count := 0
	b.paths = b.paths[:0]
	b.acceptedPaths = b.acceptedPaths[:0]
	if b.resignPaths == nil {
		b.resignPaths = map[resignBase]int32{}
	}
	clear(b.resignPaths)
	r.table.Read(func(tx *rib.ReadTx) {
		b.findIndexes(tx)
		var previous resignBase
		var path int32
		copiedSize := 0
		for position := range b.entries {
			entry := &b.entries[position]
			if !entry.isDeferred {
				continue
			}
			entry.path, entry.needsVerification = pathWithdrawn, false
			if base, isFound := b.copyUnchangedSignatures(tx, position); isFound && copiedSize < maxResignAttributeSize {
				if base != previous {
					previous = base
					path = b.addResignPath(tx, base, validator)
					copiedSize += len(b.paths[path].Transitive) + len(b.paths[path].acceptedTransitive) + len(b.paths[path].ClusterList)
				}
				entry.path, entry.accepted = path, path
				b.classifyResign(entry, base, validator)
				count++
			}
		}
	})
	background.Run(count, func() { b.verify(true) })
}

// copyUnchangedSignatures reports false if the peer's latest route is not the one that was re-signed,
// or if the import policy must run again.
func (b *batch) copyUnchangedSignatures(tx *rib.ReadTx, position int) (base resignBase, isFound bool) {
	entry := &b.entries[position]
	resign := b.resigns[position]
	if !entry.hasIndex {
		return base, false
	}
	route := tx.GetLatest(b.receiver.source, entry.index)
	group := &b.resignGroups[resign.group]
	signatures := b.signatures[entry.signatureOffset:][:group.hopCount]
	changedCount := tx.CompleteSignatures(signatures, len(group.skis), &route)
	entry.unverifiedCount = uint8(changedCount)
	isFound = changedCount >= 0 && !route.IsRetained && bgpsec.GetBaseTag(signatures[len(group.skis):]) == resign.baseTag
	return resignBase{route.Path, uint16(resign.group), route.Reason, route.State}, isFound
}

// addResignPath returns the position, in both paths and acceptedPaths, of the stored path with the group's SKIs.
func (b *batch) addResignPath(tx *rib.ReadTx, base resignBase, validator Validator) int32 {
	position, isKnown := b.resignPaths[base]
	if isKnown {
		return position
	}
	position = int32(len(b.paths))
	b.resignPaths[base] = position
	path := pool.ExtendSlice(&b.paths)
	tx.LoadReceived(base.path, &path.Attributes)
	path.rekeyedCount = 0
	for hop, ski := range b.resignGroups[base.group].skis {
		if path.Hops[hop].SKI != ski {
			path.Hops[hop].SKI = ski
			path.rekeyedCount = uint8(hop + 1)
		}
	}
	path.resolveKeys(validator)
	path.acceptedTransitive = tx.AppendAcceptedTransitive(path.acceptedTransitive[:0], base.path)
	b.acceptedPaths = append(b.acceptedPaths, acceptedPath{
		Attributes: policy.Attributes{Header: tx.GetHeader(base.path), Transitive: path.acceptedTransitive},
		decision:   policy.Decision{Reason: base.reason}, received: position,
	})
	return position
}

func (b *batch) classifyResign(entry *entry, base resignBase, validator Validator) {
	if base.reason != policy.ReasonAccepted {
		entry.state = base.state
		return
	}
	changedCount := max(entry.unverifiedCount, b.paths[entry.path].rekeyedCount)
	b.classifySigned(entry, validator)
	if base.state == model.RouteValid && !b.receiver.pipeline.isReplacingKey.Load() {
		entry.unverifiedCount = changedCount
	}
}

// commitResigns runs after all earlier batches are committed. Those may have stored the routes that
// some entries replace, so these entries get a second attempt.
func (b *batch) commitResigns(requestUpdates func([]bgp.Prefix)) {
	b.commit(true, true)
	if !slices.ContainsFunc(b.entries, func(entry entry) bool { return entry.isDeferred }) {
		return
	}
	b.verifyResigns()
	b.commit(true, true)
	var mismatched []bgp.Prefix
	for position := range b.entries {
		if entry := &b.entries[position]; entry.isDeferred {
			mismatched = append(mismatched, entry.prefix)
		}
	}
	if len(mismatched) > 0 {
		requestUpdates(mismatched)
	}
}

// skipsResign reports whether a compact re-sign must wait for its second attempt, because it or an
// earlier one to the same prefix matched no stored route.
func (c *committer) skipsResign(entry *entry) bool {
	if entry.path < 0 {
		c.markMismatch(entry)
	}
	return c.mismatched != nil && c.mismatched[entry.prefix]
}

func (c *committer) markMismatch(entry *entry) {
	if c.mismatched == nil {
		c.mismatched = map[bgp.Prefix]bool{}
	}
	c.mismatched[entry.prefix], entry.isDeferred = true, true
}
