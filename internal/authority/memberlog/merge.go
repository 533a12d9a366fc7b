package memberlog

import (
	"slices"
	"strconv"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	routerSubjectPrefix = "router/"
	freezeSubject       = "freeze"
)

func (p Payload) getSubject() string {
	subject := append(make([]byte, 0, 64), "roa/"...)
	subject = append(strconv.AppendUint(subject, uint64(p.ASN), 10), '/')
	subject = append(p.Prefix.AppendTo(subject), '-')
	return string(strconv.AppendUint(subject, uint64(p.MaxLength), 10))
}

func (r ROAs) selectSubjects(isSelected func(subject string) bool) ROAs {
	return slices.DeleteFunc(slices.Clone(r), func(payload Payload) bool { return !isSelected(payload.getSubject()) })
}

// ListSubjects implements authority.Splitter. Each ROA payload is a subject.
func (Fold) ListSubjects(event authority.Event) (subjects []string) {
	if event.Kind == KindROAsChanged {
		change := decodeData[roaChange](event)
		for _, payload := range slices.Concat(change.Added, change.Removed) {
			subjects = append(subjects, payload.getSubject())
		}
	}
	return subjects
}

// SelectSubjects implements authority.Splitter.
func (Fold) SelectSubjects(event authority.Event, isSelected func(subject string) bool) authority.Event {
	change := decodeData[roaChange](event)
	change.Added, change.Removed = change.Added.selectSubjects(isSelected), change.Removed.selectSubjects(isSelected)
	event.Data = newEvent(event.Entry, change).Data
	return event
}

// MergeState implements authority.Fold. Of two equal versions, which two seeds have, the one with the item wins.
func (Fold) MergeState(current, other State, compareVersions func(subject string) int) (State, []authority.Event) {
	isLater := func(subject string) bool { return compareVersions(subject) > 0 }
	isNotEarlier := func(subject string) bool { return compareVersions(subject) >= 0 }
	merged := current
	mergeROAs := func(own, others ROAs) ROAs {
		return own.RemovePayloads(own.RemovePayloads(others).selectSubjects(isLater)).
			AddPayloads(others.RemovePayloads(own).selectSubjects(isNotEarlier))
	}
	merged.ROAs, merged.RequestedROAs = mergeROAs(current.ROAs, other.ROAs), mergeROAs(current.RequestedROAs, other.RequestedROAs)
	for _, item := range slices.Concat(current.ASPAs, other.ASPAs) {
		subject := formatASPASubject(item.Customer)
		if _, isFound := current.ASPAs.findIndex(item.Customer); isLater(subject) || !isFound && isNotEarlier(subject) {
			if index, isFound := other.ASPAs.findIndex(item.Customer); isFound {
				item = other.ASPAs[index]
			} else {
				item.Providers = nil
			}
			merged.ASPAs = merged.ASPAs.ApplyChange(item)
		}
	}
	var events []authority.Event
	author := Author{Actor: ActorConfiguration}
	for _, router := range current.Routers {
		if !other.Routers.HasRouter(router.Name) && isLater(routerSubjectPrefix+router.Name) {
			merged.Routers, events = merged.Routers.removeRouter(router.Name), append(events, author.RemoveRouter(router.Name))
		}
	}
	for _, router := range other.Routers {
		subject, isEnrolled := routerSubjectPrefix+router.Name, current.Routers.HasRouter(router.Name)
		if isLater(subject) || !isEnrolled && isNotEarlier(subject) {
			merged.Routers = merged.Routers.removeRouter(router.Name).storeRouter(router)
			if !isEnrolled {
				events = append(events, authority.Event{Entry: author.newEntry(ledger.KindRecommissioned, router.Name)})
			}
		}
	}
	if isLater(freezeSubject) || !current.IsFrozen() && isNotEarlier(freezeSubject) {
		if merged.Freeze = other.Freeze; other.IsFrozen() != current.IsFrozen() {
			events = append(events, author.SetFreeze(other.IsFrozen()))
		}
	}
	for _, certificate := range other.Certificates { // The CA removes those of the keys that the ledger has revoked.
		merged.Certificates = applyCertificateEvent(merged.Certificates, author.IssueCertificate(certificate))
	}
	for _, record := range current.TLSCertificates.ListMissing(other.TLSCertificates, time.Time{}) {
		merged.TLSCertificates = merged.TLSCertificates.AddRecord(record, time.Time{})
	}
	merged.JoinTokens = current.JoinTokens.mergeTokens(other.JoinTokens, func(token JoinToken) bool {
		return token.Role == identity.RoleRouter && !isNotEarlier(routerSubjectPrefix+token.Name) && !current.Routers.HasRouter(token.Name)
	})
	return merged, events
}

// mergeTokens returns the union. A token keeps the revocation of either side, and its use in t. isVoid selects those of other to revoke.
func (t JoinTokens) mergeTokens(other JoinTokens, isVoid func(JoinToken) bool) JoinTokens {
	t = slices.Clone(t)
	for _, token := range other {
		index := t.findIndex(token.Digest)
		if index < 0 {
			token.IsRevoked = token.IsRevoked || isVoid(token)
			t = append(t, token)
			continue
		}
		t[index].IsRevoked = t[index].IsRevoked || token.IsRevoked
		if t[index].Use == nil && token.Use != nil {
			t[index].Use, t[index].CreatorChain = token.Use, nil
		}
	}
	return t
}
