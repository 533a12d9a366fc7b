// Package policy owns per-peer prefix filters.
package policy

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/gaissmai/bart"
)

// lengthSet has one bit for each prefix length from 0 to 128.
type lengthSet [3]uint64

// Filter decides which prefixes pass. A nil Filter permits everything.
type Filter struct{ allow, deny bart.Table[lengthSet] }

// NewFilter returns a filter that permits a prefix if no deny rule matches it, and an allow rule
// matches it or there are none. A rule is "PREFIX [ge LENGTH] [le LENGTH]"; without a length it
// matches only PREFIX itself.
func NewFilter(allow, deny []string) (*Filter, error) {
	var filter *Filter
	if len(allow)+len(deny) == 0 {
		return filter, nil
	}
	filter = &Filter{}
	if err := insertRules(&filter.allow, allow); err != nil {
		return nil, err
	}
	return filter, insertRules(&filter.deny, deny)
}

func insertRules(table *bart.Table[lengthSet], rules []string) error {
	for _, rule := range rules {
		prefix, minLength, maxLength, err := parseRule(rule)
		if err != nil {
			return fmt.Errorf("prefix rule %q: %w", rule, err)
		}
		lengths, _ := table.Get(prefix)
		for length := minLength; length <= maxLength; length++ {
			lengths[length/64] |= 1 << (length % 64)
		}
		table.Insert(prefix, lengths)
	}
	return nil
}

// ParsePrefix parses a prefix and refuses one that has host bits set.
func ParsePrefix(text string) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return prefix, fmt.Errorf("invalid prefix %.80q: expected a value such as 198.51.100.0/24 or 2001:db8::/32", text)
	}
	return prefix, ValidatePrefix(prefix)
}

// ValidatePrefix refuses an unset prefix and one that has host bits set.
func ValidatePrefix(prefix netip.Prefix) error {
	if !prefix.IsValid() {
		return fmt.Errorf("prefix is missing")
	}
	if prefix != prefix.Masked() {
		return fmt.Errorf("prefix %s has host bits set: expected %s", prefix, prefix.Masked())
	}
	return nil
}

func parseRule(rule string) (prefix netip.Prefix, minLength, maxLength int, err error) {
	fields := strings.Fields(rule)
	if len(fields)%2 == 0 {
		return prefix, 0, 0, fmt.Errorf("expected PREFIX [ge LENGTH] [le LENGTH]")
	}
	if prefix, err = ParsePrefix(fields[0]); err != nil || len(fields) == 1 {
		return prefix, prefix.Bits(), prefix.Bits(), err
	}
	minLength, maxLength = prefix.Bits(), prefix.Addr().BitLen()
	for index := 1; index < len(fields); index += 2 {
		length, err := strconv.Atoi(fields[index+1])
		switch {
		case err != nil || length < minLength || length > maxLength:
			return prefix, 0, 0, fmt.Errorf("length %q is not between %d and %d", fields[index+1], minLength, maxLength)
		case fields[index] == "ge":
			minLength = length
		case fields[index] == "le":
			maxLength = length
		default:
			return prefix, 0, 0, fmt.Errorf("operator %q is neither ge nor le", fields[index])
		}
	}
	return prefix, minLength, maxLength, nil
}

// Permits reports whether prefix passes the filter.
func (f *Filter) Permits(prefix netip.Prefix) bool {
	return f == nil || !matchesRule(&f.deny, prefix) && (f.allow.Size() == 0 || matchesRule(&f.allow, prefix))
}

func matchesRule(table *bart.Table[lengthSet], prefix netip.Prefix) bool {
	for _, lengths := range table.Supernets(prefix) {
		if lengths[prefix.Bits()/64]>>(prefix.Bits()%64)&1 != 0 {
			return true
		}
	}
	return false
}
