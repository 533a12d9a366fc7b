package egress

import (
	"math"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// defaultRoutes is the state of the router's own default routes on one session. They are unsigned.
type defaultRoutes struct {
	// isPending means that they must be announced or withdrawn, and isSending that the writer is doing so.
	isPending, isSending bool
	// isEnding means that their withdrawal waits for the routes that may replace them, and isMarked that
	// outputQueue.defaultReplacements holds those.
	isEnding, isMarked bool
}

// isDefaultPending reports whether other routes must wait, because one of them may be the table's default route.
func (s *Sender) isDefaultPending() bool { return s.defaults.isPending || s.defaults.isSending }

func (d *defaultRoutes) setExport(previous, current *policy.Export) {
	d.isEnding, d.isMarked = !current.OriginatesDefault() && (d.isEnding || d.isPending || previous.OriginatesDefault()), false
	d.isPending = current.OriginatesDefault() && (d.isPending || !previous.OriginatesDefault())
	for family := bgp.Family(0); family < bgp.FamilyCount && current.OriginatesDefault() && !d.isPending; family++ {
		comparison := exportComparison{exports: [2]*policy.Export{previous, current}, attributes: policy.NewDefaultAttributes(), family: family}
		d.isPending = !comparison.haveEqualResults()
	}
}

// advanceDefaultWithdrawal makes the withdrawal pending once the changes of the reload that requires it are dequeued.
func (s *Sender) advanceDefaultWithdrawal() {
	if s.defaults.isEnding && !s.defaults.isMarked && s.queue.uncompared.Len() == 0 && s.queue.held.Len() == 0 {
		s.copyLoggedChanges(math.MaxInt, math.MaxInt)
		s.queue.markDefaultReplacements()
		s.defaults.isMarked = true
	}
	if s.defaults.isMarked && s.queue.defaultReplacements.Len() == 0 {
		s.defaults = defaultRoutes{isPending: true}
	}
}

// signalDefaultWithdrawal follows each dequeue. It wakes the writer for advanceDefaultWithdrawal.
func (s *Sender) signalDefaultWithdrawal() {
	if s.defaults.isMarked && s.queue.defaultReplacements.Len() == 0 {
		notify.Send(s.signal)
	}
}

// queueLearnedDefaults lets the table's default routes replace the router's own, and returns the families that have one.
// Each counts as advertised, so that its batch withdraws it if the peer may not have it.
func (s *Sender) queueLearnedDefaults(tx *rib.ReadTx) (queued familySet) {
	for family, isNegotiated := range s.families {
		if index, isFound := tx.FindPrefix(bgp.Prefix{Family: bgp.Family(family)}, 0); isFound && isNegotiated && tx.GetBest(index).IsBest {
			s.queue.advertised.Add(index)
			s.queue.addChanges(laneUrgent, setWord{int(index / 64), 1 << (index % 64)})
			queued[family] = true
		}
	}
	return queued
}

// sendDefaultRoutes announces or withdraws them, as export says. It withdraws none in the families of replaced.
func (s *Sender) sendDefaultRoutes(export *policy.Export, replaced familySet) {
	b := &batch{sender: s, export: export, write: &pendingWrite{}}
	for family, isNegotiated := range s.families {
		prefixes := []bgp.Prefix{{Family: bgp.Family(family)}}
		if isNegotiated && export.OriginatesDefault() {
			route := group{Attributes: policy.NewDefaultAttributes()}
			export.Apply(policy.Decision{}, &route.Attributes, bgp.Family(family), &route.outgoing)
			b.encodeUnsigned(&route, prefixes)
		} else if isNegotiated && !replaced[family] {
			b.write.messages = bgp.AppendWithdrawals(b.write.messages, prefixes)
		}
	}
	s.writeMessages(b.write.messages, false)
}
