package publisher

import (
	"context"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	// clockSkewAllowance is how far the start of every validity period is backdated.
	clockSkewAllowance = time.Hour
	// minBackdating is the part of that allowance that is reserved for validators whose clocks are behind.
	minBackdating = clockSkewAllowance / 4
)

// ComputeValidity returns the validity period of an object that is issued at now.
func ComputeValidity(now time.Time, lifetime time.Duration) rpki.Validity {
	return rpki.Validity{NotBefore: now.Add(-clockSkewAllowance), NotAfter: now.Add(lifetime)}
}

// CheckClock returns an error if the local clock is so far ahead of the repository's that validators
// would reject what the CA issues.
func (p *Publisher) CheckClock() error {
	now := time.Now().Round(0)
	if lead := now.Sub(p.options.Client.EstimateTime()); lead > clockSkewAllowance-minBackdating {
		return fmt.Errorf("the clock of this CA (%s) is %s ahead of the repository's; correct the wrong clock",
			now.UTC().Format(time.RFC3339), lead.Round(time.Minute))
	}
	return nil
}

// IsPremature reports whether certificate is not valid yet, which means that a wrong clock issued it.
func (p *Publisher) IsPremature(certificate *rpki.Certificate) bool {
	return p.isFuture(certificate.NotBefore)
}

// isFuture requires both clocks to agree, so that one clock that is behind invalidates nothing.
func (p *Publisher) isFuture(instant time.Time) bool {
	return instant.After(time.Now()) && instant.After(p.options.Client.EstimateTime())
}

// computeThisUpdate returns the start of a manifest's validity, which must increase (RFC 9286 section 4.2.1).
func computeThisUpdate(previous, now time.Time) time.Time {
	return clock.SelectLater(now.Add(-clockSkewAllowance).Truncate(time.Second), previous.Add(time.Second))
}

// computeBurstDelay returns how long the next manifest must wait. thisUpdate has a resolution of one second,
// so a burst moves it towards the present. Once it has used up the allowance, it advances no faster than the clock.
func computeBurstDelay(previousThisUpdate, previousIssuedAt, now time.Time) time.Duration {
	if previousThisUpdate.Before(now.Add(-minBackdating)) {
		return 0
	}
	return max(0, time.Second-now.Sub(previousIssuedAt))
}

func (p *Publisher) waitForNextManifest(ctx context.Context) {
	if delay := computeBurstDelay(p.state.ThisUpdate, p.issuedAt, time.Now()); delay > 0 {
		clock.Sleep(ctx, delay)
	}
}
