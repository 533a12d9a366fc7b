package policy

import (
	"net/netip"

	"pathseal.example/pathseal/internal/bgp"
)

// NewFilter returns a filter without a named list.
func NewFilter(allow, deny []string) (*Filter, error) {
	filter, err := new(Library).NewFilter("", allow, deny)
	return &filter, err
}

// Permits reports whether prefix passes the filter.
func (f *Filter) Permits(prefix netip.Prefix) bool {
	return f == nil || f.permits(bgp.PrefixFrom(prefix))
}
