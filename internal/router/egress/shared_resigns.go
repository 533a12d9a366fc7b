package egress

import (
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file lets the senders that have the same re-signs queued use one encoding of them. Only the target of the router's
// signatures differs, so each sender copies the messages and signs them again. See journal/resign-by-record.md.

const (
	// With fewer senders, or fewer routes in a batch, storing it costs more than it can save.
	minSharingSenderCount = 3
	minSharedRouteCount   = 64
	// maxSharedWeight bounds the memory of all stored batches. A unit of weight has 15 bytes in most tables, and at most about 60.
	maxSharedWeight = 2 << 20
	// maxVariantCount is the number of stored batches that can start with the same set.
	maxVariantCount     = 4
	resignCacheLifetime = 2 * time.Second
)

// sharedResigns is a batch that has only re-signs from dequeueResigns.
type sharedResigns struct {
	resignForm
	// export is the policy whose rules gave the router's pCounts.
	export             *policy.Export
	words              []resignWord
	unqueuedWords      []setWord
	keys               rib.KeySet
	routeCount, weight int

	// isEncoded is closed once the remaining fields are set.
	isEncoded chan struct{}
	messages  []byte
	// inputs holds what each of signatures signs, without the target.
	inputs     []byte
	signatures []sharedSignature
}

// resignForm is what senders must have in common, besides their prepending, in order to share messages.
type resignForm struct {
	// key is nil for a sender that adds no hop.
	key                    *SigningKey
	bgpsec                 familySet
	sendsTrees, signsTrees bool
}

// sharedSignature holds the start of one of the router's signatures in the messages, and the end of its input.
type sharedSignature struct{ offset, inputEnd int32 }

// resignCache holds the recent sharedResigns of a router. Its methods need a transaction.
type resignCache struct {
	mutex sync.RWMutex
	// batches holds, by their first set, the newest first. A SetID may be outdated, and serves only to find candidates.
	batches map[rib.SetID][]*sharedResigns
	weight  int
	// covered holds the prefixes of all batches, and outdated those whose selected route has changed since it was added.
	covered, outdated rib.Set
}

// invalidateRoutes ends the use of the batches that have a prefix of changes.
func (c *resignCache) invalidateRoutes(changes []rib.BestChange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position := 0; position < len(changes) && c.covered.Len() > 0; position++ {
		change := &changes[position]
		c.outdated.AddWord(change.WordIndex, change.Mask&c.covered.GetWord(change.WordIndex))
	}
}

// isOutdated needs c.mutex.
func (c *resignCache) isOutdated(shared *sharedResigns) bool {
	return c.outdated.Len() > 0 &&
		slices.ContainsFunc(shared.words, func(word resignWord) bool { return word.mask&c.outdated.GetWord(word.index) != 0 })
}

// findBatch returns a batch that starts with set, is not outdated and matches, or else nil.
func (c *resignCache) findBatch(set rib.SetID, matches func(*sharedResigns) bool) *sharedResigns {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, shared := range c.batches[set] {
		if matches(shared) && !c.isOutdated(shared) {
			return shared
		}
	}
	return nil
}

// storeBatch drops all other batches if the cache is full, or if one of them has an earlier route to a prefix of shared.
func (c *resignCache) storeBatch(set rib.SetID, shared *sharedResigns) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batches == nil {
		time.AfterFunc(resignCacheLifetime, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.replaceBatches(nil)
		})
	}
	if c.batches == nil || c.weight+shared.weight > maxSharedWeight || c.isOutdated(shared) {
		c.replaceBatches(map[rib.SetID][]*sharedResigns{})
	}
	variants := c.batches[set]
	c.batches[set] = slices.Insert(variants[:min(len(variants), maxVariantCount-1)], 0, shared)
	c.weight += shared.weight
	for _, word := range shared.words {
		c.covered.AddWord(word.index, word.mask)
	}
}

func (c *resignCache) replaceBatches(empty map[rib.SetID][]*sharedResigns) {
	c.batches, c.weight = empty, 0
	c.covered, c.outdated = rib.Set{}, rib.Set{}
}

// resignSharing is the part of a batch that shares re-signs.
type resignSharing struct {
	// offered is set if other senders may use the batch's own re-signs.
	offered *sharedResigns
	// reused holds the batches of other senders that this one sends too.
	reused []*sharedResigns
}

func (b *batch) getResignForm() resignForm {
	form := resignForm{bgpsec: b.sender.bgpsec, sendsTrees: b.sender.sendsTrees}
	if b.sender.isSigning() {
		form.key, form.signsTrees = b.key, b.signsTrees
	}
	return form
}

