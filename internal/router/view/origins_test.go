package view

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

var testPrefix = netip.MustParsePrefix("192.0.2.0/24")

func createROAs(asn uint32) *roa.Table {
	return roa.NewTable(slices.Values([]roa.Payload{{Prefix: testPrefix, MaxLength: 24, ASN: asn}}))
}

func (f *selectorFixture) deliverROAs(index int, version uint8, table *roa.Table, keys []Key) {
	f.setUpdate(index, &rtr.Update{Version: version, ExpireInterval: 2 * time.Hour,
		Keys: keytable.New(keys...), ROAs: table, ReadAt: f.now.Boot})
}

func TestFirstViewIsReadAfterTheStart(t *testing.T) {
	f := newSelectorFixture(t)
	f.startedAt = f.now.Boot
	f.advanceTime(time.Second)
	f.deliverAttested(0, 5, 2*time.Second, createKeys(1))
	require.Nil(t, f.view)
	f.deliverAttested(0, 6, 0, createKeys(2))
	f.expectView(0, 2)
}

func TestCacheWithoutKeysAddsROAsAndNeverBecomesTheView(t *testing.T) {
	for version := range uint8(2) {
		f := newSelectorFixture(t)
		f.deliverROAs(1, version, createROAs(1), nil)
		require.Nil(t, f.view)
		assert.Equal(t, roa.Valid, f.origins.Validate(testPrefix, 1))
		assert.Equal(t, roa.NotFound, f.origins.Validate(testPrefix, 2), "the missing view may authorize AS2")

		partial := f.origins
		f.deliverAttested(0, 5, 0, createKeys(1))
		assert.Equal(t, roa.Invalid, f.origins.Validate(testPrefix, 2))
		assert.True(t, partial.NewChangeMatcher(f.origins)(testPrefix))

		f.setUpdate(0, nil)
		f.advanceTime(3 * testCycle)
		f.deliverROAs(1, version, createROAs(1), nil)
		f.expectView(3*testCycle, 1)

		f.setUpdate(1, nil)
		f.advanceTime(2*time.Hour - time.Second)
		assert.Equal(t, roa.Invalid, f.origins.Validate(testPrefix, 2))
		f.advanceTime(f.computeTimerDelay(f.now))
		assert.Equal(t, roa.NotFound, f.origins.Validate(testPrefix, 2))
		f.expectView(3*testCycle+2*time.Hour, 1)
	}
}

func TestROASourceJoinsTheViewWithoutItsKeys(t *testing.T) {
	f := newSelectorFixture(t)
	f.sources[0].isROASource = true
	f.deliverROAs(1, 1, createROAs(1), createKeys(1))
	before := f.origins
	f.deliverROAs(0, 1, createROAs(2), createKeys(2))
	f.expectView(0, 1)
	for asn, expected := range map[uint32]roa.State{1: roa.Valid, 2: roa.Valid, 3: roa.Invalid} {
		assert.Equal(t, expected, f.origins.Validate(testPrefix, asn))
	}
	matches := before.NewChangeMatcher(f.origins)
	assert.True(t, matches(netip.MustParsePrefix("192.0.2.128/25")))
	assert.False(t, matches(netip.MustParsePrefix("192.0.0.0/16")))
}

func TestROAOnlyCachesAloneRejectWrongOrigins(t *testing.T) {
	f := newSelectorFixture(t)
	for _, candidate := range f.sources {
		candidate.isPlainTCP = true
	}
	f.deliverROAs(1, 1, createROAs(1), nil)
	assert.False(t, f.expectsView())
	assert.Equal(t, roa.Invalid, f.origins.Validate(testPrefix, 2))
}

func TestUnansweredStandardCacheMayProvideAView(t *testing.T) {
	for _, needsKeys := range []bool{false, true} {
		f := newSelectorFixture(t)
		f.needsKeys = needsKeys
		for _, candidate := range f.sources {
			candidate.isPlainTCP = true
		}
		f.sources[1].isROASource = !needsKeys
		f.deliverROAs(1, 1, createROAs(1), nil)
		assert.True(t, f.origins.ExpectsView)
		assert.Equal(t, roa.NotFound, f.origins.Validate(testPrefix, 2), "the view may authorize AS2")
		f.deliverROAs(0, 1, createROAs(1), nil)
		f.deliverROAs(2, 1, createROAs(1), nil)
		assert.False(t, f.expectsView())
		assert.Equal(t, roa.Invalid, f.origins.Validate(testPrefix, 2))
	}
}

func TestStandardCacheCanWithdrawItsLastKey(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverStandard(0, 1, createKeys(1))
	f.deliverStandard(0, 1, nil)
	f.expectView(0)
}

func TestStartWaitsForAROASourceThatHasOnlyFailed(t *testing.T) {
	f := newSelectorFixture(t)
	f.sources[0].isROASource, f.sources[0].isPlainTCP, f.sources[0].hasFailed = true, true, true
	f.deliverAttested(1, 5, 0, createKeys(1))
	assert.False(t, f.origins.IsSynchronized)
	assert.Equal(t, 1, f.origins.FailedSourceCount)
	f.deliverROAs(0, 1, createROAs(1), nil)
	assert.True(t, f.origins.IsSynchronized)
}

func TestRemovedROASourceStaysOnlyUntilItsReplacementAnswers(t *testing.T) {
	for name, endWait := range map[string]func(*selectorFixture){
		"answer":  func(f *selectorFixture) { f.deliverROAs(0, 1, &roa.Table{}, nil) },
		"timeout": func(f *selectorFixture) { f.advanceTime(time.Second) },
		"removal": func(f *selectorFixture) {
			f.replaceSources(nil, f.now.Boot)
			f.advanceTime(0)
		},
	} {
		f := newSelectorFixture(t)
		f.sources[0].isROASource = true
		f.deliverROAs(0, 1, createROAs(1), nil)
		f.replaceSources([]*source{{isROASource: true, hasFailed: true}}, f.now.Boot)
		f.advanceTime(2*testCycle - time.Second)
		assert.Equal(t, roa.Valid, f.origins.Validate(testPrefix, 1), name)
		endWait(f)
		assert.Equal(t, roa.NotFound, f.origins.Validate(testPrefix, 1), name)
	}
}
