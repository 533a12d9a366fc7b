package cache

import (
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
)

// alarmTrustAnchorReplaced (warning) means that `tal_file` names an earlier key of the trust anchor. Action: Replace the file.
const alarmTrustAnchorReplaced = "trust_anchor_replaced"

// trustFollower is the state with which a publisher follows the trust anchor and the TLS revocations.
type trustFollower struct {
	talPath string
	node    *daemon.Daemon
	// applied is the trust material from which the validator has its trust anchor.
	applied *api.Trust
}

// applyTrust requires p.mutex. On an error the previous trust anchor stays in use.
func (p *publisher) applyTrust(trust *api.Trust) error {
	if trust == p.trust.applied && !p.validator.IsTALOutdated() {
		return nil
	}
	if node := p.trust.node; len(trust.TLSUpdate) > 0 {
		if err := node.Credentials.ApplyTrustUpdate(trust.TLSUpdate); err != nil {
			node.Logger.Warn("TLS trust update failed", "error", err)
		}
	}
	if tal, err := LoadTAL(p.trust.talPath); err == nil { // A file that is being replaced leaves the previous locator in use.
		p.validator.SetTAL(tal)
	}
	successions := make([]rpki.Succession, len(trust.Successions))
	for index, succession := range trust.Successions {
		successions[index] = rpki.Succession(succession)
	}
	if err := p.validator.SetTrustAnchor(trust.TrustAnchor, successions...); err != nil {
		return err
	}
	p.trust.applied = trust
	p.alarms.Set(p.validator.IsTALOutdated(), alarmTrustAnchorReplaced, daemon.SeverityWarning,
		"the trust anchor has a new key: replace "+p.trust.talPath+" with the federation's current locator")
	return nil
}
