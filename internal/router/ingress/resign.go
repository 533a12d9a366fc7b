package ingress

import (
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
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
	for len(messages) > 0 {
		b := r.newBatch(transition.CauseUpdate)
		for ; len(messages) > 0 && len(b.entries) < minResignBatchSize; messages = messages[1:] {
			if err := bgpsec.ParseResigns(messages[0].Body, b.addResign); err != nil {
				b.free()
				return err
			}
		}
		b.messageCount = len(b.entries)
		b.numberEntries()
		r.deferred.add(b.session, b.verifyResigns, func() {
			b.commitResigns(requestUpdates)
			b.free()
		})
	}
	return nil
}

// minResignBatchSize is the number of routes after which a batch takes no further re-sign message.
const minResignBatchSize = 512

// addResign leaves room for the unchanged signatures.
func (b *batch) addResign(route *bgpsec.Resign) {
	if route.StartsGroup {
		group := pool.ExtendSlice(&b.resignGroups)
		group.hopCount, group.skis = route.HopCount, group.skis[:0]
		for hop := range route.ChangedCount {
			group.skis = append(group.skis, route.GetSKI(hop))
		}
	}
	offset := len(b.signatures)
	b.signatures = slices.Grow(b.signatures, route.HopCount)[:offset+route.HopCount]
	for hop := range route.ChangedCount {
		b.signatures[offset+hop] = *route.GetSignature(hop)
	}
	b.resigns = append(b.resigns, resignEntry{int32(len(b.resignGroups) - 1), route.BaseTag})
	b.entries = append(b.entries, entry{prefix: route.Prefix, arrivalTime: b.startTime, signatureOffset: int32(offset), isDeferred: true})
}

// verifyResigns completes the uncommitted entries from the peer's stored routes, and decides their state.
func (b *batch) verifyResigns() {
	r := b.receiver
	validator, count := r.pipeline.options.GetValidator(), 0
	b.paths, b.acceptedPaths = b.paths[:0], b.acceptedPaths[:0]
	if b.resignPaths == nil {
		b.resignPaths = map[resignBase]int32{}
	}
	clear(b.resignPaths)
	r.table.Read(func(tx *rib.ReadTx) {
		b.findIndexes(tx)
		var previous resignBase
		var path int32
		for position := range b.entries {
			entry := &b.entries[position]
			if !entry.isDeferred {
				continue
			}
			entry.path, entry.needsVerification = pathWithdrawn, false
			if base, isFound := b.copyUnchangedSignatures(tx, position); isFound {
				if base != previous {
					previous, path = base, b.addResignPath(tx, base, validator)
				}
				entry.path, entry.accepted = path, path
				b.classifyResign(entry, base, validator)
				count++
			}
		}
	})
	background.Run(count, func() { b.verify(true) })
}

// copyUnchangedSignatures reports false if the peer's latest route is not the one that was re-signed.
func (b *batch) copyUnchangedSignatures(tx *rib.ReadTx, position int) (base resignBase, isFound bool) {
	entry, resign := &b.entries[position], b.resigns[position]
	if !entry.hasIndex {
		return base, false
	}
	route, group := tx.GetLatest(b.receiver.source, entry.index), &b.resignGroups[resign.group]
	unchanged := b.signatures[entry.signatureOffset:][len(group.skis):group.hopCount]
	isFound = !route.IsRetained && tx.CopyOldestSignatures(unchanged, route) == group.hopCount && bgpsec.GetBaseTag(unchanged) == resign.baseTag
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
	for hop, ski := range b.resignGroups[base.group].skis {
		path.Hops[hop].SKI = ski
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
	b.classifySigned(entry, validator)
	if base.state == model.RouteValid && !b.receiver.pipeline.isReplacingKey.Load() {
		entry.unverifiedCount = uint8(len(b.resignGroups[base.group].skis))
	}
}

// commitResigns runs after all earlier batches are committed. Those, or earlier entries of this batch,
// may have stored the routes that some entries replace, so these entries get a second attempt.
func (b *batch) commitResigns(requestUpdates func([]bgp.Prefix)) {
	b.commit(true, true)
	var remaining []*entry
	for position := range b.entries {
		if entry := &b.entries[position]; entry.isDeferred {
			entry.isDeferred, remaining = false, append(remaining, entry)
		}
	}
	var mismatched []bgp.Prefix
	for len(remaining) > 0 {
		// Each round takes the first remaining entry of each prefix.
		round := map[bgp.Prefix]*entry{}
		remaining = slices.DeleteFunc(remaining, func(entry *entry) bool {
			if round[entry.prefix] == nil {
				round[entry.prefix], entry.isDeferred = entry, true
			}
			return entry.isDeferred
		})
		b.verifyResigns()
		b.commit(true, true)
		for prefix, entry := range round {
			if entry.isDeferred {
				entry.isDeferred, mismatched = false, append(mismatched, prefix)
			}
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
