package p256

import (
	"runtime"
	"slices"
	"testing"
	"time"
)

func countMappedBytes() (byteCount int) {
	regionMutex.Lock()
	defer regionMutex.Unlock()
	for _, r := range regions {
		for _, e := range r.allocated {
			byteCount += e.end - e.start
		}
	}
	return byteCount
}

func TestTableMemoryIsExclusiveAndReclaimed(t *testing.T) {
	random, initialBytes, live := newRandom(1), countMappedBytes(), make([]*table, 16)
	for step := range uint64(300) {
		slot := random.IntN(len(live))
		if previous := live[slot]; previous != nil && slices.ContainsFunc(previous.entries, func(e entry) bool { return e != entry{{uint64(slot), 1}} }) {
			t.Fatalf("step %d: table %d was overwritten", step, slot)
		}
		runtime.KeepAlive(live[slot])
		live[slot] = &table{tableLayout: tiers[2+random.IntN(3)].tableLayout}
		live[slot].allocateEntries()
		fillSlice(live[slot].entries, &entry{{uint64(slot), 1}})
		if step%20 == 0 {
			runtime.GC()
		}
	}
	runtime.KeepAlive(live)
	for deadline := time.Now().Add(time.Minute); countMappedBytes() > initialBytes; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are still mapped, expected at most %d", countMappedBytes(), initialBytes)
		}
	}
}
