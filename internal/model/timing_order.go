package model

import "time"

// DefaultOrderDuration runs from the order of a federation-wide emergency to its deadline.
func (c Cycle) DefaultOrderDuration() time.Duration { return 3 * time.Duration(c) }

// MinOrderDuration lets a cache without push read which keys are left before their routers must stop signing.
func (c Cycle) MinOrderDuration() time.Duration { return c.FreshnessLimit() }

// ComputeSigningStop returns when routers stop signing with the keys that an order revokes at deadline.
// Their unsigned routes get as long as an emergency's drain.
func (c Cycle) ComputeSigningStop(deadline time.Time) time.Time {
	return deadline.Add(-c.EmergencyDrainTimeout())
}
