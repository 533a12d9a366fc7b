package view

import (
	"net/netip"
	"slices"
	"time"

	"github.com/gaissmai/bart"

	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// maxMatchedPrefixCount is the size of a ROA change from which every route is validated again,
// which then costs less than a trie of the changed prefixes.
const maxMatchedPrefixCount = 1 << 16

// Origins is the immutable set of ROA payloads and ASPAs against which a router validates: the view's and
// those of ROA-only sources. The zero value is empty.
type Origins struct {
	tables roa.Union
	aspas  *aspa.Table
	SourceSummary
}

// SourceSummary describes the sessions behind an Origins.
type SourceSummary struct {
	// ExpectsView means that a configured cache provides a view or may do so, which a ROA-only one does not.
	ExpectsView bool
	// IsSynchronized means that every [[roa_source]] has delivered its data, and every standard cache has done so or failed.
	IsSynchronized bool
	// FailedSourceCount counts the ROA-only sources whose latest query failed.
	FailedSourceCount int
	// LoweredVersionCount is the number of caches and sources whose data has an rtr.Update.VersionError.
	LoweredVersionCount int
	// isPartial means that the view's payloads are missing. One of them could authorize a route
	// that the others contradict, so no route is invalid.
	isPartial bool
}

// IsEmpty reports whether there are no payloads.
func (o *Origins) IsEmpty() bool { return len(o.tables) == 0 }

// Validate returns the origin state of a route (RFC 6811).
func (o *Origins) Validate(prefix netip.Prefix, originASN uint32) roa.State {
	state := o.tables.Validate(prefix, originASN)
	if state == roa.Invalid && o.isPartial {
		return roa.NotFound
	}
	return state
}

// HasSameTables reports whether next validates every route alike because it shares the tables.
func (o *Origins) HasSameTables(next *Origins) bool {
	return slices.Equal(o.tables, next.tables) && (o.isPartial == next.isPartial || o.IsEmpty()) && o.aspas == next.aspas
}

// NewChangeMatcher returns a test for the prefixes whose origin state can differ in next, or nil if there are none.
func (o *Origins) NewChangeMatcher(next *Origins) func(netip.Prefix) bool {
	matchAll := func(netip.Prefix) bool { return true }
	if o.isPartial != next.isPartial && !o.IsEmpty() && !next.IsEmpty() {
		return matchAll
	}
	var changed bart.Lite
	for prefix := range roa.IterateChangedPrefixes(o.tables, next.tables) {
		changed.Insert(prefix)
		if changed.Size() > maxMatchedPrefixCount {
			return matchAll
		}
	}
	if changed.Size() == 0 {
		return nil
	}
	return changed.LookupPrefix
}

// isROAOnly reports whether the source's data cannot become the view. The selected cache stays the
// view without keys, because it has then withdrawn the last one. Unless the router needs keys, a standard
// cache that has never answered counts as a backup of one that has answered without keys.
func (s *selector) isROAOnly(candidate *source) bool {
	update := candidate.retained
	if update == nil && candidate.isStandardCache() && !s.needsKeys {
		return slices.ContainsFunc(s.sources,
			func(other *source) bool {
				return other.isStandardCache() && other.retained != nil && s.isROAOnly(other)
			})
	}
	return candidate.isROASource || update != nil && !update.Extended && update.Keys.Len() == 0 &&
		(candidate != s.selected || update.Version == 0)
}

// expectsView reports whether a configured cache may still provide a view.
func (s *selector) expectsView() bool {
	return slices.ContainsFunc(s.sources, func(candidate *source) bool { return !s.isROAOnly(candidate) })
}

// getOwnROAs returns the payloads that a ROA-only source contributes until its Expire Interval ends, or nil.
func (s *selector) getOwnROAs(candidate *source, now time.Duration) *roa.Table {
	if update := candidate.retained; update != nil && s.isROAOnly(candidate) && !candidate.isShutDown &&
		now < update.ReadAt+update.ExpireInterval {
		return update.ROAs
	}
	return nil
}

// replaceSources keeps the payloads of removed ROA-only sources until the added sources, which may replace them, have answered.
func (s *selector) replaceSources(next []*source, now time.Duration) {
	for _, candidate := range next {
		if len(s.sources) > 0 && !slices.Contains(s.sources, candidate) {
			candidate.awaitedUntil = now + s.cycle.FreshnessLimit()
		}
	}
	for _, candidate := range s.sources {
		if !slices.Contains(next, candidate) && s.getOwnROAs(candidate, now) != nil {
			s.removedSources = append(s.removedSources, candidate)
		}
	}
	s.sources = next
}

func (s *selector) updateOrigins(now time.Duration) {
	next := &Origins{SourceSummary: SourceSummary{ExpectsView: s.expectsView(), IsSynchronized: true}}
	next.isPartial = next.ExpectsView && (s.view == nil || s.view.Expired)
	addTable := func(table *roa.Table) {
		if table != nil && table.Len() > 0 && !slices.Contains(next.tables, table) {
			next.tables = append(next.tables, table)
		}
	}
	if s.view != nil {
		addTable(s.view.ROAs)
	}
	for _, candidate := range s.sources {
		addTable(s.getOwnROAs(candidate, now))
		if candidate.hasFailed && s.isROAOnly(candidate) {
			next.FailedSourceCount++
		}
		if candidate.update != nil && candidate.update.VersionError != nil {
			next.LoweredVersionCount++
		}
		if candidate.retained == nil && (candidate.isROASource || candidate.isPlainTCP && !candidate.hasFailed) {
			next.IsSynchronized = false
		}
	}
	if !slices.ContainsFunc(s.sources, func(candidate *source) bool { return candidate.retained == nil && now < candidate.awaitedUntil }) {
		s.removedSources = nil
	}
	for _, removed := range s.removedSources {
		addTable(s.getOwnROAs(removed, now))
	}
	s.selectASPAs(next, now)
	if s.origins == nil || next.SourceSummary != s.origins.SourceSummary || next.aspas != s.origins.aspas ||
		!slices.Equal(next.tables, s.origins.tables) {
		s.origins = next
	}
}

// shareMemory gives update the memory of equal data in use. That also makes the comparison of two caches' keys cheap.
func (s *selector) shareMemory(update *rtr.Update) {
	if index := slices.IndexFunc(s.origins.tables, update.ROAs.Equal); index >= 0 {
		update.ROAs = s.origins.tables[index]
	}
	for _, other := range s.sources {
		if other.retained != nil && other.retained.Keys.Len() > 0 {
			update.Keys = update.Keys.ShareMemory(other.retained.Keys)
		}
	}
}
