package memberlog

import (
	"encoding/json"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

// ActorConfiguration is the actor of a decision that a configuration file makes.
const ActorConfiguration = "configuration"

// The kinds that only the log has. The fold also applies the ledger's KindDecommissioned, KindFrozen and KindUnfrozen.
const (
	KindRouterEnrolled     ledger.Kind = "router_enrolled"     // Router; Data is a Router
	KindROAsChanged        ledger.Kind = "roas_changed"        // Data is a roaChange
	KindCertificateIssued  ledger.Kind = "certificate_issued"  // Router, SKI; Data is Certificate.Content
	KindCertificateRevoked ledger.Kind = "certificate_revoked" // SKI
)

type roaChange struct {
	Added   ROAs `json:"added,omitempty"`
	Removed ROAs `json:"removed,omitempty"`
	// IsRequested means that a command has made the change, and no file.
	IsRequested bool `json:"requested,omitempty"`
}

func newEvent(entry ledger.Entry, data any) authority.Event {
	content, _ := json.Marshal(data) // No type of this package fails.
	return authority.Event{Entry: entry, Data: content}
}

// decodeData returns the zero T for malformed data, which only a holder of the CA's key can have written.
func decodeData[T any](event authority.Event) (data T) {
	if json.Unmarshal(event.Data, &data) != nil {
		return *new(T)
	}
	return data
}

// Author builds the events that one actor decides for one member.
type Author struct {
	Member uint32
	Actor  string
	// Now, if set, returns the time of a decision.
	Now func() time.Time
}

func (a Author) newEntry(kind ledger.Kind, routerName string) ledger.Entry {
	return ledger.Entry{Kind: kind, Member: a.Member, Actor: a.Actor, Router: routerName}
}

// EnrolRouter returns the events that add router or replace its settings. The first ends a decommissioning in the ledger.
func (a Author) EnrolRouter(router Router) []authority.Event {
	if a.Now != nil {
		router.EnrolledAt = a.Now().UTC()
	}
	return []authority.Event{
		{Entry: a.newEntry(ledger.KindRecommissioned, router.Name)}, newEvent(a.newEntry(KindRouterEnrolled, router.Name), router),
	}
}

// RemoveRouter returns the event that ends the enrolment of a router.
func (a Author) RemoveRouter(name string) authority.Event {
	return authority.Event{Entry: a.newEntry(ledger.KindDecommissioned, name)}
}

// SetFreeze returns the event that stops or resumes the schedule.
func (a Author) SetFreeze(isFrozen bool) authority.Event {
	if isFrozen {
		return authority.Event{Entry: a.newEntry(ledger.KindFrozen, "")}
	}
	return authority.Event{Entry: a.newEntry(ledger.KindUnfrozen, "")}
}

func (a Author) changeROAs(change roaChange) []authority.Event {
	if len(change.Added)+len(change.Removed) == 0 {
		return nil
	}
	return []authority.Event{newEvent(a.newEntry(KindROAsChanged, ""), change)}
}

// RequestROAs returns the events of a command that removes and then adds payloads.
func (a Author) RequestROAs(added, removed ROAs) []authority.Event {
	return a.changeROAs(roaChange{Added: added, Removed: removed, IsRequested: true})
}

// IssueCertificate returns the event that adds certificate.
func (a Author) IssueCertificate(certificate Certificate) authority.Event {
	entry := a.newEntry(KindCertificateIssued, certificate.Router)
	entry.SKI = certificate.SKI
	return newEvent(entry, certificate.Content)
}

// RevokeCertificate returns the event that removes the certificate of the key ski.
func (a Author) RevokeCertificate(ski model.SKI) authority.Event {
	entry := a.newEntry(KindCertificateRevoked, "")
	entry.SKI = ski
	return authority.Event{Entry: entry}
}
