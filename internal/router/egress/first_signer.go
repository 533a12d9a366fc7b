package egress

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

const (
	// regroupDelay lets one regrouping serve many changes.
	regroupDelay = 2 * time.Second
	// maxRegroupCount is the number of prefixes that one transaction regroups.
	maxRegroupCount = 2048
)

// isFirstSigner reports whether a selected route has no hop yet and can be signed.
func isFirstSigner(tx *rib.ReadTx, path rib.PathID, state model.RouteState) bool {
	return state == model.RouteLocal || state == model.RouteValid && tx.CountHops(path) == 0
}

// SetMaxSetSize chooses the format of the routes that the router signs first: packed with up to maxSetSize prefixes
// in a set, or BGPsec if that is 0. It returns once the advertised routes that this changes are queued.
func (p *Pipeline) SetMaxSetSize(maxSetSize int) {
	var senders []*Sender
	p.options.Table.Update(transition.CausePolicy, func(*rib.Tx) {
		if maxSetSize == p.maxSetSize {
			return
		}
		p.maxSetSize, p.originSets = maxSetSize, nil
		for _, sender := range p.senders {
			sender.selectOriginSets(sender.GetExport())
			if sender.signsPacked() {
				senders = append(senders, sender)
			}
		}
	})
	if len(senders) == 0 {
		return
	}
	affected := p.findPrefixes(rib.WholeTable(), func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return isFirstSigner(tx, route.Path, route.State)
	})
	for _, sender := range senders {
		sender.changeQueues(func(*rib.ReadTx) { sender.queue.addFormatChanges(affected) })
	}
}

func (s *Sender) signsPacked() bool { return s.sendsPacked && s.isSigning() }

// selectOriginSets gives the sender the sets for export. It needs a rib.Tx.
func (s *Sender) selectOriginSets(export *policy.Export) {
	p, previous := s.pipeline, s.originSets
	s.originSets = nil
	if p.maxSetSize > 0 && s.signsPacked() {
		position := slices.IndexFunc(p.originSets, func(sets *originSets) bool { return sets.export.HasSamePrefixFilters(export) })
		if position < 0 {
			position = len(p.originSets)
			p.originSets = append(p.originSets, newOriginSets(export, p.maxSetSize))
		}
		s.originSets = p.originSets[position]
	}
	if previous != nil && previous != s.originSets {
		s.queue.markOtherFormat(&previous.assigned)
		p.dropUnusedOriginSets()
	}
}

func (p *Pipeline) dropUnusedOriginSets() {
	p.originSets = slices.DeleteFunc(p.originSets, func(sets *originSets) bool {
		return !slices.ContainsFunc(p.senders, func(sender *Sender) bool { return sender.originSets == sets })
	})
}

// releaseOriginMembers takes the prefixes whose selected route has changed out of their sets.
func (p *Pipeline) releaseOriginMembers(changes []rib.BestChange) {
	for _, sets := range p.originSets {
		if sets.assigned.Len() == 0 {
			continue
		}
		for _, change := range changes {
			if change.Kind == rib.ChangeSelection {
				sets.releaseWord(setWord{change.WordIndex, change.Mask})
			}
		}
		p.scheduleRegroup(sets)
	}
}

// releaseOriginMember takes a prefix that a rule rejects out of its set, so that no regrouping names it. A ROA can cause that
// without a change of the selected route. Senders that share sets have the same rules if those use the origin state.
func (s *Sender) releaseOriginMember(index rib.Index) {
	sets := s.originSets
	sets.mutex.Lock()
	defer sets.mutex.Unlock()
	sets.release(index)
	s.pipeline.scheduleRegroup(sets)
}

// scheduleRegroup needs the access that changing sets does.
func (p *Pipeline) scheduleRegroup(sets *originSets) {
	if sets.isRegroupScheduled || !sets.isFragmented() {
		return
	}
	sets.isRegroupScheduled = true
	time.AfterFunc(regroupDelay, func() {
		for hasMore := true; hasMore; {
			hasMore = false
			p.options.Table.UpdateBulk(transition.CauseLocal, func(tx *rib.Tx) { hasMore = p.regroupOriginSets(tx, sets) })
		}
	})
}

// regroupOriginSets reports whether it has merged any sets.
func (p *Pipeline) regroupOriginSets(tx *rib.Tx, sets *originSets) bool {
	var moved rib.Set
	if slices.Contains(p.originSets, sets) { // Otherwise its indexes are outdated.
		for _, member := range sets.regroup(tx.GetPrefix, maxRegroupCount) {
			moved.Add(member.index)
		}
	}
	sets.isRegroupScheduled = moved.Len() > 0
	for _, sender := range p.senders {
		if sender.originSets == sets && moved.Len() > 0 {
			sender.queue.addFormatChanges(&moved)
			tx.Notify(sender.signal)
		}
	}
	return sets.isRegroupScheduled
}
