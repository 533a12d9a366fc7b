package rtr

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"pathseal.example/pathseal/internal/rpki/roa"
)

// This file has the order of draft-ietf-sidrops-8210bis section 11.2. A router that applies each PDU at once then
// never rejects a route that is valid before and after the response.

func comparePrefixChanges(x, y roa.Change) int {
	first, second := x.Item, y.Item
	if !x.Withdraw {
		first, second = second, first
	}
	return cmp.Or(cmp.Compare(x.Item.Prefix.Addr().BitLen(), y.Item.Prefix.Addr().BitLen()),
		cmp.Compare(encodeFlag(x.Withdraw), encodeFlag(y.Withdraw)), first.Prefix.Addr().Compare(second.Prefix.Addr()),
		cmp.Compare(first.MaxLength, second.MaxLength), cmp.Compare(first.Prefix.Bits(), second.Prefix.Bits()),
		cmp.Compare(first.ASN, second.ASN))
}

func compareKeyChanges(x, y keyChange) int {
	return cmp.Or(cmp.Compare(encodeFlag(x.Withdraw), encodeFlag(y.Withdraw)), bytes.Compare(x.Item.SKI[:], y.Item.SKI[:]),
		cmp.Compare(x.Item.ASN, y.Item.ASN))
}

// iterateAnnouncements yields the payloads of table in the order of comparePrefixChanges. It sorts one address at a time.
func iterateAnnouncements(table *roa.Table) iter.Seq[roa.Change] {
	return func(yield func(roa.Change) bool) {
		var group []roa.Change
		yieldGroup := func() bool {
			slices.SortFunc(group, comparePrefixChanges)
			return !slices.ContainsFunc(group, func(change roa.Change) bool { return !yield(change) })
		}
		for payload := range table.IterateDescending() {
			if len(group) > 0 && group[0].Item.Prefix.Addr() != payload.Prefix.Addr() {
				if !yieldGroup() {
					return
				}
				group = group[:0]
			}
			group = append(group, roa.Change{Item: payload})
		}
		yieldGroup()
	}
}
