package policy

import "cmp"

// Search selects routes by the conditions of a rule that depend only on their attributes.
type Search struct {
	rule *rule
	// paths is nil without a condition on the path's ASNs.
	paths *pathMatcher
}

// NewSearch takes the values of the rule settings as_path, as_path_contains, communities and path_state. Each may be empty.
func NewSearch(pathExpression string, asns, communities []string, pathState string) (*Search, error) {
	settings := RuleConfig{ASPath: pathExpression, ASPathContains: asns, Communities: communities, PathState: pathState}
	compiled := &rule{}
	if err := cmp.Or(compiled.compilePathConditions(&settings), compiled.compileConditions(&settings, nil)); err != nil {
		return nil, err
	}
	return &Search{rule: compiled, paths: newPathMatcher([]*rule{compiled})}, nil
}

// MatchesRoute reports whether all conditions hold.
func (s *Search) MatchesRoute(route *Attributes) bool {
	return s.rule.matchesAttributes(route) && (s.paths == nil || s.paths.findExcludedRules(route) == 0)
}
