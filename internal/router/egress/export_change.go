package egress

import (
	"math"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// GetExport returns the export policy.
func (s *Sender) GetExport() *policy.Export { return s.export.Load() }

// SetExport applies a policy to the advertised and future routes. It returns once the routes for which the result
// differs are queued. Calls must not overlap.
func (s *Sender) SetExport(export *policy.Export) {
	if s.GetExport().Equal(export) {
		return
	}
	compareExports := func() {}
	s.table.Update(transition.CausePolicy, func(tx *rib.Tx) { compareExports = s.SwitchExport(tx, export) })
	compareExports()
}

// SwitchExport is the first half of SetExport, and compareExports, which is called outside transactions, the second.
// If tx also switches the ROAs, SwitchOrigins must follow it.
func (s *Sender) SwitchExport(tx *rib.Tx, export *policy.Export) (compareExports func()) {
	comparison := &exportComparison{pipeline: s.pipeline, exports: [2]*policy.Export{s.GetExport(), export}, origins: s.pipeline.origins}
	if comparison.exports[0].Equal(export) {
		return func() {}
	}
	tx.Notify(s.signal)
	if slices.Contains(s.pipeline.senders, s) {
		s.selectOriginSets(export)
	}
	s.export.Store(export)
	s.defaults.setExport(comparison.exports[0], export)
	limit := tx.GetIndexLimit()
	s.queue.beginComparison(limit)
	shared := s.pipeline.shareRuleChange(comparison.exports[0], export)
	return func() {
		affected := &rib.Set{}
		if shared != nil {
			affected = shared.findAffected()
		} else {
			affected.AddBelow(limit)
		}
		s.queueDiffering(limit, affected, comparison)
	}
}

// SwitchOrigins gives origins to the export policies. The caller holds every prefix in tx, and passes each to queueChanged
// before its release. isChanged must be true for at least the prefixes whose origin state can differ.
func (p *Pipeline) SwitchOrigins(
	_ *rib.Tx, origins *view.Origins, isChanged func(bgp.Prefix) bool,
) (queueChanged func(tx *rib.Tx, wordIndex int, mask uint64)) {
	p.origins = origins
	senders := slices.DeleteFunc(slices.Clone(p.senders), func(s *Sender) bool { return !s.GetExport().UsesOriginState() })
	return func(tx *rib.Tx, wordIndex int, mask uint64) {
		changed := setWord{index: wordIndex}
		for ; mask != 0 && len(senders) > 0; mask &= mask - 1 {
			if index := rib.GetFirstIndex(wordIndex, mask); tx.GetBest(index).IsBest && isChanged(tx.GetPrefix(index)) {
				changed.mask |= mask & -mask
			}
		}
		for _, sender := range senders {
			sender.queue.addChanges(laneBulk, changed)
		}
	}
}

// addQueuedChanges adds to queued the advertised prefixes for which a change or an emergency's re-sign is queued.
func (p *Pipeline) addQueuedChanges(queued *rib.Set) {
	for _, sender := range p.senders {
		for _, selected := range [...]lane{laneUrgent, laneBulk, laneEmergency} {
			queued.AddIntersection(&sender.queue.lanes[selected], sender.queue.advertised)
		}
	}
}

// wakeSenders follows a release of held prefixes, for which senders may have waited.
func (p *Pipeline) wakeSenders(tx *rib.Tx) {
	for _, sender := range p.senders {
		sender.isBulkBlocked = false
		if sender.isStarted && (sender.defaults.isEnding || sender.hasWriterWork()) {
			tx.Notify(sender.signal)
		}
	}
}

// queueDiffering ends the comparison that outputQueue.beginComparison has started for the prefixes below limit.
// Only those in affected can differ.
func (s *Sender) queueDiffering(limit rib.Index, affected *rib.Set, comparison *exportComparison) {
	for start := rib.Index(0); start < limit; start += batchSize {
		s.changeQueues(func(tx *rib.ReadTx) {
			for first := start; first < min(start+batchSize, limit); first += 64 {
				word := setWord{int(first / 64), math.MaxUint64 >> (64 - min(limit-first, 64))}
				compared := setWord{word.index, word.mask & affected.GetWord(word.index)}
				differing := comparison.findDiffering(tx, compared) | compared.mask&s.getAlternativeWord(word.index)
				s.queue.finishComparison(word, differing|s.external.getWord(word.index))
			}
		})
	}
}

// exportComparison evaluates the previous and the current export policy.
type exportComparison struct {
	pipeline *Pipeline
	exports  [2]*policy.Export
	// origins are those of the previous policy. SwitchOrigins queues the prefixes for which later ones differ.
	origins *view.Origins

	// The remaining fields describe the route that was compared last.
	path       rib.PathID
	attributes policy.Attributes
	matches    [2]policy.Match
	// isEqual is the result for decisions and family, if hasResult.
	decisions          [2]policy.Decision
	family             bgp.Family
	isEqual, hasResult bool
	outgoing           [2]policy.Outgoing
	encoded            [2][]byte
}

// findDiffering returns the prefixes of word whose selected routes the two policies export differently.
func (c *exportComparison) findDiffering(tx *rib.ReadTx, word setWord) (differing uint64) {
	c.path = 0 // A PathID is valid for one transaction.
	for mask := word.mask; mask != 0; mask &= mask - 1 {
		index := rib.GetFirstIndex(word.index, mask)
		_, path, state, _ := tx.GetBestPath(index)
		if state != model.RouteAbsent && !c.compareRoute(tx, path, state, tx.GetPrefix(index)) {
			differing |= mask & -mask
		}
	}
	return differing
}

func (c *exportComparison) compareRoute(tx *rib.ReadTx, path rib.PathID, state model.RouteState, prefix bgp.Prefix) (isEqual bool) {
	if isUnsigned := state == model.RouteUnsigned; path != c.path || isUnsigned != c.attributes.IsUnsigned {
		tx.LoadAccepted(path, &c.attributes)
		c.attributes.IsUnsigned = isUnsigned
		c.path, c.hasResult = path, false
		for side, export := range c.exports {
			c.matches[side] = export.Match(&c.attributes)
		}
	}
	originState := roa.NotFound
	if c.exports[0].UsesOriginState() || c.exports[1].UsesOriginState() {
		originState = c.origins.Validate(prefix.Netip(), c.attributes.GetOriginASN(c.pipeline.options.ASN))
	}
	var decisions [2]policy.Decision
	for side, export := range c.exports {
		decisions[side] = export.Decide(c.matches[side], prefix, originState)
	}
	if !c.hasResult || decisions != c.decisions || prefix.Family != c.family {
		c.decisions = decisions
		c.family = prefix.Family
		c.hasResult = true
		c.isEqual = c.haveEqualResults()
	}
	return c.isEqual
}

// haveEqualResults reports whether the two policies both refuse the route, or advertise it with the same attributes.
func (c *exportComparison) haveEqualResults() bool {
	wasAccepted, isAccepted := c.decisions[0].Reason == policy.ReasonAccepted, c.decisions[1].Reason == policy.ReasonAccepted
	if !wasAccepted || !isAccepted {
		return wasAccepted == isAccepted
	}
	for side, export := range c.exports {
		result := &c.outgoing[side]
		export.Apply(c.decisions[side], &c.attributes, c.family, result)
		encoding := bgp.Encoding{FourByteASN: true, Internal: true}
		c.encoded[side] = bgp.AppendAttributes(c.encoded[side][:0], encoding, &result.Attributes, result.NextHop)
	}
	left, right := &c.outgoing[0], &c.outgoing[1]
	return slices.Equal(c.encoded[0], c.encoded[1]) && left.PCount == right.PCount && left.IsOversized == right.IsOversized &&
		left.NextHop == right.NextHop && left.LinkLocalNextHop == right.LinkLocalNextHop
}
