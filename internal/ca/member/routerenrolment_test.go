package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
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

func TestUnlistedRouterOfAnEarlierEnrolmentIsNotEnrolledUntilItIsConfigured(t *testing.T) {
	const asn = 64500
	now := time.Now()
	stored := &rollover.State{Enrolment: rollover.Enrolment{StartedAt: now, Address: "192.0.2.1:8443"}}
	require.NoError(t, normalizeState(&memberState{Routers: map[string]*rollover.State{"r1": stored}}, asn, model.SKI{2}))
	m := &member{routers: map[string]*managedRouter{}, recovered: true, ledger: rollover.NewLedger(new(ledger.State), asn)}
	reload := func(settings ca.Config) {
		settings.ASN = asn
		m.applyReload(&ca.LoadedConfig{Config: &settings})
		m.reconcileMachines(now)
	}
	reload(ca.Config{})
	router := m.addRouter("r1", *stored)
	router.machine.Recover(rollover.ReadBack{Record: stored}, now)
	for range 2 {
		reload(ca.Config{})
		require.Empty(t, m.listEnrolledRouters())
		require.Len(t, m.listUnlistedRouters(), 1)
		require.Empty(t, m.listEnrolmentEntries())
		require.True(t, router.machine.Policy.Decommissioned)
		require.False(t, router.isObsolete(now))
	}
	reload(ca.Config{Routers: []ca.RouterConfig{{Name: "r1"}}})
	require.False(t, router.machine.Policy.Decommissioned)
	reload(ca.Config{})
	require.Len(t, m.listEnrolledRouters(), 1)
}
