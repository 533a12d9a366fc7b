package rib

// An unforwarded prefix has a selected route that the kernel does not accept. That route must not be advertised.

// IsUnforwarded reports the last argument of SetUnforwarded for a prefix.
func (t *ReadTx) IsUnforwarded(index Index) bool { return t.unforwarded.Contains(index) }

// SetUnforwarded marks or unmarks a prefix, and reports that as a change of its selected route.
// The caller keeps a marked index in a set from NewSet.
func (t *Tx) SetUnforwarded(index Index, isUnforwarded bool) {
	if isUnforwarded {
		t.unforwarded.Add(index)
	} else {
		t.unforwarded.Remove(index)
	}
	if best := t.GetBest(index); best.IsBest {
		t.addBestChange(index, best.Source, t.GetHeader(best.Path).Flags, ChangeSelection)
	}
}
