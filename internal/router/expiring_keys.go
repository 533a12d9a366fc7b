package router

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// expiryChecksPerCycle leaves most of model.Cycle.ComputeEarlyWithdrawal's margin to the withdrawals.
const expiryChecksPerCycle = 200

// computeEarlyWithdrawal returns how long before the end of a retirement its routes are withdrawn from the peers that have them unsigned.
func (c *Config) computeEarlyWithdrawal() time.Duration {
	cycle := model.Cycle(c.Cycle)
	if !c.BGPsec || c.AllowLongTimers && c.Cycle.Duration() < model.MinCappedCycle {
		return 0
	}
	return cycle.ComputeEarlyWithdrawal(c.HoldTime.Duration() + c.RestartTime.Duration()*3/2)
}

// followExpiringKeys tells the senders of the retired keys whose period ends within leadTime, until ctx ends.
func (r *router) followExpiringKeys(ctx context.Context, leadTime time.Duration) error {
	for clock.Sleep(ctx, time.Duration(r.cycle)/expiryChecksPerCycle) {
		// The applied snapshot keeps a key until its routes are invalid.
		retired, threshold := r.views.getAppliedSnapshot().retired, clock.Now()+leadTime
		r.egress.SetExpiringKeys(rib.NewKeySet(retired.ListMatchingIDs(func(key retirement) bool { return key.deadline <= threshold })))
	}
	return nil
}
