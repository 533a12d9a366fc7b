package ingress

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/rib"
)

// exceedsPrefixLimit does not count the routes that only graceful restart keeps, or those with a CLUSTER_LIST loop.
func (r *Receiver) exceedsPrefixLimit(tx *rib.ReadTx) bool {
	counts := tx.GetCounts(r.source)
	limit := int(r.maxPrefixCount.Load())
	return limit > 0 && counts.PrefixCount-counts.RetainedCount-counts.ClusterLoopCount > limit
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
