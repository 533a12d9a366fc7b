package fallback

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/view"
)

const testCycle = model.Cycle(10 * time.Minute)

var (
	knownKey, unknownKey = model.KeyID{ASN: 1}, model.KeyID{ASN: 2}
	pendingRoute         = KeyUsage{RouteCount: 1, PendingCount: 1}
	keyRequest           = []Request{{unknownKey, api.FallbackKeyUnavailable}}
)

type fixture struct {
	Observation
	peer *Peer
}

func newFixture(method Method, usages map[model.KeyID]KeyUsage) *fixture {
	current := &view.View{Attested: true, Keys: []view.Key{{KeyID: knownKey}}}
	return &fixture{Observation{Now: time.Second, View: current, Method: method, Usages: usages}, NewPeer(testCycle, 0)}
}

func newPendingFixture(method Method) *fixture {
	return newFixture(method, map[model.KeyID]KeyUsage{knownKey: pendingRoute, unknownKey: pendingRoute})
}

func (f *fixture) advanceTime(duration time.Duration) Decision {
	f.Now += duration
	return f.peer.Advance(f.Observation)
}

func (f *fixture) readView() Decision {
	f.View.ReadAt = f.Now + time.Millisecond
	return f.advanceTime(2 * time.Millisecond)
}

func TestRequestFollowsFailedRefreshAndEndsWithTheKey(t *testing.T) {
	f := newPendingFixture(MethodMessage)
	start := f.Now
	decision := f.advanceTime(0)
	for len(decision.Requests) == 0 {
		require.True(t, decision.NeedsRefresh)
		require.Positive(t, decision.Delay)
		decision = f.advanceTime(decision.Delay)
	}
	assert.Equal(t, testCycle.RefreshTimeout(), f.Now-start)
	f.Usages = nil
	assert.Equal(t, keyRequest, f.advanceTime(24*time.Hour).Requests)
	f.View.Keys = append(f.View.Keys, view.Key{KeyID: unknownKey})
	assert.Zero(t, f.advanceTime(0))
}

func TestLaterReadWithoutTheKeyPreventsOrEndsTheRequest(t *testing.T) {
	for _, delay := range []time.Duration{0, testCycle.RefreshTimeout()} {
		f := newPendingFixture(MethodMessage)
		f.advanceTime(0)
		f.advanceTime(delay)
		assert.Empty(t, f.readView().Requests)
		assert.Empty(t, f.advanceTime(time.Hour).Requests, "routes that are signed again start no second request")
		f.Usages = nil
		f.advanceTime(0)
		assert.Empty(t, f.peer.ListKeys())
	}
}

func TestDegradedOrStandardReadIsNotALaterRead(t *testing.T) {
	for _, current := range []*view.View{{Attested: true, DegradedASNs: []uint32{unknownKey.ASN}}, {}} {
		f := newFixture(MethodMessage, map[model.KeyID]KeyUsage{unknownKey: pendingRoute})
		f.View = current
		f.advanceTime(0)
		f.readView()
		f.advanceTime(testCycle.RefreshTimeout())
		expected := Decision{Requests: keyRequest, Delay: time.Second}
		if len(current.DegradedASNs) == 0 {
			expected.MissingKeys = []model.KeyID{unknownKey}
		}
		assert.Equal(t, expected, f.readView())
	}
}

func TestStaleViewRequestsAtOnceByTheBestMethod(t *testing.T) {
	for method, expected := range map[Method][]Request{MethodNone: nil, MethodRestart: keyRequest, MethodMessage: keyRequest} {
		decision := newPendingFixture(method).advanceTime(testCycle.FreshnessLimit())
		assert.Equal(t, expected, decision.Requests)
		assert.Equal(t, method == MethodRestart, decision.DeclinesBGPsec)
	}
}

func TestRestartNeedsStaleViewAndIsRateLimited(t *testing.T) {
	f := newPendingFixture(MethodRestart)
	f.advanceTime(0)
	assert.False(t, f.advanceTime(time.Duration(testCycle)).DeclinesBGPsec)
	assert.True(t, f.advanceTime(time.Duration(testCycle)).DeclinesBGPsec)
	f.View.Keys = append(f.View.Keys, view.Key{KeyID: unknownKey})
	assert.False(t, f.advanceTime(0).DeclinesBGPsec)
	f.Usages[model.KeyID{ASN: 3}] = pendingRoute
	assert.False(t, f.advanceTime(time.Duration(testCycle)-1).DeclinesBGPsec)
	assert.True(t, f.advanceTime(1).DeclinesBGPsec)
}