// reuseResigns dequeues the routes of a stored batch that starts with set, if the sender has all of them queued alike.
// A part of a batch would not do: the signature of a tree attests all of its leaves to the target. Nor would one that lacks
// queued members of its sets, which would then need attestations of their own.
func (b *batch) reuseResigns(selected lane, set rib.SetID) (isReused bool) {
	s := b.sender
	if len(s.pipeline.senders) < minSharingSenderCount {
		return false
	}
	isMissing := func(word resignWord) bool {
		return s.findResignable(selected, word.setWord) != word.mask || s.queue.getResignWord(word.setWord) != word
	}
	isQueued := func(word setWord) bool { return s.findResignable(selected, word) != 0 }
	shared := s.pipeline.resigns.findBatch(set, func(shared *sharedResigns) bool {
		return shared.resignForm == b.getResignForm() && (!s.isSigning() || b.export.HasSamePrependRules(shared.export)) &&
			!slices.ContainsFunc(shared.unqueuedWords, isQueued) && !slices.ContainsFunc(shared.words, isMissing)
	})
	if shared == nil {
		return false
	}
	for _, word := range shared.words {
		s.queue.dequeue(word.setWord, word.mask)
		b.write.words = append(b.write.words, word.setWord)
	}
	for id := range shared.keys {
		s.recordSentKey(id)
	}
	b.write.routeCount += shared.routeCount
	b.weight += shared.weight
	b.reused = append(b.reused, shared)
	return true
}

// offerResigns ends the dequeue of a batch. The caller must then encode it.
func (b *batch) offerResigns() {
	p := b.sender.pipeline
	routeCount, weight := b.write.routeCount, b.weight
	for _, shared := range b.reused {
		routeCount -= shared.routeCount
		weight -= shared.weight
	}
	if len(p.senders) < minSharingSenderCount || len(b.routes)+len(b.withdrawn) > 0 || routeCount < minSharedRouteCount {
		return
	}
	b.offered = &sharedResigns{
		resignForm: b.getResignForm(), export: b.export, words: slices.Clone(b.resignWords), unqueuedWords: slices.Clone(b.unqueuedWords),
		keys: rib.KeySet{}, routeCount: routeCount, weight: weight, isEncoded: make(chan struct{}),
	}
	for position := range b.groups {
		for _, hop := range b.groups[position].Hops {
			if b.groups[position].hasUniformPCount {
				b.offered.keys[model.KeyID{ASN: hop.ASN, SKI: hop.SKI}] = true
			}
		}
	}
	p.resigns.storeBatch(b.firstSet, b.offered)
}

// addSignature notes that the signature of the first attestation of record starts at offset.
func (r *sharedResigns) addSignature(offset int, record *packed.Record) {
	r.inputs = record.Attestations[0].AppendUntargetedInput(r.inputs, &record.Set.Hash, record.Path.Hops)
	r.signatures = append(r.signatures, sharedSignature{int32(offset), int32(len(r.inputs))})
}

func (r *sharedResigns) finishEncoding(messages []byte) {
	r.messages = slices.Clone(messages)
	close(r.isEncoded)
}

// waitForReused returns once the batches that b reuses are encoded. Those were dequeued earlier, so they do not wait for b.
func (b *batch) waitForReused() {
	for _, shared := range b.reused {
		<-shared.isEncoded
	}
}

// appendReused appends the messages of the reused batches with the router's signatures towards the peer. It needs waitForReused.
func (b *batch) appendReused() {
	queue := &b.signingQueue
	for _, shared := range b.reused {
		start := len(b.write.messages)
		b.write.messages = append(b.write.messages, shared.messages...)
		queue.setSigner(b.sender.pipeline, b.key, b.signatureCache)
		inputStart := int32(0)
		for _, signature := range shared.signatures {
			input := shared.inputs[inputStart:signature.inputEnd]
			inputStart = signature.inputEnd
			queue.AddInput(func(dst []byte) []byte { return packed.AppendTarget(append(dst, input...), b.sender.peerASN) })
			queue.addTarget(signatureTarget{signature: (*p256.Signature)(b.write.messages[start+int(signature.offset):])})
		}
		queue.finishSigning()
	}
}

// estimateWork returns the count for background.Run. A reused signature counts half, because its input and message are ready.
func (b *batch) estimateWork() int {
	count := len(b.signedRoutes) + len(b.items)
	for _, shared := range b.reused {
		count += len(shared.signatures) / 2
	}
	return count
}
