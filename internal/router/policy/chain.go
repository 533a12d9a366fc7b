package policy

import (
	"iter"
	"math/bits"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// maxRuleCount limits the rules of a Chain, so that a set of them fits in a word.
const maxRuleCount = 64

// namedPolicy is a compiled Config. paths is nil if no rule has a condition on the path's ASNs.
type namedPolicy struct {
	rules []*rule
	paths *pathMatcher
}

// Chain is the rules of a peer's policies for one direction, in order. The zero value accepts every route.
type Chain struct {
	// rules is the concatenation of the rules of policies.
	rules           []*rule
	policies        []*namedPolicy
	usesOriginState bool
	// excludedByASPAState has, for each state, one bit for each rule that requires another.
	excludedByASPAState [aspa.StateCount]uint64
}

// Match is the part of a result that depends only on a route's attributes.
type Match struct {
	// rules has one bit for each rule whose conditions on the attributes hold.
	rules uint64
	// Reason, unless it is ReasonAccepted, rejects every prefix of the route.
	Reason      Reason
	isBlackhole bool
	// isMistakenForOwn means that the iBGP peer would take the route, which is another network's, for an own prefix.
	isMistakenForOwn bool
}

// Decision is the result for one prefix. Equal decisions for the same attributes give equal attributes.
type Decision struct {
	// rules has one bit for each rule that changes the attributes.
	rules        uint64
	Reason       Reason
	isBlackhole  bool
	addsNoExport bool
}

func (c Chain) equal(other Chain) bool {
	return slices.EqualFunc(c.rules, other.rules, func(left, right *rule) bool {
		return left.definition == right.definition && left.prefixList.equal(right.prefixList)
	})
}

func (c *Chain) describe(reason Reason) string {
	if reason < reasonFirstRule {
		return reasonTexts[reason]
	}
	if index := int(reason - reasonFirstRule); index < len(c.rules) {
		return c.rules[index].label
	}
	return "a policy rule that a reload has removed"
}

func (c *Chain) matchRules(route *Attributes) (matched uint64) {
	matched = 1<<len(c.rules) - 1
	firstIndex := 0
	for _, named := range c.policies {
		if named.paths != nil {
			matched &^= named.paths.findExcludedRules(route) << firstIndex
		}
		firstIndex += len(named.rules)
	}
	for remaining := matched; remaining != 0; remaining &= remaining - 1 {
		if index := bits.TrailingZeros64(remaining); !c.rules[index].matchesAttributes(route) {
			matched &^= 1 << index
		}
	}
	return matched
}

func (c *Chain) decideRoute(match Match, prefix bgp.Prefix, originState roa.State) Decision {
	decision := Decision{isBlackhole: match.isBlackhole, addsNoExport: match.isMistakenForOwn && prefix.Bits > 0}
	for remaining := match.rules; remaining != 0; remaining &= remaining - 1 {
		index := bits.TrailingZeros64(remaining)
		rule := c.rules[index]
		if rule.hasOriginState && rule.originState != originState || rule.prefixList != nil && !rule.prefixList.matches(prefix) {
			continue
		}
		if rule.action == actionReject {
			return Decision{Reason: reasonFirstRule + Reason(index)}
		}
		if rule.changesAttributes {
			decision.rules |= 1 << index
		}
		if rule.action == actionAccept {
			break
		}
	}
	return decision
}

func (c *Chain) selectRules(selected uint64) iter.Seq[*rule] {
	return func(yield func(*rule) bool) {
		for ; selected != 0 && yield(c.rules[bits.TrailingZeros64(selected)]); selected &= selected - 1 {
		}
	}
}
