package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
)

const orderPollInterval = time.Second

// planOrder plans a federation-wide emergency, which finishes when its last key is revoked.
func (r *runner) planOrder(e *eventRun) error {
	anchor, err := r.lab.GetNode(inventory.TrustAnchorID)
	id := fmt.Sprintf("%s%d", r.id, len(r.events))
	request := api.OrderRequest{ID: id, Justification: api.Justification{Reason: "scenario event " + id}}
	e.execute = func(ctx context.Context) error {
		var progress api.OrderProgress
		if err := r.retryRequest(ctx, func(ctx context.Context) error {
			return r.lab.Post(ctx, anchor, api.PathOrders, request, &progress)
		}); err != nil {
			return err
		}
		r.markPhase(e, PhaseStarted)
		repository, err := r.lab.OpenRepository()
		if err != nil {
			return err
		}
		defer repository.Close()
		for progress.RemainingKeyCount > 0 {
			if !clock.Sleep(r.completion, orderPollInterval) {
				return fmt.Errorf("order %s has %d keys left: %w", id, progress.RemainingKeyCount, r.completion.Err())
			}
			if latest, err := repository.ReadOrderProgress(r.completion, api.OrderQuery{ID: id}); err == nil && latest.ID != "" {
				progress = latest
			}
		}
		return nil
	}
	return err
}

// FetchLatestOrder returns the progress of the lab's latest federation-wide emergency, or an error if none has covered a key.
func FetchLatestOrder(ctx context.Context, lab *inventory.Inventory) (progress api.OrderProgress, err error) {
	repository, err := lab.OpenRepository()
	if err != nil {
		return progress, err
	}
	defer repository.Close()
	if progress, err = repository.ReadOrderProgress(ctx, api.OrderQuery{}); err == nil && progress.KeyCount == 0 {
		err = errors.New("the ledger has no order that covers a key")
	}
	return progress, err
}
