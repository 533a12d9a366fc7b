package view

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// The indexes of the sources of newMixedFixture.
const (
	ledgerCache = iota
	backupCache
	firstStandardCache
	secondStandardCache
	cacheCount
)

func createSource(index int) *source {
	return &source{address: strconv.Itoa(index), isPlainTCP: index >= firstStandardCache}
}

func newMixedFixture(t *testing.T) *selectorFixture {
	f := newSelectorFixture(t)
	f.restartRouter()
	return f
}

// restartRouter keeps only what the state file holds.
func (f *selectorFixture) restartRouter() {
	current := f.getSavedState()
	f.frames, f.saved = append(f.frames, current.encodeChange(f.saved)), current
	changes, err := parseChanges(f.frames)
	require.NoError(f.t, err)
	next := selector{cycle: f.cycle, startedAt: f.now.Boot, attestedWait: 9 * time.Second}
	next.restoreState(changes)
	for index := range cacheCount {
		next.sources = append(next.sources, createSource(index))
	}
	f.selector = next
}

func (f *selectorFixture) deliverLater(index int, numbers ...byte) {
	f.advanceTime(time.Minute)
	f.deliverStandard(index, 1, createKeys(numbers...))
}

func TestStaleAttestedViewOutranksOlderStandardData(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverRevoked(ledgerCache, 1, createKeys(1, 9))
	f.deliverLater(firstStandardCache, 1, 9)
	f.advanceTime(time.Minute)
	f.deliverRevoked(ledgerCache, 2, createKeys(2, 9), 1)
	f.advanceTime(3 * testCycle)
	f.deliverLater(firstStandardCache, 1, 9)
	f.deliverLater(secondStandardCache, 1, 9)
	f.expectView(3*testCycle+2*time.Minute, 2, 9)
	f.deliverLater(firstStandardCache, 2)
	f.expectView(0, 2)
}

func TestRestartedRouterWaitsForAttestedView(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverRevoked(ledgerCache, 1, createKeys(1, 9))
	f.deliverRevoked(ledgerCache, 2, createKeys(2, 9), 1)
	f.restartRouter()
	f.deliverStandard(firstStandardCache, 1, createKeys(1, 9))
	require.Nil(t, f.view)
	f.advanceTime(f.computeTimerDelay(f.now))
	f.expectView(f.attestedWait, 9)
	f.deliverLater(firstStandardCache, 2, 9)
	f.expectView(0, 2, 9)
}

func TestSignedBatchSurvivesRestarts(t *testing.T) {
	f := newMixedFixture(t)
	records := revocation.AppendRecords(nil, []*revocation.Record{{KeyID: createKeys(1)[0].KeyID, ExpiresAt: time.Unix(1e10, 0)}})
	content, err := json.Marshal(revocation.Batch{Records: records})
	require.NoError(t, err)
	_, batch, err := revocation.ParseBatch(content)
	require.NoError(t, err)
	f.batches = f.batches.AddBatch(batch, time.Now())
	f.restartRouter()
	f.restartRouter()
	require.Equal(t, revocation.HeldBatches{batch}, f.batches)
}

func TestReloadKeepsFreshAttestedView(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverRevoked(ledgerCache, 2, createKeys(2, 9))
	f.deliverLater(firstStandardCache, 9)
	f.sources[ledgerCache] = createSource(ledgerCache)
	f.advanceTime(0)
	f.expectView(time.Minute, 2, 9)
}

func TestQuarantineHoldsAcrossStandardFailover(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverLater(firstStandardCache, 1)
	f.deliverLater(secondStandardCache, 1)
	f.deliverLater(firstStandardCache)
	f.setUpdate(firstStandardCache, nil)
	f.advanceTime(3 * testCycle)
	f.deliverLater(secondStandardCache, 1)
	f.expectView(0)
	// A cache that still follows the repository lists the key, so the first one had only lost the publication point.
	f.deliverLater(secondStandardCache, 1, 2)
	f.expectView(0, 1, 2)
}

func TestEndOfFreshViewIsForeseen(t *testing.T) {
	for name, setDeadline := range map[string]func(*selectorFixture){
		"removed cache": func(f *selectorFixture) {
			f.deliverAttested(0, 1, 0, createKeys(1))
			f.sources = f.sources[1:]
		},
		"short Expire Interval": func(f *selectorFixture) {
			f.setUpdate(0, &rtr.Update{Version: 1, ExpireInterval: testCycle,
				Keys: keytable.New(createKeys(1)...), ROAs: &roa.Table{}, ReadAt: f.now.Boot})
		},
	} {
		f := newSelectorFixture(t)
		setDeadline(f)
		f.advanceTime(testCycle / 2)
		assert.False(t, f.view.IsExpiring(&f.view.Keys.ListItems()[0], f.cycle, f.now), name)
		f.advanceTime(f.view.ExpiresAt - f.now.Boot - 2*f.cycle.PollInterval())
		assert.True(t, f.view.IsExpiring(&f.view.Keys.ListItems()[0], f.cycle, f.now), name)
	}
}

