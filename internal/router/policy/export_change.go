package policy

import (
	"math/bits"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// RuleChange is a change of an export's prefix filter and rules, without anything that depends on the peer.
type RuleChange struct{ previous, next *ExportSettings }

// GetRuleChange returns the change from e to next, if they differ in nothing else.
func (e *Export) GetRuleChange(next *Export) (change RuleChange, isOnlyChange bool) {
	return RuleChange{&e.settings, &next.settings}, e.isEqualExceptFilters(next)
}

// Equal reports whether MayChangeResult is the same for other.
func (c RuleChange) Equal(other RuleChange) bool {
	return c.previous.Chain.equal(other.previous.Chain) && c.next.Chain.equal(other.next.Chain) &&
		c.previous.Filter.equal(other.previous.Filter) && c.next.Filter.equal(other.next.Filter)
}

// MayChangeResult is true at least if some peer gets the route only before or after the change, or with other attributes.
func (c RuleChange) MayChangeResult(route *Attributes, prefix bgp.Prefix, originState roa.State) bool {
	previousRules, wasAccepted := c.previous.findAppliedRules(route, prefix, originState)
	nextRules, isAccepted := c.next.findAppliedRules(route, prefix, originState)
	for ; previousRules != 0 && nextRules != 0; previousRules, nextRules = previousRules&(previousRules-1), nextRules&(nextRules-1) {
		previous, next := c.previous.Chain.rules[bits.TrailingZeros64(previousRules)], c.next.Chain.rules[bits.TrailingZeros64(nextRules)]
		if previous.definition != next.definition {
			return true
		}
	}
	return wasAccepted != isAccepted || previousRules != nextRules
}

// findAppliedRules returns one bit for each rule that changes the attributes of an accepted route.
func (s *ExportSettings) findAppliedRules(route *Attributes, prefix bgp.Prefix, originState roa.State) (rules uint64, isAccepted bool) {
	if !s.Filter.permits(prefix) {
		return 0, false
	}
	decision := s.Chain.decideRoute(Match{rules: s.Chain.matchRules(route)}, prefix, originState)
	return decision.rules, decision.Reason == ReasonAccepted
}
