package rib

import (
	"runtime"

	"pathseal.example/pathseal/internal/model"
)

// SelectedMember describes the selected route to a prefix, if that is valid and packed on a given set. Otherwise it is zero.
type SelectedMember struct {
	Member
	Path PathID
	// ChangedHopCount is that of GetChangedHopCount.
	ChangedHopCount uint8
}

// AppendSelectedMembers appends one element for each of indexes. The loads of each pass are independent, so their cache misses overlap.
func (t *ReadTx) AppendSelectedMembers(dst []SelectedMember, set SetID, indexes []Index) []SelectedMember {
	var sum uint64
	for _, index := range indexes {
		if entry := t.entries.items[index]; entry.flags&flagList != 0 {
			sum += t.words.items[entry.reference]
		}
	}
	start := len(dst)
	for _, index := range indexes {
		var selected SelectedMember
		if best := t.getSelected(index); best.getState() == model.RouteValid {
			selected.Member = best.getMember()
		}
		dst = append(dst, selected)
	}
	for _, selected := range dst[start:] {
		sum += t.groups.items[selected.Group]
	}
	runtime.KeepAlive(sum)
	for position := start; position < len(dst); position++ {
		selected := &dst[position]
		if selected.Group == 0 || t.GetGroupSet(selected.Group) != set {
			*selected = SelectedMember{}
			continue
		}
		group := t.getGroup(selected.Group)
		selected.Path = group.path
		selected.ChangedHopCount = group.changedHopCount
	}
	return dst
}
