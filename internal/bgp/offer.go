package bgp

import "errors"

// offerLevel selects the capabilities of an OPEN. RFC 5492 requires a peer to ignore those that it
// does not know, but some peers answer them with a NOTIFICATION.
type offerLevel uint8

const (
	offerAll offerLevel = iota
	// offerStandard omits the experimental capability.
	offerStandard
	// offerCommon also omits every optional capability that the peer does not offer.
	offerCommon
)

var errOfferChanged = newNotification(CodeCease, CeaseConfigurationChange, "the peer's OPEN calls for other capabilities")

// offer is an OPEN with all capabilities, and the level at which it is sent.
type offer struct {
	complete openMessage
	level    offerLevel
}

// createOpen returns the OPEN for a peer whose latest one is remote, which is zero if there is none.
func (o *offer) createOpen(remote *openMessage) openMessage {
	open := o.complete
	all := &o.complete.capabilities
	supported := &remote.capabilities
	if o.level == offerAll || supported.Markers || supported.Features != 0 {
		return open
	}
	isStandard := o.level == offerStandard
	open.capabilities = Capabilities{Families: all.Families}
	kept := &open.capabilities
	kept.ExtendedMessage = all.ExtendedMessage && (isStandard || supported.ExtendedMessage)
	if isStandard || supported.Role != RoleNone {
		kept.Role = all.Role
	}
	hasBGPsec := supported.BGPsecSend != [FamilyCount]bool{} || supported.BGPsecReceive != [FamilyCount]bool{}
	if isStandard || hasBGPsec {
		kept.BGPsecSend, kept.BGPsecReceive = all.BGPsecSend, all.BGPsecReceive
	}
	if isStandard || supported.GracefulRestart {
		kept.GracefulRestart = all.GracefulRestart
		kept.Restarting = all.Restarting
		kept.RestartTime = all.RestartTime
		kept.RestartFamilies, kept.ForwardingPreserved = all.RestartFamilies, all.ForwardingPreserved
	}
	// A BGPsec offer stays whole, because the Handler renegotiates a session on which it differs.
	if !isStandard && !hasBGPsec && remote.asn != 0 {
		open.fourByteASN = remote.fourByteASN
		kept.removeFamiliesExcept(supported.Families)
	}
	return open
}

// removeFamiliesExcept keeps the last family, because an OPEN without any would offer IPv4.
func (c *Capabilities) removeFamiliesExcept(supported [FamilyCount]bool) {
	for family, isSupported := range supported {
		if !isSupported && c.Families == [FamilyCount]bool{true, true} {
			c.Families[family] = false
			c.RestartFamilies[family] = false
		}
	}
}

// selectNextLevel returns the level for the attempts that follow a handshake which failed with
// err. A peer that refuses the lowest level may require a capability, so the levels start again.
func (o *offer) selectNextLevel(err error) (level offerLevel, isChanged bool) {
	refusal, isNotification := errors.AsType[*Notification](err)
	if !isNotification || !refusal.Received || isCollision(err) {
		return 0, false
	}
	if o.level == offerCommon {
		return offerAll, true
	}
	isUnsupported := refusal.Subcode == OpenUnsupportedCapability || refusal.Subcode == subcodeUnsupportedParameter
	return o.level + 1, refusal.Code == CodeOpen && isUnsupported
}
