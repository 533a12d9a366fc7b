package egress

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// maxEmergencyASNCount bounds the work for each re-sign. With more emergencies, an order gains little.
const maxEmergencyASNCount = 8

// PrioritizeASNs puts the re-signs through networks with an emergency rollover ahead of the others.
// It matches by ASN, because a queued route no longer has the retiring key.
func (p *Pipeline) PrioritizeASNs(asns []uint32) {
	asns = slices.Compact(slices.Sorted(slices.Values(asns)))
	hasAll := len(asns) <= maxEmergencyASNCount
	asns = asns[:min(len(asns), maxEmergencyASNCount)]
	var previous []uint32
	var isPaused bool
	p.options.Table.Read(func(*rib.ReadTx) { previous, isPaused = p.emergencyASNs, p.pauseTimer != nil })
	if slices.Equal(previous, asns) && (hasAll || !isPaused) {
		return
	}
	needsScan := slices.ContainsFunc(asns, func(asn uint32) bool { return !slices.Contains(previous, asn) })
	p.options.Table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		p.emergencyASNs = asns
		if len(asns) == 0 || !hasAll {
			p.pauseTimer = nil
		} else if len(previous) == 0 && p.mayDelayResigns(tx) {
			p.pauseResigns()
		}
		for _, sender := range p.senders {
			sender.releasePostponed(tx)
		}
		needsScan = needsScan && slices.ContainsFunc(p.senders, func(sender *Sender) bool { return sender.queue.countLane(laneResigns) > 0 })
	})
	if !needsScan {
		return
	}
	var scope rib.Scope
	p.options.Table.Read(func(tx *rib.ReadTx) { scope = tx.GetSignerScope(asns) })
	affected := p.findPrefixes(scope, func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return route.State == model.RouteValid && tx.IsSignedByAny(route.Path, asns)
	})
	for _, sender := range p.listSenders() {
		sender.changeQueues(func(*rib.ReadTx) { sender.queue.prioritizeSet(affected) })
	}
}

// EndIdlePause ends the pause unless an emergency's re-sign has been queued within postponementTimeout. The caller knows that each
// emergency is past its first probe round, so it may be waiting for a failed router.
func (p *Pipeline) EndIdlePause() {
	isIdle := false
	p.options.Table.Read(func(*rib.ReadTx) {
		isIdle = p.pauseTimer != nil && time.Since(p.lastEmergencyResignTime) >= postponementTimeout
	})
	if isIdle {
		p.options.Table.Update(transition.CausePolicy, func(tx *rib.Tx) {
			p.pauseTimer = nil
			p.notifySenders(tx)
		})
	}
}

func (p *Pipeline) notifySenders(tx *rib.Tx) {
	for _, sender := range p.senders {
		tx.Notify(sender.signal)
	}
}

// pauseResigns leaves links and processors, which other routers may share, to the emergencies.
func (p *Pipeline) pauseResigns() {
	var timer *time.Timer
	timer = time.AfterFunc(p.options.MaxResignDelay, func() {
		p.options.Table.Update(transition.CausePolicy, func(tx *rib.Tx) {
			if p.pauseTimer == timer {
				p.pauseTimer = nil
			}
			p.notifySenders(tx)
		})
	})
	p.pauseTimer = timer
}

// ReleaseResigns ends the pause and the postponement if a peer was sent one of the revoked keys, because
// that peer drops the routes whose re-signs wait. It must precede ForgetKeys.
func (p *Pipeline) ReleaseResigns(tx *rib.Tx, revoked []model.KeyID) {
	hasSentKey := func(sender *Sender) bool { return slices.ContainsFunc(revoked, sender.sentKeys.containsKey) }
	if slices.ContainsFunc(p.senders, hasSentKey) {
		p.endResignDelays(tx)
	}
}

func (p *Pipeline) endResignDelays(tx *rib.Tx) {
	p.pauseTimer, p.resignsReleasedAt = nil, tx.Now()
	clear(p.postponement.keys)
	p.postponement.expected = expectedRollovers{}
	for _, sender := range p.senders {
		sender.releasePostponed(tx)
	}
}

// mayDelayResigns is false for Options.MaxResignDelay after endResignDelays, since further re-signs follow a revocation or a first key.
func (p *Pipeline) mayDelayResigns(tx *rib.Tx) bool {
	return tx.Now().Sub(p.resignsReleasedAt) >= p.options.MaxResignDelay
}

func (p *Pipeline) getResignOrder() resignOrder {
	return resignOrder{isOwnEmergency: slices.Contains(p.emergencyASNs, p.options.ASN), isPaused: p.pauseTimer != nil}
}

func (p *Pipeline) queueEmergencies(tx *rib.Tx, changes []rib.BestChange) {
	if len(p.emergencyASNs) == 0 {
		return
	}
	for _, change := range changes {
		if !change.Kind.IsResign() {
			continue
		}
		affected := filterByPath(&tx.ReadTx, setWord{change.WordIndex, change.Mask}, func(path rib.PathID) bool {
			return tx.IsSignedByAny(path, p.emergencyASNs)
		})
		if affected != 0 {
			p.lastEmergencyResignTime = tx.Now()
		}
		for position := 0; affected != 0 && position < len(p.senders); position++ {
			p.senders[position].queue.prioritizeWord(setWord{change.WordIndex, affected})
		}
	}
	for _, sender := range p.senders {
		if sender.queue.countLane(laneEmergency) > 0 {
			tx.Notify(sender.signal)
		}
	}
}