func TestStalledDrainIsRequestedUntilTheRevocation(t *testing.T) {
	f := newFixture(MethodRestart, map[model.KeyID]KeyUsage{knownKey: {UsableCount: 9}})
	assert.Zero(t, f.advanceTime(0))
	f.RetiringKeys = []model.KeyID{knownKey}
	f.advanceTime(0)
	for _, count := range []int{8, 7, 9} {
		f.Usages[knownKey] = KeyUsage{UsableCount: count}
		assert.Empty(t, f.advanceTime(time.Duration(testCycle)-1).Requests)
	}
	f.Usages[knownKey] = KeyUsage{UsableCount: 7}
	assert.Equal(t, []Request{{knownKey, api.FallbackDrainStalled}}, f.advanceTime(1).Requests)
	f.Usages, f.RetiringKeys = nil, nil
	assert.True(t, f.readView().DeclinesBGPsec)
	f.View.Keys = nil
	assert.False(t, f.readView().DeclinesBGPsec)
	assert.Zero(t, f.advanceTime(time.Duration(testCycle)))
}

func createKeys(start, count int) (keys []model.KeyID) {
	for index := range count {
		keys = append(keys, model.KeyID{ASN: uint32(start + index), SKI: model.SKI{1, 19: byte(index)}})
	}
	return keys
}

func applyMessages(set KeySet, messages []byte) error {
	for len(messages) > 0 {
		length := binary.BigEndian.Uint16(messages[16:])
		if err := set.ApplyRequest(messages[bgp.HeaderLength+4 : min(length, 4096)]); err != nil {
			return err
		}
		messages = messages[length:]
	}
	return nil
}

func TestRequestsReplaceAFullSetAndRefuseALargerOne(t *testing.T) {
	set := KeySet{}
	for _, keys := range [][]model.KeyID{createKeys(9000, MaxKeyCount), createKeys(1, MaxKeyCount), nil} {
		require.NoError(t, applyMessages(set, AppendRequests(nil, set.ListKeys(), keys)))
		require.Equal(t, keys, set.ListKeys())
	}
	assert.ErrorContains(t, applyMessages(set, AppendRequests(nil, nil, createKeys(1, MaxKeyCount+1))), "more than 4096 keys")
	assert.ErrorContains(t, set.ApplyRequest([]byte{1}), "has 1 bytes")
	assert.ErrorContains(t, set.ApplyRequest([]byte{2, recordLength - 1: 0}), "action 2")
}

func FuzzRequest(f *testing.F) {
	f.Add(AppendRequests(nil, createKeys(1, 2), createKeys(2, 3))[bgp.HeaderLength+4:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if set, copied := (KeySet{}), (KeySet{}); set.ApplyRequest(body) == nil {
			require.NoError(t, applyMessages(copied, AppendRequests(nil, nil, set.ListKeys())))
			require.Equal(t, set, copied)
		}
	})
}

func TestOnlyAFreshAndCompleteViewNamesAKeyAsMissing(t *testing.T) {
	f := newPendingFixture(MethodMessage)
	f.advanceTime(0)
	assert.Equal(t, []model.KeyID{unknownKey}, f.advanceTime(testCycle.RefreshTimeout()).MissingKeys)
	f.View.DegradedASNs = []uint32{unknownKey.ASN}
	assert.Empty(t, f.advanceTime(0).MissingKeys)
	f.View.DegradedASNs = nil
	decision := f.advanceTime(testCycle.FreshnessLimit())
	assert.Equal(t, keyRequest, decision.Requests)
	assert.Empty(t, decision.MissingKeys)
}

func TestStandardViewNamesAKeyAsMissingOnlyAfterAnEndOfDataThatFollowsItsRoutes(t *testing.T) {
	f := newPendingFixture(MethodMessage)
	f.View.Attested = false
	assert.True(t, f.advanceTime(0).NeedsQuery)
	firstSeenAt := f.Now
	decision := f.advanceTime(testCycle.RefreshTimeout())
	assert.Equal(t, keyRequest, decision.Requests)
	assert.Empty(t, decision.MissingKeys)

	f.View.ReadAt = firstSeenAt + time.Millisecond
	decision = f.advanceTime(0)
	assert.Equal(t, []model.KeyID{unknownKey}, decision.MissingKeys)
	assert.False(t, decision.NeedsQuery)
}

func TestRetiredKeysDisplaceNoOtherMissingKey(t *testing.T) {
	ids := make([]model.KeyID, MaxKeyCount)
	for index := range ids {
		ids[index].ASN = uint32(index + 1)
	}
	assert.Equal(t, ids[:MaxKeyCount/2], MergeMissingKeys(ids[:MaxRevokedKeyCount], ids[MaxRevokedKeyCount:][:1], ids[MaxRevokedKeyCount+1:]))
}
