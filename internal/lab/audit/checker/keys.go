package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// keyChange is a publication or revocation as its CA logged it. Zero fields have not happened.
type keyChange struct {
	requestedAt, acknowledgedAt time.Time
	position                    model.Position
}

func (c *keyChange) isAcknowledged() bool { return !c.acknowledgedAt.IsZero() }

func (c *keyChange) wasRequestedBy(at time.Time) bool {
	return !c.requestedAt.IsZero() && !c.requestedAt.After(at)
}

func (c *keyChange) wasAcknowledgedBy(at time.Time) bool {
	return c.isAcknowledged() && !c.acknowledgedAt.After(at)
}

// isInEffectAt is false in another epoch, because 'repo recover' may lose acknowledged changes.
func (c *keyChange) isInEffectAt(position model.Position) bool {
	return c.isAcknowledged() && c.position.Epoch == position.Epoch && c.position.Serial <= position.Serial
}

// applyEvent keeps the first request and the first acknowledgement; a restarted CA repeats them.
func (c *keyChange) applyEvent(event *api.KeyEvent, isAcknowledgement bool) {
	c.requestedAt = cmp.Or(c.requestedAt, event.Time)
	if isAcknowledgement && !c.isAcknowledged() {
		c.acknowledgedAt, c.position = event.Time, event.Position
	}
}

// key is the life of one router key.
type key struct {
	model.KeyID
	router                  string
	publicKey               []byte
	certificateSerial       string
	publication, revocation keyChange
	// issuedAt, in whole seconds, is set only if the first event of the key is its recovery from the CA's record of a pending publication.
	issuedAt time.Time
	// activatedAt is when its router switched to it, and retiringAt when the first rollover that replaces it started.
	activatedAt, retiringAt time.Time
	// isEmergencyKey means that an emergency activated the key, possibly before every router had it.
	isEmergencyKey bool
	// revocationExemption says why the revocation did not wait for the drain gate.
	revocationExemption Reason
	// wasDrained means that every router confirmed, before an emergency revoked the key, that no route depended on it.
	wasDrained bool
	// drainStartedAt is when the emergency that revoked the key began. It is zero for a revocation that needs no drain.
	drainStartedAt time.Time
	// hasReachedDeadline means that this emergency could wait no longer for the routes under the key.
	hasReachedDeadline bool
	// order is the federation-wide emergency that may cover the key and has the earliest deadline, or nil.
	order *ledger.Order
}

// acknowledgement is the highest position that any CA had been given by a time.
type acknowledgement struct {
	time     time.Time
	position model.Position
}

func (h *History) indexKeyEvents(events []api.KeyEvent) {
	events = slices.Clone(events)
	slices.SortStableFunc(events, func(a, b api.KeyEvent) int { return a.Time.Compare(b.Time) })
	for index := range events {
		if event := &events[index]; event.Type != api.EventKeyRecovered && event.Type != api.EventRolloverRecovered {
			h.applyKeyEvent(event)
			if event.Rollover != nil {
				h.addRolloverEvent(event)
			}
		}
	}
	h.indexUnloggedRequests(events)
	h.indexOverdueRevocations(events)
	h.indexOrders()
	for _, r := range h.rollovers {
		if !r.Emergency {
			h.scheduledRollovers.addPeriod(r.StartedAt.Add(-h.clockSkew), r.endedAt.Add(h.settleTime))
		}
		isDrainComplete := r.Emergency && r.DrainResult == api.DrainComplete && r.NonReportingCount == 0
		for _, k := range h.keysByASN[r.asn] {
			k.wasDrained = k.wasDrained || isDrainComplete && k.SKI == r.OldSKI && k.revocation.requestedAt.After(r.SigningSwitchedAt)
			if k.SKI == r.NewSKI {
				k.isEmergencyKey = k.isEmergencyKey || r.Emergency && !h.hasPassedStageGate(r)
			} else if k.SKI == r.OldSKI ||
				k.router == r.Router && k.revocation.requestedAt.After(r.StartedAt) && k.revocation.wasRequestedBy(r.endedAt) {
				k.retiringAt = cmp.Or(k.retiringAt, r.StartedAt)
			}
		}
	}
	for _, k := range h.keys {
		k.retiringAt = cmp.Or(k.retiringAt, k.revocation.requestedAt)
		h.indexEmergencyDrain(k)
		if k.publication.isAcknowledged() {
			h.published = append(h.published, k)
		}
		if k.revocation.isAcknowledged() {
			h.revoked = append(h.revoked, k)
		}
	}
	slices.SortFunc(h.published, func(a, b *key) int { return a.publication.position.Compare(b.publication.position) })
	slices.SortFunc(h.revoked, func(a, b *key) int { return a.revocation.position.Compare(b.revocation.position) })
}

