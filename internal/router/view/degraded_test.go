package view

import (
	"testing"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func (f *selectorFixture) deliverDegraded(index int, serial uint64, keys []Key) {
	f.setUpdate(index, &rtr.Update{Extended: true, HasRevocations: true, Version: 1,
		Keys: keytable.New(keys...), ROAs: &roa.Table{}, DegradedASNs: []uint32{64500}, ReadAt: f.now.Boot,
		Attestation: model.Attestation{Position: model.Position{Epoch: 1, Serial: serial}},
	})
}

func TestDegradedCacheRemovesNoKeyThatAnotherCacheValidates(t *testing.T) {
	for name, degradedIndex := range map[string]int{"selected cache": 0, "other cache": 2} {
		t.Run(name, func(t *testing.T) {
			f := newSelectorFixture(t)
			f.deliverAttested(0, 5, 0, createKeys(1, 2))
			f.deliverAttested(1, 5, 0, createKeys(1, 2))
			f.advanceTime(time.Second)
			f.deliverDegraded(degradedIndex, 6, createKeys(1))
			f.expectView(time.Second, 1, 2)
			f.deliverAttested(1, 6, 0, createKeys(2, 3))
			f.expectView(0, 2, 3)
		})
	}
}

func TestDegradedCacheIsUsedOnceNoOtherCacheValidatesTheKey(t *testing.T) {
	for name, invalidateWitness := range map[string]func(*selectorFixture){
		"degraded too": func(f *selectorFixture) { f.deliverDegraded(0, 6, createKeys(1)) },
		"failed":       func(f *selectorFixture) { f.setUpdate(0, nil) },
		"nearly stale": func(f *selectorFixture) { f.advanceTime(testCycle * 7 / 4) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSelectorFixture(t)
			f.deliverAttested(0, 5, 0, createKeys(1, 2))
			invalidateWitness(f)
			f.deliverDegraded(1, 6, createKeys(1))
			f.expectView(0, 1)
		})
	}
}
