package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const keyCount = 6

func computeActivationTime(index int) time.Time {
	return time.Unix(1_800_000_000, 0).AddDate(0, 0, 25*index)
}

func createKey(index int) api.Key {
	return api.Key{
		KeyID: model.KeyID{SKI: model.SKI{byte(index + 1)}}, Router: "r1", State: api.KeyActive,
		KeyTimeline: api.KeyTimeline{ActivatedAt: computeActivationTime(index), PreviousSKI: model.SKI{byte(index)}, First: index == 0},
	}
}

func createEvent(index int) api.KeyEvent {
	key := createKey(index)
	rollover := &api.Rollover{ID: fmt.Sprint(index), Router: "r1", Phase: api.PhaseDone, NewSKI: key.SKI, StartedAt: key.ActivatedAt}
	return api.KeyEvent{Time: key.ActivatedAt, Type: api.EventRolloverFinished, Key: &key, Rollover: rollover}
}

func TestEveryLostKeyIsCoveredByAGap(t *testing.T) {
	for lostMask := range 1 << (keyCount - 1) {
		index := NewIndex()
		for keyIndex := range keyCount {
			if lostMask>>keyIndex&1 == 0 {
				index.AddEvent(createEvent(keyIndex))
			}
		}
		history := index.BuildHistory([]api.Key{createKey(keyCount - 1)}, nil, true, computeActivationTime(keyCount))
		assert.Equal(t, lostMask == 0, len(history.Gaps) == 0)
		for keyIndex := range keyCount {
			isCovered := slices.ContainsFunc(history.Gaps, func(gap api.HistoryGap) bool {
				return !gap.From.After(computeActivationTime(keyIndex)) && !gap.To.Before(computeActivationTime(keyIndex+1))
			})
			assert.True(t, lostMask>>keyIndex&1 == 0 || isCovered, "key %d with lostMask %b", keyIndex, lostMask)
		}
	}
}

func TestMissingDataIsAGap(t *testing.T) {
	index := NewIndex()
	index.AddEvent(createEvent(0))
	index.AddUnreadableEvent()
	index.AddEvent(api.KeyEvent{Time: computeActivationTime(1),
		Rollover: &api.Rollover{ID: "lost", Emergency: true, StartedAt: computeActivationTime(1)}})
	gaps := index.BuildHistory([]api.Key{createKey(0)}, nil, false, computeActivationTime(2)).Gaps
	require.Len(t, gaps, 3)
	for gapIndex, expected := range []string{"unreadable", "has not reached the repository", "emergency lost"} {
		assert.Contains(t, gaps[gapIndex].Reason, expected)
	}
}

func TestKeyThatAnEmergencyHasActivatedAndRevokedIsNoGap(t *testing.T) {
	newKey := func(id, previousID byte, second int64) api.Key {
		return api.Key{
			KeyID: model.KeyID{SKI: model.SKI{id}}, State: api.KeyRevoked,
			KeyTimeline: api.KeyTimeline{ActivatedAt: time.Unix(second, 0), PreviousSKI: model.SKI{previousID}, First: previousID == 0},
		}
	}
	for startSecond, expectedGapCount := range map[int64]int{15: 0, 25: 1} {
		emergency := api.Rollover{Emergency: true, NewSKI: model.SKI{3}, RevokedSKIs: []model.SKI{{1}, {2}}}
		emergency.StartedAt = time.Unix(startSecond, 0)
		history := api.KeyHistory{
			Keys: []api.Key{newKey(1, 0, 10), newKey(2, 1, 20), newKey(3, 2, 30)}, Rollovers: []api.Rollover{{NewSKI: model.SKI{1}}, emergency},
		}
		require.Len(t, findKeyGaps(history, time.Unix(40, 0)), expectedGapCount)
	}
}
