package federation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
)

// MergeState implements authority.Fold. The times in the two states order most decisions, so that also a checkpoint of v0.4.0 merges whole.
// It omits OrderIDs, RevokedRouterKeys and ExemptedAt: they stand for events that a checkpoint retains, and that must reach the ledger.
func (Fold) MergeState(current, other State, compareVersions func(subject string) int) (State, []authority.Event) {
	merged := current
	merged.cloneMembers()
	merged.applyEvents(current.ListNodeEvents(other.Nodes, time.Time{}))
	merged.AreOriginsImported = current.AreOriginsImported || other.AreOriginsImported
	merged.applyEvents(current.ListSuccessionEvents(other.Successions...))
	var events []authority.Event
	for _, asn := range slices.Sorted(maps.Keys(other.Members)) {
		member := mergeMembers(current.Members[asn], other.Members[asn], compareVersions(formatSubject(asn, string(kindOriginsSet))))
		merged.Members[asn] = member
		events = append(events, listMergeEvents(asn, current.Members[asn], member)...)
	}
	return merged, events
}

func addMissing[T any](own, others []T, isEqual func(x, y T) bool) []T {
	for _, item := range others {
		if !slices.ContainsFunc(own, func(known T) bool { return isEqual(known, item) }) {
			own = appendCopy(own, item)
		}
	}
	return own
}

// mergeMembers takes the later admission, and applies the ends of both sides to it. originsOrder is positive if other has later Origins.
func mergeMembers(own, other Member, originsOrder int) Member {
	m := own
	m.Requests = addMissing(own.Requests, other.Requests, func(x, y Setting[string]) bool { return x.Value == y.Value })
	m.OriginsEnds = addMissing(own.OriginsEnds, other.OriginsEnds, func(x, y OriginsEnd) bool { return x == y })
	m.RevokedTLSKeys = addMissing(own.RevokedTLSKeys, other.RevokedTLSKeys, func(x, y RevokedTLSKey) bool { return x.Key.isEqual(y.Key) })
	m.RevokedAt = clock.SelectLater(own.RevokedAt, other.RevokedAt)
	switch {
	case !other.IsCertified():
	case own.IsEnrolledAs(other.Enrolment.SKI):
		m.Enrolment = mergeEnrolments(own, other)
		if other.Enrolment.TLSKeySetAt.After(own.Enrolment.TLSKeySetAt) || len(own.TLSKeys) == 0 {
			m.replaceTLSKeys(other)
		}
	case !own.IsEnrolmentEnded(other.Enrolment.SKI) && other.AdmittedAt.After(own.RevokedAt) &&
		(other.AdmittedAt.After(own.AdmittedAt) || other.IsEnrolmentEnded(own.Enrolment.SKI)):
		if own.IsCertified() {
			m.endEnrolment(own.Enrolment.SKI, other.AdmittedAt)
		}
		m.Enrolment, m.AdmittedAt = other.Enrolment.adoptLaterResources(own.Enrolment), other.AdmittedAt
		m.Enrolment.selectSerials(other.Enrolment)
		m.replaceTLSKeys(other)
	case own.IsCertified():
		m.Enrolment = own.Enrolment.adoptLaterResources(other.Enrolment)
		m.Enrolment.selectSerials(own.Enrolment)
	}
	ends := other.EndedEnrolments
	if !other.IsCertified() && own.IsCertified() && other.RevokedAt.After(clock.SelectLater(own.AdmittedAt, own.RevokedAt)) {
		ends = appendCopy(ends, EndedEnrolment{own.Enrolment.SKI, other.RevokedAt}) // The revocation did not know this enrolment.
	}
	for _, ended := range ends {
		if m.IsEnrolledAs(ended.SKI) {
			m.revokeTLSKeys(m.TLSKeys, ended.EndedAt)
		}
		m.endEnrolment(ended.SKI, ended.EndedAt)
	}
	if order := other.RevokedAt.Compare(own.RevokedAt); !m.IsCertified() && !other.IsCertified() &&
		(order > 0 || order == 0 && m.Enrolment.SKI.IsZero()) {
		m.Enrolment.SKI, m.AdmittedAt = other.Enrolment.SKI, clock.SelectLater(m.AdmittedAt, other.AdmittedAt)
	}
	for _, key := range other.EndedKeys {
		if !m.Enrolment.HasKey(key.SKI) {
			m.describeEndedKey(key)
		}
	}
	for _, key := range own.Enrolment.Keys.Value {
		if m.IsEnrolledAs(own.Enrolment.SKI) && !m.Enrolment.HasKey(key.SKI) && other.findEndedKey(key.SKI) >= 0 {
			m.describeEndedKey(EndedKey{key.SKI, key.Serial, own.Enrolment.Validity.NotAfter, own.Enrolment.ASNs.Value})
		}
	}
	m.revokeTLSKeys(slices.DeleteFunc(slices.Clone(other.TLSKeys), m.HasTLSKey), other.Enrolment.TLSKeySetAt)
	// A copy that was selected before the latest departure must not stand for that enrolment's ROAs.
	hasOriginsEnd := len(m.OriginsEnds) > len(own.OriginsEnds)
	if (originsOrder > 0 || hasOriginsEnd && originsOrder == 0) && m.Enrolment.SKI == other.Enrolment.SKI &&
		m.IsCertified() == other.IsCertified() && len(m.OriginsEnds) == len(other.OriginsEnds) {
		m.Origins, m.Departed = other.Origins, other.Departed
	}
	return m
}

