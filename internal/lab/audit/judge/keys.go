package judge

import (
	"cmp"
	"slices"
	"sort"
	"time"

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
	// activationExcuse and revocationExcuse say why the step may have skipped its gate.
	activationExcuse, revocationExcuse Reason
}

// acknowledgement is the highest position that any CA had been given by a time.
type acknowledgement struct {
	time     time.Time
	position model.Position
}

func (h *History) indexKeyEvents(events []api.KeyEvent) {
	events = slices.Clone(events)
	slices.SortStableFunc(events, func(a, b api.KeyEvent) int { return a.Time.Compare(b.Time) })
	scheduled := map[[2]string]Interval{}
	for index := range events {
		event := &events[index]
		h.applyKeyEvent(event)
		r := event.Rollover
		if r == nil {
			continue
		}
		end := endOfTime
		if event.Type == api.EventRolloverFinished {
			end = event.Time
			if !r.OldSKI.IsZero() || r.Emergency {
				h.rollovers = append(h.rollovers, *r)
			}
		}
		if !r.Emergency {
			scheduled[[2]string{r.Router, r.ID}] = Interval{r.StartedAt, end}
		} else if activated := h.keys[model.KeyID{ASN: event.ASN, SKI: r.NewSKI}]; activated != nil {
			activated.activationExcuse = ReasonEmergency
		}
	}
	for _, period := range scheduled {
		h.scheduledRollovers.addPeriod(period.Start.Add(-h.clockSkew), period.End.Add(h.settleTime))
	}
}

func (h *History) applyKeyEvent(event *api.KeyEvent) {
	if event.SKI.IsZero() {
		return
	}
	k := h.keys[event.KeyID]
	if k == nil {
		k = &key{KeyID: event.KeyID, router: event.Router}
		h.keys[event.KeyID] = k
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
			k.revocationExcuse = ReasonEmergency
		}
		k.revocation.applyEvent(event, isAcknowledgement)
	case api.EventGateOverridden:
		if event.Rollover != nil && event.Rollover.NewSKI == event.SKI {
			k.activationExcuse = ReasonOverride
		} else {
			k.revocationExcuse = ReasonOverride
		}
	}
	if count := len(h.acknowledgements); isAcknowledgement && (count == 0 || event.Position.Compare(h.acknowledgements[count-1].position) > 0) {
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
