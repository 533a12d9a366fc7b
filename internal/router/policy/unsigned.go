package policy

// MayRejectUnsigned reports whether a rule may reject a route because it has no signatures.
func (i *Import) MayRejectUnsigned() bool { return i.settings.Chain.mayRejectUnsigned() }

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