// indexUnloggedRequests sets key.issuedAt. An emergency does not wait for the event log, so a crash can lose an effective request.
func (h *History) indexUnloggedRequests(events []api.KeyEvent) {
	for _, event := range events {
		if k := h.keys[event.KeyID]; k != nil && event.Type == api.EventKeyRecovered && event.Key != nil &&
			event.Key.State == api.KeyPublishing && !k.publication.requestedAt.Before(event.Time) {
			k.issuedAt = event.Key.ExpiresAt.Add(-model.RouterCertificateLifetime)
		}
	}
}

// wasIssuedBy reports whether the key's CA had requested its publication, or signed its certificate, by at.
func (k *key) wasIssuedBy(at time.Time) bool {
	return k.publication.wasRequestedBy(at) || !k.issuedAt.IsZero() && !k.issuedAt.After(at)
}

func (h *History) applyKeyEvent(event *api.KeyEvent) {
	if event.SKI.IsZero() {
		return
	}
	k := h.keys[event.KeyID]
	if k == nil {
		k = &key{KeyID: event.KeyID, router: event.Router}
		h.keys[event.KeyID] = k
		h.keysByASN[k.ASN] = append(h.keysByASN[k.ASN], k)
	}
	if len(k.publicKey) == 0 {
		k.publicKey = event.PublicKey
	}
	k.certificateSerial = cmp.Or(k.certificateSerial, event.CertificateSerial)
	isAcknowledgement := event.Type == api.EventPublicationAcknowledged || event.Type == api.EventRevocationAcknowledged
	switch event.Type {
	case api.EventPublicationRequested, api.EventPublicationAcknowledged:
		k.publication.applyEvent(event, isAcknowledgement)
	case api.EventRevocationRequested, api.EventRevocationAcknowledged:
		if event.Emergency && !k.revocation.isAcknowledged() {
			k.revocationExemption = ReasonEmergency
		}
		k.revocation.applyEvent(event, isAcknowledgement)
	case api.EventSigningSwitched:
		k.activatedAt = cmp.Or(k.activatedAt, event.Time)
	case api.EventGateOverridden:
		if event.Rollover == nil || event.Rollover.NewSKI != event.SKI {
			k.revocationExemption = ReasonOverride
		}
	}
	count := len(h.acknowledgements)
	if isAcknowledgement && (count == 0 || event.Position.Compare(h.acknowledgements[count-1].position) > 0) {
		h.acknowledgements = append(h.acknowledgements, acknowledgement{event.Time, event.Position})
	}
}

// getAcknowledgedPosition returns the highest position that was certainly acknowledged before at.
func (h *History) getAcknowledgedPosition(at time.Time) model.Position {
	at = at.Add(-h.clockSkew)
	count := sort.Search(len(h.acknowledgements), func(index int) bool { return !h.acknowledgements[index].time.Before(at) })
	if count == 0 {
		return model.Position{}
	}
	return h.acknowledgements[count-1].position
}

// getPurgeDeadline returns when every reachable router must have stopped using the revoked key k.
func (h *History) getPurgeDeadline(k *key) time.Time {
	return k.revocation.acknowledgedAt.Add(2*h.cycle + h.clockSkew)
}

// isOverdue reports whether the key id was past its purge deadline at the given time.
func (h *History) isOverdue(id model.KeyID, at time.Time) bool {
	k := h.keys[id]
	return k != nil && k.revocation.isAcknowledged() && at.After(h.getPurgeDeadline(k))
}
