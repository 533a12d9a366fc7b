package ledger

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// positionsPerEpoch spaces the epochs, which are times in milliseconds. Positions stay below 2^53, so JSON keeps them exact.
const positionsPerEpoch = 1000

// editor is a State under construction.
type editor struct {
	State
	token     *editToken
	keyPacker packer
	// pendingRetirements are not in State.retired yet; see mergeRetirements.
	pendingRetirements []retirement
}

func (s *State) newEditor() *editor {
	return &editor{State: *s, token: new(editToken)}
}

// finishState returns the edited state.
func (e *editor) finishState() *State {
	e.mergeRetirements()
	return new(e.State)
}

// ApplyEntries returns the state after entries, which the repository has admitted, so it checks nothing.
// An entry without a position gets the next one, and one that s already covers is skipped.
func (s *State) ApplyEntries(entries ...Entry) *State {
	next := s.newEditor()
	for _, entry := range entries {
		if entry.Position == 0 || entry.Position > next.position {
			next.applyEntry(&entry)
		}
	}
	return next.finishState()
}

// BeginEpoch returns a state whose next position exceeds that of any entry which a recovery has lost.
func (s *State) BeginEpoch(epoch uint64) *State {
	next := *s
	next.position = max(s.position, (epoch-1)*positionsPerEpoch)
	return &next
}

func (e *editor) applyEntry(entry *Entry) {
	entry.Position = cmp.Or(entry.Position, e.position+1)
	for _, instant := range []*time.Time{&entry.ExpiresAt, &entry.SuspectedAt, &entry.IssuedUntil} {
		*instant = clock.NormalizeTime(*instant)
	}
	entry.OccurredAt = entry.OccurredAt.UTC() // The log keeps its year for findStatedTime.
	e.log.appendEntry(e.token, entry)
	e.foldEntry(entry)
}

// foldEntry derives what follows from an entry of the log. It may modify entry.
func (e *editor) foldEntry(entry *Entry) {
	e.position = entry.Position
	entry.OccurredAt = clock.NormalizeTime(entry.OccurredAt)
	if entry.ID != "" {
		e.requests.setValue(e.token, requestID{memberName{entry.Member, entry.ID}, entry.Kind}, entry.Position)
	}
	member := e.GetMember(entry.Member)
	member.LastPosition = entry.Position
	member.EntryCount++
	member.FirstEntryAt = cmp.Or(member.FirstEntryAt, entry.Time)
	switch entry.Kind {
	case KindKeyCertified, KindKeyPublished, KindKeyActivated, KindKeyResumed, KindKeyRevoked, KindKeyWithdrawn:
		e.applyKeyEntry(entry)
	case KindKeyRevokedByFederation:
		e.applyFederationRevocation(entry)
	case KindEmergencyRequested, KindEmergencyFinished:
		e.applyEmergencyEntry(entry)
	case KindQuarantined, KindQuarantineLifted, KindDecommissioned, KindRecommissioned:
		e.applyRouterEntry(entry)
	case KindGatesExempted:
		e.applyExemption(entry)
	case KindReplacementOrdered:
		e.applyOrder(entry)
	case KindTLSRevoked:
		e.tlsRevocations.setValue(e.token, entry.Subject, entry.IssuedUntil)
	case KindRootRetired:
		e.retiredRoots = addSKIs(e.retiredRoots, entry.SKI)
	default:
		e.applyMemberEntry(&member, entry)
	}
	e.members.setValue(e.token, member.ASN, member)
}

// loadKey returns the key that entry names, with the fields that entry is the first to state.
func (e *editor) loadKey(entry *Entry) Key {
	key, _ := e.GetKey(entry.Member, entry.SKI)
	key.Member, key.SKI = entry.Member, entry.SKI
	key.Position = cmp.Or(key.Position, entry.Position)
	key.ASN = cmp.Or(key.ASN, entry.ASN)
	key.Router = cmp.Or(key.Router, entry.Router)
	key.ExpiresAt = cmp.Or(key.ExpiresAt, entry.ExpiresAt)
	key.Imported = key.Imported || entry.Imported
	return key
}

