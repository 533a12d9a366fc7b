// Package retry owns the back-off policy of every retry loop.
package retry

import (
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	initialDelay = 25 * time.Millisecond
	jitterFactor = 0.15
)

// NewBackOff returns delays that grow exponentially with jitter and never exceed maxDelay.
func NewBackOff(maxDelay time.Duration) *backoff.ExponentialBackOff {
	// The library adds the jitter after it has applied MaxInterval.
	maxInterval := time.Duration(float64(maxDelay) / (1 + jitterFactor))
	return &backoff.ExponentialBackOff{
		InitialInterval: min(initialDelay, maxInterval), MaxInterval: maxInterval,
		RandomizationFactor: jitterFactor, Multiplier: backoff.DefaultMultiplier,
	}
}
