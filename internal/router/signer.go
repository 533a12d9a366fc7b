package router

import (
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/signer"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// signingState is what the router's sessions currently sign with and offer. The table's lock guards it.
type signingState struct {
	signer.Selection
	offersBGPsec bool
	// isMemberRevoked means that the federation has revoked the router's network, whatever its view says.
	isMemberRevoked bool
}

func (s *signingState) getSKI() model.SKI {
	if s.Key == nil {
		return model.SKI{}
	}
	return s.Key.SKI
}

func (r *router) isMemberRevoked() bool {
	return r.daemon.Credentials != nil && r.daemon.Credentials.IsAuthorityRevoked()
}

// selectSigningKey signs with the key that the signer chooses in the current view.
func (r *router) selectSigningKey(tx *rib.Tx) {
	current, previous := r.snapshot.Load().view, r.signing.Key
	if !r.config.BGPsec || r.signing.isMemberRevoked {
		current = nil
	}
	r.signing.Selection = r.signer.SelectKey(current, view.ReadClocks())
	tx.Notify(r.sessionSignal)
	selected := r.signing.Key
	if selected == previous {
		return
	}
	r.recorder.RecordEvent(tx, transition.KindSigningKey, r.getSigningKeyEvent())
	r.logger.Info("signing key changed", "signing", selected != nil, "ski", r.signing.getSKI())
	if selected == nil {
		r.egress.SetSigningKey(tx, nil)
	} else {
		r.egress.SetSigningKey(tx, &egress.SigningKey{SKI: selected.SKI, PrivateKey: selected.PrivateKey})
	}
	tx.Notify(r.drainSignal)
}

// applyKeyChange follows a change of the signer's keys.
func (r *router) applyKeyChange() {
	r.table.Update(transition.CausePolicy, r.selectSigningKey)
	r.monitorSignal.notify()
}

func (r *router) getSigningKeyEvent() transition.Event {
	return transition.Event{Key: model.KeyID{ASN: r.config.ASN, SKI: r.signing.getSKI()}}
}

// updateBGPsecOffer offers BGPsec from the first fresh view. It stops when keys in use are about
// to expire from a stale view, since the peers' signed routes would all become invalid.
func (r *router) updateBGPsecOffer(tx *rib.Tx) {
	if r.fresh {
		r.signing.offersBGPsec = r.config.BGPsec
	} else if current := r.snapshot.Load().view; r.signing.offersBGPsec {
		now := view.ReadClocks()
		r.signing.offersBGPsec = !current.Expired && !slices.ContainsFunc(current.Keys, func(key view.Key) bool {
			return current.IsExpiring(&key, r.cycle, now) && tx.GetKeyUsage(key.KeyID).RouteCount > 0
		})
	}
}
