package view

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// source is what the selector knows about one configured cache.
type source struct {
	standardHistory
	address string
	// update is the cache's latest data, or nil since its latest failure.
	update *rtr.Update
	// retained is the cache's latest data, even after a failure.
	retained *rtr.Update
	// isROASource is true for a [[roa_source]], and isPlainTCP for any session without TLS.
	isROASource, isPlainTCP bool
	// hasFailed means that the latest query or connection failed.
	hasFailed bool
	// isShutDown means that a standard cache has sent Cache Shutdown since its latest data.
	isShutDown bool
	// awaitedUntil is when a source that a reload has added stops keeping selector.removedSources in use, or 0.
	awaitedUntil time.Duration
}

func (s *source) isStandardCache() bool { return s.isPlainTCP && !s.isROASource }

// selector is the state machine that chooses the view. It performs no I/O and reads no clock.
type selector struct {
	cycle model.Cycle
	// startedAt is when the router started. An earlier process may have used any view read before then.
	startedAt time.Duration
	needsKeys bool
	// attestedWait is how long after startedAt only a Pathseal cache, if one is configured, may provide the first view.
	attestedWait time.Duration
	origins      *Origins
	// aspaTables holds the inputs of origins.aspas.
	aspaTables []*aspa.Table
	sources    []*source // in configured order
	// removedSources holds the ROA-only sources that a reload has removed, while an added one has yet to answer.
	removedSources []*source
	view           *View
	// selected and adopted are the source and the update from which view derives.
	selected *source
	adopted  *rtr.Update
	// contentChangedAt is when an adopted update last changed the keys or the ROAs.
	contentChangedAt time.Duration
	// nextKeyExpiry is no later than the earliest expiry in view.Keys, and zero only if there is none.
	nextKeyExpiry time.Time
	records       recordUnion
	batches       revocation.HeldBatches
	// repositoryClock has arrived with the latest records.
	repositoryClock clock.Remote
	withdrawals     withdrawalSet
	// savedView has the key IDs and the epoch of an earlier process's last view, and savedSource the address of its cache.
	savedView   View
	savedSource string
}

func (s *selector) getLastView() *View { return cmp.Or(s.view, &s.savedView) }

// updateView reevaluates the view and the origins after a change of the sources or of the time.
func (s *selector) updateView(now Instant) {
	s.records.removeRecords(s.sources, now.Wall)
	if s.view != nil && s.view.records != s.records.all {
		s.setView(*s.view, true, now)
	}
	for _, candidate := range s.sources {
		s.recordHistory(candidate, now.Boot)
		candidate.retained = cmp.Or(candidate.update, candidate.retained)
	}
	if candidate := s.chooseSource(now.Boot); candidate != nil && candidate.update != s.adopted {
		s.adoptSource(candidate, now)
	}
	s.applyExpiries(now)
	s.updateOrigins(now.Boot)
}

func (s *selector) applyExpiries(now Instant) {
	if s.view == nil || s.view.Expired {
		return
	}
	if s.isOrphaned() && !s.view.isOrphaned {
		// The data of a removed cache bridges the time until another cache catches up, or BGPsec has been turned off.
		next := *s.view
		deadline := max(next.ReadAt+s.cycle.FreshnessLimit(), now.Boot+s.cycle.FreshnessLimit()/expiryNoticeDivisor)
		next.ExpiresAt, next.isOrphaned = min(deadline, cmp.Or(next.ExpiresAt, deadline)), true
		s.view = &next
	}
	if deadline, ok := s.getViewDeadline(); ok && now.Boot >= deadline {
		s.setView(View{Position: s.view.Position, Attested: s.view.Attested, Expired: true,
			ReadAt: min(s.view.ReadAt, now.Boot-s.cycle.FreshnessLimit()), ROAs: &roa.Table{}}, true, now)
	} else if hasPassed(s.nextKeyExpiry, now.Wall) {
		s.setView(*s.view, true, now)
	}
}

// isOrphaned reports whether the view came from a cache that is no longer configured, or that has asked for its data to be flushed.
func (s *selector) isOrphaned() bool {
	return s.view != nil && (!slices.Contains(s.sources, s.selected) || s.selected.isShutDown)
}

// getViewDeadline returns when the whole view expires.
func (s *selector) getViewDeadline() (time.Duration, bool) {
	if !slices.ContainsFunc(s.sources, func(candidate *source) bool { return !candidate.isROASource }) {
		return s.view.ReadAt, true
	}
	return s.view.ExpiresAt, s.view.ExpiresAt != 0
}

