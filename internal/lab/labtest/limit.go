package labtest

import (
	"path"
	"runtime"
	"sync"
	"testing"
)

// coresPerLab leaves space for a lab's bursts. With three-second cycles an idle one uses a third of a core and
// one under faults up to two, and its deadlines are shorter than the scheduling delays of a saturated machine.
const coresPerLab = 2

var (
	labSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerLab))
	// slotHolders is the set of the names of the tests that hold one of labSlots.
	slotHolders sync.Map
)

// acquireLabSlot waits until t and its subtests may run labs, which they then may until t ends. A parallel
// test must have called t.Parallel, or it would hold the slot while it is paused.
func acquireLabSlot(t testing.TB) {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, isHolder := slotHolders.Load(name); isHolder {
			return
		}
	}
	labSlots <- struct{}{}
	slotHolders.Store(t.Name(), true)
	t.Cleanup(func() {
		slotHolders.Delete(t.Name())
		<-labSlots
	})
}
