package scenario

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// getRouter accepts a router's name or its node ID.
func (r *runner) getRouter(name string) (*inventory.Node, error) {
	return r.lab.GetRouter(strings.TrimPrefix(name, "router:"))
}

func (r *runner) planRollover(e *eventRun) error {
	router, err := r.getRouter(e.Router)
	if err != nil {
		return err
	}
	if !router.Signing {
		return fmt.Errorf("router %q does not sign, so it has no key to roll", router.Name)
	}
	cas := r.lab.FilterNodes(func(node *inventory.Node) bool { return node.Role == identity.RoleCA && node.ASN == router.ASN })
	request := api.RolloverRequest{
		ID: fmt.Sprintf("%s-%d", r.id, len(r.events)), Router: router.Name,
		Emergency: e.Type == TypeEmergencyRollover, AllKeys: e.AllKeys, Quarantine: e.Quarantine, AllowFallback: e.AllowFallback,
	}
	e.execute = func(ctx context.Context) error { return r.runRollover(ctx, e, cas, request) }
	return nil
}

func (r *runner) runRollover(ctx context.Context, e *eventRun, cas []*inventory.Node, request api.RolloverRequest) error {
	// Only the holder of the lease answers, so each failure moves on to the network's next CA.
	failureCount := 0
	retryAtActiveCA := func(ctx context.Context, send func(context.Context, *inventory.Node) error) error {
		return r.retryRequest(ctx, func(ctx context.Context) error {
			err := send(ctx, cas[failureCount%len(cas)])
			if err != nil {
				failureCount++
			}
			return err
		})
	}
	var rollover api.Rollover
	postRequest := func(ctx context.Context, ca *inventory.Node) error {
		if err := r.lab.Post(ctx, ca, api.PathRollovers, request, &rollover); err != nil {
			return err
		}
		return r.followPreemption(ctx, ca, &rollover)
	}
	if err := retryAtActiveCA(ctx, postRequest); err != nil {
		return err
	}
	r.markPhase(e, PhaseStarted)
	for r.markMilestones(e, &rollover); !rollover.IsFinished(); r.markMilestones(e, &rollover) {
		err := retryAtActiveCA(r.completion, func(ctx context.Context, ca *inventory.Node) error {
			// The CA holds the request while the phase is unchanged.
			var current api.Rollover
			err := r.lab.Get(ctx, ca, api.PathRollovers+"/"+rollover.ID+"?phase="+rollover.Phase, &current)
			if httpapi.GetStatus(err) == http.StatusNotFound {
				// The CA has lost its disk. Repeat the request, as its operator would.
				return postRequest(ctx, ca)
			}
			if err == nil {
				err = r.followPreemption(ctx, ca, &current)
			}
			if err == nil {
				rollover = current
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("the rollover of %s did not leave phase %s (holdouts %v): %w", request.Router, rollover.Phase,
				rollover.BlockingRouters, err)
		}
	}
	return nil
}

// followPreemption replaces a pre-empted rollover with the emergency that
// completes its remaining phases.
func (r *runner) followPreemption(ctx context.Context, ca *inventory.Node, rollover *api.Rollover) error {
	if rollover.Phase != api.PhasePreempted {
		return nil
	}
	var statuses []api.RolloverStatus
	err := r.lab.Get(ctx, ca, api.PathRollovers, &statuses)
	for _, status := range statuses {
		for _, other := range []*api.Rollover{status.Current, status.Last} {
			if other != nil && other.Router == rollover.Router && other.Emergency && !other.StartedAt.Before(rollover.StartedAt) {
				*rollover = *other
			}
		}
	}
	return err
}

func (r *runner) markMilestones(e *eventRun, rollover *api.Rollover) {
	if !rollover.PublicationAcknowledgedAt.IsZero() {
		r.markPhase(e, PhasePublicationAcknowledged)
	}
	if !rollover.SigningSwitchedAt.IsZero() {
		r.markPhase(e, PhaseSigningSwitched)
	}
	if !rollover.RevocationAcknowledgedAt.IsZero() {
		r.markPhase(e, PhaseRevocationAcknowledged)
	}
}
