package checker

import (
	"fmt"
	"net/netip"
	"slices"
)

// prefixClasses numbers the prefixes that the lab knows, and groups those that every router routes
// alike: the configured prefixes of one set of origins. A prefix that an input names is a class of
// its own. It is immutable.
type prefixClasses struct {
	origins *Origins
	// otherIndexes continues Origins.indexes for the prefixes that only inputs name.
	otherIndexes map[netip.Prefix]int32
	// classes is indexed by prefix index. The last index stands for all unknown prefixes.
	classes    []int32
	classCount int32
}

// newPrefixClasses sorts named, the prefixes of the lab's inputs.
func newPrefixClasses(origins *Origins, named []netip.Prefix) *prefixClasses {
	c := &prefixClasses{origins: origins, otherIndexes: map[netip.Prefix]int32{}, classes: make([]int32, len(origins.entries))}
	classesByOrigins := map[string]int32{}
	for index, entry := range origins.entries {
		if index > 0 && slices.Equal(entry.asns, origins.entries[index-1].asns) {
			c.classes[index] = c.classes[index-1]
			continue
		}
		key := fmt.Sprint(entry.asns)
		if _, exists := classesByOrigins[key]; !exists {
			classesByOrigins[key] = c.addClass()
		}
		c.classes[index] = classesByOrigins[key]
	}
	slices.SortFunc(named, netip.Prefix.Compare)
	for _, prefix := range slices.Compact(named) {
		if index, isConfigured := origins.indexes.findIndex(prefix); isConfigured {
			c.classes[index] = c.addClass()
		} else {
			c.otherIndexes[prefix] = int32(len(c.classes))
			c.classes = append(c.classes, c.addClass())
		}
	}
	c.classes = append(c.classes, c.addClass())
	return c
}

func (c *prefixClasses) addClass() int32 {
	c.classCount++
	return c.classCount - 1
}

// findPrefixIndex is fastest for an index at or shortly after previousIndex.
func (c *prefixClasses) findPrefixIndex(prefix netip.Prefix, previousIndex int32) int32 {
	if index, exists := c.origins.indexes.findIndexFrom(prefix, previousIndex); exists {
		return index
	}
	if index, exists := c.otherIndexes[prefix]; exists {
		return index
	}
	return int32(len(c.classes) - 1)
}

func (c *prefixClasses) getClass(prefix netip.Prefix) int32 {
	return c.classes[c.findPrefixIndex(prefix, 0)]
}
