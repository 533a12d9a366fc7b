package router

import (
	"log/slog"
	"sync"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/recorder"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/signer"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// signingState is what the router's sessions currently sign with and offer.
type signingState struct {
	signer.Selection
	offersBGPsec bool
	// isMemberRevoked means that the federation has revoked the router's network, whatever its view says.
	isMemberRevoked bool
}

func (s signingState) getSKI() model.SKI {
	if s.Key == nil {
		return model.SKI{}
	}
	return s.Key.SKI
}

// signingController owns the choice of the signing key and of the BGPsec offer.
type signingController struct {
	asn       uint32
	isEnabled bool
	cycle     model.Cycle
	signer    *signer.Signer
	// credentials is nil without a [tls] table.
	credentials *identity.Credentials
	egress      *egress.Pipeline
	recorder    *recorder.Recorder
	logger      *slog.Logger
	signals     signals

	mutex sync.Mutex
	state signingState
}

func (c *signingController) getState() signingState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state
}

// updateMembership precedes selectKey, outside its transaction.
func (c *signingController) updateMembership() {
	isRevoked := c.credentials != nil && c.credentials.IsAuthorityRevoked()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state.isMemberRevoked = isRevoked
}

// selectKey signs with the key that the signer chooses in current. The signer leaves a key in the
// transaction that queues its re-signs, so a drain sees one or the other. The caller runs logChange after the transaction.
func (c *signingController) selectKey(tx *rib.Tx, current *view.View) (logChange func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isEnabled || c.state.isMemberRevoked {
		current = nil
	}
	previous := c.state.Key
	c.state.Selection = c.signer.SelectKey(current, view.ReadClocks())
	tx.Notify(c.signals.session)
	selected := c.state.Key
	ski := c.state.getSKI()
	if selected == previous {
		return func() {}
	}
	c.recorder.RecordEvent(tx, transition.KindSigningKey, newSigningKeyEvent(c.asn, ski))
	if selected == nil {
		c.egress.SetSigningKey(tx, nil)
	} else {
		c.egress.SetSigningKey(tx, &egress.SigningKey{SKI: ski, PrivateKey: selected.PrivateKey})
	}
	tx.Notify(c.signals.drain)
	tx.Notify(c.signals.report)
	return func() { c.logger.Info("signing key changed", "signing", selected != nil, "ski", ski) }
}

func newSigningKeyEvent(asn uint32, ski model.SKI) transition.Event {
	return transition.Event{Key: model.KeyID{ASN: asn, SKI: ski}}
}

// updateOffer offers BGPsec from the first fresh view. It stops when keys in use are about
// to expire from a stale view or with the whole view, since the peers' signed routes would all become invalid.
func (c *signingController) updateOffer(tx *rib.ReadTx, current *view.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := view.ReadClocks()
	if current.ComputeFreshTime(c.cycle, now.Boot) > 0 && !current.IsEnding(c.cycle, now.Boot) {
		c.state.offersBGPsec = c.isEnabled
	} else if c.state.offersBGPsec {
		c.state.offersBGPsec = !current.Expired && len(current.Keys.ListMatchingIDs(func(key view.Key) bool {
			return current.IsExpiring(&key, c.cycle, now) && tx.GetKeyUsage(key.KeyID).RouteCount > 0
		})) == 0
	}
}

// applyKeyChange follows a change of the signer's keys.
func (r *router) applyKeyChange() {
	logChange := func() {}
	r.table.Update(transition.CausePolicy, func(tx *rib.Tx) { logChange = r.signing.selectKey(tx, r.views.getSnapshot().view) })
	logChange()
	notify.Send(r.signals.monitor)
}
