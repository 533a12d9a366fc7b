package fib

import (
	"fmt"
	"time"
)

// A difference is lasting from the lastingRepairCount-th repair, until none is needed for repairIdleTime.
const (
	lastingRepairCount = 3
	repairIdleTime     = 10 * time.Second
)

// repairHistory tells a single change to the kernel's routes from a lasting difference.
type repairHistory struct {
	totalRouteCount uint64
	// recentCount counts the repairs since the last pause of repairIdleTime.
	recentCount    int
	lastRouteCount int
	lastRepairAt   time.Time
	// comparisonErr is that of the last comparison.
	comparisonErr error
}

func (h *repairHistory) recordRepair(now time.Time, routeCount int) {
	if now.Sub(h.lastRepairAt) >= repairIdleTime {
		h.recentCount = 0
	}
	h.recentCount++
	h.totalRouteCount += uint64(routeCount)
	h.lastRouteCount = routeCount
	h.lastRepairAt = now
}

// getLastingDifference returns nil unless the kernel's routes cannot be compared or keep changing.
func (h *repairHistory) getLastingDifference(now time.Time) error {
	if h.comparisonErr != nil {
		return fmt.Errorf("the kernel's routes cannot be reconciled with the selected ones: %w", h.comparisonErr)
	}
	if h.recentCount < lastingRepairCount || now.Sub(h.lastRepairAt) >= repairIdleTime {
		return nil
	}
	return fmt.Errorf("another program keeps changing the router's kernel routes (protocol %d): %d repairs, the last of %d routes",
		Protocol, h.recentCount, h.lastRouteCount)
}
