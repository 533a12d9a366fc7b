package httpapi

import (
	"math"
	"sync"

	"golang.org/x/sys/unix"
)

// DescriptorBudget divides three quarters of a process's file descriptors among its listeners. The rest is left for files and
// outgoing connections. The zero value is ready for use, and safe for concurrent use.
type DescriptorBudget struct {
	mutex         sync.Mutex
	reservedCount int
}

// Reserve returns the connection limit of each of listenerCount listeners: at most maxCount, and at most what they leave to the API.
func (b *DescriptorBudget) Reserve(maxCount, listenerCount int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := min(maxCount, (computeMaxConnectionCount()-b.reservedCount)/(listenerCount+1))
	b.reservedCount += listenerCount * count
	return count
}

// GetRemainder returns the connection limit of the API listener, which opens after every Reserve.
func (b *DescriptorBudget) GetRemainder() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return computeMaxConnectionCount() - b.reservedCount
}

func computeMaxConnectionCount() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt
	}
	return int(min(limit.Cur, math.MaxInt32)) / 4 * 3
}
