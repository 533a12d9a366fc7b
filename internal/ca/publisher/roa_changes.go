package publisher

import (
	"slices"
	"sync"
)

const maxReplacedSetCount = 8

// ROAChanges remembers the payload sets that a process's reloads have replaced since it last saw its own set published.
// If a takeover finds one of them published, the process's configuration is the later one. It is safe for concurrent use.
type ROAChanges struct {
	mutex    sync.Mutex
	latest   *[]Payload
	replaced [][]Payload
	// changeEpoch is the first repository epoch that the process has seen after the last change of its payloads.
	// isEpochPending means that it has seen none yet.
	changeEpoch    uint64
	isEpochPending bool
}

// ObserveEpoch records the repository's epoch, and reports whether the last change of the payloads belongs to it.
func (c *ROAChanges) ObserveEpoch(epoch uint64) (hasChanged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEpochPending {
		c.changeEpoch, c.isEpochPending = epoch, epoch == 0
	}
	return epoch != 0 && c.changeEpoch == epoch
}

func (c *ROAChanges) recordPayloads(payloads []Payload) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest != nil && !slices.Equal(*c.latest, payloads) {
		c.replaced = append(slices.Delete(c.replaced, 0, max(0, len(c.replaced)+1-maxReplacedSetCount)), *c.latest)
		c.isEpochPending = true
	}
	c.latest = &payloads
}

func (c *ROAChanges) confirmPublished(payloads []Payload) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest != nil && slices.Equal(*c.latest, payloads) {
		c.replaced = nil
	}
}

func (c *ROAChanges) isReplaced(payloads []Payload) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.replaced, func(replaced []Payload) bool { return slices.Equal(replaced, payloads) })
}
