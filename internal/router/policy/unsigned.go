package policy

// MayRejectUnsigned reports whether a rule may reject a route because it has no signatures.
func (i *Import) MayRejectUnsigned() bool { return i.settings.Chain.mayRejectUnsigned() }

// MayRejectUnsigned reports whether a rule may withhold a route because it has no signatures.
func (e *Export) MayRejectUnsigned() bool { return e.settings.Chain.mayRejectUnsigned() }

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
func (i *Import) MatchesPathState() bool { return i.settings.Chain.matchesPathState() }

// MatchesPathState reports whether a rule applies to only signed or only unsigned routes.
func (e *Export) MatchesPathState() bool { return e.settings.Chain.matchesPathState() }

func (c *Chain) matchesPathState() bool {
	for _, rule := range c.rules {
		if rule.pathState == pathStateValid || rule.pathState == pathStateUnsigned {
			return true
		}
	}
	return false
}
