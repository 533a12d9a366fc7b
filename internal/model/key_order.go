package model

import (
	"bytes"
	"cmp"
	"encoding/binary"
)

// Compare orders keys by ASN and then by SKI.
func (id KeyID) Compare(other KeyID) int {
	if id.ASN != other.ASN {
		return cmp.Compare(id.ASN, other.ASN)
	}
	if left, right := binary.BigEndian.Uint64(id.SKI[:]), binary.BigEndian.Uint64(other.SKI[:]); left != right {
		return cmp.Compare(left, right)
	}
	return bytes.Compare(id.SKI[:], other.SKI[:])
}

// GetKeyID returns id. It gives generic code the ID of any type that embeds one.
func (id KeyID) GetKeyID() KeyID { return id }
