package scenario

import (
	"context"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/httpapi"
)

const (
	minRequestTimeout = 5 * time.Second
	maxPollInterval   = 500 * time.Millisecond
	pollsPerCycle     = 50
	// maxDuration keeps a converted cycle count from overflowing time.Duration.
	maxDuration = float64(100 * 365 * 24 * time.Hour)
)

func (r *runner) convertCycles(cycles float64) time.Duration {
	return time.Duration(min(cycles*float64(r.lab.Cycle), maxDuration))
}

// getTime converts a scenario time to wall-clock time.
func (r *runner) getTime(cycles float64) time.Time { return r.startedAt.Add(r.convertCycles(cycles)) }

func (r *runner) getPollInterval() time.Duration {
	return min(r.lab.Cycle.Duration()/pollsPerCycle, maxPollInterval)
}

func (r *runner) sleepCycles(ctx context.Context, cycles float64) error {
	return sleepFor(ctx, r.convertCycles(cycles))
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	return sleepFor(ctx, time.Until(deadline))
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	clock.Sleep(ctx, duration)
	return ctx.Err()
}

// retryRequest repeats request while its node is down, paused or not ready. It
// returns the last error if the request is refused as invalid or ctx ends.
func (r *runner) retryRequest(ctx context.Context, request func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, max(r.convertCycles(0.1), minRequestTimeout))
		err := request(attempt)
		cancel()
		status := httpapi.GetStatus(err)
		isRefused := status >= http.StatusBadRequest && status <= http.StatusNotFound
		if err == nil || isRefused || sleepFor(ctx, r.getPollInterval()) != nil {
			return err
		}
	}
}
