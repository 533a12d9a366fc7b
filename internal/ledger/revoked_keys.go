package ledger

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// RevokedKey is what views must know about a revoked key.
type RevokedKey struct {
	Key
	// ViewCause is Cause, unless that is CauseScheduled and the key may have been compromised since.
	ViewCause Cause
	// RevokedAt is when the certificate left the repository or, while it has not, the repository's time of the revocation.
	// A scheduled revocation that a recovery had lost keeps its first time, so that the key's retirement does not start again.
	RevokedAt time.Time
}

// exposure holds the positions of a member's last entries which say that some router's keys, and that any router's, may be compromised.
type exposure struct{ someRouter, anyRouter uint64 }

// obsolescenceMargin exceeds the difference between any two clocks that accept the same certificates.
const obsolescenceMargin = 7 * 24 * time.Hour

// GetExpiryCutoff returns a time that has passed on every node, and that depends only on the entries.
func (s *State) GetExpiryCutoff() time.Time {
	if s.CountEntries() == 0 {
		return time.Time{}
	}
	return s.log.getEntry(s.CountEntries() - 1).Time.Add(-obsolescenceMargin)
}

// IsObsolete reports whether k ended on schedule, and has expired by cutoff. No view needs its revocation.
func (k *Key) IsObsolete(cutoff time.Time) bool {
	return k.isArchivable() && !k.estimateExpiry().After(cutoff)
}

// VisitRevokedKeys calls visitKey for the revoked keys whose description the entries after position may have changed. It may omit
// obsolete and expired ones that those entries do not name, and omits a key while another member has an unrevoked certificate for it
// under the same ASN.
func (s *State) VisitRevokedKeys(position uint64, visitKey func(RevokedKey)) {
	cutoff, isComplete := s.GetExpiryCutoff(), position == 0
	var keys []Key
	if isComplete {
		position = s.position
		s.keys.visitKeys(true, func(key *Key) {
			if key.IsRevoked() && !key.IsObsolete(cutoff) {
				keys = append(keys, *key)
				if key.Cause == CauseScheduled { // Only later entries expose it.
					position = min(position, key.Revocation.Position)
				}
			}
		})
	}
	changedSKIs, exposures := s.listKeyChanges(position)
	addKey := func(key *Key) {
		if key.IsRevoked() && s.MayRevokeInViews(key) {
			visitKey(s.describeRevokedKey(key, exposures[key.Member]))
		}
	}
	if isComplete {
		for index := range keys {
			addKey(&keys[index])
		}
		return
	}
	for member := range exposures {
		for key := range s.iterateMemberKeys(member, cutoff) {
			if !changedSKIs[key.SKI] {
				addKey(&key)
			}
		}
	}
	for ski := range changedSKIs {
		for _, key := range s.keys.listHolders(ski) {
			addKey(&key)
		}
	}
}

func (s *State) listKeyChanges(position uint64) (changedSKIs map[model.SKI]bool, exposures map[uint32]exposure) {
	changedSKIs, exposures = map[model.SKI]bool{}, map[uint32]exposure{}
	addExposure := func(entry *Entry, member uint32, router string) {
		exposed := exposures[member]
		exposed.someRouter = entry.Position
		if router == "" {
			exposed.anyRouter = entry.Position
		}
		exposures[member] = exposed
	}
	for entry := range s.log.iterateEntries(Query{After: position}) {
		switch entry.Kind {
		case KindKeyPublished, KindKeyWithdrawn, KindKeyCertified:
			changedSKIs[entry.SKI] = true
		case KindKeyRevoked, KindKeyRevokedByFederation:
			changedSKIs[entry.SKI] = true
			if entry.Kind == KindKeyRevoked && entry.Cause != CauseEmergency {
				continue
			}
			for _, key := range s.keys.listHolders(entry.SKI) {
				if entry.Kind == KindKeyRevokedByFederation || key.Member == entry.Member {
					addExposure(entry, key.Member, key.Router)
				}
			}
		case KindEmergencyRequested, KindQuarantined:
			addExposure(entry, entry.Member, entry.Router)
		case KindMemberRevoked, KindMemberCertified:
			exposed := exposures[entry.Member]
			exposures[entry.Member] = exposed // The entry may have ended an enrolment, which selects all keys of the member.
		}
	}
	return changedSKIs, exposures
}

// MayRevokeInViews reports whether key has an ASN, and no other member has published an unrevoked certificate for it under that ASN.
// Anyone can certify a public key, and a former holder of an ASN must not revoke the current holder's.
func (s *State) MayRevokeInViews(key *Key) bool {
	return key.ASN != 0 && !slices.ContainsFunc(s.keys.unarchived.getValue(key.SKI), func(other Key) bool {
		return other.Member != key.Member && other.KeyID == key.KeyID && !other.PublishedAt.IsZero() && !other.IsRevoked()
	})
}

