package model

import "time"

// RouterCertificateLifetime runs from the issue of a router certificate to its expiry.
const RouterCertificateLifetime = 90 * 24 * time.Hour

// Cycle is the caches' refresh interval. Its methods are the timing rules that several roles share.
type Cycle time.Duration

// FreshnessLimit is the age from which a view is stale. This long after a publication, every router
// has applied it or flags its view as stale.
func (c Cycle) FreshnessLimit() time.Duration { return 2 * time.Duration(c) }

// PollInterval is the interval of RTR refreshes and report heartbeats, and the longest retry delay.
func (c Cycle) PollInterval() time.Duration { return time.Duration(c) / 10 }

// InputBarrierTimeout is how long a router processes received BGP input before it applies a revocation.
func (c Cycle) InputBarrierTimeout() time.Duration { return time.Duration(c) / 10 }

// ExpiryMargin is how long before a key expires a router stops relying on it: time for the unsigned
// routes to propagate, even if clocks differ by minutes.
func (c Cycle) ExpiryMargin() time.Duration { return 3 * time.Duration(c) }

// DrainStallTimeout is how long a peer may supply routes under a retiring key without progress
// before the router sends it a ROUTE-REFRESH.
func (c Cycle) DrainStallTimeout() time.Duration { return time.Duration(c) }

// SessionLinger is the least time for which an ended BGPsec session still links its routers in one island: with the default
// timers, the other end has then noticed the failure and dropped its retained routes.
func (c Cycle) SessionLinger() time.Duration { return c.DefaultHoldTime() + c.DefaultRestartTime() }

// GateAlarmDelay is how long a gate may stay closed before the CA raises an alarm.
func (c Cycle) GateAlarmDelay() time.Duration { return 3 * time.Duration(c) }

// GateOverrideDelay is the least time for which a scheduled gate waits while routes are at risk.
func (c Cycle) GateOverrideDelay() time.Duration { return 144 * time.Duration(c) }

// EmergencyStageTimeout is the longest time for which an emergency stages a new key.
func (c Cycle) EmergencyStageTimeout() time.Duration { return time.Duration(c) / 10 }

// MinPublicationTimeout is the least time that an emergency waits for the publication of its new key.
// It covers an election, and the first publication of a process that has taken the emergency over.
const MinPublicationTimeout = 5 * time.Second

// EmergencyStallTimeout is how long an emergency's drain may make no progress.
func (c Cycle) EmergencyStallTimeout() time.Duration { return time.Duration(c) / 10 }

// EmergencyDrainTimeout is the longest duration of an emergency's drain.
func (c Cycle) EmergencyDrainTimeout() time.Duration { return time.Duration(c) / 2 }

// RepublicationPeriod is how long a recovered repository accepts writes before it serves RRDP.
func (c Cycle) RepublicationPeriod() time.Duration { return min(time.Duration(c), 30*time.Second) }

// MaxLeaseDuration is the longest duration for which the repository grants a CA its lease.
func (c Cycle) MaxLeaseDuration() time.Duration { return time.Duration(c) / 2 }