func (e *editor) applyKeyEntry(entry *Entry) {
	key := e.loadKey(entry)
	switch entry.Kind {
	case KindKeyCertified:
		key.CertifiedAt = cmp.Or(key.CertifiedAt, entry.GetEventTime())
	case KindKeyPublished:
		key.CertifiedAt = cmp.Or(key.CertifiedAt, entry.GetEventTime())
		key.PublishedAt = cmp.Or(key.PublishedAt, entry.GetEventTime())
		key.ASN, key.ExpiresAt = entry.ASN, entry.ExpiresAt
		key.WithdrawnAt = time.Time{}
	case KindKeyActivated:
		key.ActivatedAt = entry.GetEventTime()
		key.ActivationEstimated = entry.Estimated
		e.insertActivation(e.editRouter(key.Member, key.Router), &key)
	case KindKeyResumed:
		key.ResumedAt = entry.GetEventTime()
	case KindKeyRevoked:
		key.applyRevocation(entry, entry.Cause)
		key.ActivationEstimated = key.ActivationEstimated || entry.Estimated && key.ActivatedAt.IsZero()
		if entry.Cause == CauseEmergency {
			e.markCompromised(key.Member, key.Router, entry)
		}
		e.retireKey(key, entry)
	case KindKeyWithdrawn:
		key.WithdrawnAt = entry.GetEventTime()
		e.retireKey(key, entry)
	}
	e.storeKey(key)
}

// insertActivation links key to the router's previous and next key. Imported activations arrive out of order.
func (e *editor) insertActivation(router *Router, key *Key) {
	index := len(router.activations)
	for index > 0 && router.activations[index-1].at.After(key.ActivatedAt) {
		index--
	}
	if index > 0 {
		previous, _ := e.GetKey(key.Member, router.activations[index-1].ski)
		previous.ReplacedAt, previous.ReplacementEstimated = key.ActivatedAt, key.ActivationEstimated
		e.storeKey(previous)
	}
	if index < len(router.activations) {
		next, _ := e.GetKey(key.Member, router.activations[index].ski)
		key.ReplacedAt, key.ReplacementEstimated = router.activations[index].at, next.ActivationEstimated
	} else {
		router.ActiveSKI = key.SKI
	}
	router.activations = slices.Insert(router.activations, index, activation{key.SKI, key.ActivatedAt, e.position})
}

func (k *Key) applyRevocation(entry *Entry, cause Cause) {
	if !cause.canReplace(k.Cause) {
		if entry.HasEarlierSuspicion(k) {
			k.Revocation.SuspectedAt, k.Revocation.Reason = entry.SuspectedAt, cmp.Or(k.Revocation.Reason, entry.Reason)
		}
		return
	}
	revocation := newDecision(entry)
	if k.IsRevoked() {
		k.CauseChangedAt = revocation.At
		if (k.Cause == CauseScheduled || k.Cause == CauseMember) && cause.canReplace(CauseMember) {
			k.ReportedStolenAt = revocation.At
		}
		revocation.SuspectedAt = clock.SelectEarliestSet(revocation.SuspectedAt, k.Revocation.SuspectedAt)
		// The publication has superseded the entry of its request. At must not move, since it can be the end of the key's validity.
		if k.Cause == CauseUnknown && cause == CauseEmergency && revocation.At.Before(k.Revocation.At) {
			revocation.SuspectedAt = clock.SelectEarliestSet(revocation.SuspectedAt, revocation.At)
		}
		// The federation's revocation of a published key starts an emergency, unless one has started before.
		if cause != CauseFederation || !k.IsPublished() || k.Cause == CauseEmergency {
			revocation.At = k.Revocation.At
		}
	}
	if k.Cause == CauseEmergency && !k.IsPublished() {
		revocation.Actor, revocation.Reason = k.Revocation.Actor, cmp.Or(k.Revocation.Reason, revocation.Reason)
	}
	k.Revocation, k.Cause = revocation, cause
}

