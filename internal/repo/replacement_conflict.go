package repo

import (
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// checkConcurrentReplacements returns an error if another replica handles a replacement, or has applied one that current lacks.
// Each replica sets isReplacing first, so at least one of two that reach each other detects the conflict.
// It stands in for command.ServingNames while a replica runs v0.3.0, which would ignore that field.
// oldName, which may be compromised, is not asked.
func (r *replica) checkConcurrentReplacements(ctx context.Context, current *state, oldName string) error {
	ctx, cancel := context.WithTimeout(ctx, r.electionTimeout/2)
	defer cancel()
	isUnknown := func(name string) bool {
		return !slices.Contains(current.ReplicaNames, name) && !current.isRetired(name)
	}
	var requests errgroup.Group
	for index, name := range current.ReplicaNames {
		id := uint64(index) + 1
		if id == r.id || name == oldName {
			continue
		}
		requests.Go(func() error {
			var status api.RepoStatus
			hasAnswered := r.transport.client.Get(ctx, r.transport.getReplica(id).Address+api.PathRepoStatus, &status) == nil
			isCurrent := hasAnswered && status.Name == name && status.Epoch == current.Position.Epoch
			if isCurrent && (status.IsReplacing || slices.ContainsFunc(status.Replicas, isUnknown)) {
				return httpapi.Errorf(http.StatusConflict, "replica %s reports a concurrent replacement; repeat the commands one at a time", name)
			}
			return nil
		})
	}
	return requests.Wait()
}