// repositoryState is one serial of a model repository.
type repositoryState struct {
	// objects are the published keys, of which federationRevoked are revoked only in the ledger.
	objects, federationRevoked []Key
	// revoked has every key with a record.
	revoked []Key
	// lostASN is a network whose manifest has expired, or 0.
	lostASN uint32
	// lastCurrentAt is the latest time at which a read returned this state.
	lastCurrentAt time.Duration
}

// listKeys returns what a cache serves. Only the first standard cache has the SLURM file.
func (s repositoryState) listKeys(cache int) []Key {
	return slices.DeleteFunc(slices.Clone(s.objects), func(key Key) bool {
		return key.ASN == s.lostASN || cache != secondStandardCache && slices.Contains(s.federationRevoked, key)
	})
}

func (s repositoryState) deriveNext(random *rand.Rand, number byte) repositoryState {
	s.objects = slices.Clone(s.objects)
	index := random.IntN(len(s.objects))
	key := s.objects[index]
	switch action := random.IntN(8); {
	case action == 0 && s.lostASN == 0:
		s.lostASN = key.ASN
	case action <= 1:
		s.lostASN = 0
	case action <= 4 || key.SKI[0] == 0: // Each network keeps its first key.
		s.objects = append(s.objects, Key{KeyID: model.KeyID{ASN: key.ASN, SKI: model.SKI{number}}})
		slices.SortFunc(s.objects, rtr.CompareKeyContent)
	case action == 5:
		s.federationRevoked = append(slices.Clone(s.federationRevoked), key)
		s.revoked = append(slices.Clone(s.revoked), key)
	default:
		s.objects = slices.Delete(s.objects, index, index+1)
		s.revoked = append(slices.Clone(s.revoked), key)
	}
	return s
}

func (f *selectorFixture) deliverState(cache, serial int, state repositoryState) {
	if cache >= firstStandardCache {
		f.deliverStandard(cache, 1, state.listKeys(cache))
		return
	}
	f.receiveRecords(cache, revocation.CauseEmergency, state.revoked...)
	update := &rtr.Update{Extended: true, HasRevocations: true, Version: 1,
		Keys: keytable.New(state.listKeys(cache)...), ROAs: &roa.Table{}, ReadAt: state.lastCurrentAt - time.Millisecond,
		Attestation: model.Attestation{Position: model.Position{Epoch: 1, Serial: uint64(serial)}}}
	if state.lostASN != 0 {
		update.DegradedASNs = []uint32{state.lostASN}
	}
	f.setUpdate(cache, update)
}

func TestAppliedRevocationsHoldAndOtherKeysReturn(t *testing.T) {
	appliedCount := 0
	for seed := range uint64(1000) {
		appliedCount += checkRandomSelection(t, seed)
	}
	assert.Greater(t, appliedCount, 1000)
}

// checkRandomSelection returns the number of revocations that the router has applied.
func checkRandomSelection(t *testing.T, seed uint64) int {
	random := rand.New(rand.NewPCG(seed, 0))
	f := newMixedFixture(t)
	history := []repositoryState{{objects: []Key{{KeyID: model.KeyID{ASN: 1}}, {KeyID: model.KeyID{ASN: 2}}}}}
	firstCache := random.IntN(cacheCount - 1) // The caches before it never answer.
	var serials [cacheCount]int
	applied := map[model.KeyID]bool{}
	for step := range byte(200) {
		f.advanceTime(time.Second)
		latest := len(history) - 1
		history[latest].lastCurrentAt = f.now.Boot
		previousKeys, previousSource := f.getLastView().Keys, f.selected
		cache := firstCache + random.IntN(cacheCount-firstCache)
		switch action := random.IntN(24); {
		case action < 7:
			history = append(history, history[latest].deriveNext(random, step+1))
		case action < 18:
			serials[cache] += random.IntN(latest - serials[cache] + 1)
			f.deliverState(cache, serials[cache], history[serials[cache]])
		case action < 21:
			f.setUpdate(cache, nil)
		case action == 21:
			f.advanceTime(time.Duration(random.Int64N(int64(3 * testCycle))))
		case action == 22:
			f.sources[cache] = createSource(cache)
		default:
			f.restartRouter()
		}
		for id := range applied {
			require.False(t, f.view.hasKey(id), "seed %d, step %d: revoked key %v is in the view", seed, step, id)
		}
		// After a change to a standard cache, a revoked key looks like one that the cache does not have yet.
		selected := slices.Index(f.sources, f.selected)
		if selected < 0 || f.view.Expired || !f.view.Attested && f.selected != previousSource {
			continue
		}
		for _, key := range previousKeys.ListItems() {
			wasPublished := slices.ContainsFunc(history[:serials[selected]+1], func(s repositoryState) bool {
				return slices.Contains(s.objects, key)
			})
			if wasPublished && !f.view.hasKey(key.KeyID) && key.ASN != history[serials[selected]].lostASN {
				applied[key.KeyID] = true
			}
		}
	}
	checkKeysReturn(f, firstCache+random.IntN(cacheCount-firstCache), history, seed)
	return len(applied)
}

