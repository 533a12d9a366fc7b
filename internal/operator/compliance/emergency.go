package compliance

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

type memberKey struct {
	member uint32
	ski    model.SKI
}

type memberRouter struct {
	member uint32
	name   string
}

// rollover is an emergency rollover with its row.
type rollover struct {
	*ledger.Emergency
	entry *Entry
}

// listEmergencies returns the emergency rollovers, the revocations of single keys outside them,
// the revocations of members and the replacements of suspected CA keys, in order of their start.
func listEmergencies(summary *ledger.Summary) []*Entry {
	keys := map[memberKey]*ledger.Key{}
	for _, emergency := range summary.Emergencies {
		keys[memberKey{emergency.Member, emergency.SKI}] = nil
	}
	keysByEnrolmentEnd := map[uint64][]*ledger.Key{}
	for index := range summary.Keys {
		key := &summary.Keys[index]
		if position := key.EnrolmentEndPosition; position != 0 {
			keysByEnrolmentEnd[position] = append(keysByEnrolmentEnd[position], key)
		}
		if _, isNamed := keys[memberKey{key.Member, key.SKI}]; isNamed {
			keys[memberKey{key.Member, key.SKI}] = key
		}
	}
	var entries []*Entry
	members := map[uint32]ledger.Member{}
	for _, member := range summary.Members {
		members[member.ASN] = member
		entries = append(entries, listMemberRevocations(member, keysByEnrolmentEnd, summary)...)
		entries = append(entries, listCAKeyCompromises(member, summary.SuspectedCAKeys)...)
	}
	rollovers := map[memberRouter][]rollover{}
	for index := range summary.Emergencies {
		emergency := &summary.Emergencies[index]
		if startsAfterRevocation(emergency, keys[memberKey{emergency.Member, emergency.SKI}]) {
			continue
		}
		entry := describeRollover(emergency, keys[memberKey{emergency.Member, emergency.SKI}], members[emergency.Member], summary.Time)
		router := memberRouter{emergency.Member, emergency.Router}
		rollovers[router] = append(rollovers[router], rollover{emergency, entry})
		// The emergency of a renamed router names the key of its former name.
		if key := keys[memberKey{emergency.Member, emergency.SKI}]; key != nil && key.Router != "" && key.Router != emergency.Router {
			formerName := memberRouter{key.Member, key.Router}
			rollovers[formerName] = append(rollovers[formerName], rollover{emergency, entry})
		}
		entries = append(entries, entry)
	}
	for index := range summary.Keys {
		key := &summary.Keys[index]
		if key.Cause != ledger.CauseEmergency && key.Cause != ledger.CauseFederation {
			continue
		}
		// The emergency of a renamed router reports the retired key of its former name at the time of its request.
		if key.Cause == ledger.CauseEmergency && slices.ContainsFunc(summary.Emergencies, func(emergency ledger.Emergency) bool {
			return emergency.Member == key.Member && emergency.Router != key.Router && emergency.Request.At.Equal(key.ReportedStolenAt)
		}) {
			continue
		}
		entry := describeKeyRevocation(key, summary)
		if isSeparateEmergency(key, entry, rollovers[memberRouter{key.Member, key.Router}], summary.Time) {
			entries = append(entries, entry)
		}
	}
	entries = append(entries, listPendingKeys(summary, rollovers)...)
	slices.SortStableFunc(entries, func(left, right *Entry) int { return left.StartedAt.Compare(right.StartedAt) })
	return entries
}

// startsAfterRevocation reports whether emergency is part of an order and was requested after the emergency revocation of key, which
// may be nil. A late CA can read the order before the trust anchor's revocations. Those have their own rows, and an earlier end.
func startsAfterRevocation(emergency *ledger.Emergency, key *ledger.Key) bool {
	return emergency.IsOrdered() && key != nil && key.Cause == ledger.CauseEmergency && key.Revocation.Position < emergency.Request.Position &&
		key.Revocation.At.Before(emergency.Request.At) && key.Revocation.SuspectedAt.Equal(emergency.GetStart())
}

// listPendingKeys returns a row for each key that a federation-wide emergency has left, unless a rollover of its router has one.
func listPendingKeys(summary *ledger.Summary, rollovers map[memberRouter][]rollover) (entries []*Entry) {
	for _, order := range summary.PendingOrders {
		isInProgress := func(r rollover) bool { return order.HasEmergency(r.ID) && !r.Finish.IsSet() }
		for _, key := range order.Keys {
			if slices.ContainsFunc(rollovers[memberRouter{key.Member, key.Router}], isInProgress) {
				continue
			}
			entry := newEmergencyEntry(key.Member, order.Request)
			entry.KeyID, entry.Router, entry.Cause = key.KeyID, key.Router, ledger.CauseEmergency
			entry.Verdict, entry.Note = Unknown, "the federation has ordered the key replaced, and it is still valid"
			entries = append(entries, entry)
		}
	}
	return entries
}

func newEmergencyEntry(member uint32, request ledger.Decision) *Entry {
	startedAt := clock.SelectEarliestSet(request.SuspectedAt, request.At)
	return &Entry{Member: member, Actor: request.Actor, Reason: request.Reason, StartedAt: startedAt}
}