func (e *editor) applyFederationRevocation(entry *Entry) {
	owned := e.loadKey(entry)
	e.storeKey(owned)
	for _, key := range e.keys.listHolders(entry.SKI) {
		if key.Member == entry.Member {
			key.applyRevocation(entry, CauseFederation)
		} else { // Any member can name the SKI, and reads its own record of the key.
			key.applyRevocation(&Entry{Position: entry.Position, Time: entry.GetEventTime()}, CauseFederation)
		}
		e.storeKey(key)
		e.markCompromised(key.Member, key.Router, entry)
	}
	if owned.Cause == CauseFederation {
		return
	}
	e.notices.Revoked = append(slices.Clip(e.notices.Revoked), KeyRevocation{model.KeyID{ASN: entry.ASN, SKI: entry.SKI}, entry.Proof})
	e.notices.Version = entry.Position
}

func (e *editor) applyEmergencyEntry(entry *Entry) {
	emergency, isRequested := e.GetEmergency(entry.Member, entry.ID)
	switch {
	case entry.Kind == KindEmergencyRequested:
		emergency = Emergency{
			ID: entry.ID, Member: entry.Member, Router: entry.Router, KeyID: model.KeyID{ASN: entry.ASN, SKI: entry.SKI},
			Request: newDecision(entry), Imported: entry.Imported,
		}
		e.markCompromised(entry.Member, entry.Router, entry)
	case isRequested:
		emergency.Finish = newDecision(entry)
		emergency.FinishEstimated = emergency.Request.At.Before(e.GetStartTime()) && (entry.OccurredAt.IsZero() || entry.Estimated)
	default:
		return
	}
	e.emergencies.setValue(e.token, memberName{entry.Member, entry.ID}, emergency)
}

// editRouter returns the editor's own copy of a router.
func (e *editor) editRouter(member uint32, name string) *Router {
	router, isCopied := editValue(&e.routers, e.token, memberName{member, name})
	if isCopied {
		router.Member, router.Name, router.activations = member, name, slices.Clip(router.activations)
	}
	return router
}

func (e *editor) applyRouterEntry(entry *Entry) {
	if entry.Kind == KindQuarantined {
		e.markCompromised(entry.Member, entry.Router, entry)
	}
	switch router := e.editRouter(entry.Member, entry.Router); entry.Kind {
	case KindQuarantined:
		router.Quarantine = newDecision(entry)
	case KindQuarantineLifted:
		router.Quarantine = Decision{}
	case KindDecommissioned:
		router.Decommission = newDecision(entry)
	case KindRecommissioned:
		router.Decommission = Decision{}
	}
}

