package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
)

// fillFields gives every field under value a distinct nonzero value, so that a field which a codec omits fails the round trip.
func fillFields(value reflect.Value, random *rand.Rand) {
	switch target := value.Addr().Interface().(type) {
	case *time.Time:
		*target = time.Unix(random.Int64N(1<<40)-1<<39, random.Int64N(1e9)).UTC()
	case *bool:
		*target = true
	default:
		switch value.Kind() {
		case reflect.Struct:
			for index := range value.NumField() {
				fillFields(value.Field(index), random)
			}
		case reflect.Slice, reflect.Array:
			if value.Kind() == reflect.Slice {
				value.Set(reflect.MakeSlice(value.Type(), 3, 3))
			}
			for index := range value.Len() {
				fillFields(value.Index(index), random)
			}
		case reflect.String:
			value.SetString(fmt.Sprint(random.Uint64()))
		default:
			value.SetUint(random.Uint64() | 1)
		}
	}
}

func TestPackingKeepsEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var entry, unpacked Entry
	fillFields(reflect.ValueOf(&entry).Elem(), random)
	source := newUnpacker(packEntries([]Entry{entry, {}, entry}))
	for _, expected := range []Entry{entry, {}, entry} {
		source.unpackEntry(&unpacked)
		require.Equal(t, expected, unpacked)
	}
	var key Key
	fillFields(reflect.ValueOf(&key).Elem(), random)
	var target packer
	target.addRecord(func(codec *recordCodec) { codec.codeKey(&key) })
	require.Equal(t, key, unpackKey(key.SKI, target.takeString()))
}

// generateHistory returns rollovers with jumps of the position, times out of order, late emergencies and keys of two holders.
func generateHistory(random *rand.Rand, keyCount, memberCount int, step time.Duration) (entries []Entry) {
	now, position := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), uint64(0)
	for index := range keyCount {
		now = now.Add(step)
		addEntry := func(kind Kind, cause Cause, keyIndex int) {
			position += 1 + 1000*uint64(max(random.IntN(300)-298, 0))
			member := uint32(1 + (keyIndex+max(random.IntN(200)-198, 0))%memberCount)
			entries = append(entries, Entry{
				Position: position, Kind: kind, Cause: cause, Member: member, ASN: member, Router: fmt.Sprint("r", keyIndex%97),
				SKI: model.SKI{1, byte(keyIndex >> 8), byte(keyIndex)}, Time: now.Add(-time.Duration(random.Int64N(int64(50 * step)))),
			})
		}
		for _, kind := range []Kind{KindKeyPublished, KindKeyActivated, KindKeyRevoked, KindKeyWithdrawn} {
			addEntry(kind, CauseScheduled, index)
		}
		if random.IntN(300) == 0 {
			addEntry(KindKeyRevoked, CauseEmergency, random.IntN(index+1))
		}
	}
	return entries
}

func TestStoredLedgerEqualsOneThatGrewByEntries(t *testing.T) {
	for seed, test := range []struct {
		memberCount int
		step        time.Duration
	}{{40, time.Hour}, {1, time.Minute}, {1, 11 * time.Minute}} {
		entries := generateHistory(rand.New(rand.NewPCG(uint64(seed), 0)), 1400, test.memberCount, test.step)
		grown := new(State)
		for _, entry := range entries {
			grown = grown.ApplyEntries(entry)
		}
		grown = grown.BeginEpoch(1 << 30)
		decoded := new(State)
		require.NoError(t, decoded.GobDecode(testutil.Must(grown.GobEncode())))
		for _, stored := range []*State{decoded, testutil.Must(ParsePacked(grown.AppendPacked(nil)))} {
			require.Equal(t, grown.GetNotices(), stored.GetNotices())
			require.Equal(t, grown.BuildSummary(SummaryQuery{}, time.Time{}), stored.BuildSummary(SummaryQuery{}, time.Time{}))
			for _, query := range []Query{{}, {Member: 1, After: entries[700].Position}, {Kinds: []Kind{KindKeyRevoked}}} {
				listed, _ := stored.ListEntries(query, math.MaxInt)
				require.Equal(t, slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool {
					return entry.Position <= query.After || !query.matchesEntry(&entry)
				}), listed)
			}
			require.False(t, slices.ContainsFunc(entries, func(entry Entry) bool { return !stored.HasEntry(entry) }))
		}
		isNotArchived := func(key *Key) bool { return key.Cause != CauseScheduled || key.WithdrawnAt.IsZero() }
		require.Equal(t, grown.ListKeys(isNotArchived), grown.ListUnarchivedKeys(isNotArchived))
		require.Less(t, len(grown.ListUnarchivedKeys(func(*Key) bool { return true })), 200)
	}
}

func FuzzParsePackedLog(f *testing.F) {
	f.Add(new(State).ApplyEntries(generateHistory(rand.New(rand.NewPCG(1, 0)), 20, 3, time.Hour)...).AppendPacked(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		position, log, err := parsePackedLog(string(data))
		if err != nil {
			return
		}
		_, repeated, err := parsePackedLog(string((&State{position: position, log: log}).AppendPacked(nil)))
		require.NoError(t, err)
		require.Equal(t, log.countEntries(), repeated.countEntries())
	})
}
