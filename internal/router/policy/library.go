package policy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"pathseal.example/pathseal/internal/node/config"
)

// PrefixListConfig is one [[prefix_list]] table.
type PrefixListConfig struct {
	// Name is how peers and rules refer to the list.
	Name string `toml:"name"`
	// Prefixes holds entries of the form `PREFIX [ge LENGTH] [le LENGTH]`. Default: required without `files`.
	Prefixes []string `toml:"prefixes,omitzero"`
	// Files names files with more entries: one per line, or the output of `bgpq4`, in JSON if the name ends with `.json`.
	Files []config.Path `toml:"files,omitempty" config:"nonempty"`
}

// Config is one [[policy]] table.
type Config struct {
	// Name is how peers refer to the policy.
	Name string `toml:"name"`
	// Rules applies if all of its conditions hold for the route as it was before the first rule.
	Rules []RuleConfig `toml:"rule,omitempty"`
}

// Library holds the compiled prefix lists and policies of a configuration, which peers share.
type Library struct {
	prefixLists map[string]*PrefixList
	policies    map[string]*namedPolicy
}

// NewLibrary compiles prefix lists and policies. It reads the files that the lists name.
func NewLibrary(prefixLists []PrefixListConfig, policies []Config) (*Library, error) {
	library := &Library{map[string]*PrefixList{}, map[string]*namedPolicy{}}
	for index := range prefixLists {
		if err := library.addPrefixList(&prefixLists[index]); err != nil {
			return nil, fmt.Errorf("prefix_list %.80q: %w", prefixLists[index].Name, config.AtIndex(err, "prefix_list", index))
		}
	}
	for index := range policies {
		if err := library.addPolicy(&policies[index]); err != nil {
			return nil, config.AtIndex(err, "policy", index)
		}
	}
	return library, nil
}

var errName = errors.New("name is required and must be unique")

func (l *Library) addPrefixList(settings *PrefixListConfig) error {
	if settings.Name == "" || l.prefixLists[settings.Name] != nil {
		return errName
	}
	if settings.Prefixes == nil && settings.Files == nil {
		return errors.New("prefixes or files is required; prefixes = [] is an empty list")
	}
	entries, err := parseSetting("prefixes", settings.Prefixes, parsePrefixEntry)
	if err != nil {
		return err
	}
	for index, path := range settings.Files {
		entries, err = appendFileEntries(entries, path.String())
		if err != nil {
			return config.AtIndex(err, "files", index)
		}
	}
	l.prefixLists[settings.Name] = newPrefixList(entries)
	return nil
}

func (l *Library) addPolicy(settings *Config) (err error) {
	if settings.Name == "" || l.policies[settings.Name] != nil {
		return fmt.Errorf("policy %.80q: %w", settings.Name, errName)
	}
	if len(settings.Rules) == 0 {
		return fmt.Errorf("policy %.80q has no [[policy.rule]], so it would accept every route", settings.Name)
	}
	rules := make([]*rule, len(settings.Rules))
	for index := range rules {
		ruleName := strconv.Itoa(index + 1)
		if name := settings.Rules[index].Name; name != "" {
			ruleName = strconv.Quote(name)
		}
		label := fmt.Sprintf("policy %q rule %s", settings.Name, ruleName)
		rules[index], err = compileRule(label, &settings.Rules[index], l)
		if err != nil {
			return fmt.Errorf("%s: %w", label, config.AtIndex(err, "rule", index))
		}
	}
	l.policies[settings.Name] = &namedPolicy{rules, newPathMatcher(rules)}
	return nil
}

func (l *Library) getPrefixList(name string) (*PrefixList, error) {
	if list := l.prefixLists[name]; list != nil {
		return list, nil
	}
	return nil, fmt.Errorf("no [[prefix_list]] is named %.80q", name)
}

// NewChain joins the named policies for one direction.
func (l *Library) NewChain(names []string) (chain Chain, err error) {
	for _, name := range names {
		if l.policies[name] == nil {
			return Chain{}, fmt.Errorf("no [[policy]] is named %.80q", name)
		}
		chain.policies = append(chain.policies, l.policies[name])
		chain.rules = append(chain.rules, l.policies[name].rules...)
		if len(chain.rules) > maxRuleCount {
			return Chain{}, fmt.Errorf("the policies of one direction exceed the limit of %d rules", maxRuleCount)
		}
	}
	chain.usesOriginState = slices.ContainsFunc(chain.rules, func(r *rule) bool { return r.hasOriginState })
	chain.indexASPAConditions()
	return chain, nil
}

// NewFilter returns a filter that permits a prefix if deny does not match it, and allow or the list
// named listName does. If allow is nil and listName is empty, only deny applies.
// direction, "import" or "export", starts the keys that errors refer to.
func (l *Library) NewFilter(direction, listName string, allow, deny []string) (filter Filter, err error) {
	var namedErr, allowErr, denyErr error
	if listName != "" {
		filter.named, namedErr = l.getPrefixList(listName)
	}
	if allow != nil {
		filter.allow, allowErr = parsePrefixList(direction+"_allow", allow)
	}
	if len(deny) > 0 {
		filter.deny, denyErr = parsePrefixList(direction+"_deny", deny)
	}
	return filter, cmp.Or(config.AtKey(namedErr, direction+"_prefix_list"), allowErr, denyErr)
}

// parseSetting parses the elements of the array named key. The result is nil if texts is empty.
func parseSetting[T any](key string, texts []string, parse func(string) (T, error)) (values []T, err error) {
	for index, text := range texts {
		value, err := parse(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, config.AtIndex(err, key, index))
		}
		values = append(values, value)
	}
	return values, nil
}
