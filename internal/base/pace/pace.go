// Package pace owns the pause between the messages of one sender, which an urgent message may shorten.
package pace

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
)

// minPause lets urgent changes that arrive together share one message.
const minPause = 10 * time.Millisecond

// Pacer shortens pauses at a limited rate, so a peer that calls everything urgent adds a bounded load.
// It is safe for concurrent use.
type Pacer struct {
	expedited chan struct{}
	limiter   *rate.Limiter
}

// NewPacer returns a Pacer that shortens burstCount pauses at once, and then one per interval.
func NewPacer(burstCount int, interval time.Duration) *Pacer {
	return &Pacer{expedited: make(chan struct{}, 1), limiter: rate.NewLimiter(rate.Every(interval), burstCount)}
}

// Expedite shortens the current pause, or else the next one. It does not block.
func (p *Pacer) Expedite() { notify.Send(p.expedited) }

// Pause returns after duration, when ctx ends, or early after Expedite. It reports whether it was shortened.
func (p *Pacer) Pause(ctx context.Context, duration time.Duration) (isShortened bool) {
	startedAt := time.Now()
	select {
	case <-p.expedited:
	case <-time.After(duration):
		return false
	case <-ctx.Done():
		return false
	}
	now := time.Now()
	elapsed := now.Sub(startedAt)
	reservation := p.limiter.ReserveN(now, 1)
	delay := max(reservation.DelayFrom(now), minPause-elapsed)
	isShortened = delay < duration-elapsed
	if !isShortened {
		reservation.CancelAt(now)
		delay = duration - elapsed
	}
	clock.Sleep(ctx, delay)
	return isShortened
}
