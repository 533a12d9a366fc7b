package egress

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// Re-signs stay postponed for postponementTimeout after the last re-sign was received, and for timeoutPerKey longer
// for each retiring key: routers upstream then postpone too, so re-signs arrive with longer gaps.
const (
	postponementTimeout = time.Second
	timeoutPerKey       = 10 * time.Millisecond
)

// postponement holds back the re-signs of routes that still depend on a retiring key of another
// router. Each will arrive with new signatures, and is then signed once for all rollovers on its path.
// While the router's own key is among keys, it holds back all re-signs that it would sign.
type postponement struct {
	// keys is nil while nothing is postponed. knownKeys are all retiring keys, sorted.
	keys                     rib.KeySet
	knownKeys                []model.KeyID
	lastResignTime, deadline time.Time
	// progress has an entry for each of keys.
	progress map[model.KeyID]keyProgress
	expected expectedRollovers
	// expectedKeyCount is the number of keys that have moved from expected to keys.
	expectedKeyCount int
}

func (p *postponement) countRetiringKeys() int { return max(len(p.knownKeys), p.expectedKeyCount) }

// keyProgress is the number of usable routes under a key, and since when it has been that.
type keyProgress struct {
	routeCount int32
	since      time.Time
}

// SetRetiringKeys takes ownership of the sorted set of the keys whose rollovers are draining.
func (p *Pipeline) SetRetiringKeys(ids []model.KeyID) {
	state := &p.postponement
	isChanged := false
	p.options.Table.Read(func(*rib.ReadTx) { isChanged = !slices.Equal(ids, state.knownKeys) })
	if !isChanged {
		return
	}
	p.options.Table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		for change := range sortedset.Diff(state.knownKeys, ids, model.KeyID.Compare) {
			if !change.Withdraw && tx.GetKeyUsage(change.Item).UsableCount > 0 && p.mayDelayResigns(tx) {
				p.awaitKey(tx, change.Item)
			}
		}
		state.knownKeys = ids
	})
}

// awaitKey postpones the re-signs that depend on id.
func (p *Pipeline) awaitKey(tx *rib.Tx, id model.KeyID) {
	state := &p.postponement
	if state.keys == nil {
		state.keys, state.progress = rib.KeySet{}, map[model.KeyID]keyProgress{}
		state.lastResignTime = tx.Now()
		state.deadline = tx.Now().Add(p.options.MaxResignDelay)
		time.AfterFunc(min(postponementTimeout, p.options.MaxResignDelay), p.reviewPostponement)
	}
	state.keys[id], state.progress[id] = true, keyProgress{tx.GetKeyUsage(id).UsableCount, tx.Now()}
}

// reviewPostponement ends the postponement once no more re-signs arrive, or at its deadline.
func (p *Pipeline) reviewPostponement() {
	p.options.Table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		state := &p.postponement
		timeout := postponementTimeout + time.Duration(state.countRetiringKeys())*timeoutPerKey
		if delay := min(state.lastResignTime.Add(timeout).Sub(tx.Now()), state.deadline.Sub(tx.Now())); delay > 0 {
			time.AfterFunc(min(delay, postponementTimeout), p.reviewPostponement)
			if !state.removeStalledKeys(tx, timeout, p.options.ASN) {
				return
			}
		} else {
			state.keys, state.progress, state.expectedKeyCount = nil, nil, 0
		}
		for _, sender := range p.senders {
			sender.releasePostponed(tx)
		}
	})
}

// removeStalledKeys stops waiting for the re-signs under a key that a failed router holds back, while others keep arriving.
// It reports whether routes depend on a removed key.
func (p *postponement) removeStalledKeys(tx *rib.Tx, timeout time.Duration, ownASN uint32) (hasDependents bool) {
	for id := range p.keys {
		if routeCount := tx.GetKeyUsage(id).UsableCount; routeCount != p.progress[id].routeCount {
			p.progress[id] = keyProgress{routeCount, tx.Now()}
		} else if tx.Now().Sub(p.progress[id].since) >= timeout {
			delete(p.keys, id)
			delete(p.progress, id)
			hasDependents = hasDependents || routeCount > 0 || id.ASN == ownASN
		}
	}
	return hasDependents
}

func (s *Sender) releasePostponed(tx *rib.Tx) {
	s.queue.releasePostponed()
	tx.Notify(s.signal)
}

// awaitsOwnKey reports whether the sender would sign with a key that is about to be replaced.
func (s *Sender) awaitsOwnKey() bool {
	p := s.pipeline
	return s.isSigning() && p.key != nil && p.postponement.keys[p.getKeyID(p.key)]
}

// findPostponed returns the prefixes of word whose re-signs wait for another rollover.
func (s *Sender) findPostponed(tx *rib.ReadTx, word setWord) uint64 {
	keys := s.pipeline.postponement.keys
	if keys == nil {
		return 0
	}
	if s.pipeline.postponement.countRetiringKeys() == 1 { // The only rollover is the one that has re-signed these.
		word.mask &^= s.queue.resigned.GetWord(word.index)
	}
	word.mask &^= s.alternatives.GetWord(word.index)
	return filterByPath(tx, word, func(path rib.PathID) bool { return tx.DependsOn(path, keys) })
}

// postponeMembers is findPostponed for the scanned members of a set. It postpones them, and removes them from queued.
func (b *batch) postponeMembers(tx *rib.ReadTx, set rib.SetID, queued *queuedMembers) {
	state := &b.sender.pipeline.postponement
	candidates := queued.all
	if state.countRetiringKeys() == 1 {
		candidates.Subtract(&queued.resigned)
	}
	if state.keys == nil || candidates.IsEmpty() {
		return
	}
	var postponed packed.Bitmap
	for slot := range b.scan.Groups {
		if group := &b.scan.Groups[slot]; group.Members.Overlaps(&candidates) && tx.DependsOn(tx.GetGroupPath(group.ID), state.keys) {
			postponed.Merge(&group.Members)
		}
	}
	postponed.Intersect(&candidates)
	for _, members := range [...]*packed.Bitmap{&queued.all, &queued.resigned, &queued.resignedRepeatedly} {
		members.Subtract(&postponed)
	}
	b.postponedWords = tx.AppendMemberWords(b.postponedWords[:0], set, &postponed)
	for _, word := range b.postponedWords {
		b.sender.queue.postpone(setWord{word.Index, word.Mask})
	}
	b.size += len(b.postponedWords)
}
