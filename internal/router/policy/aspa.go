package policy

import (
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// typicalPathLength is the capacity of a path buffer on the stack.
const typicalPathLength = 16

// isExternal reports whether the routes come over eBGP, the only ones that an invalid path rejects.
func (n *Neighbor) isExternal() bool { return n.Role != RoleInternal && n.Role != RoleImported }

// getASPADirection returns the algorithm that accepts more paths unless the relationship is known to exclude them.
// A route server that is on the path has exported the route under its role.
func (n *Neighbor) getASPADirection(hops []uint32) aspa.Direction {
	isTransparent := n.IsRouteServer && (len(hops) == 0 || hops[0] != n.ASN)
	if !isTransparent && !n.IsRouteServerClient && (n.Role == RoleProvider || n.SkipsRoleCheck || !n.isExternal()) {
		return aspa.Downstream
	}
	return aspa.Upstream
}

// appendDistinctHops returns the path as aspa.Table.VerifyPath takes it. buffer must be empty.
func (a *Attributes) appendDistinctHops(buffer []uint32) []uint32 {
	for index := range a.Hops {
		if hop := &a.Hops[index]; hop.PCount > 0 {
			buffer = append(buffer, hop.ASN)
		}
	}
	return slices.Compact(bgp.AppendSequenceASNs(buffer, a.ASPath, aspa.SetHop))
}

// VerifyPath returns the ASPA state of one of the neighbour's routes. A route of the router's own network is valid.
func (n *Neighbor) VerifyPath(route *Attributes, aspas *aspa.Table) aspa.State {
	return n.verifyHops(route.appendDistinctHops(make([]uint32, 0, typicalPathLength)), aspas)
}

func (n *Neighbor) verifyHops(hops []uint32, aspas *aspa.Table) aspa.State {
	if len(hops) == 0 && !n.isExternal() {
		return aspa.Valid
	}
	return aspas.VerifyPath(hops, n.getASPADirection(hops))
}

// MatchASPAs completes the result of Match.
func (i *Import) MatchASPAs(match Match, received *Attributes, aspas *aspa.Table) Match {
	if match.Reason != ReasonAccepted || (aspas == nil || !i.rejectsInvalidPaths()) && !i.settings.Chain.usesASPAState() {
		return match
	}
	return i.applyASPAState(match, i.VerifyPath(received, aspas))
}

func (i *Import) rejectsInvalidPaths() bool { return i.isExternal() && !i.settings.AcceptInvalidASPA }

func (i *Import) applyASPAState(match Match, state aspa.State) Match {
	if state == aspa.Invalid && i.rejectsInvalidPaths() {
		return Match{Reason: ReasonASPAInvalid}
	}
	match.rules &^= i.settings.Chain.excludedByASPAState[state]
	return match
}

// IsAffectedByASPAs reports whether MatchASPAs can give another result for received under next than under previous.
func (i *Import) IsAffectedByASPAs(received *Attributes, previous, next *aspa.Table, filter *aspa.ChangeFilter) bool {
	hops := received.appendDistinctHops(make([]uint32, 0, typicalPathLength))
	all := Match{rules: 1<<maxRuleCount - 1}
	return filter.MayAffectPath(hops) &&
		i.applyASPAState(all, i.verifyHops(hops, previous)) != i.applyASPAState(all, i.verifyHops(hops, next))
}

func (c *Chain) usesASPAState() bool {
	return c.excludedByASPAState[aspa.Valid]|c.excludedByASPAState[aspa.Invalid] != 0
}

func (c *Chain) indexASPAConditions() {
	for index, r := range c.rules {
		for state := range c.excludedByASPAState {
			if r.aspaState != "" && r.aspaState != aspa.State(state).String() {
				c.excludedByASPAState[state] |= 1 << index
			}
		}
	}
}

func checkASPAState(name string) error {
	if !slices.Contains([]string{"", aspa.Valid.String(), aspa.Invalid.String(), aspa.Unknown.String()}, name) {
		return fmt.Errorf("aspa_state %.80q is invalid: expected valid, invalid or unknown", name)
	}
	return nil
}
