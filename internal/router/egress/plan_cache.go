package egress

import (
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	// With fewer senders, or fewer routes in a plan, storing it costs more than building it again.
	minSharingSenderCount = 4
	minSharedRouteCount   = 8
	// maxSharedElementCount bounds the words, hops and attestations of all stored plans, and so their memory to about 30 MB.
	maxSharedElementCount = 1 << 19
	planCacheLifetime     = 2 * time.Second
)

// planCache lets senders that have the same members of a set queued use one plan, so that they visit no route.
// Its methods need a transaction.
type planCache struct {
	mutex        sync.RWMutex
	plans        map[packed.SetHash]*resignPlan
	elementCount int
	// sequence counts the transactions that changed selected routes. wordSequences holds its value at the last change to each word.
	sequence      uint64
	wordSequences []uint64
}

// findPlan returns nil unless it has a plan for exactly candidates, whose routes have not changed since.
func (c *planCache) findPlan(set *packed.SetHash, candidates []resignWord) *resignPlan {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	plan := c.plans[*set]
	if plan == nil || !slices.Equal(plan.candidates, candidates) {
		return nil
	}
	for _, word := range candidates {
		if word.index < len(c.wordSequences) && c.wordSequences[word.index] > plan.sequence {
			return nil
		}
	}
	return plan
}

func (p *resignPlan) countElements() int {
	if p == nil {
		return 0
	}
	return len(p.candidates) + len(p.hops) + len(p.attestations)
}

// storePlan stores a copy of plan, unless the cache is full.
func (c *planCache) storePlan(set *packed.SetHash, plan *resignPlan) {
	plan = plan.clone()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.plans == nil {
		c.plans = map[packed.SetHash]*resignPlan{}
		time.AfterFunc(planCacheLifetime, c.dropPlans)
	}
	if elementCount := c.elementCount + plan.countElements() - c.plans[*set].countElements(); elementCount <= maxSharedElementCount {
		plan.sequence = c.sequence
		c.plans[*set] = plan
		c.elementCount = elementCount
	}
}

func (c *planCache) dropPlans() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.plans = nil
	c.elementCount = 0
	c.wordSequences = nil
}

// invalidatePlans ends the use of the plans that have a prefix in a word of changes.
func (c *planCache) invalidatePlans(changes []rib.BestChange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.plans == nil {
		return
	}
	c.sequence++
	for position := range changes {
		wordIndex := changes[position].WordIndex
		if missingCount := wordIndex + 1 - len(c.wordSequences); missingCount > 0 {
			c.wordSequences = append(c.wordSequences, make([]uint64, missingCount)...)
		}
		c.wordSequences[wordIndex] = c.sequence
	}
}
