package revocation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

var testStart = time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)

func generateRecords(random *rand.Rand, count, keyCount int) (records []*Record) {
	generateTime := func() time.Time { return testStart.Add(time.Duration(random.IntN(4)) * time.Hour) }
	for range count {
		record := &Record{KeyID: model.KeyID{ASN: random.Uint32N(uint32(keyCount))}, PublicKey: [65]byte{byte(4 * random.IntN(2))},
			Cause: Cause(random.IntN(5)), RevokedAt: generateTime(), ExpiresAt: generateTime()}
		if random.IntN(2) == 0 {
			record.Justification = &Justification{IsByFederation: random.IntN(2) == 0, Actor: "ab"[random.IntN(2):],
				Reason: "cd"[random.IntN(3):], Proof: "p",
				RequestedAt: generateTime(), SuspectedAt: []time.Time{{}, generateTime()}[random.IntN(2)]}
		}
		records = append(records, record)
	}
	return records
}

func TestUnionIsIndependentOfOrderAndRepetition(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		records := generateRecords(random, 24, 4)
		expected, _ := Set(nil).AddRecords(records)
		repeated := slices.Concat(records, records[:8])
		random.Shuffle(len(repeated), func(left, right int) { repeated[left], repeated[right] = repeated[right], repeated[left] })
		var actual Set
		for chunk := range slices.Chunk(repeated, 1+random.IntN(5)) {
			actual, _ = actual.AddRecords(chunk)
		}
		require.Equal(t, expected, actual, "seed %d", seed)
		for _, record := range records {
			require.True(t, actual.IncludesRecord(record), "seed %d", seed)
			require.GreaterOrEqual(t, actual.FindRecord(record.KeyID).Cause, record.Cause)
		}
	}
}

func TestIntersectionAddsNothingToEitherVersion(t *testing.T) {
	for seed := range uint64(500) {
		records := generateRecords(rand.New(rand.NewPCG(seed, 0)), 2, 1)
		own, claimed := records[0], records[1]
		common := own.Intersect(claimed)
		require.Same(t, own, own.Merge(common), "seed %d", seed)
		require.Same(t, claimed, claimed.Merge(common), "seed %d", seed)
		require.Equal(t, claimed, claimed.Intersect(claimed), "seed %d", seed)
		require.Equal(t, Set{own}.CoversRecord(claimed), Set{common}.CoversRecord(claimed), "seed %d", seed)
	}
}

func TestUnknownCauseRanksLowestAndIsNotRetired(t *testing.T) {
	unknown, scheduled, emergency := &Record{}, &Record{Cause: CauseScheduled}, &Record{Cause: CauseEmergency}
	require.False(t, unknown.IsRetired())
	require.True(t, unknown.Merge(scheduled).IsRetired())
	require.Same(t, scheduled, scheduled.Merge(unknown))
	require.Same(t, emergency, emergency.Merge(scheduled))
}

func TestReaderOfChangesReachesTheSameSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	log := &Log{}
	var copied Set
	var cursor Cursor
	var groups [][]*Record
	for _, count := range []int{3, 3 * MaxPageRecordCount, 1, 50} {
		var changed []*Record
		log, changed = log.AppendRecords(generateRecords(random, count, 8*MaxPageRecordCount))
		readCount := 0
		for cursor != log.GetEnd() {
			var records []*Record
			records, cursor = log.ListChanges(cursor, testStart)
			parsed, err := ParseRecords(AppendReplicaRecords(nil, records))
			require.NoError(t, err)
			copied, _ = copied.AddRecords(parsed)
			readCount += len(records)
		}
		require.Equal(t, log.Set, copied)
		require.Equal(t, len(changed), readCount)
		groups = append(groups, changed)
		require.Equal(t, log, NewLog(groups...), "a restarted node has the same cursors")
	}
}

func TestCursorOfARolledBackLogSelectsEverything(t *testing.T) {
	createLog := func(asns ...uint32) *Log {
		log := &Log{}
		for _, asn := range asns {
			log, _ = log.AppendRecords([]*Record{{KeyID: model.KeyID{ASN: asn}, ExpiresAt: testStart}})
		}
		return log
	}
	original, rolledBack := createLog(1, 2), createLog(1, 3, 4)
	records, _ := rolledBack.ListChanges(original.GetEnd(), testStart)
	require.Len(t, records, 3)
	require.Equal(t, createLog(1).GetEnd(), rolledBack.SelectCursor(original.GetEnd(), createLog(1).GetEnd(), Cursor{Length: 9}))
	records, next := rolledBack.ListChanges(Cursor{}, testStart.Add(time.Second))
	require.Empty(t, records, "expired records")
	require.Equal(t, rolledBack.GetEnd(), next)
}

func TestViewKeepsTheLatestUnexpiredRecords(t *testing.T) {
	records := make([]Record, MaxViewRecordCount+2)
	set := make(Set, len(records))
	for index := range records {
		records[index] = Record{KeyID: model.KeyID{ASN: uint32(index)}, RevokedAt: time.Unix(int64(-index), 0), ExpiresAt: testStart}
		set[index] = &records[index]
	}
	records[0].ExpiresAt = testStart.Add(-time.Second)
	kept := set.RemoveExpired(testStart)
	require.Len(t, kept, MaxViewRecordCount/16*15)
	require.Same(t, set[1], kept[0])
	require.Same(t, set[len(kept)], kept[len(kept)-1])
}

func TestCachesReceiveNoJustification(t *testing.T) {
	encoded := AppendRecords(nil, []*Record{{Justification: &Justification{Reason: "private"}}})
	require.Len(t, encoded, RecordBytes)
}

func FuzzParseRecords(f *testing.F) {
	f.Add(AppendReplicaRecords(nil, generateRecords(rand.New(rand.NewPCG(1, 0)), 4, 4)))
	f.Fuzz(func(t *testing.T, content []byte) {
		records, err := ParseRecords(content)
		if err != nil {
			return
		}
		reparsed, err := ParseRecords(AppendReplicaRecords(nil, records))
		require.NoError(t, err)
		require.Equal(t, records, reparsed)
	})
}

func FuzzParseCursor(f *testing.F) {
	f.Add([]byte("12-ab34"))
	f.Fuzz(func(t *testing.T, text []byte) {
		var cursor Cursor
		if cursor.UnmarshalText(text) == nil {
			require.Equal(t, string(text), cursor.String())
		}
	})
}
