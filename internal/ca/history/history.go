// Package history owns the index of one CA host's event log, which holds the timings of its rollovers and is imported into
// the ledger once. It derives keys and rollovers from the events, and finds the periods that they do not cover.
// It contains no I/O.
package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// Index accumulates key events. It is not safe for concurrent use.
type Index struct {
	keys      map[model.SKI]api.Key
	rollovers map[string]api.Rollover
	// lastActivatedSKIs has the key of each router's latest switch event.
	lastActivatedSKIs map[string]model.SKI
	// emergencySKIs is the result of ListEmergencyKeys.
	emergencySKIs map[model.SKI]time.Time
	lastEventAt   time.Time
	// unreadable has one entry per series of unreadable events. To is zero until an event follows.
	unreadable []api.HistoryGap
}

// NewIndex returns an empty Index.
func NewIndex() *Index {
	return &Index{
		keys: map[model.SKI]api.Key{}, rollovers: map[string]api.Rollover{},
		lastActivatedSKIs: map[string]model.SKI{}, emergencySKIs: map[model.SKI]time.Time{},
	}
}

// Clone returns an independent copy.
func (x *Index) Clone() *Index {
	return &Index{
		maps.Clone(x.keys), maps.Clone(x.rollovers), maps.Clone(x.lastActivatedSKIs), x.ListEmergencyKeys(),
		x.lastEventAt, slices.Clone(x.unreadable),
	}
}

// ListEmergencyKeys returns the keys that an emergency or an operator has revoked, with the time of the first such event.
func (x *Index) ListEmergencyKeys() map[model.SKI]time.Time { return maps.Clone(x.emergencySKIs) }

// HasKey reports whether an event has named the key ski.
func (x *Index) HasKey(ski model.SKI) bool {
	_, found := x.keys[ski]
	return found
}

// FindFinishedRollover returns a finished rollover with the given ID, or nil.
func (x *Index) FindFinishedRollover(id string) *api.Rollover {
	if r := x.rollovers[id]; r.IsFinished() {
		return &r
	}
	return nil
}

// HasRolloverTo reports whether an event has named a rollover whose new key is ski.
func (x *Index) HasRolloverTo(ski model.SKI) bool {
	for _, r := range x.rollovers {
		if r.NewSKI == ski {
			return true
		}
	}
	return false
}

// AddUnreadableEvent records that the next event is lost.
func (x *Index) AddUnreadableEvent() {
	if count := len(x.unreadable); count == 0 || !x.unreadable[count-1].To.IsZero() {
		x.unreadable = append(x.unreadable, api.HistoryGap{From: x.lastEventAt, Reason: "the event log has unreadable lines"})
	}
}

// AddEvent adds the next event.
func (x *Index) AddEvent(event api.KeyEvent) {
	x.lastEventAt = event.Time
	if count := len(x.unreadable); count > 0 && x.unreadable[count-1].To.IsZero() {
		x.unreadable[count-1].To = event.Time
	}
	// Only the event of a key has the cause of its revocation.
	if event.Emergency && event.Rollover == nil {
		x.emergencySKIs[event.SKI] = cmp.Or(x.emergencySKIs[event.SKI], event.Time)
	}
	if event.Rollover != nil {
		x.mergeRollover(*event.Rollover, event.Actor)
	}
	if event.Key != nil {
		x.mergeKey(*event.Key)
	} else if !event.SKI.IsZero() {
		x.mergeKey(x.deriveKey(event))
	}
}

// deriveKey returns what an event without a Key field says about its key.
func (x *Index) deriveKey(event api.KeyEvent) api.Key {
	key := api.Key{KeyID: event.KeyID, Router: event.Router}
	switch {
	case event.Type == api.EventPublicationAcknowledged:
		key.PublishedAt = event.Time
	case event.Type == api.EventSigningSwitched && event.Rollover != nil:
		key.ActivatedAt = event.Rollover.SigningSwitchedAt
		key.PreviousSKI = cmp.Or(event.Rollover.OldSKI, x.lastActivatedSKIs[event.Router])
		x.lastActivatedSKIs[event.Router] = event.SKI
	case event.Type == api.EventRevocationAcknowledged:
		key.RevokedAt = event.Time
		key.RevokedBy = event.Actor
	}
	return key
}

// mergeKey keeps the first value of each milestone: a later process can only bound it less tightly.
func (x *Index) mergeKey(key api.Key) {
	known := x.keys[key.SKI]
	if !known.ActivatedAt.IsZero() {
		key.ActivatedAt = known.ActivatedAt
		key.ActivationEstimated = known.ActivationEstimated
		key.PreviousSKI = known.PreviousSKI
		key.First = known.First
	}
	key.PublishedAt = cmp.Or(known.PublishedAt, key.PublishedAt)
	key.ExpiresAt = cmp.Or(known.ExpiresAt, key.ExpiresAt)
	key.RetiredAt = cmp.Or(known.RetiredAt, key.RetiredAt)
	key.RevokedAt = cmp.Or(known.RevokedAt, key.RevokedAt)
	key.RevokedBy = cmp.Or(known.RevokedBy, key.RevokedBy)
	key.State = api.KeyUnknown
	if !key.RevokedAt.IsZero() {
		key.State = api.KeyRevoked
	}
	x.keys[key.SKI] = key
}

// mergeRollover keeps the first result: a process that resumed an outdated copy finishes it again.
func (x *Index) mergeRollover(r api.Rollover, actor string) {
	r.Actor = cmp.Or(r.Actor, actor)
	if known := x.rollovers[r.ID]; !known.IsFinished() {
		x.rollovers[r.ID] = r
	}
}

