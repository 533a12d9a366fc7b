package ledger

import (
	"math"
	"math/big"
)

// ListEndedManifests returns Notices.EndedManifests.
func (s *State) ListEndedManifests() map[uint32]*big.Int {
	numbers := map[uint32]*big.Int{}
	ends, _ := s.ListEntries(Query{Kinds: []Kind{KindOriginsEnded}}, math.MaxInt)
	for _, end := range ends {
		if number := end.GetEndedManifestNumber(); numbers[end.Member] == nil || numbers[end.Member].Cmp(number) < 0 {
			numbers[end.Member] = number
		}
	}
	return numbers
}

// GetEndedManifestNumber returns the number of the member's last manifest before e, which is a KindOriginsEnded.
func (e *Entry) GetEndedManifestNumber() *big.Int {
	if number, hasNumber := new(big.Int).SetString(e.Subject, 10); hasNumber {
		return number
	}
	// An earlier release recorded the end. A manifest's number is at least its time of issue in milliseconds.
	return big.NewInt(e.GetEventTime().UnixMilli())
}
