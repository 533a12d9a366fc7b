package rib

import (
	"math/bits"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/transition"
)

type countingObserver struct {
	bestChangeCount, resignCount int
	keysInUse                    map[model.KeyID]bool
}

func (*countingObserver) OnRouteChange(*Tx, Change)                   {}
func (*countingObserver) OnPackedResign(*Tx, *Source, []Word)         {}
func (*countingObserver) OnCommit() bool                              { return false }
func (*countingObserver) Flush()                                      {}
func (o *countingObserver) OnBestChange(*Tx, Index, model.RouteState) { o.bestChangeCount++ }
func (o *countingObserver) OnKeyUsageChange(_ *Tx, id model.KeyID, inUse bool) {
	o.keysInUse[id] = inUse
}

// newTestTable returns a table and, for a test that uses it from one goroutine, an open transaction.
func newTestTable(t *testing.T) (*Table, *Tx, *countingObserver) {
	observer := &countingObserver{keysInUse: map[model.KeyID]bool{}}
	table := NewTable()
	table.maintenanceTimer = time.NewTimer(time.Hour) // No maintenance runs concurrently.
	table.tx.SetObserver(observer)
	table.tx.Subscribe(func(_ *Tx, changes []BestChange, _ bool) {
		for _, change := range changes {
			if change.Kind == ChangeSignatures {
				observer.resignCount += bits.OnesCount64(change.Mask)
			}
		}
	})
	t.Cleanup(table.Close)
	return table, &table.tx, observer
}

func makePrefix(number int) bgp.Prefix { return bgp.Prefix{High: uint64(number) << 40, Bits: 24} }

type modelRoute struct {
	policy.Attributes
	state      model.RouteState
	signatures []p256.Signature
	source     *Source
}

func (m *modelRoute) announce(tx *Tx, prefix bgp.Prefix, arrivalTime time.Duration) (Index, Outcome) {
	id := tx.InternPath(m.source, &m.Attributes, &m.Attributes)
	defer tx.ReleasePath(id)
	return tx.Announce(m.source, &Announcement{Prefix: prefix, Path: id, State: m.state, Signatures: m.signatures, ArrivalTime: arrivalTime})
}

func loadRoute(tx *Tx, route Route) *modelRoute {
	if route.Source == nil {
		return nil
	}
	loaded := &modelRoute{state: route.State, source: route.Source, signatures: tx.AppendSignatures(nil, route)}
	tx.LoadAccepted(route.Path, &loaded.Attributes)
	return loaded
}

// makeSignedRoute takes an ASN, a key number and a signature number for each hop.
func makeSignedRoute(source *Source, state model.RouteState, hops ...[3]byte) *modelRoute {
	route := &modelRoute{state: state, source: source}
	for _, hop := range hops {
		route.Hops = append(route.Hops, bgpsec.Hop{ASN: uint32(hop[0]), PCount: 1, SKI: [20]byte{hop[1]}})
		route.signatures = append(route.signatures, p256.Signature{hop[2]})
	}
	return route
}

func TestFingerprintDiffersWhenKeyOffsetIsReused(t *testing.T) {
	_, tx, _ := newTestTable(t)
	source := tx.AddSource("peer", false)
	var fingerprints [2]uint64
	for keyNumber := range byte(2) {
		id := tx.InternPath(source, &makeSignedRoute(source, model.RouteValid, [3]byte{1, keyNumber, 0}).Attributes, nil)
		fingerprints[keyNumber] = tx.GetFingerprint(id)
		tx.ReleasePath(id)
	}
	require.NotEqual(t, fingerprints[0], fingerprints[1])
}

