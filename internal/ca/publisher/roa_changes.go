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
}

func (c *ROAChanges) recordPayloads(payloads []Payload) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest != nil && !slices.Equal(*c.latest, payloads) {
		c.replaced = append(slices.Delete(c.replaced, 0, max(0, len(c.replaced)+1-maxReplacedSetCount)), *c.latest)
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
