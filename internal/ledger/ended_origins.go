package ledger

import (
	"maps"
	"math/big"
)

// ListEndedManifests returns Notices.EndedManifests.
func (s *State) ListEndedManifests() map[uint32]*big.Int { return s.endedManifests }

func (e *editor) recordEndedManifest(end *Entry) {
	if known, number := e.endedManifests[end.Member], end.GetEndedManifestNumber(); known == nil || known.Cmp(number) < 0 {
		numbers := map[uint32]*big.Int{}
		maps.Copy(numbers, e.endedManifests)
		numbers[end.Member] = number
		e.endedManifests = numbers
	}
}

// GetEndedManifestNumber returns the number of the member's last manifest before e, which is a KindOriginsEnded.
func (e *Entry) GetEndedManifestNumber() *big.Int {
	if number, hasNumber := new(big.Int).SetString(e.Subject, 10); hasNumber {
		return number
	}
	// An earlier release recorded the end. A manifest's number is at least its time of issue in milliseconds.
	return big.NewInt(e.GetEventTime().UnixMilli())
}