// isSeparateEmergency reports whether entry, the revocation of the compromised key, needs a row beside those of its router's rollovers.
func isSeparateEmergency(key *ledger.Key, entry *Entry, rollovers []rollover, now time.Time) bool {
	isExceeded := entry.computeDuration(now) > ledger.MaxEmergencyDuration
	// If the publication has superseded the CA's entry, CauseChangedAt is the time of the request.
	revokedAt := cmp.Or(key.ReportedStolenAt, clock.SelectEarliestSet(key.Revocation.At, key.CauseChangedAt))
	return key.Cause == ledger.CauseFederation || !slices.ContainsFunc(rollovers, func(r rollover) bool {
		// A revocation that the rollover has recorded with its own suspicion can have an earlier time, or one from another clock.
		// One that comes from a record has truncated times.
		truncate := revocation.TruncateTime
		followsRequest := !revokedAt.Before(truncate(r.Request.At)) ||
			key.Revocation.Position > r.Request.Position && truncate(key.Revocation.SuspectedAt).Equal(truncate(r.Request.SuspectedAt))
		isPart := followsRequest && !entry.StartedAt.Before(truncate(r.GetStart())) && (!r.Finish.IsSet() || !r.Finish.At.Before(revokedAt))
		endsLater := cmp.Or(entry.EndedAt, now).After(cmp.Or(r.entry.EndedAt, now))
		return isPart && (!endsLater || !isExceeded)
	})
}

func describeKeyRevocation(key *ledger.Key, summary *ledger.Summary) *Entry {
	now := summary.Time
	_, isWitnessed := slices.BinarySearch(summary.WitnessedRevocations, key.Revocation.Position)
	request := key.Revocation
	request.At = cmp.Or(key.ReportedStolenAt, request.At)
	entry := newEmergencyEntry(key.Member, request)
	entry.KeyID, entry.Router = key.KeyID, key.Router
	entry.Cause, entry.Imported = key.Cause, key.Imported && !isWitnessed
	if endedAt := findEndOfValidity(key, now); endedAt.IsZero() {
		entry.Verdict, entry.Note = Unknown, "the CA has not published the revocation"
	} else {
		entry.EndedAt = clock.SelectLater(endedAt, entry.StartedAt)
	}
	return entry
}

func describeMemberRevocation(member uint32, revocation ledger.Decision, keys []*ledger.Key, now time.Time) *Entry {
	entry := newEmergencyEntry(member, revocation)
	entry.ASN, entry.Cause = member, ledger.CauseMember
	entry.EndedAt = revocation.At
	entry.Note = "the federation revoked the member, with all its keys"
	for _, key := range keys {
		endedAt := findEndOfValidity(key, now)
		if endedAt.IsZero() {
			entry.EndedAt, entry.Verdict, entry.Note = time.Time{}, Unknown, "the trust anchor has not published the member's revocation"
			break
		}
		entry.EndedAt = clock.SelectLater(entry.EndedAt, endedAt)
	}
	return entry
}

// describeRollover checks the CA's word for the end of emergency against the repository's record of key, which may be nil.
func describeRollover(emergency *ledger.Emergency, key *ledger.Key, member ledger.Member, now time.Time) *Entry {
	entry := newEmergencyEntry(emergency.Member, emergency.Request)
	entry.KeyID, entry.Router = emergency.KeyID, emergency.Router
	entry.Cause, entry.Imported = ledger.CauseEmergency, emergency.Imported
	var keyEndedAt time.Time
	if key != nil {
		keyEndedAt = findEndOfValidity(key, now)
	}
	finish := emergency.Finish
	// The CA of the next enrolment records a finish at its own start.
	if end := findEndOfEnrolment(member, emergency.Request.Position); end.IsSet() &&
		(!finish.IsSet() || end.Position < finish.Position && end.At.After(emergency.Request.At) && end.At.Before(finish.At)) {
		finish = end
		finish.Reason = "the federation ended the member's enrolment"
	}
	switch {
	case key != nil && key.IsPublished() && keyEndedAt.IsZero():
		entry.Verdict, entry.Note = Unknown, "the key is still valid"
	case key != nil && key.Cause == ledger.CauseFederation && (!finish.IsSet() || key.GetCauseTime().Before(finish.At)):
		entry.EndedAt = clock.SelectLater(keyEndedAt, emergency.Request.At)
		entry.Note = "the federation revoked the key"
	case finish.IsSet():
		entry.EndedAt = clock.SelectLater(keyEndedAt, finish.At)
		entry.Note = finish.Reason
		if emergency.FinishEstimated && !keyEndedAt.After(entry.StartedAt.Add(ledger.MaxEmergencyDuration)) {
			entry.isUpperBound = true
			entry.Note = cmp.Or(finish.Reason, "the emergency finished at an unrecorded time of this period")
		}
	default:
		if !keyEndedAt.IsZero() { // The routers may not have dropped the key then, so the duration is a lower bound.
			entry.EndedAt = clock.SelectLater(keyEndedAt, emergency.Request.At)
		}
		entry.Verdict, entry.Note = Unknown, "the emergency has not finished"
		entry.isInProgress = true
	}
	return entry
}

// findEndOfEnrolment returns the first revocation or new enrolment of member after position, if there is one.
func findEndOfEnrolment(member ledger.Member, position uint64) (end ledger.Decision) {
	for _, decision := range append(slices.Concat(member.Revocations, member.FormerCertifications), member.Certification) {
		if decision.Position > position && (!end.IsSet() || decision.Position < end.Position) {
			end = decision
		}
	}
	return end
}
