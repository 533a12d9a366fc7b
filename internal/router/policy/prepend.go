package policy

import (
	"math"
	"slices"
)

// GetPCount returns the pCount of the router's hop on a route that has prependCount copies of the ASN beyond the session's.
func (e *Export) GetPCount(prependCount int) uint8 {
	return uint8(min(1+int(e.settings.PrependCount)+prependCount, math.MaxUint8))
}

func (c *Chain) hasPrependRules() bool {
	return slices.ContainsFunc(c.rules, func(rule *rule) bool { return rule.prependCount > 0 })
}

// HasSamePrependRules reports whether the results of CountPrepends also hold for other.
func (e *Export) HasSamePrependRules(other *Export) bool {
	left, right := &e.settings.Chain, &other.settings.Chain
	return !left.hasPrependRules() && !right.hasPrependRules() || left.equal(*right)
}

// CountPrepends returns the number of copies of the ASN that the rules add to each accepted prefix of route.
// isUniform is false if that can depend on the prefix or on its origin state.
func (e *Export) CountPrepends(route *Attributes) (count int, isUniform bool) {
	chain := &e.settings.Chain
	if !chain.hasPrependRules() {
		return 0, true
	}
	mayHaveEnded := false
	for rule := range chain.selectRules(chain.match(route)) {
		isConditional := rule.dependsOnPrefix()
		if rule.prependCount > 0 && (isConditional || mayHaveEnded) {
			return 0, false
		}
		count += int(rule.prependCount)
		if rule.action == actionAccept && !isConditional {
			break
		}
		mayHaveEnded = mayHaveEnded || rule.action == actionAccept
	}
	return count, true
}
