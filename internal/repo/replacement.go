package repo

import (
	"context"
	"net/http"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/repo/consensus"
)

// isMajority reports whether more than half of the current replicas are among names.
func (s *state) isMajority(names []string) bool {
	count := 0
	for _, name := range s.ReplicaNames {
		if slices.Contains(names, name) {
			count++
		}
	}
	return count > len(s.ReplicaNames)/2
}

// findRemainingQuorum returns a majority of the replicas that serves without oldName. A successor joins only through a leader,
// so the repository would otherwise need `repo recover`.
func (r *replica) findRemainingQuorum(ctx context.Context, current *state, oldName string) (servingNames []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.electionTimeout)
	defer cancel()
	results := make(chan string, len(current.ReplicaNames))
	for index, name := range current.ReplicaNames {
		go func() {
			if name == oldName || !r.isServing(ctx, uint64(index)+1, name) {
				name = ""
			}
			results <- name
		}()
	}
	for range current.ReplicaNames {
		if name := <-results; name != "" {
			servingNames = append(servingNames, name)
		}
		if current.isMajority(servingNames) {
			return servingNames, nil
		}
	}
	// After status 503 the client would try the next replica, whose release may lack this check.
	return nil, httpapi.Errorf(http.StatusConflict,
		"only %d of %d replicas would serve without %q; start the others first, including the successors of earlier replacements",
		len(servingNames), len(current.ReplicaNames), oldName)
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

// listSuccessorReplicas returns the names of the current replicas that have replaced another. It omits those that are down,
// since a node could not tell them from replicas that it does not list.
func (r *replica) listSuccessorReplicas(current *state) (names []string) {
	for _, name := range current.ReplacementNames {
		isRunning := name == r.process.Credentials.Identity().Name || r.revocations.IsPeerReachable(name)
		if isRunning && slices.Contains(current.ReplicaNames, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
