package policy

import (
	"errors"
	"fmt"
	"strconv"

	"pathseal.example/pathseal/internal/node/config"
)

// PrefixListConfig is one [[prefix_list]] table.
type PrefixListConfig struct {
	Name string `toml:"name"`
	// Prefixes holds entries of the form "PREFIX [ge LENGTH] [le LENGTH]".
	Prefixes []string      `toml:"prefixes,omitempty"`
	Files    []config.Path `toml:"files,omitempty"`
}

// Config is one [[policy]] table.
type Config struct {
	Name  string       `toml:"name"`
	Rules []RuleConfig `toml:"rule,omitempty"`
}

// Library holds the compiled prefix lists and policies of a configuration, which peers share.
type Library struct {
	prefixLists map[string]*PrefixList
	policies    map[string][]*rule
}

// NewLibrary compiles prefix lists and policies. It reads the files that the lists name.
func NewLibrary(prefixLists []PrefixListConfig, policies []Config) (*Library, error) {
	library := &Library{map[string]*PrefixList{}, map[string][]*rule{}}
	for index := range prefixLists {
		if err := library.addPrefixList(&prefixLists[index]); err != nil {
			return nil, fmt.Errorf("prefix_list %.80q: %w", prefixLists[index].Name, err)
		}
	}
	for index := range policies {
		if err := library.addPolicy(&policies[index]); err != nil {
			return nil, err
		}
	}
	return library, nil
}

var errName = errors.New("name is required and must be unique")

func (l *Library) addPrefixList(settings *PrefixListConfig) error {
	if settings.Name == "" || l.prefixLists[settings.Name] != nil {
		return errName
	}
	entries, err := parseEach(settings.Prefixes, parsePrefixEntry)
	if err != nil {
		return err
	}
	for _, path := range settings.Files {
		if entries, err = appendFileEntries(entries, path.String()); err != nil {
			return err
		}
	}
	l.prefixLists[settings.Name] = newPrefixList(entries)
	return nil
}

func (l *Library) addPolicy(settings *Config) (err error) {
	if settings.Name == "" || l.policies[settings.Name] != nil {
		return fmt.Errorf("policy %.80q: %w", settings.Name, errName)
	}
	rules := make([]*rule, len(settings.Rules))
	for index := range rules {
		ruleName := strconv.Itoa(index + 1)
		if name := settings.Rules[index].Name; name != "" {
			ruleName = strconv.Quote(name)
		}
		if rules[index], err = compileRule(fmt.Sprintf("policy %q rule %s", settings.Name, ruleName), &settings.Rules[index], l); err != nil {
			return err
		}
	}
	l.policies[settings.Name] = rules
	return nil
}

func (l *Library) getPrefixList(name string) (*PrefixList, error) {
	if list := l.prefixLists[name]; list != nil {
		return list, nil
	}
	return nil, fmt.Errorf("no [[prefix_list]] is named %.80q", name)
}

// NewChain joins the named policies for one direction.
func (l *Library) NewChain(names []string, isImport bool) (chain Chain, err error) {
	for _, name := range names {
		if l.policies[name] == nil {
			return chain, fmt.Errorf("no [[policy]] is named %.80q", name)
		}
		if chain.rules = append(chain.rules, l.policies[name]...); len(chain.rules) > maxRuleCount {
			return chain, fmt.Errorf("the policies of one direction exceed the limit of %d rules", maxRuleCount)
		}
	}
	for _, rule := range chain.rules {
		if err := rule.checkDirection(isImport); err != nil {
			return chain, err
		}
		chain.usesOriginState = chain.usesOriginState || rule.hasOriginState
	}
	return chain, nil
}

// NewFilter returns a filter that permits a prefix if deny does not match it, and allow or the list
// named listName does. If allow is nil and listName is empty, only deny applies.
func (l *Library) NewFilter(listName string, allow, deny []string) (filter Filter, err error) {
	if listName != "" {
		if filter.named, err = l.getPrefixList(listName); err != nil {
			return filter, err
		}
	}
	if allow != nil {
		if filter.allow, err = parsePrefixList(allow); err != nil {
			return filter, err
		}
	}
	if len(deny) > 0 {
		filter.deny, err = parsePrefixList(deny)
	}
	return filter, err
}
