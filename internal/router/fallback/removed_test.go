package fallback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const cycleTime = time.Duration(testCycle)

var (
	peerKey, stolenKey = model.KeyID{ASN: 7}, model.KeyID{ASN: 8}
	invalidRoute       = KeyUsage{RouteCount: 1, InvalidCount: 1}
	peerKeyRequest     = []Request{{peerKey, api.FallbackPeerKeyRevoked}}
)

func newRevokedPeerFixture(method Method) *fixture {
	f := newFixture(method, map[model.KeyID]KeyUsage{peerKey: invalidRoute})
	f.SignerASN, f.MayDowngrade = peerKey.ASN, true
	f.RevokedKeys = []model.KeyID{peerKey}
	return f
}

// awaitStall advances until a peer that cannot keep routes signed has sent all of them.
func (f *fixture) awaitStall() Decision {
	f.advanceTime(0)
	return f.advanceTime(testCycle.RefreshTimeout())
}

func (f *fixture) receiveUnsigned() {
	f.Usages = map[model.KeyID]KeyUsage{}
	f.UnsignedCount = 1
}

func TestScheduledRevocationEndsNoFallback(t *testing.T) {
	for _, method := range []Method{MethodRestart, MethodMessage} {
		f := newFixture(method, map[model.KeyID]KeyUsage{knownKey: {RouteCount: 1, UsableCount: 1}})
		f.RetiringKeys = []model.KeyID{knownKey}
		f.advanceTime(0)
		assert.Equal(t, []Request{{knownKey, api.FallbackDrainStalled}}, f.advanceTime(cycleTime).Requests)
		f.receiveUnsigned()
		f.View.Keys = nil
		f.View.RetiredKeys = []rtr.RetiredKey{{KeyID: knownKey}}
		f.RetainedKeys = map[model.KeyID]bool{knownKey: true}
		decision := f.readView()
		assert.Equal(t, []Request{{knownKey, api.FallbackKeyRetired}}, decision.Requests)
		assert.Equal(t, method == MethodRestart, decision.DeclinesBGPsec)

		f.View.RetiredKeys = nil
		assert.Empty(t, f.readView().Requests, "an emergency has made it a stolen key")
	}
}

func TestRequestForRetiredKeyEndsWithItsRetention(t *testing.T) {
	for _, method := range []Method{MethodRestart, MethodMessage} {
		f := newFixture(method, map[model.KeyID]KeyUsage{unknownKey: {RouteCount: 1, UsableCount: 1}})
		f.View.RetiredKeys = []rtr.RetiredKey{{KeyID: unknownKey}}
		f.RetainedKeys = map[model.KeyID]bool{unknownKey: true}
		f.advanceTime(0)
		assert.Equal(t, []Request{{unknownKey, api.FallbackKeyRetired}}, f.advanceTime(cycleTime).Requests)
		f.receiveUnsigned()

		f.RetainedKeys = nil
		decision := f.readView()
		assert.Empty(t, decision.Requests)
		assert.False(t, decision.DeclinesBGPsec)
		f.Usages = map[model.KeyID]KeyUsage{unknownKey: {RouteCount: 1, InvalidCount: 1}}
		f.readView()
		assert.Empty(t, f.advanceTime(cycleTime).Requests, "signed routes under the key have returned")
	}
}

func TestStalledDrainIsNotFreedByARequestThatReadmitsARevokedRoute(t *testing.T) {
	for _, method := range []Method{MethodRestart, MethodMessage} {
		f := newFixture(method, map[model.KeyID]KeyUsage{knownKey: {RouteCount: 1, UsableCount: 1}, stolenKey: invalidRoute})
		f.RetiringKeys, f.RevokedKeys = []model.KeyID{knownKey}, []model.KeyID{stolenKey}
		f.advanceTime(0)
		assert.Empty(t, f.advanceTime(cycleTime).Requests)
		delete(f.Usages, stolenKey)
		assert.Equal(t, []Request{{knownKey, api.FallbackDrainStalled}}, f.advanceTime(0).Requests)
	}
}