// describeEndedKey keeps a description that m has.
func (m *Member) describeEndedKey(key EndedKey) {
	m.endKey(key.SKI)
	if index := m.findEndedKey(key.SKI); m.EndedKeys[index].Serial == nil {
		m.EndedKeys = slices.Clone(m.EndedKeys)
		m.EndedKeys[index] = key
	}
}

// replaceTLSKeys adopts the TLS authorities of other, and revokes those that they replace.
func (m *Member) replaceTLSKeys(other Member) {
	if adopted := slices.DeleteFunc(slices.Clone(other.TLSKeys), m.IsTLSKeyRevoked); len(adopted) > 0 {
		m.revokeTLSKeys(slices.DeleteFunc(slices.Clone(m.TLSKeys), other.HasTLSKey), other.Enrolment.TLSKeySetAt)
		m.TLSKeys, m.Enrolment.TLSKeySetAt = adopted, other.Enrolment.TLSKeySetAt
	}
}

func (e Enrolment) adoptLaterResources(other Enrolment) Enrolment {
	e.Prefixes, e.ASNs = selectLaterSetting(other.Prefixes, e.Prefixes), selectLaterSetting(other.ASNs, e.ASNs)
	return e
}

// mergeEnrolments returns the later of each setting of an enrolment that is current in own and in other.
func mergeEnrolments(own, other Member) Enrolment {
	merged := own.Enrolment.adoptLaterResources(other.Enrolment)
	if other.Enrolment.Validity.NotAfter.After(merged.Validity.NotAfter) {
		merged.Validity = other.Enrolment.Validity
	}
	candidates := []Setting[[]Key]{own.Enrolment.Keys, other.Enrolment.Keys}
	slices.SortStableFunc(candidates, func(x, y Setting[[]Key]) int { return y.DecidedAt.Compare(x.DecidedAt) })
	for _, keys := range candidates {
		isEnded := func(key Key) bool { return own.findEndedKey(key.SKI) >= 0 || other.findEndedKey(key.SKI) >= 0 }
		if keys.Value = slices.DeleteFunc(slices.Clone(keys.Value), isEnded); len(keys.Value) > 0 {
			merged.Keys = keys
			break
		}
	}
	merged.selectSerials(own.Enrolment, other.Enrolment)
	return merged
}

// selectSerials gives each key the serial number of the one of sources that certifies the same, or else a new one.
func (e *Enrolment) selectSerials(sources ...Enrolment) {
	formatContent := func(e *Enrolment) []byte {
		return fmt.Append(nil, e.Prefixes.Value, e.ASNs.Value, e.Validity.NotBefore.Unix(), e.Validity.NotAfter.Unix())
	}
	content := formatContent(e)
	// An earlier certificate with the same content may be on the CRL.
	slices.SortStableFunc(sources, func(x, y Enrolment) int { return y.getLastChangeTime().Compare(x.getLastChangeTime()) })
	e.Keys.Value = slices.Clone(e.Keys.Value)
	for index, key := range e.Keys.Value {
		e.Keys.Value[index].Serial, e.HasRequestedSerials = HashSerial(key.Serial, content), false
		for _, source := range sources {
			keyIndex := slices.IndexFunc(source.Keys.Value, func(other Key) bool { return other.SKI == key.SKI })
			if keyIndex >= 0 && bytes.Equal(formatContent(&source), content) {
				e.Keys.Value[index], e.HasRequestedSerials = source.Keys.Value[keyIndex], source.HasRequestedSerials
				break
			}
		}
	}
}

func (e *Enrolment) getLastChangeTime() time.Time {
	return clock.SelectLater(e.Prefixes.DecidedAt, e.ASNs.DecidedAt)
}

// listMergeEvents returns the ledger's entries for the difference between two states of member asn. They have no effect on merged.
func listMergeEvents(asn uint32, own, merged Member) (events []authority.Event) {
	addEvent := func(entry ledger.Entry) {
		entry.Member = asn
		events = append(events, authority.Event{Entry: entry})
	}
	for _, ended := range merged.EndedEnrolments {
		if !own.IsEnrolmentEnded(ended.SKI) {
			addEvent(ledger.Entry{Kind: ledger.KindMemberRevoked, EnrolmentSKI: ended.SKI, OccurredAt: ended.EndedAt})
		}
	}
	enrolment := merged.Enrolment
	for _, key := range enrolment.Keys.Value {
		if !own.Enrolment.HasKey(key.SKI) {
			addEvent(ledger.Entry{Kind: ledger.KindMemberCertified, SKI: key.SKI, EnrolmentSKI: enrolment.SKI, OccurredAt: enrolment.Keys.DecidedAt})
		}
	}
	for _, key := range merged.EndedKeys {
		if own.findEndedKey(key.SKI) < 0 && !merged.IsEnrolmentEnded(key.SKI) {
			addEvent(ledger.Entry{Kind: ledger.KindCAKeyReplaced, SKI: key.SKI})
		}
	}
	return events
}
