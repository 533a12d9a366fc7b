package labtest

import (
	"context"
	"path"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/semaphore"
)

// coresPerLab leaves space for a lab's bursts. With three-second cycles an idle one uses a third of a core and
// one under faults up to two, and its deadlines are shorter than the scheduling delays of a saturated machine.
const coresPerLab = 2

var (
	freeCores = semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0), coresPerLab)))
	// slotHolders is the set of the names of the tests that hold coresPerLab cores.
	slotHolders sync.Map
)

// acquireLabSlot waits until t and its subtests may run labs, which they then may until t ends. A parallel
// test must have called t.Parallel, or it would hold the slot while it is paused.
func acquireLabSlot(t testing.TB) {
	if virtualHost != nil {
		return
	}
	if containsTestOrAncestor(&slotHolders, t) {
		return
	} else if !containsTestOrAncestor(&repeatedTests, t) {
		skipUnlessSelected(t, selectionReal)
	}
	acquireCores(t, coresPerLab)
	slotHolders.Store(t.Name(), true)
	t.Cleanup(func() { slotHolders.Delete(t.Name()) })
}

func containsTestOrAncestor(names *sync.Map, t testing.TB) bool {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, isFound := names.Load(name); isFound {
			return true
		}
	}
	return false
}

// acquireCores waits until coreCount cores are free, and holds them until t ends.
func acquireCores(t testing.TB, coreCount int64) {
	_ = freeCores.Acquire(context.Background(), coreCount) // This context never ends.
	t.Cleanup(func() { freeCores.Release(coreCount) })
}
