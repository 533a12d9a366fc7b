package router

import (
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// expiryMarginCycles is how long before a key expires the router stops relying on it: time for
// the unsigned routes to spread, even if clocks differ by minutes.
const expiryMarginCycles = 3

// signer is the router's signing state. The table's lock guards it.
type signer struct {
	// candidates are the keys that the router holds, the preferred first.
	candidates []*signingKey
	// key is nil while no candidate can be used.
	key          *signingKey
	switchedAt   time.Time
	previousSKI  model.SKI
	offersBGPsec bool
	// sawPreferredKey tells a preferred key that was revoked from one that has yet to arrive.
	sawPreferredKey bool
}

func (s *signer) getSKI() model.SKI {
	if s.key == nil {
		return model.SKI{}
	}
	return s.key.ski
}

// isAwaitingView reports whether a newer view is likely to bring the preferred key.
func (s *signer) isAwaitingView() bool { return len(s.candidates) > 0 && !s.sawPreferredKey }

func (r *router) isExpiring(key *view.Key) bool {
	margin, viewExpiresAt := expiryMarginCycles*r.cycle, r.trust.Load().view.ExpiresAt
	return !key.ExpiresAt.IsZero() && time.Until(key.ExpiresAt) < margin ||
		!r.fresh && viewExpiresAt != 0 && viewExpiresAt-clock.Now() < margin
}

// selectSigningKey signs with the first candidate that is in the view.
func (r *router) selectSigningKey(tx *rib.Tx) {
	var selected *signingKey
	current := r.trust.Load().view
	index := slices.IndexFunc(r.signer.candidates, func(candidate *signingKey) bool {
		id := model.KeyID{ASN: r.config.ASN, SKI: candidate.ski}
		return current != nil && r.config.BGPsec && slices.ContainsFunc(current.Keys, func(key view.Key) bool {
			return key.KeyID == id && key.PublicKey == candidate.point && !r.isExpiring(&key)
		})
	})
	if index >= 0 {
		// The router never returns to a key that it has left: that key may be compromised.
		selected, r.signer.candidates = r.signer.candidates[index], r.signer.candidates[:index+1]
		r.signer.sawPreferredKey = index == 0
	}
	r.sessionSignal.notify()
	if selected == r.signer.key {
		return
	}
	r.signer.previousSKI = r.signer.getSKI()
	r.signer.key, r.signer.switchedAt = selected, tx.Now()
	r.recorder.RecordEvent(tx, transition.KindSigningKey, r.getSigningKeyEvent())
	r.logger.Info("signing key changed", "signing", selected != nil, "ski", r.signer.getSKI())
	if selected == nil {
		r.egress.SetSigningKey(tx, nil)
	} else {
		r.egress.SetSigningKey(tx, &egress.SigningKey{SKI: selected.ski, PrivateKey: selected.privateKey})
	}
	r.drainSignal.notify()
}

func (r *router) getSigningKeyEvent() transition.Event {
	return transition.Event{Key: model.KeyID{ASN: r.config.ASN, SKI: r.signer.getSKI()}}
}

// updateBGPsecOffer offers BGPsec from the first fresh view. It stops when keys in use are about
// to expire from a stale view, since the peers' signed routes would all become invalid.
func (r *router) updateBGPsecOffer(tx *rib.Tx) {
	if r.fresh {
		r.signer.offersBGPsec = r.config.BGPsec
	} else if current := r.trust.Load().view; r.signer.offersBGPsec {
		r.signer.offersBGPsec = !current.Expired && !slices.ContainsFunc(current.Keys, func(key view.Key) bool {
			return r.isExpiring(&key) && tx.GetKeyUsage(key.KeyID).RouteCount > 0
		})
	}
}

// preferSigningKey makes key the preferred one. The key in use stays until the view holds it.
func (r *router) preferSigningKey(key *signingKey) {
	r.table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		if len(r.signer.candidates) > 0 && r.signer.candidates[0].ski == key.ski {
			return
		}
		r.signer.candidates, r.signer.sawPreferredKey = []*signingKey{key}, false
		if r.signer.key != nil {
			r.signer.candidates = append(r.signer.candidates, r.signer.key)
		}
		r.selectSigningKey(tx)
		tx.Notify(r.monitorSignal)
	})
}

// activateKey persists and prefers a key that the router's CA delivers.
func (r *router) activateKey(request *http.Request, activation api.KeyActivation) (api.SigningKeyStatus, error) {
	if !r.config.BGPsec || r.config.SigningKeyFile != "" {
		return api.SigningKeyStatus{}, httpapi.Errorf(http.StatusConflict, "a delivered key requires bgpsec = true and no signing_key_file")
	}
	key, err := parseSigningKey(activation.PrivateKey)
	if err != nil {
		return api.SigningKeyStatus{}, httpapi.Errorf(http.StatusBadRequest, "private_key: %v", err)
	}
	r.keyStore.mutex.Lock()
	var keyInUse *signingKey
	r.table.Read(func(*rib.ReadTx) { keyInUse = r.signer.key })
	if err = r.keyStore.save(key, keyInUse); err == nil {
		r.preferSigningKey(key)
	}
	r.keyStore.mutex.Unlock()
	if err != nil {
		return api.SigningKeyStatus{}, err
	}
	r.logger.Info("signing key delivered", "ski", key.ski, "by", httpapi.GetCaller(request))
	return r.getSigningKeyStatus(), nil
}

func (r *router) getSigningKeyStatus() (status api.SigningKeyStatus) {
	r.keyStore.mutex.Lock()
	defer r.keyStore.mutex.Unlock()
	r.table.Read(func(*rib.ReadTx) {
		status = api.SigningKeyStatus{SigningSKI: r.signer.getSKI(), SwitchedAt: r.signer.switchedAt, History: r.keyStore.history}
		if len(r.signer.candidates) > 0 {
			status.DeliveredSKI = r.signer.candidates[0].ski
		}
	})
	return status
}
