package router

import (
	"log/slog"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// validationSnapshot is an immutable view and set of ROAs, prepared for validation.
type validationSnapshot struct {
	cycle model.Cycle
	// view is nil before the first view.
	view    *view.View
	origins *view.Origins
	// keys holds those of view and of retired.
	keys keyTable
	// retired holds the retired keys whose routes are still used. If there is one, no period ends before nextRetirementEnd.
	retired           keytable.Table[retirement]
	nextRetirementEnd time.Duration
	// missingKeys holds the keys that the router names to every peer.
	missingKeys keyIDTable
}

type (
	keyTable   = keytable.Table[verificationKey]
	keyIDTable = keytable.Table[model.KeyID]
)

type verificationKey struct {
	key *ingress.Key
	model.KeyID
}

// getKey returns nil if s has no key of id.
func (s *validationSnapshot) getKey(id model.KeyID) *ingress.Key { return s.keys.FindItem(id).key }

// keyChanges lists the differences between the keys of two snapshots. A key that has lost one of its points is in added and in removed.
type keyChanges struct {
	added, removed []model.KeyID
	// retired lists the keys that have left the view, but not the snapshot.
	retired []model.KeyID
}

// deriveNext returns the snapshot of the next view at the given time. It moves ranking from s to that snapshot.
func (s *validationSnapshot) deriveNext(
	next *view.View, origins *view.Origins, now view.Instant, ranking *missingKeyRanking, logger *slog.Logger,
) (derived *validationSnapshot, changes keyChanges) {
	derived = new(*s)
	derived.view, derived.origins = next, origins
	if next == nil || s.view != nil && s.view.KeysVersion == next.KeysVersion && s.computeRetirementDelay(now.Boot) > 0 {
		return derived, changes
	}
	changedIDs := next.ListChangedIDs(s.view)
	derived.updateRetirements(s, changedIDs, now)
	derived.keys = s.keys.ReplaceItems(next.ListChangedKeys(s.view), func(id model.KeyID, items []verificationKey) []verificationKey {
		if derived.isRetired(id) {
			changes.retired = append(changes.retired, id)
			return items
		}
		var points [][65]byte
		for _, key := range next.FindKeys(id) {
			points = append(points, key.PublicKey)
		}
		key := ingress.NewKey(points)
		if len(items) > 0 && (key == nil || !key.ExtendKey(items[0].key)) {
			changes.removed = append(changes.removed, id)
		}
		if key != nil {
			changes.added = append(changes.added, id)
			return []verificationKey{{key, id}}
		} else if len(points) > 0 {
			logger.Warn("router key is not a P-256 point", "asn", id.ASN, "ski", id.SKI)
		}
		return nil
	})
	changedIDs = sortedset.Union(changedIDs, derived.retired.ListChangedIDs(s.retired), model.KeyID.Compare)
	derived.updateRetiredKeys(s, changedIDs, &changes)
	derived.missingKeys = ranking.updateRanks(s, derived, changedIDs)
	return derived, changes
}

// addKeys returns s with the added keys of next, or nil if there are none or one replaces a key of s.
func (s *validationSnapshot) addKeys(next *validationSnapshot, added []model.KeyID) *validationSnapshot {
	if len(added) == 0 || slices.ContainsFunc(added, s.keys.HasID) {
		return nil
	}
	extended := *s
	extended.keys = s.keys.ReplaceItems(added, func(id model.KeyID, _ []verificationKey) []verificationKey { return next.keys.FindItems(id) })
	extended.retired = s.retired.ReplaceItems(added, func(id model.KeyID, _ []retirement) []retirement { return next.retired.FindItems(id) })
	return &extended
}

// FindKey implements ingress.Validator.
func (s *validationSnapshot) FindKey(id model.KeyID) (key *ingress.Key, isWithdrawn bool) {
	key = s.getKey(id)
	return key, key == nil && (s.view.GetWithdrawalCause(id) == view.Revoked || s.view.IsRetired(id))
}

// ProvesKeyMissing implements ingress.Validator.
func (s *validationSnapshot) ProvesKeyMissing(id model.KeyID, arrivalTime time.Duration) bool {
	return s.view.IsReadAfter(arrivalTime, id.ASN, s.cycle)
}

// RejectsPathKey implements ingress.Validator. The key was in a view that is stale or older than the router's,
// so a view that was still fresh at arrivalTime lacks it only if it has been revoked.
func (s *validationSnapshot) RejectsPathKey(id model.KeyID, arrivalTime time.Duration) bool {
	if id.IsAbbreviated() {
		return s.rejectsAbbreviatedKey(id)
	}
	key, isWithdrawn := s.FindKey(id)
	if key != nil || s.view == nil {
		return false
	}
	isFresh := s.view.ComputeFreshTime(s.cycle, max(arrivalTime, s.view.ReadAt)) > 0
	return isWithdrawn || isFresh && !slices.Contains(s.view.DegradedASNs, id.ASN)
}

// MayNetworkSign implements ingress.Validator.
func (s *validationSnapshot) MayNetworkSign(asn uint32) bool {
	return s.view == nil || s.view.Expired || s.view.HasKeysOf(asn) || slices.Contains(s.view.DegradedASNs, asn)
}

// ValidateOrigin implements ingress.Validator.
func (s *validationSnapshot) ValidateOrigin(prefix bgp.Prefix, originASN uint32) roa.State {
	if s.origins.IsEmpty() {
		return roa.NotFound
	}
	return s.origins.Validate(prefix.Netip(), originASN)
}

// getFreshTime returns how much longer the view is fresh. It is not positive for a stale view or none.
func (s *validationSnapshot) getFreshTime() time.Duration {
	return s.view.ComputeFreshTime(s.cycle, clock.Now())
}

// getViewEvent describes the view for the transition log. It omits the retired keys in added.
func (s *validationSnapshot) getViewEvent(fresh bool, added, removed []model.KeyID) transition.Event {
	event := transition.Event{
		Position: s.view.Position, Attested: s.view.Attested, Fresh: fresh, RemovedKeys: removed,
		ReadAt: time.Now().Add(s.view.ReadAt - clock.Now()),
	}
	for _, id := range slices.DeleteFunc(slices.Clone(added), s.isRetired) {
		for _, point := range s.getKey(id).Points() {
			event.AddedKeys = append(event.AddedKeys, transition.ViewKey{KeyID: id, PublicKey: point[:]})
		}
	}
	return event
}
