package policy

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"regexp/syntax"
	"slices"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki/roa"
)

const (
	actionAccept = "accept"
	actionReject = "reject"

	nextHopSelf      = "self"
	nextHopUnchanged = "unchanged"
	nextHopDiscard   = "discard"

	pathStateValid    = "valid"
	pathStateUnsigned = "unsigned"
	pathStateLocal    = "local"
)

// RuleConfig is one [[policy.rule]] table. A rule applies if all of its conditions hold for the
// route as it was before the first rule.
type RuleConfig struct {
	// Name is shown by `peer rejected`.
	Name string `toml:"name,omitempty"`

	// PrefixList is a condition: the named list matches the prefix.
	PrefixList string `toml:"prefix_list,omitempty"`
	// ASPath is a condition: this RE2 expression matches the path, written as decimal AS numbers with spaces between. `_` is a space or
	// either end, as in `"_64510$"`.
	ASPath string `toml:"as_path,omitempty"`
	// ASPathContains is a condition: the path has one of these AS numbers, such as `["3356", "64512-65534"]`.
	ASPathContains []string `toml:"as_path_contains,omitempty" config:"nonempty"`
	// MinASPathLength is a condition: the path is at least this long.
	MinASPathLength uint16 `toml:"min_as_path_length,omitempty"`
	// Communities is a condition: the route has one of these standard (`A:B`) or large (`A:B:C`) communities. A field may be `*` or
	// `FIRST-LAST`. `no-export`, `no-advertise`, `graceful-shutdown` and `blackhole` are names.
	Communities []string `toml:"communities,omitempty" config:"nonempty"`
	// OriginState is a condition: `valid`, `not-found` or `invalid`. An import sees invalid origins only with `accept_invalid_origins`.
	OriginState string `toml:"origin_state,omitempty"`
	// PathState is a condition: `valid` (which includes stale and retired), `unsigned` or, on export, `local`.
	PathState string `toml:"path_state,omitempty"`
	// ASPAState is a condition on import: `valid`, `unknown` or `invalid`. An eBGP import sees invalid paths only with `accept_invalid_aspa`.
	ASPAState string `toml:"aspa_state,omitempty"`

	// SetLocalPref sets the local preference.
	SetLocalPref *uint32 `toml:"set_local_pref,omitempty"`
	// SetMED sets the MED. Without it, none is sent over eBGP.
	SetMED *uint32 `toml:"set_med,omitempty"`
	// SetNextHop is an address, for the routes of its family. It can also be `discard` on import, and `self` or `unchanged` on export.
	SetNextHop string `toml:"set_next_hop,omitempty"`
	// PrependCount adds copies of the own AS number, on export to another AS. A signed route carries them in its pCount.
	PrependCount uint8 `toml:"prepend_count,omitempty" config:"zero"`
	// RemoveCommunities removes the communities that match.
	RemoveCommunities []string `toml:"remove_communities,omitempty"`
	// AddCommunities adds communities, after the removal.
	AddCommunities []string `toml:"add_communities,omitempty"`
	// Action is `accept` or `reject`, and ends the evaluation. Without an action, the next rule follows. Default: none.
	Action string `toml:"action,omitempty"`
}

// rule is a compiled RuleConfig. An absent condition is nil or zero.
type rule struct {
	// label names the rule in messages, and definition is equal between equal rules.
	label, definition string

	prefixList      *PrefixList
	asPath          *syntax.Prog
	asnRanges       []numberRange
	minASPathLength uint16
	communities     []communityPattern
	pathState       string
	aspaState       string
	originState     roa.State
	hasOriginState  bool

	action             string
	changesAttributes  bool
	localPref, med     *uint32
	prependCount       uint8
	removedCommunities []communityPattern
	addedCommunities   []Community
	nextHop            struct {
		keyword string
		address netip.Addr
	}
}

func compileRule(label string, settings *RuleConfig, library *Library) (*rule, error) {
	definition, err := json.Marshal(settings)
	r := &rule{label: label, definition: label + string(definition)}
	return r, cmp.Or(err, r.compilePathConditions(settings), r.compileConditions(settings, library), r.compileActions(settings))
}

func (r *rule) compilePathConditions(settings *RuleConfig) (err error) {
	r.minASPathLength = settings.MinASPathLength
	if settings.ASPath != "" {
		r.asPath, err = compilePathExpression(settings.ASPath)
		if err != nil {
			return fmt.Errorf("as_path %.80q: %w", settings.ASPath, err)
		}
	}
	r.asnRanges, err = parseSetting("as_path_contains", settings.ASPathContains, func(text string) (numberRange, error) {
		return parseNumberRange(text, 32)
	})
	return err
}

