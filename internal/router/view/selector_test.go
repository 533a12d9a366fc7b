package view

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const testCycle = 10 * time.Minute

func createKeys(numbers ...byte) (keys []Key) {
	for _, number := range numbers {
		keys = append(keys, Key{KeyID: model.KeyID{ASN: 64500, SKI: model.SKI{number}}, PublicKey: [65]byte{4, number}})
	}
	return keys
}

func hasKeys(view *View, numbers ...byte) bool {
	return view != nil && slices.EqualFunc(view.Keys.ListItems(), numbers, func(key Key, number byte) bool { return key.SKI[0] == number })
}

// selectorFixture drives a selector of three sources on simulated clocks.
type selectorFixture struct {
	selector
	t   *testing.T
	now Instant
	// frames is the state file, and saved what it gives.
	frames [][]byte
	saved  savedState
}

func newSelectorFixture(t *testing.T) *selectorFixture {
	return &selectorFixture{selector: selector{cycle: model.Cycle(testCycle), startedAt: -time.Hour,
		sources: []*source{{address: "0"}, {address: "1"}, {address: "2"}}}, t: t, now: Instant{time.Minute, time.Unix(1e9, 0)}}
}

func (f *selectorFixture) advanceTime(duration time.Duration) {
	f.now = Instant{f.now.Boot + duration, f.now.Wall.Add(duration)}
	f.updateView(f.now)
}

func (f *selectorFixture) setUpdate(index int, update *rtr.Update) {
	f.sources[index].update = update
	f.updateView(f.now)
}

func (f *selectorFixture) deliverAttested(index int, serial uint64, age time.Duration, keys []Key) {
	f.deliverTable(index, serial, age, keytable.New(keys...))
}

func (f *selectorFixture) deliverTable(index int, serial uint64, age time.Duration, keys rtr.KeyTable) {
	f.setUpdate(index, &rtr.Update{Extended: true, HasRevocations: true, Version: 1, Keys: keys, ROAs: &roa.Table{},
		ReadAt: f.now.Boot - age, Attestation: model.Attestation{Position: model.Position{Epoch: 1, Serial: serial}}})
}

func (f *selectorFixture) deliverStandard(index int, version uint8, keys []Key) {
	f.setUpdate(index, &rtr.Update{Version: version, ExpireInterval: 2 * time.Hour,
		Keys: keytable.New(keys...), ROAs: &roa.Table{}, ReadAt: f.now.Boot})
}

func (f *selectorFixture) expectView(age time.Duration, numbers ...byte) {
	f.t.Helper()
	if actualAge := f.now.Boot - f.view.ReadAt; actualAge != age || !hasKeys(f.view, numbers...) {
		f.t.Fatalf("view has age %s and keys %v, expected age %s and key numbers %v", actualAge, f.view.Keys.ListItems(), age, numbers)
	}
}

func TestLowerPositionNeitherAppliesNorRenews(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverAttested(0, 5, 0, createKeys(2))
	f.advanceTime(3 * testCycle)
	f.deliverAttested(0, 4, 0, createKeys(1))
	f.deliverAttested(1, 4, 0, createKeys(1))
	f.expectView(3*testCycle, 2)
}

func TestHigherEpochOutranksHigherSerial(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverAttested(0, 100, 0, createKeys(1))
	f.setUpdate(1, &rtr.Update{Extended: true, Version: 1, Keys: keytable.New(createKeys(2)...), ROAs: &roa.Table{},
		ReadAt: f.now.Boot - time.Second, Attestation: model.Attestation{Position: model.Position{Epoch: 2, Serial: 1}}})
	f.deliverAttested(0, 101, 0, createKeys(1))
	f.expectView(time.Second, 2)
}

func TestLatestReadWinsAtEqualPosition(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverAttested(0, 5, 2*time.Second, createKeys(2))
	f.deliverAttested(1, 5, time.Second, createKeys(2))
	f.deliverAttested(2, 5, 3*time.Second, createKeys(3))
	f.expectView(time.Second, 2)
	// The selected cache's own later answer applies even if its lower bound of the read is earlier.
	f.deliverAttested(1, 5, 4*time.Second, nil)
	f.expectView(time.Second)
	f.deliverAttested(0, 5, 0, createKeys(2))
	f.expectView(0, 2)
}

func TestKeyExpiresWithoutCache(t *testing.T) {
	f := newSelectorFixture(t)
	keys := createKeys(1, 2)
	keys[0].ExpiresAt = f.now.Wall.Add(time.Second)
	f.deliverAttested(0, 1, 0, keys)
	f.setUpdate(0, nil)
	version := f.view.KeysVersion
	f.advanceTime(f.computeTimerDelay(f.now))
	f.expectView(time.Second, 2)
	f.deliverAttested(0, 1, 0, keys)
	f.expectView(0, 2)
	if f.view.KeysVersion != version+1 {
		t.Errorf("KeysVersion is %d, expected %d", f.view.KeysVersion, version+1)
	}
}

