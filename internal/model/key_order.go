package model

import (
	"bytes"
	"cmp"
)

// Compare orders keys by ASN and then by SKI.
func (id KeyID) Compare(other KeyID) int {
	return cmp.Or(cmp.Compare(id.ASN, other.ASN), bytes.Compare(id.SKI[:], other.SKI[:]))
}