func (r *rule) compileConditions(settings *RuleConfig, library *Library) (err error) {
	r.pathState, r.aspaState = settings.PathState, settings.ASPAState
	if err := checkASPAState(r.aspaState); err != nil {
		return err
	}
	if !slices.Contains([]string{"", pathStateValid, pathStateUnsigned, pathStateLocal}, r.pathState) {
		return fmt.Errorf("path_state %.80q is invalid: expected valid, unsigned or local", r.pathState)
	}
	for _, state := range []roa.State{roa.NotFound, roa.Valid, roa.Invalid} {
		if state.String() == settings.OriginState {
			r.originState = state
			r.hasOriginState = true
		}
	}
	if settings.OriginState != "" && !r.hasOriginState {
		return fmt.Errorf("origin_state %.80q is invalid: expected valid, invalid or not-found", settings.OriginState)
	}
	r.communities, err = parseSetting("communities", settings.Communities, parseCommunityPattern)
	if err != nil || settings.PrefixList == "" {
		return err
	}
	r.prefixList, err = library.getPrefixList(settings.PrefixList)
	return config.AtKey(err, "prefix_list")
}

func (r *rule) compileActions(settings *RuleConfig) (err error) {
	r.action = settings.Action
	r.localPref = settings.SetLocalPref
	r.med = settings.SetMED
	r.prependCount = settings.PrependCount
	r.changesAttributes = r.localPref != nil || r.med != nil || r.prependCount > 0 || settings.SetNextHop != "" ||
		len(settings.RemoveCommunities)+len(settings.AddCommunities) > 0
	switch {
	case r.action != "" && r.action != actionAccept && r.action != actionReject:
		return fmt.Errorf("action %.80q is invalid: expected accept or reject", r.action)
	case r.action == "" && !r.changesAttributes:
		return errors.New("the rule has no action and changes no attribute")
	case r.action == actionReject && r.changesAttributes:
		return errors.New(`action "reject" excludes changes to the attributes`)
	case slices.Contains([]string{"", nextHopSelf, nextHopUnchanged, nextHopDiscard}, settings.SetNextHop):
		r.nextHop.keyword = settings.SetNextHop
	default:
		r.nextHop.address, err = netip.ParseAddr(settings.SetNextHop)
		if err != nil || !r.nextHop.address.IsGlobalUnicast() || r.nextHop.address.Zone() != "" {
			return fmt.Errorf("set_next_hop %.80q is invalid: expected self, unchanged, discard or a unicast address", settings.SetNextHop)
		}
	}
	r.removedCommunities, err = parseSetting("remove_communities", settings.RemoveCommunities, parseCommunityPattern)
	if err != nil {
		return err
	}
	r.addedCommunities, err = parseSetting("add_communities", settings.AddCommunities, ParseCommunity)
	return err
}

func getPathState(route *Attributes) string {
	switch {
	case route.Flags&FlagLocal != 0:
		return pathStateLocal
	case route.IsSigned() && !route.IsUnsigned:
		return pathStateValid
	}
	return pathStateUnsigned
}

// matchesAttributes checks the conditions that depend on neither the prefix nor the path's ASNs.
func (r *rule) matchesAttributes(route *Attributes) bool {
	return (r.minASPathLength == 0 || route.PathLength >= r.minASPathLength && route.Flags&FlagLocal == 0) &&
		(r.pathState == "" || r.pathState == getPathState(route)) &&
		(r.communities == nil || slices.ContainsFunc(r.communities, func(p communityPattern) bool { return p.isIn(route.Transitive) }))
}

func (r *rule) containsAnyASN(asns []uint32) bool {
	for _, asn := range asns {
		for _, asnRange := range r.asnRanges {
			if asnRange.contains(asn) {
				return true
			}
		}
	}
	return false
}

// apply makes the changes that are the same in both directions. It does not write to the memory of *transitive.
func (r *rule) apply(header *Header, transitive *[]byte, isOversized *bool) {
	if r.localPref != nil {
		header.LocalPref = *r.localPref
	}
	if r.med != nil {
		header.MED = *r.med
		header.Flags |= FlagMED
	}
	for _, pattern := range r.removedCommunities {
		*transitive = removeCommunities(*transitive, pattern.getSize(), pattern.matchesValue)
	}
	for _, community := range r.addedCommunities {
		community.addTo(transitive, isOversized)
	}
}