func TestPendingResignKeepsPredecessorAndRunsNoSelection(t *testing.T) {
	_, tx, observer := newTestTable(t)
	source := tx.AddSource("peer", false)
	prefix := makePrefix(1)
	makeSignedRoute(source, model.RouteValid, [3]byte{1, 1, 1}).announce(tx, prefix, 0)
	index, _ := makeSignedRoute(source, model.RoutePending, [3]byte{1, 2, 2}).announce(tx, prefix, 0)
	tx.ExpirePredecessor(source, index, NewKeySet(tx.ListPendingKeys(source, 2)), time.Hour)
	require.Equal(t, []p256.Signature{{1}}, tx.AppendSignatures(nil, tx.GetBest(index)))

	makeSignedRoute(source, model.RouteValid, [3]byte{1, 2, 2}).announce(tx, prefix, 0)
	tx.publishChanges()
	require.Equal(t, [2]int{1, 1}, [2]int{observer.bestChangeCount, observer.resignCount})
	require.Equal(t, Usage{1, 1, 1, 0}, tx.GetStatistics().Usage)
}

func TestOutdatedPredecessorExpiresFromItsFirstSuccessor(t *testing.T) {
	_, tx, _ := newTestTable(t)
	source := tx.AddSource("peer", false)
	prefix := makePrefix(1)
	index, _ := makeSignedRoute(source, model.RouteValid, [3]byte{1, 1, 1}).announce(tx, prefix, 0)
	for arrivalTime := range byte(3) {
		makeSignedRoute(source, model.RoutePending, [3]byte{1, 2, arrivalTime}, [3]byte{2, 3, 3}).announce(tx, prefix,
			10+time.Duration(arrivalTime))
	}
	keys := NewKeySet(tx.ListPendingKeys(source, 2))
	tx.ExpirePredecessor(source, index, keys, 9)
	require.True(t, tx.GetBest(index).IsBest)
	tx.ExpirePredecessor(source, index, keys, 10)
	require.False(t, tx.GetBest(index).IsBest)
	require.Equal(t, model.RoutePending, tx.GetLatest(source, index).State)
}

func TestUnsignedPredecessorOfSamePathNeverExpires(t *testing.T) {
	_, tx, observer := newTestTable(t)
	source := tx.AddSource("peer", false)
	prefix := makePrefix(1)
	unsigned := &modelRoute{
		state: model.RouteUnsigned, source: source, Attributes: policy.Attributes{ASPath: bgp.AppendPrepended(nil, nil, 1, 1)},
	}
	index, _ := unsigned.announce(tx, prefix, 0)
	makeSignedRoute(source, model.RoutePending, [3]byte{1, 2, 2}).announce(tx, prefix, 0)
	tx.ExpirePredecessor(source, index, NewKeySet(tx.ListPendingKeys(source, 2)), time.Hour)
	unsigned.announce(tx, prefix, 0)
	require.Equal(t, 1, observer.bestChangeCount)
	require.True(t, tx.GetLatest(source, index).IsBest)
}

func TestPathKeepsAttributesBeforeAndAfterPolicy(t *testing.T) {
	_, tx, _ := newTestTable(t)
	received := policy.Attributes{Header: policy.Header{MED: 1}, ASPath: []byte{1}, Transitive: []byte{2, 3}, ClusterList: []byte{4, 5, 6, 7}}
	accepted := received
	accepted.LocalPref = 200
	accepted.Transitive = []byte{8, 9, 10}
	id := tx.InternPath(tx.AddSource("peer", true), &received, &accepted)
	var actual policy.Attributes
	tx.LoadReceived(id, &actual)
	require.Equal(t, received, actual)
	tx.LoadAccepted(id, &actual)
	require.Equal(t, accepted, actual)
}

