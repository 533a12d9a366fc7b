package scenario

import (
	"context"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const orderPollInterval = time.Second

// planOrder plans a federation-wide emergency, which finishes when its last key is revoked.
func (r *runner) planOrder(e *eventRun) error {
	anchor, err := r.lab.GetCA(identity.FederationASN)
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
