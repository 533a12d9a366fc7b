package policy

// MayRejectUnsigned reports whether a rule may reject a route because it has no signatures.
func (i *Import) MayRejectUnsigned() bool { return i.settings.Chain.mayRejectUnsigned() }

// MayRejectUnsigned reports whether a rule may reject or withhold a route because it has no signatures.
func (p *Peer) MayRejectUnsigned() bool {
	return p.Import.Chain.mayRejectUnsigned() || p.Export.Chain.mayRejectUnsigned()
}

// mayRejectUnsigned ignores all conditions but path_state, so it errs towards true.
func (c *Chain) mayRejectUnsigned() bool {
	hasAcceptedSigned := false
	for _, rule := range c.rules {
		switch {
		case rule.action == actionAccept && rule.pathState == pathStateValid:
			hasAcceptedSigned = true
		case rule.action == actionReject && (rule.pathState == pathStateUnsigned || rule.pathState == "" && hasAcceptedSigned):
			return true
		}
	}
	return false
}

// MatchesPathState reports whether a rule applies to only signed or only unsigned routes.
func (p *Peer) MatchesPathState() bool {
	return p.Import.Chain.matchesPathState() || p.Export.Chain.matchesPathState()
}

func (c *Chain) matchesPathState() bool {
	for _, rule := range c.rules {
		if rule.pathState == pathStateValid || rule.pathState == pathStateUnsigned {
			return true
		}
	}
	return false
}
