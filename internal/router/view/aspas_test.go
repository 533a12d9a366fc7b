package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func createASPAs(providers ...uint32) *aspa.Table {
	return aspa.NewTable([]aspa.Record{{Customer: 1, Providers: providers}})
}

func (f *selectorFixture) deliverASPAs(index int, serial uint64, aspas *aspa.Table) {
	f.setUpdate(index, &rtr.Update{Extended: true, HasRevocations: true, Version: 2, Keys: keytable.New(createKeys(1)...), ROAs: &roa.Table{},
		ASPAs: aspas, ReadAt: f.now.Boot, Attestation: model.Attestation{Position: model.Position{Epoch: 1, Serial: serial}}})
}

func TestASPAsOutlastAChangeToACacheWithoutThem(t *testing.T) {
	f := newSelectorFixture(t)
	f.deliverASPAs(0, 1, createASPAs(2))
	origins := f.origins
	f.deliverAttested(1, 2, 0, createKeys(1))
	require.Same(t, f.sources[1], f.selected)
	f.deliverASPAs(2, 3, createASPAs(2))
	require.Same(t, origins, f.origins)

	f.advanceTime(2 * testCycle)
	f.deliverAttested(1, 4, 0, createKeys(1))
	require.Nil(t, f.origins.GetASPAs(), "the other caches are stale")
}

func TestASPAsOfAROASourceApplyOnlyTogetherWithTheView(t *testing.T) {
	f := newSelectorFixture(t)
	f.sources[2].isROASource = true
	f.setUpdate(2, &rtr.Update{Version: 2, ExpireInterval: time.Hour,
		ROAs: &roa.Table{}, ASPAs: createASPAs(3), ReadAt: f.now.Boot})
	require.Nil(t, f.origins.GetASPAs())
	f.deliverASPAs(0, 1, createASPAs(2))
	require.Equal(t, createASPAs(2, 3), f.origins.GetASPAs())
	f.advanceTime(time.Hour)
	require.Equal(t, createASPAs(2), f.origins.GetASPAs())
}