func TestReuseOfVerificationRequiresEqualDigestInput(t *testing.T) {
	_, tx, _ := newTestTable(t)
	source := tx.AddSource("peer", false)
	index, _ := makeSignedRoute(source, model.RouteValid, [][3]byte{{3, 3, 3}, {2, 2, 2}, {1, 1, 1}}...).announce(tx, makePrefix(1), 0)
	for name, test := range map[string]struct {
		hops     [][3]byte
		expected int
	}{
		"unchanged":            {[][3]byte{{3, 3, 3}, {2, 2, 2}, {1, 1, 1}}, 3},
		"middle key":           {[][3]byte{{3, 3, 3}, {2, 9, 2}, {1, 1, 1}}, 1},
		"origin signature":     {[][3]byte{{3, 3, 3}, {2, 2, 2}, {1, 1, 9}}, 0},
		"target of the origin": {[][3]byte{{3, 3, 3}, {9, 2, 2}, {1, 1, 1}}, 0},
		"last hop removed":     {[][3]byte{{2, 2, 2}, {1, 1, 1}}, 1},
		"hop added":            {[][3]byte{{4, 4, 4}, {3, 3, 3}, {2, 2, 2}, {1, 1, 1}}, 2},
		"origin removed":       {[][3]byte{{3, 3, 3}, {2, 2, 2}}, 0},
	} {
		route := makeSignedRoute(source, model.RouteValid, test.hops...)
		if actual, _ := tx.CompareWithValid(source, index, &route.Attributes, route.signatures); actual != test.expected {
			t.Errorf("%s: %d hops are reused, expected %d", name, actual, test.expected)
		}
	}
}

func TestPrefixesOfEveryLengthHaveDistinctIndexes(t *testing.T) {
	_, tx, _ := newTestTable(t)
	for _, text := range []string{"255.255.255.255", "0.0.0.0", "::", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"} {
		address := netip.MustParseAddr(text)
		for length := range address.BitLen() + 1 {
			prefix := bgp.PrefixFrom(netip.PrefixFrom(address, length).Masked())
			index, found := tx.FindPrefix(prefix, 0)
			if !found {
				index, _ = tx.addPrefix(prefix)
			}
			require.Equal(t, prefix, tx.GetPrefix(index))
		}
	}
}

func TestChurnReusesOnlyUnreferencedIndexes(t *testing.T) {
	_, tx, _ := newTestTable(t)
	source := tx.AddSource("peer", false)
	queue := tx.NewSet()
	queue.Add(0)
	for number := range 10 * initialCapacity {
		index, _ := makeSignedRoute(source, model.RouteInvalid, [3]byte{1, 1, 1}).announce(tx, makePrefix(number), 0)
		if number%100 != 1 {
			tx.Withdraw(source, index)
		}
	}
	for number := 1; number < 10*initialCapacity; number += 100 {
		_, found := tx.FindPrefix(makePrefix(number), 0)
		require.True(t, found)
	}
	require.Len(t, tx.entries.items, initialCapacity)
	require.Equal(t, makePrefix(0), tx.GetPrefix(0))
}

func TestPanicWhileReadingReleasesLock(t *testing.T) {
	table, _, _ := newTestTable(t)
	require.Panics(t, func() { table.Read(func(*ReadTx) { panic("read failed") }) })
	require.True(t, table.Update(transition.CauseLocal, func(*Tx) {}))
}

func TestPanicWhileChangingEndsProcess(t *testing.T) {
	const childVariable = "PATHSEAL_TEST_PANIC"
	if os.Getenv(childVariable) != "" {
		require.Panics(t, func() { NewTable().Update(transition.CauseLocal, func(*Tx) { panic("change failed") }) })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, _ := child.CombinedOutput()
	require.Equal(t, 1, child.ProcessState.ExitCode())
	require.Regexp(t, "^panic: change failed", string(output))
}

func TestClusterLoopCountOmitsRetainedRoutes(t *testing.T) {
	_, tx, _ := newTestTable(t)
	source := tx.AddSource("peer", true)
	path := tx.InternPath(source, &policy.Attributes{}, nil)
	loop := Announcement{Prefix: makePrefix(1), Path: path, State: model.RouteFiltered, Reason: policy.ReasonClusterLoop}
	tx.Announce(source, &loop)
	loop.Prefix = makePrefix(2)
	index, _ := tx.Announce(source, &loop)
	require.Equal(t, 2, tx.GetCounts(source).LoopCount)
	tx.RetainRoutes(source)
	tx.Withdraw(source, index)
	require.Zero(t, tx.GetCounts(source).LoopCount)
	loop.Prefix = makePrefix(1)
	index, _ = tx.Announce(source, &loop)
	require.Equal(t, 1, tx.GetCounts(source).LoopCount)
	tx.Withdraw(source, index)
	require.Zero(t, tx.GetCounts(source))
}
