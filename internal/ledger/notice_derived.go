package ledger

import (
	"encoding/json"
	"hash/fnv"
	"math"
	"math/big"
	"slices"
	"time"
)

// Limits on Notices.Withheld.
const (
	maxWithheldKeyCount  = 1 << 16
	maxWithheldPerMember = 4096
)

// DeriveNotices returns GetNotices with what follows from the whole ledger. recoveredAt is the start of the repository's epoch.
// Unlike GetNoticesVersion, the result affects no replicated state, so replicas of different releases may differ in it.
func (s *State) DeriveNotices(recoveredAt time.Time) Notices {
	derived := Notices{EndedManifests: s.listEndedManifests()}
	countsByMember := map[uint32]int{}
	for _, key := range s.ListKeys(func(key *Key) bool { return s.isWithdrawalLost(key, recoveredAt) }) {
		if countsByMember[key.Member]++; countsByMember[key.Member] > maxWithheldPerMember || len(derived.Withheld) == maxWithheldKeyCount {
			continue
		}
		derived.Withheld = append(derived.Withheld, key.KeyID)
		if key.Cause == CauseScheduled && key.Router != "" && !s.isRetirementInvalid(&key, &Entry{Member: key.Member}) {
			derived.Retired = append(derived.Retired, RetiredKey{key.KeyID, key.Revocation.At})
		}
	}
	notices := s.GetNotices()
	if len(derived.Withheld)+len(derived.EndedManifests) > 0 {
		hash := fnv.New64a()
		_ = json.NewEncoder(hash).Encode(derived) // The times are normalized, and a hash accepts every write.
		notices.Version += hash.Sum64()
		notices.Withheld, notices.EndedManifests = derived.Withheld, derived.EndedManifests
		notices.Retired = append(derived.Retired, notices.Retired...)
	}
	return notices
}

// isWithdrawalLost reports whether key is published although it was revoked before recoveredAt.
// A former holder of the ASN cannot withhold the current holder's certificate for the same key.
func (s *State) isWithdrawalLost(key *Key, recoveredAt time.Time) bool {
	return key.IsInViews() && key.IsRevoked() && key.Revocation.At.Before(recoveredAt) &&
		!slices.ContainsFunc(s.keys.getValue(key.SKI), func(other Key) bool {
			return other.KeyID == key.KeyID && other.IsPublished() && !other.IsRevoked()
		})
}

func (s *State) listEndedManifests() map[uint32]*big.Int {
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
