package view

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/rpki/aspa"
)

// GetASPAs returns the union of the view's ASPAs and those of the ROA-only sources. The pointer changes only with the content.
func (o *Origins) GetASPAs() *aspa.Table { return o.aspas }

// findViewASPAs returns those of the view's cache. If its RTR version has none, it takes the latest of another working cache,
// because they would otherwise come and go whenever the two caches alternate.
func (s *selector) findViewASPAs(now time.Duration) *aspa.Table {
	if s.view == nil || s.view.Expired {
		return nil
	}
	latest := s.adopted
	if !latest.CarriesASPAs() {
		for _, candidate := range s.sources {
			update := candidate.update
			if update != nil && update.CarriesASPAs() && !s.isROAOnly(candidate) && now-update.ReadAt < s.cycle.FreshnessLimit() &&
				(!latest.CarriesASPAs() || compareUpdates(update, latest) > 0) {
				latest = update
			}
		}
	}
	return latest.ASPAs
}

// selectASPAs sets the ASPAs of next. Without the view's, which could authorize further providers, it leaves them empty.
func (s *selector) selectASPAs(next *Origins, now time.Duration) {
	var tables []*aspa.Table
	if !next.isPartial {
		tables = append(tables, s.findViewASPAs(now))
		for _, candidate := range slices.Concat(s.sources, s.removedSources) {
			if s.getOwnROAs(candidate, now) != nil {
				tables = append(tables, candidate.retained.ASPAs)
			}
		}
	}
	tables = slices.DeleteFunc(tables, func(table *aspa.Table) bool { return table == nil })
	if s.origins != nil {
		next.aspas = s.origins.aspas
	}
	if slices.Equal(tables, s.aspaTables) {
		return
	}
	s.aspaTables = tables
	if merged := aspa.MergeTables(tables); !merged.Equal(next.aspas) {
		next.aspas = merged
	}
}
