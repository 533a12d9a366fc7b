package policy

import (
	"math"
	"slices"
)

// getPCount returns the pCount of the router's hop on a route that has prependCount copies of the ASN beyond the session's.
func (e *Export) getPCount(route *Attributes, prependCount int) uint8 {
	if !e.isTransparent(&route.Header) {
		prependCount += 1 + int(e.settings.PrependCount)
	}
	return uint8(min(prependCount, math.MaxUint8))
}

func (c *Chain) hasPrependRules() bool {
	return slices.ContainsFunc(c.rules, func(rule *rule) bool { return rule.prependCount > 0 })
}

// HasSamePrependRules reports whether the results of GetUniformPCount also hold for other.
func (e *Export) HasSamePrependRules(other *Export) bool {
	left, right := &e.settings.Chain, &other.settings.Chain
	return e.IsRouteServerClient == other.IsRouteServerClient && e.settings.PrependCount == other.settings.PrependCount &&
		(!left.hasPrependRules() && !right.hasPrependRules() || left.equal(*right))
}

// GetUniformPCount returns the pCount of the router's hop on each accepted prefix of a received route.
// isUniform is false if that can depend on the prefix or on its origin state.
func (e *Export) GetUniformPCount(route *Attributes) (pCount uint8, isUniform bool) {
	chain := &e.settings.Chain
	if !chain.hasPrependRules() {
		return e.getPCount(route, 0), true
	}
	count, mayHaveEnded := 0, false
	for rule := range chain.selectRules(chain.matchRules(route)) {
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
	return e.getPCount(route, count), true
}
