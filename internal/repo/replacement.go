package repo

import (
	"context"
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/repo/consensus"
)

// checkRemainingQuorum returns an error unless a majority of names serves without oldName. A successor joins only through a leader,
// so the repository would otherwise need `repo recover`.
func (r *replica) checkRemainingQuorum(ctx context.Context, names []string, oldName string) error {
	ctx, cancel := context.WithTimeout(ctx, r.electionTimeout)
	defer cancel()
	results := make(chan bool, len(names))
	for index, name := range names {
		go func() { results <- name != oldName && r.isServing(ctx, uint64(index)+1, name) }()
	}
	servingCount := 0
	for range names {
		if <-results {
			servingCount++
		}
		if servingCount > len(names)/2 {
			return nil
		}
	}
	// After status 503 the client would try the next replica, whose release may lack this check.
	return httpapi.Errorf(http.StatusConflict,
		"only %d of %d replicas would serve without %q; start the others first, including the successors of earlier replacements",
		servingCount, len(names), oldName)
}

// isServing reports whether the replica with the Raft ID id serves under name.
func (r *replica) isServing(ctx context.Context, id uint64, name string) bool {
	var status api.RepoStatus
	if id == r.id {
		status = r.getStatus()
	} else if r.transport.client.Get(ctx, r.transport.getReplica(id).Address+api.PathRepoStatus, &status) != nil {
		return false
	}
	return status.Name == name && status.Phase == consensus.PhaseServing.String()
}