// computeTimerDelay returns the time until updateView is due. It is at most 0.1 cycle, because
// timers neither follow steps of the wall clock nor count suspension.
func (s *selector) computeTimerDelay(now Instant) time.Duration {
	delay := s.cycle.PollInterval()
	for _, candidate := range slices.Concat(s.sources, s.removedSources) {
		if s.getOwnROAs(candidate, now.Boot) != nil {
			delay = min(delay, candidate.retained.ReadAt+candidate.retained.ExpireInterval-now.Boot)
		}
	}
	if s.awaitsAttestedView(now.Boot) {
		delay = min(delay, s.startedAt+s.attestedWait-now.Boot)
	}
	if s.view == nil || s.view.Expired {
		return delay
	}
	if deadline, ok := s.getViewDeadline(); ok {
		delay = min(delay, deadline-now.Boot)
	}
	if !s.nextKeyExpiry.IsZero() {
		delay = min(delay, s.nextKeyExpiry.Sub(now.Wall))
	}
	return delay
}

// chooseSource returns the source to adopt, or nil to keep the view.
func (s *selector) chooseSource(now time.Duration) *source {
	var attested, standard *source
	for _, candidate := range s.sources {
		switch update := candidate.update; {
		case update == nil || s.isROAOnly(candidate) || s.wouldLoseValidKey(update, now):
		case update.Extended:
			if s.allowsAttested(candidate, now) && (attested == nil || compareUpdates(update, attested.update) > 0) {
				attested = candidate
			}
		case standard == nil && s.allowsStandard(candidate, now):
			standard = candidate
		}
	}
	if attested == nil || standard != nil && standard.update.ReadAt >= attested.update.ReadAt+s.cycle.FreshnessLimit() {
		return standard
	}
	return attested
}

func compareUpdates(x, y *rtr.Update) int {
	return cmp.Or(x.Attestation.Position.Compare(y.Attestation.Position), cmp.Compare(x.ReadAt, y.ReadAt))
}

// allowsAttested reports whether adopting an attested candidate cannot move the view back.
func (s *selector) allowsAttested(candidate *source, now time.Duration) bool {
	if s.view == nil {
		return candidate.update.ReadAt >= s.startedAt
	}
	order := candidate.update.Attestation.Position.Compare(s.view.Position)
	switch {
	case order < 0:
		return false
	case !s.view.Attested:
		return candidate.update.ReadAt >= s.contentChangedAt
	case s.isOrphaned():
		return true
	default:
		return order > 0 || candidate == s.selected || candidate.update.ReadAt > s.view.ReadAt && s.allowsOtherCache(candidate.update, now)
	}
}

// allowsOtherCache reports whether another cache's later read at the view's position may replace the
// view. Different content needs a fault of the selected cache, or two caches that disagree would
// alternate with every read.
func (s *selector) allowsOtherCache(update *rtr.Update, now time.Duration) bool {
	isEmpty := s.view.Keys.Len() == 0 && s.view.ROAs.Len() == 0
	if s.selected.update == nil || isEmpty || s.isNearlyStale(s.view.ReadAt, now) || len(update.DegradedASNs) < len(s.view.DegradedASNs) {
		return true
	}
	if !slices.Equal(update.DegradedASNs, s.view.DegradedASNs) {
		return false
	}
	if update.HasRevocations != s.adopted.HasRevocations {
		return update.HasRevocations // The other cache runs release 0.3.0.
	}
	// The records apply whichever cache is selected, so a cache that has one earlier does not differ.
	hasSameKeys := len(slices.DeleteFunc(update.Keys.ListChangedIDs(s.adopted.Keys), s.records.all.HasID)) == 0
	return hasSameKeys && slices.Equal(update.RetiredKeys, s.adopted.RetiredKeys) && update.ROAs.Equal(s.view.ROAs)
}

// allowsStandard reports whether a standard candidate may be used. A standard cache is assumed to
// lag by less than two cycles, so it replaces an attested view only when that view is stale.
func (s *selector) allowsStandard(candidate *source, now time.Duration) bool {
	update := candidate.update
	switch {
	case s.view == nil:
		return !s.awaitsAttestedView(now)
	case s.view.Expired || s.view.ExpiresAt != 0 && now >= s.view.ExpiresAt:
		return true
	case s.isBehindView(candidate):
		return false
	case s.isOrphaned():
		return !s.view.Attested || !s.hasAttestedSource() || s.view.ComputeFreshTime(s.cycle, now) <= 0 || s.view.IsEnding(s.cycle, now)
	case s.view.Attested:
		return update.ReadAt >= s.view.ReadAt+s.cycle.FreshnessLimit()
	default:
		return now-update.ReadAt < time.Duration(s.cycle) || update.ReadAt > s.view.ReadAt || candidate == s.selected
	}
}