func TestStaleCacheCannotSustainRevokedKey(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverAttested(0, 1, 0, createKeys(1, 2))
	f.deliverAttested(1, 2, 0, createKeys(2, 3))
	f.setUpdate(1, nil)
	f.advanceTime(5 * testCycle)
	f.deliverAttested(0, 1, 5*testCycle, createKeys(1, 2))
	f.expectView(5*testCycle, 2, 3)
}

func TestRemovedCacheStopsContributing(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverAttested(0, 2, 0, createKeys(2, 9))
	f.deliverAttested(1, 2, time.Second, createKeys(2))
	f.deliverAttested(2, 1, time.Second, createKeys(1))
	f.sources = f.sources[1:]
	f.advanceTime(0)
	f.expectView(time.Second, 2)

	f.sources = f.sources[1:]
	f.advanceTime(0)
	f.expectView(time.Second, 2)
	f.advanceTime(2*testCycle - time.Second)
	f.expectView(2 * testCycle)
	f.deliverAttested(0, 2, 0, createKeys(2))
	f.expectView(0, 2)

	f.sources = nil
	f.advanceTime(0)
	f.expectView(2 * testCycle)
}

func TestStandardCachesAreUsedInConfiguredOrder(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverStandard(1, 1, createKeys(2))
	f.deliverStandard(0, 1, createKeys(1))
	f.advanceTime(time.Second)
	f.deliverStandard(1, 1, createKeys(2))
	f.expectView(time.Second, 1)
	f.setUpdate(0, nil)
	f.expectView(0, 2)

	f.setUpdate(1, nil)
	f.advanceTime(time.Hour)
	f.deliverStandard(0, 0, nil)
	f.expectView(time.Hour, 2)
	f.setUpdate(0, nil)
	f.advanceTime(time.Hour)
	f.expectView(2 * time.Hour)
	if !f.view.Expired {
		t.Error("view is not expired after the Expire Interval")
	}
}

func TestStandardCacheReplacesOnlyStaleAttestedView(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverAttested(1, 1, 0, createKeys(1))
	f.advanceTime(testCycle)
	f.deliverStandard(0, 1, createKeys(2))
	f.expectView(testCycle, 1)
	f.advanceTime(testCycle)
	f.deliverStandard(0, 1, createKeys(2))
	f.expectView(0, 2)
	f.deliverAttested(1, 1, time.Second, createKeys(1))
	f.expectView(0, 2)
	f.deliverAttested(1, 3, 0, createKeys(3))
	f.expectView(0, 3)
}

func TestViewIsOneRepositoryStateAndNeverMovesBack(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newSelectorFixture(t)
		// Serial N is current during minute N and holds only key N.
		var highestSerial uint64
		for minute := uint64(10); minute < 100; minute++ {
			index := random.IntN(3)
			lag := random.Uint64N(10)
			f.deliverAttested(index, minute-lag, time.Duration(lag)*time.Minute, createKeys(byte(minute-lag)))
			highestSerial = max(highestSerial, minute-lag)
			if random.IntN(3) == 0 {
				f.setUpdate(random.IntN(3), nil)
			}
			f.expectView(time.Duration(minute-highestSerial)*time.Minute, byte(highestSerial))
			f.advanceTime(time.Minute)
		}
	}
}

func TestDisagreeingCachesDoNotAlternate(t *testing.T) {
	f := newSelectorFixture(t)
	for range 3 {
		f.deliverAttested(0, 5, 0, createKeys(1))
		f.advanceTime(testCycle - time.Second)
		f.deliverAttested(1, 5, 0, createKeys(2))
		f.expectView(testCycle-time.Second, 1)
		f.advanceTime(time.Second)
	}
	// The selected cache stops reading. The other takes over before the view is stale.
	f.advanceTime(testCycle * 8 / 10)
	f.expectView(testCycle*8/10+time.Second, 2)
	f.deliverAttested(0, 5, 0, createKeys(1))
	f.expectView(testCycle*8/10+time.Second, 2)
	f.setUpdate(1, nil)
	f.expectView(0, 1)
}

func TestCompleteViewReplacesDegradedOneAtEqualPosition(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverAttested(0, 5, time.Second, createKeys(1, 2))
	degraded := *f.sources[0].update
	degraded.DegradedASNs = []uint32{64500}
	f.setUpdate(0, &degraded)
	f.deliverAttested(1, 5, 0, createKeys(2))
	f.expectView(0, 2)
}
