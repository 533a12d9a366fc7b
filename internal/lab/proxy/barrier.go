package proxy

import "sync"

// barrier is blocked while it has any block ID. The zero value is not blocked.
type barrier struct {
	mutex    sync.Mutex
	blockIDs map[string]bool
	// unblocked is non-nil while blockIDs is not empty, and is closed when it becomes empty.
	unblocked chan struct{}
}

func (b *barrier) setBlocked(blockID string, isBlocked bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isBlocked && b.unblocked == nil {
		b.blockIDs, b.unblocked = map[string]bool{}, make(chan struct{})
	}
	if isBlocked {
		b.blockIDs[blockID] = true
		return
	}
	delete(b.blockIDs, blockID)
	if len(b.blockIDs) == 0 && b.unblocked != nil {
		close(b.unblocked)
		b.unblocked = nil
	}
}

// getUnblockSignal returns nil if the barrier is not blocked.
func (b *barrier) getUnblockSignal() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.unblocked
}