// checkKeysReturn lets one cache follow the repository through two more publications.
func checkKeysReturn(f *selectorFixture, cache int, history []repositoryState, seed uint64) {
	for index := range cacheCount {
		f.setUpdate(index, nil)
	}
	state := history[len(history)-1]
	state.lostASN = 0
	for index := range 2 {
		f.advanceTime(3 * testCycle)
		state.lastCurrentAt = f.now.Boot
		state.objects = append(slices.Clone(state.objects), Key{KeyID: model.KeyID{ASN: uint32(3 + index)}})
		f.deliverState(cache, len(history)+index, state)
	}
	for _, key := range state.listKeys(ledgerCache) {
		require.True(f.t, f.view.hasKey(key.KeyID), "seed %d: cache %d has not restored %+v", seed, cache, f.withdrawals.FindItem(key.KeyID))
	}
}

func TestRolledBackRepositoryRestoresNoKeyAfterARestart(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverRevoked(ledgerCache, 1, createKeys(1, 9))
	f.deliverRevoked(ledgerCache, 2, createKeys(9), 1)
	f.restartRouter()
	f.advanceTime(time.Minute)
	f.deliverRevoked(ledgerCache, 1, createKeys(1, 9))
	f.expectView(0, 9)
}

func TestRolledBackRepositoryRestoresNoKeyWhenItsSerialCatchesUp(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newMixedFixture(t)
		f.deliverRevoked(ledgerCache, 1, createKeys(1, 9))
		f.deliverRevoked(ledgerCache, 2, createKeys(9), 1)
		if isRestarted {
			f.restartRouter()
		}
		f.advanceTime(time.Minute)
		f.deliverRevoked(ledgerCache, 3, createKeys(1, 8, 9))
		f.expectView(0, 8, 9)
	}
}

func TestRemovingACacheRemovesOnlyTheRecordsThatNoOtherHasSupplied(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverRevoked(ledgerCache, 1, createKeys(9), 1, 2)
	f.deliverRevoked(backupCache, 2, createKeys(2, 9), 1)
	f.expectView(0, 9)
	f.restartRouter()
	f.sources = f.sources[1:]
	f.advanceTime(0)
	f.restartRouter() // The cache is configured again.
	f.deliverRevoked(backupCache, 3, createKeys(1, 2, 9))
	f.expectView(0, 2, 9)
	require.Zero(t, f.records.byCache[f.sources[ledgerCache].address].cursor)
}

func TestRecordOfACacheWithoutDataAppliesToAStandardView(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverLater(firstStandardCache, 1, 9)
	f.receiveRecords(ledgerCache, revocation.CauseFederation, createKeys(1)...)
	f.setUpdate(ledgerCache, nil)
	f.expectView(0, 9)
	f.deliverLater(firstStandardCache, 1, 2, 9)
	f.expectView(0, 2, 9)
}

func TestKeyThatAFaultyCacheHasOmittedReturns(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverAttested(0, 1, 0, createKeys(1, 9))
	f.advanceTime(time.Minute)
	f.deliverAttested(0, 2, 0, createKeys(9))
	f.advanceTime(time.Minute)
	f.deliverAttested(1, 1, 2*time.Minute, createKeys(1, 9))
	f.deliverAttested(1, 3, 0, createKeys(1, 9))
	f.expectView(0, 1, 9)
}

func TestKeyThatLeftDuringARestartBehindAStandardCacheCountsAsRevoked(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverRevoked(ledgerCache, 1, createKeys(1, 9))
	f.restartRouter()
	f.deliverLater(firstStandardCache, 9)
	f.expectView(0, 9)
	require.Equal(t, PossiblyRevoked, f.view.GetWithdrawalCause(createKeys(1)[0].KeyID))
}

func TestKeyThatWasMissingAtASessionsStartReturnsWithAnAnnouncementInALaterSession(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverLater(firstStandardCache, 1, 9)
	f.restartRouter()
	f.deliverLater(firstStandardCache, 9)
	entry := f.withdrawals.FindItem(createKeys(1)[0].KeyID)
	require.Equal(t, Revoked, entry.Cause)
	*entry.ResetSessionID++ // The cache has restarted again.
	f.deliverLater(firstStandardCache, 1, 9)
	f.expectView(0, 1, 9)
}

// StayRTR keeps its session and increments its serial when it loads an older file.
func TestRolledBackStandardCacheRestoresNoKeyInTheSameSession(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverLater(firstStandardCache, 1, 9)
	f.deliverLater(firstStandardCache, 9)
	f.deliverLater(firstStandardCache, 1, 9)
	f.expectView(0, 9)
}
