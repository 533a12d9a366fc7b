package rollover

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// maxRequestHashCount bounds State.RequestHashes, which every write of the record includes.
const maxRequestHashCount = 32

func hashRequestID(id string) uint64 {
	hash := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint64(hash[:])
}

// RememberRequest keeps id in the record for longer than its rollover. The driver calls it for a scheduled
// request without a ledger position, whose repetition a successor could not recognise otherwise.
func (s *State) RememberRequest(id string) {
	s.RequestHashes = append(slices.Clone(s.RequestHashes[max(len(s.RequestHashes)+1-maxRequestHashCount, 0):]), hashRequestID(id))
}

// HasRememberedRequest reports whether id is among the latest arguments of RememberRequest.
func (s *State) HasRememberedRequest(id string) bool {
	return slices.Contains(s.RequestHashes, hashRequestID(id))
}