func (s *State) getRevocationEntry(key *Key) Entry {
	return s.log.getEntry(s.log.findIndexAfter(key.Revocation.Position - 1))
}

// IsRevocationWitnessed reports whether key has a revocation that was not imported, whatever its other entries are.
func (s *State) IsRevocationWitnessed(key *Key) bool {
	return key.IsRevoked() && (!key.Imported || !s.getRevocationEntry(key).Imported)
}

// GetRevocationTime returns when the repository first had the revocation of key, or zero if it has none.
func (s *State) GetRevocationTime(key *Key) time.Time {
	if !key.IsRevoked() {
		return time.Time{}
	}
	if entry := s.getRevocationEntry(key); !entry.Imported {
		return clock.SelectEarliestSet(key.WithdrawnAt, entry.Time)
	}
	return key.Revocation.At
}

func (s *State) describeRevokedKey(key *Key, exposed exposure) RevokedKey {
	position, entry := key.Revocation.Position, s.getRevocationEntry(key)
	described := RevokedKey{*key, key.Cause, cmp.Or(key.GetEndOfValidity(), entry.Time)}
	if entry.Imported && key.Cause == CauseScheduled {
		described.RevokedAt = clock.SelectEarliestSet(described.RevokedAt, key.Revocation.At)
	}
	member := s.GetMember(key.Member)
	switch {
	case key.Cause != CauseScheduled:
	case s.isRouterExposed(key), position < exposed.anyRouter, key.Router == "" && position < exposed.someRouter:
		described.ViewCause = CauseEmergency
	case s.isRetirementInvalid(key, &Entry{Member: key.Member}, s.GetRouter(key.Member, key.Router).latestRetirementEndAt):
		described.ViewCause = CauseEmergency
	case member.IsRevoked(), position < member.Certification.Position, s.isEnrolmentEnded(&entry):
		described.ViewCause = CauseMember
	}
	return described
}

// isRouterExposed reports whether an emergency on the router of key has followed its revocation. The entry that says
// that a revocation was scheduled can arrive after the revocation and after an emergency.
func (s *State) isRouterExposed(key *Key) bool {
	router := s.GetRouter(key.Member, key.Router)
	return router.retirementEnd.Position > key.Revocation.Position ||
		s.findStatedTime(router.retirementEnd).After(s.findStatedTime(key.Revocation)) ||
		router.partialEndPosition > key.Revocation.Position && !key.ActivatedAt.After(router.partialEndActivatedAt)
}

// precedesRetiredKey reports whether router has activated a key after key, and a schedule has revoked that.
// The theft of key says nothing about the later one, whose routes may still be in use.
func (s *State) precedesRetiredKey(router *Router, key *Key) bool {
	for _, activation := range slices.Backward(router.activations) {
		if key.ActivatedAt.IsZero() || !activation.at.After(key.ActivatedAt) {
			break
		} else if later, _ := s.GetKey(router.Member, activation.ski); later.Cause == CauseScheduled {
			return true
		}
	}
	return false
}

// ListHolders returns the key ski of each member that has named it.
func (s *State) ListHolders(ski model.SKI) []Key { return s.keys.listHolders(ski) }

// AffectsKey reports whether e, a revocation of key, gives it a worse cause or an earlier suspicion.
func (e *Entry) AffectsKey(key *Key) bool {
	cause := e.Cause
	if e.Kind == KindKeyRevokedByFederation {
		cause = CauseFederation
	}
	return cause.canReplace(key.Cause) || e.HasEarlierSuspicion(key)
}

// keepsRetiredKeys reports whether entry leaves valid the key with which router signs: it is an emergency's request for that key,
// or the revocation of a standby. Views then keep the router's retired keys, so that their routes can drain. A thief gains nothing by them.
func (s *State) keepsRetiredKeys(router *Router, entry *Entry) bool {
	isValid := func(ski model.SKI) bool {
		key, isKnown := s.GetKey(router.Member, ski)
		return isKnown && !key.IsRevoked()
	}
	switch entry.Kind {
	case KindEmergencyRequested:
		return isValid(entry.SKI)
	case KindKeyRevoked, KindKeyRevokedByFederation:
		key, _ := s.GetKey(router.Member, entry.SKI)
		return key.ActivatedAt.IsZero() && isValid(router.FindActiveSKI(entry.Position))
	}
	return false
}