func (s *selector) hasAttestedSource() bool {
	return slices.ContainsFunc(s.sources, func(candidate *source) bool { return !candidate.isPlainTCP })
}

func (s *selector) awaitsAttestedView(now time.Duration) bool {
	return s.view == nil && now < s.startedAt+s.attestedWait && s.hasAttestedSource()
}

func (s *selector) adoptSource(candidate *source, now Instant) {
	update := candidate.update
	previous := s.view
	next := View{Position: update.Attestation.Position, Attested: update.Extended, ReadAt: update.ReadAt, sourceAddress: candidate.address,
		Keys: s.removeWithdrawnKeys(candidate), ROAs: update.ROAs, DegradedASNs: update.DegradedASNs}
	if !next.Attested {
		next.ExpiresAt = update.ReadAt + update.ExpireInterval
	}
	if previous != nil && !next.Attested {
		next.Position = previous.Position
	} else if previous != nil && previous.Attested && previous.Position.Epoch == next.Position.Epoch && !s.isOrphaned() {
		// This position includes everything that the previous read returned.
		next.ReadAt = max(next.ReadAt, previous.ReadAt)
	}
	isSameSource := s.selected == candidate
	s.selected, s.adopted = candidate, update
	s.setView(next, isSameSource, now)
	if previous == nil || previous.KeysVersion != s.view.KeysVersion || previous.ROAs != s.view.ROAs {
		s.contentChangedAt = now.Boot
	}
}

// setView removes expired and revoked keys from next and installs it, unless it equals the current view.
func (s *selector) setView(next View, isSameSource bool, now Instant) {
	previous := cmp.Or(s.view, &View{})
	next.records, next.RetiredKeys, next.RepositoryClock = s.records.all, s.listRetiredKeys(), s.repositoryClock
	// The other keys have passed these checks for previous.
	uncheckedIDs := slices.Concat(next.Keys.ListChangedIDs(previous.Keys), next.records.ListChangedIDs(previous.records))
	next.Keys = removeRevokedKeys(next.Keys, uncheckedIDs, next.records)
	next.Keys = s.removeExpiredKeys(next.Keys, uncheckedIDs, now.Wall)
	next.KeysVersion = previous.KeysVersion + 1
	if s.view != nil && next.Keys.Equal(previous.Keys) {
		next.Keys = previous.Keys
		if next.records == previous.records && slices.Equal(next.RetiredKeys, previous.RetiredKeys) {
			next.KeysVersion = previous.KeysVersion
		}
	}
	if next.KeysVersion != previous.KeysVersion || !isSameSource {
		if derived := s.deriveWithdrawals(&next, uncheckedIDs, now); derived != s.withdrawals {
			s.withdrawals, next.KeysVersion = derived, previous.KeysVersion+1
		}
	}
	next.withdrawals = s.withdrawals
	if s.view != nil && next.ROAs.Equal(previous.ROAs) {
		next.ROAs = previous.ROAs
	}
	if next.KeysVersion != previous.KeysVersion || next.ROAs != previous.ROAs || next.Position != previous.Position ||
		next.ReadAt != previous.ReadAt || next.Attested != previous.Attested || next.Expired != previous.Expired ||
		next.isOrphaned != previous.isOrphaned || !slices.Equal(next.DegradedASNs, previous.DegradedASNs) {
		s.view = &next
	}
}

// removeRevokedKeys returns keys without those of ids that have a record.
func removeRevokedKeys(keys rtr.KeyTable, ids []model.KeyID, records recordTable) rtr.KeyTable {
	return keys.DeleteIDs(slices.DeleteFunc(slices.Clone(ids), func(id model.KeyID) bool { return !records.HasID(id) }))
}

// removeExpiredKeys checks the keys of ids, or all keys once s.nextKeyExpiry has passed, and updates that field.
func (s *selector) removeExpiredKeys(keys rtr.KeyTable, ids []model.KeyID, now time.Time) rtr.KeyTable {
	isExpired := func(key Key) bool {
		if hasPassed(key.ExpiresAt, now) {
			return true
		}
		s.nextKeyExpiry = clock.SelectEarliestSet(s.nextKeyExpiry, key.ExpiresAt)
		return false
	}
	if hasPassed(s.nextKeyExpiry, now) {
		s.nextKeyExpiry = time.Time{}
		ids = keys.ListMatchingIDs(isExpired)
	}
	return keys.ReplaceItems(ids, func(_ model.KeyID, items []Key) []Key {
		if slices.ContainsFunc(items, isExpired) {
			return slices.DeleteFunc(slices.Clone(items), isExpired)
		}
		return items
	})
}

// hasPassed is false for a zero expiry.
func hasPassed(expiry, now time.Time) bool { return !expiry.IsZero() && !now.Before(expiry) }
