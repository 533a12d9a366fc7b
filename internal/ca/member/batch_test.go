package member

import (
	"reflect"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

// newEmptyNode allocates the unexported part of a ca.Node too, which otherwise only a running CA has.
func newEmptyNode() *ca.Node {
	node := &ca.Node{}
	field := reflect.ValueOf(node).Elem().FieldByName("process")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.New(field.Type().Elem()))
	return node
}

func TestRolloverIsAcceptedInTheBatchThatEndsItsRoutersDecommissioning(t *testing.T) {
	const asn = 64500
	m := &member{Node: newEmptyNode(), loaded: &ca.LoadedConfig{Config: &ca.Config{}}, routers: map[string]*managedRouter{}}
	m.Ledger = follower.New(t.TempDir()+"/ledger", asn)
	m.Settings = m.loaded.Config
	m.Settings.ASN = asn
	m.loaded.Routers = []ca.RouterConfig{{Name: "r1"}}
	var err error
	requestRollover := func(now time.Time) {
		_, err = m.routers["r1"].machine.RequestRollover(api.RolloverRequest{Router: "r1"}, "test", now)
	}
	// The router is decommissioned in the view of the previous commit, but not in the follower's.
	previous := new(ledger.State).ApplyEntries(ledger.Entry{Kind: ledger.KindDecommissioned, Member: asn, Router: "r1", Time: time.Now()})
	m.ledger = rollover.NewLedger(previous, asn)
	m.reconcileMachines(time.Now())
	requestRollover(time.Now())
	require.ErrorContains(t, err, "decommissioned")

	// The last input ends the commit before its I/O.
	batch := []memberInput{{apply: requestRollover}, {apply: func(time.Time) { runtime.Goexit() }}}
	var commit sync.WaitGroup
	commit.Go(func() { _, _ = m.commitBatch(t.Context(), batch) })
	commit.Wait()
	require.NoError(t, err)
}