func TestNoSessionRestartReadmitsRoutesUnderAReplacedPeerKey(t *testing.T) {
	for key, reason := range map[model.KeyID]string{knownKey: api.FallbackDrainStalled, unknownKey: api.FallbackKeyRetired} {
		f := newRevokedPeerFixture(MethodRestart)
		f.ValidCount = 1
		f.RetiringKeys = []model.KeyID{knownKey}
		f.View.RetiredKeys = []rtr.RetiredKey{{KeyID: unknownKey}}
		f.RetainedKeys = map[model.KeyID]bool{unknownKey: true}
		f.Usages[key] = KeyUsage{RouteCount: 1, UsableCount: 1}
		assert.Empty(t, f.awaitStall().Requests)
		decision := f.advanceTime(cycleTime)
		assert.Equal(t, []model.KeyID{peerKey}, decision.ExpiredKeys)
		assert.Empty(t, decision.Requests)
		delete(f.Usages, peerKey)
		assert.Equal(t, []Request{{key, reason}}, f.awaitStall().Requests)
	}
}

func TestRequestForRevokedPeerKeyIsRecheckedAtDoublingIntervals(t *testing.T) {
	f := newRevokedPeerFixture(MethodMessage)
	f.AcceptsSignedKeys = true
	for _, halfCycleCount := range []int{1, 2, 4, 8, 16, 32, 48, 48} {
		f.Usages[peerKey] = invalidRoute
		assert.Equal(t, peerKeyRequest, f.advanceTime(0).Requests)
		f.receiveUnsigned()
		assert.Equal(t, peerKeyRequest, f.advanceTime(time.Duration(halfCycleCount)*cycleTime/2-1).Requests)
		recheck := f.advanceTime(1)
		assert.Empty(t, recheck.Requests)
		assert.True(t, recheck.IsRechecking)
	}
	assert.Zero(t, f.advanceTime(cycleTime))
}

func TestStandardPeerIsAskedOnlyOnceForAKeyThatTheViewNeverHeld(t *testing.T) {
	f := newRevokedPeerFixture(MethodRestart)
	assert.Equal(t, peerKeyRequest, f.awaitStall().Requests)
	f.receiveUnsigned()
	assert.True(t, f.advanceTime(2*cycleTime-1).DeclinesBGPsec)
	assert.False(t, f.advanceTime(1).DeclinesBGPsec)

	f.Usages[peerKey] = invalidRoute
	assert.Equal(t, peerKeyRequest, f.awaitStall().Downgrades)
	f.Usages[peerKey] = KeyUsage{RouteCount: 1}
	assert.Equal(t, Decision{Downgrades: peerKeyRequest, Delay: time.Second}, f.advanceTime(24*cycleTime))
	f.Usages = nil
	assert.Zero(t, f.advanceTime(0))
}

func TestPeerThatSignsWithAValidKeyIsNotAsked(t *testing.T) {
	for _, method := range []Method{MethodRestart, MethodMessage} {
		f := newRevokedPeerFixture(method)
		f.ValidCount = 1
		assert.Empty(t, f.awaitStall().Requests)
	}
}

func TestRoutesWithARevokedEarlierHopStaySigned(t *testing.T) {
	f := newRevokedPeerFixture(MethodMessage)
	f.AcceptsSignedKeys = true
	f.Usages[unknownKey] = invalidRoute
	decision := f.advanceTime(0)
	assert.Equal(t, peerKeyRequest, decision.Requests)
	assert.Equal(t, []model.KeyID{unknownKey}, decision.SignedKeys)

	f.receiveUnsigned()
	f.RevokedKeys = append(f.RevokedKeys, stolenKey)
	decision = f.readView()
	assert.Equal(t, peerKeyRequest, decision.Requests)
	assert.Equal(t, []model.KeyID{unknownKey, stolenKey}, decision.SignedKeys)
}

func TestDisprovedKeyStaysSignedWhileItsRepeatedRouteIsPending(t *testing.T) {
	f := newRevokedPeerFixture(MethodMessage)
	f.AcceptsSignedKeys = true
	f.Usages[unknownKey] = invalidRoute
	f.advanceTime(0)
	f.Usages[unknownKey] = pendingRoute
	assert.Equal(t, []model.KeyID{unknownKey}, f.advanceTime(0).SignedKeys)
	assert.Empty(t, f.advanceTime(testCycle.RefreshTimeout()).SignedKeys, "a router that is cut off may lack a new key")
}

