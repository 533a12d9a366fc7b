package bgpsec

import (
	"encoding/binary"
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
)

// AppendPathKey appends one record of bgp.Attributes.PathKeys.
func AppendPathKey(dst []byte, id model.KeyID) []byte {
	return append(binary.BigEndian.AppendUint32(dst, id.ASN), id.SKI[:]...)
}

// ParsePathKeys appends the keys in value to dst. An error means treat-as-withdraw.
func ParsePathKeys(dst []model.KeyID, value []byte) ([]model.KeyID, error) {
	if len(value)%bgp.PathKeyLength != 0 || len(value) > bgp.MaxPathKeyCount*bgp.PathKeyLength {
		return dst, fmt.Errorf("path keys have %d bytes, expected at most %d records of %d bytes",
			len(value), bgp.MaxPathKeyCount, bgp.PathKeyLength)
	}
	for record := range slices.Chunk(value, bgp.PathKeyLength) {
		dst = append(dst, model.KeyID{ASN: binary.BigEndian.Uint32(record), SKI: model.SKI(record[4:])})
	}
	return dst, nil
}
