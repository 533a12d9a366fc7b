package model

import (
	"bytes"
	"cmp"
)

// Compare orders keys by ASN and then by SKI.
func (id KeyID) Compare(other KeyID) int {
	if id.ASN != other.ASN {
		return cmp.Compare(id.ASN, other.ASN)
	}
	return bytes.Compare(id.SKI[:], other.SKI[:])
}