func TestFirstRequestWaitsUntilEveryEarlierHopIsKnown(t *testing.T) {
	f := newRevokedPeerFixture(MethodMessage)
	f.AcceptsSignedKeys = true
	f.AwaitsEndOfRIB = true
	assert.Empty(t, f.advanceTime(0).Requests)
	f.AwaitsEndOfRIB = false
	f.Usages[unknownKey] = pendingRoute
	assert.Empty(t, f.advanceTime(0).Requests)
	f.Usages[unknownKey] = invalidRoute
	decision := f.readView()
	assert.Equal(t, peerKeyRequest, decision.Requests)
	assert.Equal(t, []model.KeyID{unknownKey}, decision.SignedKeys)

	f = newRevokedPeerFixture(MethodMessage)
	f.AcceptsSignedKeys = true
	f.AwaitsEndOfRIB = true
	assert.Equal(t, peerKeyRequest, f.awaitStall().Requests, "a table that has stopped growing needs no End-of-RIB")
}

func TestPeerThatCannotKeepRoutesSignedIsNotAskedWhileItHasARevokedEarlierHop(t *testing.T) {
	for _, method := range []Method{MethodRestart, MethodMessage} {
		f := newRevokedPeerFixture(method)
		assert.Equal(t, peerKeyRequest, f.awaitStall().Requests)
		f.receiveUnsigned()
		f.RevokedKeys = append(f.RevokedKeys, stolenKey)
		assert.Empty(t, f.readView().Requests)

		f.Usages = map[model.KeyID]KeyUsage{peerKey: invalidRoute, stolenKey: invalidRoute}
		decision := f.advanceTime(cycleTime)
		assert.Empty(t, decision.Requests)
		assert.Equal(t, peerKeyRequest, decision.Downgrades)

		usages := f.Usages
		f = newRevokedPeerFixture(method)
		f.Usages = usages
		assert.Empty(t, f.awaitStall().Requests)
		delete(f.Usages, stolenKey)
		assert.Equal(t, peerKeyRequest, f.awaitStall().Requests)
	}
}

func TestRouterThatRejectsUnsignedRoutesKeepsRetainedOnesAndDoesNotFlap(t *testing.T) {
	f := newFixture(MethodMessage, map[model.KeyID]KeyUsage{unknownKey: {RouteCount: 1, UsableCount: 1}})
	f.AcceptsSignedKeys, f.MayRejectUnsigned = true, true
	f.RetainedKeys = map[model.KeyID]bool{unknownKey: true}
	f.View.RetiredKeys = []rtr.RetiredKey{{KeyID: unknownKey}}
	assert.Empty(t, f.awaitStall().Requests)
	for _, expectedCount := range []int{0, 1} {
		f.Usages[unknownKey] = invalidRoute
		assert.Len(t, f.advanceTime(0).Requests, 1)
		delete(f.Usages, unknownKey)
		assert.Len(t, f.advanceTime(time.Second).Requests, expectedCount)
	}
}

func TestRequestAllowsOnlyTheKeysOfAFreshView(t *testing.T) {
	f := newRevokedPeerFixture(MethodMessage)
	f.AcceptsSignedKeys = true
	f.View.RetiredKeys = []rtr.RetiredKey{{KeyID: unknownKey}}
	assert.Equal(t, []model.KeyID{knownKey, unknownKey, peerKey}, f.advanceTime(0).AllowedKeys)
	f.View.DegradedASNs = []uint32{knownKey.ASN}
	assert.Equal(t, []model.KeyID{knownKey, unknownKey, peerKey}, f.advanceTime(0).AllowedKeys, "a degraded network lifts no restriction")
	f.View.DegradedASNs = nil
	decision := f.advanceTime(f.View.ComputeFreshTime(testCycle, f.Now) - testCycle.RefreshTimeout())
	assert.Equal(t, peerKeyRequest, decision.Requests)
	assert.Empty(t, decision.AllowedKeys, "the list must be removed before the view is stale")
}

func TestReplacedPeerKeyExpiresAfterACycleAndItsRetainedTime(t *testing.T) {
	for _, isRetained := range []bool{false, true} {
		f := newRevokedPeerFixture(MethodRestart)
		f.ValidCount = 1
		f.RetainedKeys = map[model.KeyID]bool{peerKey: isRetained}
		f.advanceTime(0)
		assert.Empty(t, f.advanceTime(cycleTime-1).ExpiredKeys)
		assert.Equal(t, isRetained, len(f.advanceTime(1).ExpiredKeys) == 0)
		f.RetainedKeys = nil
		assert.Equal(t, []model.KeyID{peerKey}, f.advanceTime(0).ExpiredKeys)
		f.View.Keys = append(f.View.Keys, view.Key{KeyID: peerKey})
		assert.Empty(t, f.advanceTime(0).ExpiredKeys)
	}
}
