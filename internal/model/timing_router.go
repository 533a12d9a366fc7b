package model

import "time"

// RefreshTimeout is how long a router waits for a refresh to bring a key that it lacks. Under a stale view it then
// starts the unsigned fallback. If the key is its own, it stops signing.
func (c Cycle) RefreshTimeout() time.Duration { return min(time.Duration(c)/20, 3*time.Second) }

// CutOffTimeout is how long a router with a fresh view waits for any new one before it starts the unsigned fallback.
// It is shorter than EmergencyStallTimeout, so the unsigned routes precede the revocation.
func (c Cycle) CutOffTimeout() time.Duration { return time.Duration(c) / 20 }

// ExternalRouteTime is the minimum time for which a best external route replaces a withdrawal over iBGP, and half of
// the maximum. A peer that can say when it has the selected route is asked at this interval instead.
func (c Cycle) ExternalRouteTime() time.Duration { return c.RefreshTimeout() + time.Second }

// ReplacementTimeout is ExternalRouteTime for such a peer while it lacks the selected route. A cut-off peer has that route pending
// for two cycles, and then needs the fallback.
func (c Cycle) ReplacementTimeout() time.Duration { return c.FreshnessLimit() + time.Duration(c) }

// DefaultHoldTime is the default hold time of a signing router. From a cycle of 3 s, it and
// DefaultRestartTime meet the bound of MaxHoldTime.
func (c Cycle) DefaultHoldTime() time.Duration {
	return min(max(time.Duration(c), 3*time.Second), 90*time.Second).Truncate(time.Second)
}

// DefaultRestartTime is the default graceful restart time of a signing router. See DefaultHoldTime.
func (c Cycle) DefaultRestartTime() time.Duration {
	return min(max((c.FreshnessLimit()-c.DefaultHoldTime())*2/3, time.Second), 2*time.Minute).Truncate(time.Second)
}

// MinCappedCycle is the shortest cycle for which MaxHoldTime and MaxRestartTime suffice.
const MinCappedCycle = 3 * time.Minute

// MaxHoldTime bounds the hold time of a signing router. Its legacy peers depend on it to withdraw
// revoked routes, and keep its routes for the hold time plus 1.5 restart times after it fails.
// From MinCappedCycle, MaxHoldTime and MaxRestartTime keep that sum within FreshnessLimit.
// With a shorter cycle, the router refuses timers that exceed it.
func (c Cycle) MaxHoldTime() time.Duration {
	return max(time.Duration(c), 90*time.Second).Truncate(time.Second)
}

// MaxRestartTime bounds the graceful restart time of a signing router. See MaxHoldTime.
func (c Cycle) MaxRestartTime() time.Duration {
	return max(time.Duration(c)/2, min(c.FreshnessLimit(), 2*time.Minute), time.Second).Truncate(time.Second)
}

// ComputeDeferralLimit returns how long a restarted router's new session may last without End-of-RIB, so that its routes
// are retained for at most retentionLimit after its failure. It returns zero, for no limit, if the timers leave
// less than the half of restartTime that the router may need before it advertises. See MaxHoldTime.
func ComputeDeferralLimit(retentionLimit, holdTime, restartTime time.Duration) time.Duration {
	if limit := retentionLimit - holdTime - restartTime; limit >= restartTime/2 {
		return limit
	}
	return 0
}

// DrainProgressInterval is how often a router reports changed counts of a drain: several times per
// EmergencyStallTimeout, and often enough for an operator who watches.
func (c Cycle) DrainProgressInterval() time.Duration {
	return min(c.EmergencyStallTimeout()/4, time.Second)
}

// RetiredKeyTimeout is how long after a scheduled revocation routes under the key may stay in use.
// The rest of FreshnessLimit is for the withdrawals to propagate, or for a legacy peer to drop the routes of a router that fails
// just before. See ComputeEarlyWithdrawal, and journal/bugs/skipped-router-drops-routes-on-return.md for why it is the same everywhere.
func (c Cycle) RetiredKeyTimeout() time.Duration { return c.FreshnessLimit() * 3 / 4 }

// LegacyRetentionLimit is how long a route may be retained across a legacy hop after RetiredKeyTimeout.
// It leaves a margin of 0.05 cycle for the withdrawal.
func (c Cycle) LegacyRetentionLimit() time.Duration {
	return c.FreshnessLimit() - c.RetiredKeyTimeout() - time.Duration(c)/20
}

// ComputeEarlyWithdrawal returns by how much RetiredKeyTimeout is too long for a legacy peer that keeps a failed router's routes for
// retentionTime. It is zero for the default timers and cycle.
func (c Cycle) ComputeEarlyWithdrawal(retentionTime time.Duration) time.Duration {
	return max(retentionTime-c.LegacyRetentionLimit(), 0)
}
