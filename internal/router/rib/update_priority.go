package rib

import "sync"

// maxOvertakingCount is the number of short updates that a bulk transaction lets pass, so that a flood of them cannot starve it.
const maxOvertakingCount = 16

// updatePriority makes a bulk transaction wait for the queued short updates. A sync.RWMutex alone admits its waiting readers
// between any two writers, so the nth update in its queue would wait for n bulk reads. See journal/update-priority.md.
type updatePriority struct {
	mutex sync.Mutex
	// pendingCount counts the short updates that wait for the table's lock or hold it.
	pendingCount, finishedCount int
	// released is set while a bulk transaction waits.
	released chan struct{}
}

func (p *updatePriority) beginUpdate() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pendingCount++
}

func (p *updatePriority) endUpdate() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pendingCount--
	p.finishedCount++
	if p.released != nil && (p.pendingCount == 0 || p.finishedCount >= maxOvertakingCount) {
		close(p.released)
		p.released = nil
	}
}

// waitForUpdates returns once no short update is pending, or after at most maxOvertakingCount have ended.
func (p *updatePriority) waitForUpdates() {
	p.mutex.Lock()
	if p.pendingCount > 0 && p.released == nil {
		p.released, p.finishedCount = make(chan struct{}), 0
	}
	released := p.released
	p.mutex.Unlock()
	if released != nil {
		<-released
	}
}
