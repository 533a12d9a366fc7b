package ingress

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// exceedsPrefixLimit does not count the routes that only graceful restart keeps, or those with a loop.
func (r *Receiver) exceedsPrefixLimit(tx *rib.ReadTx) bool {
	counts := tx.GetCounts(r.source)
	limit := int(r.maxPrefixCount.Load())
	return limit > 0 && counts.PrefixCount-counts.RetainedCount-counts.LoopCount > limit
}

// areAllRoutesWithinLimit also counts the retained routes, so that a series of restarts cannot accumulate them.
func (r *Receiver) areAllRoutesWithinLimit() bool {
	var counts rib.SourceCounts
	r.table.Read(func(tx *rib.ReadTx) { counts = tx.GetCounts(r.source) })
	limit := int(r.maxPrefixCount.Load())
	return limit == 0 || counts.PrefixCount-counts.LoopCount <= limit
}

// SetKeepsLoops makes the table store the routes with a loop that arrive from now on, as rejected ones.
func (p *Pipeline) SetKeepsLoops(keepsLoops bool) { p.keepsLoops.Store(keepsLoops) }

// exceedsLoopLimit reports whether entry has a loop, and the peer already has as many of those as its prefix limit.
func (c *committer) exceedsLoopLimit(entry *entry) bool {
	if entry.state != model.RouteFiltered || entry.path < 0 || !c.paths[entry.path].match.Reason.IsLoop() {
		return false
	}
	limit := int(c.receiver.maxPrefixCount.Load())
	return limit > 0 && c.tx.GetCounts(c.receiver.source).LoopCount >= limit
}

// GetPrefixLimit returns the maxPrefixCount of the last SetImport.
func (r *Receiver) GetPrefixLimit() uint32 { return r.maxPrefixCount.Load() }

// EnforcePrefixLimit closes session if the peer has already sent more prefixes than the last SetImport permits.
func (r *Receiver) EnforcePrefixLimit(session *bgp.Session) {
	exceedsLimit := false
	r.table.Read(func(tx *rib.ReadTx) { exceedsLimit = r.exceedsPrefixLimit(tx) })
	if exceedsLimit {
		session.CloseWithoutRestart(ErrPrefixLimit)
	}
}
