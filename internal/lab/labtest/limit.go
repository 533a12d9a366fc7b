package labtest

import (
	"runtime"
	"sync"
	"testing"
)

// coresPerLab leaves room for a lab's bursts. With three-second cycles an idle one uses a third of a
// core, and its deadlines are shorter than the scheduling delays of a saturated machine.
const coresPerLab = 2

var (
	labSlots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/coresPerLab))
	// slotHolders is the set of tests that hold one of labSlots.
	slotHolders sync.Map
)

// acquireLabSlot waits until t may run labs, which it then may until it ends. A parallel test must
// have called t.Parallel, or it would hold the slot while it is paused.
func acquireLabSlot(t testing.TB) {
	if _, isHolder := slotHolders.LoadOrStore(t, true); !isHolder {
		labSlots <- struct{}{}
		t.Cleanup(func() {
			slotHolders.Delete(t)
			<-labSlots
		})
	}
}