func (e *editor) applyMemberEntry(member *Member, entry *Entry) {
	switch entry.Kind {
	case KindFrozen:
		member.Freeze = newDecision(entry)
	case KindUnfrozen:
		member.Freeze = Decision{}
		member.unfreezePosition = entry.Position
	case KindHistoryImported:
		member.HistoryImport = newDecision(entry)
	case KindHistoryGap:
		gap := Gap{entry.Router, entry.OccurredAt, cmp.Or(entry.ExpiresAt, entry.Time), entry.Reason}
		if !entry.ExpiresAt.IsZero() && gap.From.After(gap.To) { // Earlier releases restored an unknown start as the entry's time.
			gap.From = time.Time{}
		}
		member.Gaps = append(slices.Clip(member.Gaps), gap)
	case KindOriginsEnded:
		member.OriginsEnd = newDecision(entry)
		e.recordEndedManifest(entry)
	case KindMemberCertified:
		e.membershipPosition = entry.Position
		if entry.EnrolmentSKI != member.EnrolmentSKI {
			member.CAKeys = removeSKI(member.CAKeys, entry.SKI)
			e.endEnrolment(member, entry)
			member.EnrolmentSKI = entry.EnrolmentSKI
			if member.Certification.IsSet() {
				member.FormerCertifications = append(slices.Clip(member.FormerCertifications), member.Certification)
			}
			member.Certification = newDecision(entry)
			member.OriginsEnd = Decision{}
			member.EntryCount = 1
		}
		member.CAKeys = addSKIs(member.CAKeys, entry.SKI)
	case KindCAKeyReplaced:
		member.CAKeys = removeSKI(member.CAKeys, entry.SKI)
		member.EndedCAKeys = addSKIs(member.EndedCAKeys, entry.SKI)
		if !entry.SuspectedAt.IsZero() {
			member.CAKeyCompromises = append(slices.Clip(member.CAKeyCompromises), newDecision(entry))
		}
	case KindMemberRevoked:
		e.membershipPosition = entry.Position
		e.backdateMemberRevocation(member, entry)
		if entry.Actor == WriterRepository && entry.EnrolmentSKI == member.EnrolmentSKI {
			entry.SuspectedAt = member.Certification.At // A publication does not say when the revocation was requested.
		}
		if entry.Imported && !entry.EnrolmentSKI.IsZero() && !slices.Contains(member.RevokedEnrolments, entry.EnrolmentSKI) {
			imported := ImportedRevocation{newDecision(entry), entry.Estimated}
			member.ImportedRevocations = append(slices.Clip(member.ImportedRevocations), imported)
		}
		if entry.EnrolmentSKI.IsZero() || entry.EnrolmentSKI == member.EnrolmentSKI || !member.Certification.IsSet() {
			isRepeated := member.IsRevoked() && slices.Contains(member.RevokedEnrolments, entry.EnrolmentSKI)
			if isRepeated && (entry.SuspectedAt.IsZero() || entry.ID != "") {
				member.RepeatedRevocationPositions = append(slices.Clip(member.RepeatedRevocationPositions), entry.Position)
			}
			e.endEnrolment(member, entry)
			member.Revocations = append(slices.Clip(member.Revocations), newDecision(entry))
		}
		member.RevokedEnrolments = addSKIs(member.RevokedEnrolments, entry.EnrolmentSKI)
	}
}

// endEnrolment revokes the member's current enrolment, if it has one, with its CA keys and its router keys.
func (e *editor) endEnrolment(member *Member, entry *Entry) {
	if member.EnrolmentSKI.IsZero() || slices.Contains(member.RevokedEnrolments, member.EnrolmentSKI) {
		return
	}
	member.RevokedEnrolments = addSKIs(member.RevokedEnrolments, member.EnrolmentSKI)
	member.EndedCAKeys = addSKIs(member.EndedCAKeys, member.CAKeys...)
	member.CAKeys = nil
	isAffected := func(key *Key) bool { return key.Member == member.ASN && (!key.IsRevoked() || key.IsPublished()) }
	for _, key := range e.ListUnarchivedKeys(isAffected) {
		key.applyRevocation(entry, CauseMember)
		key.EnrolmentEndPosition = cmp.Or(key.EnrolmentEndPosition, entry.Position)
		e.storeKey(key)
	}
	e.dropRetiredKeys(entry, func(retired retirement) bool { return retired.router.member == member.ASN })
}

// addSKIs returns the union of set and the nonzero elements of added. It does not modify set.
func addSKIs(set []model.SKI, added ...model.SKI) []model.SKI {
	for _, ski := range added {
		if !ski.IsZero() && !slices.Contains(set, ski) {
			set = append(slices.Clip(set), ski)
		}
	}
	return set
}

func removeSKI(set []model.SKI, removed model.SKI) []model.SKI {
	return slices.DeleteFunc(slices.Clone(set), func(ski model.SKI) bool { return ski == removed })
}
