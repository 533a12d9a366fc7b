package scenario

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
)

const statusIntervalCycles = 0.25

// startStatusSampling records for the audit what routers and CAs show their operators while a
// fault is in effect. The returned function ends the sampling.
func (r *runner) startStatusSampling(ctx context.Context) func() error {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	for _, node := range r.lab.FilterNodes((*inventory.Node).HasAuditedStatus) {
		group.Go(func() error { return r.sampleStatus(ctx, node) })
	}
	return func() error {
		cancel()
		return group.Wait()
	}
}

// sampleStatus records each revoked key only the first time that the node lists it.
func (r *runner) sampleStatus(ctx context.Context, node *inventory.Node) error {
	isRecorded := map[model.KeyID]bool{}
	for r.sleepCycles(ctx, statusIntervalCycles) == nil {
		if r.activeFaultCount.Load() == 0 {
			continue
		}
		request, cancel := context.WithTimeout(ctx, minRequestTimeout)
		status, err := r.lab.FetchStatus(request, node)
		cancel()
		status.RevokedKeys = slices.DeleteFunc(status.RevokedKeys, func(id model.KeyID) bool { return isRecorded[id] })
		if err != nil || status.ViewState == "" && len(status.RevokedKeys) == 0 {
			continue
		}
		for _, id := range status.RevokedKeys {
			isRecorded[id] = true
		}
		if err := r.lab.AppendStatus(status); err != nil {
			return err
		}
	}
	return nil
}
