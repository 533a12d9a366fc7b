package rib

import (
	"maps"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/transition"
)

// Source is a peer's Adj-RIB-In, or the router's own routes.
type Source struct {
	name       string
	isInternal bool

	// The remaining fields belong to the table.
	routerID netip.Addr
	// number is zero once the source has been removed.
	number uint16
	// generation is 0 or flagGeneration. A route of the other generation is retained.
	generation uint8
	// hasYielded means that selectSuccessor has ever excluded a retained route of the source.
	hasYielded   bool
	counts       SourceCounts
	rejectCounts map[policy.Reason]int
	scope        Scope
	// pendingKeys holds the offsets in ReadTx.sourceKeys that have pending routes.
	pendingKeys map[uint32]struct{}
	watchers    []sourceWatcher
}

// SourceCounts counts the routes of a source.
type SourceCounts struct {
	States StateCounts
	// PrefixCount is the number of prefixes to which the source has a route, and RetainedCount that
	// of those which it has not announced since RetainRoutes.
	PrefixCount, RetainedCount int
	// LoopCount is the number of routes with a loop that are not retained.
	LoopCount int
}

// Name returns the name given to AddSource.
func (s *Source) Name() string { return s.name }

// IsInternal reports whether the source is an iBGP peer.
func (s *Source) IsInternal() bool { return s.isInternal }

// AddSource returns a source without routes. Its name is the last tie-break of selection.
// A table holds at most 32,767 sources.
func (t *Tx) AddSource(name string, isInternal bool) *Source {
	number := slices.Index(t.sources[1:], nil) + 1
	if number == 0 {
		number = len(t.sources)
		t.sources = append(t.sources, nil)
	}
	t.sources[number] = &Source{name: name, isInternal: isInternal, number: uint16(number), rejectCounts: map[policy.Reason]int{}}
	return t.sources[number]
}

// RemoveSource withdraws the routes of a source that announces no more, and frees it.
func (t *Table) RemoveSource(source *Source) {
	t.SweepSource(transition.CauseSession, source, func(tx *Tx, index Index) { tx.Withdraw(source, index) })
	t.Update(transition.CauseSession, func(tx *Tx) { tx.sources[source.number], source.number = nil, 0 })
}

// SweepSource is Sweep over the scope of a source's routes.
func (t *Table) SweepSource(cause transition.Cause, source *Source, visit func(*Tx, Index)) {
	var scope Scope
	t.Read(func(tx *ReadTx) { scope = tx.GetSourceScope(source) })
	t.Sweep(cause, scope, visit)
}

// SetRouterID sets the BGP identifier that selection compares.
func (t *Table) SetRouterID(source *Source, routerID netip.Addr) {
	t.changeSelection(transition.CauseSession, func(*Tx) (scope Scope) {
		if source.routerID != routerID {
			source.routerID = routerID
			scope = source.scope
		}
		return scope
	})
}

// RetainRoutes marks all routes of a source as retained until they are announced again.
// The source must have no retained routes.
func (t *Tx) RetainRoutes(source *Source) {
	source.generation ^= flagGeneration
	source.counts.RetainedCount = source.counts.PrefixCount
	source.counts.LoopCount = 0
}

// ClearRetention ends the retention of a source's route before a further RetainRoutes. It runs no selection.
func (t *Tx) ClearRetention(source *Source, index Index) {
	if t.GetLatest(source, index).IsRetained {
		t.clearRetention(source, index)
	}
}

// GetRouterID returns the value given to SetRouterID.
func (t *ReadTx) GetRouterID(source *Source) netip.Addr { return source.routerID }

// GetCounts counts a source's routes.
func (t *ReadTx) GetCounts(source *Source) SourceCounts { return source.counts }

// GetRejectCounts counts a source's rejected routes by reason.
func (t *ReadTx) GetRejectCounts(source *Source) map[policy.Reason]int {
	counts := maps.Clone(source.rejectCounts)
	maps.DeleteFunc(counts, func(_ policy.Reason, count int) bool { return count == 0 })
	return counts
}

// GetSourceScope returns the scope of a source's routes.
func (t *ReadTx) GetSourceScope(source *Source) Scope { return source.scope }
