package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	orderPollInterval = 250 * time.Millisecond
	// orderStartTimeout is how long the running CAs get to start an order.
	orderStartTimeout = 4 * time.Second
	// orderRetryTimeout is how long a request for an order is repeated, which outlasts an election.
	orderRetryTimeout = 30 * time.Second
)

var errPreviousAnchor = errors.New("a federation-wide emergency needs the trust anchor and every replica to be upgraded from v0.3.0")

// StartOrder has the trust anchor commit a federation-wide emergency. Except in a dry run, it then waits briefly
// until each CA has started or is known to have stopped.
func (f *Fleet) StartOrder(ctx context.Context, request api.OrderRequest) (progress api.OrderProgress, err error) {
	anchor, err := f.FindTrustAnchor(ctx)
	if err != nil {
		return progress, err
	}
	request.ID = fmt.Sprintf("%016x", rand.Uint64())
	for deadline := time.Now().Add(orderRetryTimeout); ; {
		err = anchor.Post(ctx, api.PathOrders, request, &progress)
		if httpapi.GetStatus(err) != http.StatusServiceUnavailable || time.Now().After(deadline) || !clock.Sleep(ctx, orderPollInterval) {
			break
		}
	}
	if httpapi.GetStatus(err) == http.StatusNotFound {
		err = errPreviousAnchor
	}
	if err != nil || request.DryRun {
		return progress, err
	}
	ctx, cancel := context.WithTimeout(ctx, orderStartTimeout)
	defer cancel()
	progress, _ = f.FollowOrder(ctx, progress, func(latest *api.OrderProgress) bool { // The order is in effect whatever the result.
		return !slices.ContainsFunc(latest.Progress, func(member api.MemberProgress) bool {
			return member.State == api.MemberWaiting && member.ManualCause == ""
		})
	})
	return progress, nil
}

// FetchOrderProgress returns the order with the given ID, or the latest one for "". The result has no ID if there is none.
func (f *Fleet) FetchOrderProgress(ctx context.Context, id string) (api.OrderProgress, error) {
	return callRepository(ctx, f, func(client *publication.Client) (api.OrderProgress, error) {
		return client.ReadOrderProgress(ctx, api.OrderQuery{ID: id})
	})
}

// FollowOrder polls the order of progress until isDone accepts it or ctx ends, and returns the last result.
// It continues across an election, and across a recovery that has yet to restore the order.
func (f *Fleet) FollowOrder(
	ctx context.Context, progress api.OrderProgress, isDone func(*api.OrderProgress) bool,
) (api.OrderProgress, error) {
	for delay := orderPollInterval; !isDone(&progress); {
		if !clock.Sleep(ctx, delay) {
			return progress, fmt.Errorf("interrupted: order %s continues; see 'pathseal rollover status --all'", progress.ID)
		}
		// The response grows with the federation.
		delay = max(orderPollInterval, time.Duration(len(progress.Progress))*time.Millisecond/2)
		if latest, err := f.FetchOrderProgress(ctx, progress.ID); err == nil && latest.ID != "" {
			latest.IsRepeated = progress.IsRepeated
			progress = latest
		} else if err != nil && ctx.Err() == nil {
			f.Notify(fmt.Sprintf("retrying: %v", err))
		}
	}
	return progress, nil
}
