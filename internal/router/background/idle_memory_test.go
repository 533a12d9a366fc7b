package background

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapIsReleasedOnlyAfterGrowthAndWithoutCollections(t *testing.T) {
	const baseBytes = 10 << 20
	monitor := heapMonitor{minResidentBytes: baseBytes}
	for range 10 {
		require.False(t, monitor.addSample(heapSample{0, baseBytes + minReleasedBytes - 1}), "the heap has not grown")
	}
	for collectionCount := range uint64(10) {
		require.False(t, monitor.addSample(heapSample{collectionCount + 1, 4 * baseBytes}), "the collector is running")
	}
	for range minIdleIntervalCount - 1 {
		require.False(t, monitor.addSample(heapSample{10, 4 * baseBytes}))
	}
	require.True(t, monitor.addSample(heapSample{10, 4 * baseBytes}))
}
