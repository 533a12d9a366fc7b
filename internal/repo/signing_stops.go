package repo

import (
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

// signingStopCache holds ledger.Notices.SigningStops. It renews them by time, so that an order's
// revocations neither cost a scan each nor make every cache read the list again.
type signingStopCache struct {
	mutex      sync.Mutex
	orderCount int
	validUntil time.Time
	notices    ledger.Notices
}

// computeNoticeTime returns from when caches get the keys that order has left. Running CAs have replaced theirs by then,
// so the list is short, and any view that is fresh at the stop has it.
func computeNoticeTime(order *ledger.Order, cycle model.Cycle) time.Time {
	return clock.SelectLater(cycle.ComputeSigningStop(order.Deadline).Add(-cycle.FreshnessLimit()),
		order.Request.At.Add(2*cycle.PollInterval()))
}

// addStops returns notices with the stops of state at the time now.
func (c *signingStopCache) addStops(notices ledger.Notices, state *ledger.State, cycle model.Cycle, now time.Time) ledger.Notices {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if orders := state.ListOrders(); len(orders) != c.orderCount || !now.Before(c.validUntil) {
		c.orderCount, c.validUntil, c.notices = len(orders), now.Add(cycle.PollInterval()), ledger.Notices{}
		for _, order := range orders {
			if noticeAt := computeNoticeTime(&order, cycle); noticeAt.After(now) {
				c.validUntil = clock.SelectEarlier(c.validUntil, noticeAt)
			}
		}
		isDue := func(order *ledger.Order) bool {
			return !computeNoticeTime(order, cycle).After(now) && isOrderCurrent(order, now)
		}
		for _, order := range state.ListPendingOrders(0, isDue) {
			stop := ledger.SigningStop{At: cycle.ComputeSigningStop(order.Deadline)}
			for _, key := range order.Keys {
				stop.Keys = append(stop.Keys, key.KeyID)
			}
			c.notices.SigningStops = append(c.notices.SigningStops, stop)
		}
		c.notices.Version = hashNotices(c.notices)
	}
	notices.SigningStops = c.notices.SigningStops
	notices.Version += c.notices.Version
	return notices
}