// BuildHistory adds the CA's current keys and rollovers to x, and returns its keys, rollovers and gaps.
// isCurrent is false if the CA has not read its state back from the repository.
func (x *Index) BuildHistory(currentKeys []api.Key, currentRollovers []api.Rollover, isCurrent bool, now time.Time) api.KeyHistory {
	for _, current := range currentKeys {
		x.mergeKey(current)
		key := x.keys[current.SKI]
		key.State = current.State
		x.keys[key.SKI] = key
	}
	currentIDs := map[string]bool{}
	for _, r := range currentRollovers {
		x.mergeRollover(r, "")
		currentIDs[r.ID] = true
	}
	history := api.KeyHistory{Keys: x.listKeys(), Rollovers: []api.Rollover{}, Gaps: []api.HistoryGap{}}
	for _, gap := range x.unreadable {
		gap.To = cmp.Or(gap.To, now)
		history.Gaps = append(history.Gaps, gap)
	}
	if !isCurrent {
		history.Gaps = append(history.Gaps,
			api.HistoryGap{From: x.lastEventAt, To: now, Reason: "the CA has not reached the repository since its start"})
	}
	for _, r := range x.rollovers {
		if r.IsFinished() || currentIDs[r.ID] {
			history.Rollovers = append(history.Rollovers, r)
		} else if r.Emergency {
			end := cmp.Or(x.keys[r.OldSKI].RevokedAt, now)
			history.Gaps = append(history.Gaps,
				api.HistoryGap{Router: r.Router, From: r.StartedAt, To: end, Reason: "the outcome of emergency " + r.ID + " is unknown"})
		}
	}
	history.Gaps = append(history.Gaps, findKeyGaps(history, now)...)
	slices.SortFunc(history.Rollovers, func(left, right api.Rollover) int {
		return cmp.Or(left.StartedAt.Compare(right.StartedAt), cmp.Compare(left.ID, right.ID))
	})
	slices.SortStableFunc(history.Gaps, func(left, right api.HistoryGap) int { return left.From.Compare(right.From) })
	return history
}

// listKeys returns the keys in order of activation, with the retirement times that other entries imply.
func (x *Index) listKeys() []api.Key {
	succeededAt := map[model.SKI]time.Time{}
	for _, key := range x.keys {
		if !key.ActivationEstimated {
			succeededAt[key.PreviousSKI] = key.ActivatedAt
		}
	}
	keys := make([]api.Key, 0, len(x.keys))
	for _, key := range x.keys {
		if !key.ActivatedAt.IsZero() {
			key.RetiredAt = cmp.Or(key.RetiredAt, selectEarliestKnown(succeededAt[key.SKI], key.RevokedAt))
		}
		keys = append(keys, key)
	}
	getStart := func(key api.Key) time.Time {
		return cmp.Or(key.ActivatedAt, key.PublishedAt, key.RevokedAt, key.ExpiresAt)
	}
	slices.SortFunc(keys, func(left, right api.Key) int {
		return cmp.Or(getStart(left).Compare(getStart(right)), slices.Compare(left.SKI[:], right.SKI[:]))
	})
	return keys
}

func selectEarliestKnown(left, right time.Time) time.Time {
	if left.IsZero() || !right.IsZero() && right.Before(left) {
		return right
	}
	return left
}

// findKeyGaps follows each router's chain of activated keys, and returns the periods in which it is broken.
func findKeyGaps(history api.KeyHistory, now time.Time) (gaps []api.HistoryGap) {
	hasRollover, wasActivated := map[model.SKI]bool{}, map[model.SKI]bool{}
	emergencyStarts := map[model.SKI]time.Time{}
	for _, r := range history.Rollovers {
		hasRollover[r.NewSKI] = true
		for _, ski := range r.RevokedSKIs {
			if r.Emergency {
				emergencyStarts[ski] = r.StartedAt
			}
		}
	}
	for _, key := range history.Keys {
		wasActivated[key.SKI] = !key.ActivatedAt.IsZero()
		// An emergency that a takeover interrupts after its delivery replaces that key too, and names only the last one as its new key.
		if startedAt := emergencyStarts[key.SKI]; !startedAt.IsZero() && key.ActivatedAt.After(startedAt) {
			hasRollover[key.SKI] = true
		}
	}
	lastActivatedAt := map[string]time.Time{}
	for _, key := range history.Keys {
		if key.ActivatedAt.IsZero() {
			continue
		}
		gap := api.HistoryGap{Router: key.Router, From: lastActivatedAt[key.Router], To: key.ActivatedAt}
		lastActivatedAt[key.Router] = key.ActivatedAt
		switch {
		case key.ActivationEstimated:
			gap.To = cmp.Or(key.RetiredAt, now)
			gap.Reason = "the activation time of key " + key.SKI.String() + " is unknown"
		case key.State == api.KeyUnknown && key.RetiredAt.IsZero():
			gap.To = selectEarliestKnown(key.ExpiresAt, now)
			gap.Reason = "the end of the use of key " + key.SKI.String() + " is unknown"
		case !key.First && !wasActivated[key.PreviousSKI], !hasRollover[key.SKI]:
			gap.Reason = "the history before the activation of key " + key.SKI.String() + " is incomplete"
		default:
			continue
		}
		gaps = append(gaps, gap)
	}
	return gaps
}
