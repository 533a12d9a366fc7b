package ledger

import (
	"slices"
	"time"
)

// A member may have InitialEntryQuota entries, and DailyEntryQuota more for each day since its first one.
// The scheduled rollovers of 1,024 routers take about 210 a day.
const (
	InitialEntryQuota = 100_000
	DailyEntryQuota   = 1_000
)

// IsRestricting reports whether k belongs to a revocation. Such entries may use a reserve of the size of the quota.
func (k Kind) IsRestricting() bool {
	return slices.Contains([]Kind{
		KindKeyRevoked, KindEmergencyRequested, KindEmergencyFinished, KindQuarantined, KindDecommissioned, KindTLSRevoked,
	}, k)
}

// ComputeQuota returns how many entries the member may have at the time now, without the reserve.
func (m Member) ComputeQuota(now time.Time) int {
	if m.FirstEntryAt.IsZero() {
		return InitialEntryQuota
	}
	return InitialEntryQuota + DailyEntryQuota*max(0, int(now.Sub(m.FirstEntryAt)/(24*time.Hour)))
}

// CheckQuota returns a refusal if member has exhausted its quota, including the reserve if usesReserve is set.
func (s *State) CheckQuota(member uint32, usesReserve bool, now time.Time) *Refusal {
	state := s.GetMember(member)
	limit := state.ComputeQuota(now)
	if usesReserve {
		limit *= 2
	}
	if state.EntryCount < limit {
		return nil
	}
	return newRefusal(CodeQuota, "AS%d has reached its quota of %d ledger entries, which grows by %d a day", member, limit, DailyEntryQuota)
}

// CheckNewKeyQuota is CheckQuota for the publication of a key. It may use the reserve if withdrawsKey is set, or during an emergency.
func (s *State) CheckNewKeyQuota(member uint32, withdrawsKey bool, now time.Time) *Refusal {
	if s.CheckQuota(member, false, now) == nil {
		return nil
	}
	openEmergencies := s.ListEmergencies(func(emergency Emergency) bool { return emergency.Member == member && !emergency.Finish.IsSet() })
	return s.CheckQuota(member, withdrawsKey || len(openEmergencies) > 0, now)
}

// checkEntryQuota never refuses the revocation of a known key, or the router and the activation of a published one:
// the quota has already bounded the number of keys.
func (s *State) checkEntryQuota(entry *Entry) *Refusal {
	key, isKnown := s.GetKey(entry.Member, entry.SKI)
	if isKnown && (entry.Kind == KindKeyRevoked && entry.Cause.canReplace(key.Cause) || entry.Kind == KindKeyRevokedByFederation) ||
		!key.PublishedAt.IsZero() && (entry.Kind == KindKeyCertified || entry.Kind == KindKeyActivated) {
		return nil
	}
	if s.isBoundedRestriction(entry) {
		return nil
	}
	return s.CheckQuota(entry.Member, entry.Kind.IsRestricting(), entry.Time)
}

// isBoundedRestriction reports whether entry restricts a router, and can be repeated only after an entry that the quota bounds.
func (s *State) isBoundedRestriction(entry *Entry) bool {
	router := s.GetRouter(entry.Member, entry.Router)
	activationCount := len(router.activations)
	switch entry.Kind {
	case KindEmergencyRequested:
		return activationCount > 0 && (router.activations[activationCount-1].position > router.compromise.Position ||
			s.log.getEntry(s.log.findIndexAfter(router.compromise.Position-1)).Kind != KindEmergencyRequested)
	case KindQuarantined:
		return activationCount > 0 && !router.Quarantine.IsSet()
	case KindDecommissioned:
		return activationCount > 0 && !router.Decommission.IsSet()
	}
	return entry.Kind == KindEmergencyFinished
}
