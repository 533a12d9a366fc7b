package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
)

func TestDelayedRemovalDoesNotOverrideALaterReload(t *testing.T) {
	const asn = 64500
	state := new(ledger.State)
	m := &member{routers: map[string]*managedRouter{}, recovered: true, ledger: rollover.NewLedger(state, asn)}
	listEntries := func() []ledger.Entry {
		m.reconcileMachines(time.Now())
		m.assignRemovalIDs()
		return m.listEnrolmentEntries()
	}
	reload := func(isListed bool) []ledger.Entry {
		settings := &ca.Config{ASN: asn, RemovedRouters: []ca.RouterRemoval{{Name: "r1", Time: time.Now()}}}
		if isListed {
			settings = &ca.Config{ASN: asn, Routers: []ca.RouterConfig{{Name: "r1"}}}
		}
		m.applyReload(&ca.LoadedConfig{Config: settings})
		return listEntries()
	}
	// appendEntries also appends the entries with which the CA responds, and reports whether the router is decommissioned.
	appendEntries := func(entries []ledger.Entry) bool {
		for attempt := 0; len(entries) > 0; attempt++ {
			require.Less(t, attempt, 3)
			state, _ = state.AppendEntries(ledger.Writer{Identity: "ca", Member: asn, IsCA: true}, time.Now(), entries...)
			m.ledger = rollover.NewLedger(state, asn)
			entries = listEntries()
		}
		return state.GetRouter(asn, "r1").Decommission.IsSet()
	}
	require.Empty(t, reload(true))
	first := reload(false)
	require.Len(t, first, 1)
	require.Empty(t, reload(true))
	second := reload(false)
	require.Empty(t, reload(true))
	for _, delayed := range [][]ledger.Entry{second, first, second} {
		require.False(t, appendEntries(delayed))
	}
	require.True(t, appendEntries([]ledger.Entry{{Kind: ledger.KindDecommissioned, Member: asn, Router: "r1", ID: "of another process"}}))
	require.True(t, appendEntries(reload(true)), "a reload whose basis precedes another process's removal")
}
