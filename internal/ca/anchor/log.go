package anchor

import (
	"context"
	"errors"
	"fmt"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/ledger"
)

// Limits on the requests of one commit, which keep it within authority.MaxCommitBytes. A larger request is committed alone.
const (
	maxBatchRequestCount = 128
	maxBatchPrefixCount  = 100_000
)

// ErrNotSeeded means that the repository does not have the federation's log yet.
var ErrNotSeeded = errors.New("the trust anchor has not started the federation's log")

type (
	federationLog = logclient.Log[federation.State]
	// decideFunc returns the events to commit on top of a state. It is called again after a conflicting commit.
	decideFunc func(federation.State) []authority.Event
	// commitFunc commits the result of a decideFunc, and returns the state after it.
	commitFunc func(context.Context, decideFunc) (federation.State, error)
)

// commitToLog is a commitFunc. The revision orders the federation's commits, so none needs the lease.
func commitToLog(ctx context.Context, log *federationLog, decide decideFunc) (federation.State, error) {
	result, err := log.Commit(ctx, func(view logclient.View[federation.State]) (logclient.Change[federation.State], error) {
		if view.Revision == 0 {
			return logclient.Change[federation.State]{}, ErrNotSeeded
		}
		return logclient.Change[federation.State]{Events: decide(view.State), WithoutLease: true}, nil
	})
	return result.View.State, err
}

func countBatch(queued []queuedRequest) (requestCount int) {
	prefixCount := 0
	for _, request := range queued[:min(len(queued), maxBatchRequestCount)] {
		if certified := request.Certification; certified != nil && certified.Prefixes != nil {
			prefixCount += len(*certified.Prefixes)
		}
		if requestCount > 0 && prefixCount > maxBatchPrefixCount {
			break
		}
		requestCount++
	}
	return requestCount
}

// submitRequests decides all of queued, in order, unless it returns an error. observeRefusal gets each that the ledger refuses.
func submitRequests(
	ctx context.Context, commit commitFunc, queued []queuedRequest, getClock func() federation.Clock, observeRefusal func(error),
) error {
	// refusedCount is the number of remaining requests of a refused batch, which are tried one by one.
	for refusedCount := 0; len(queued) > 0; {
		batch := queued[:countBatch(queued)]
		if refusedCount > 0 {
			batch, refusedCount = queued[:1], refusedCount-1
		}
		_, err := commit(ctx, func(state federation.State) []authority.Event {
			events, _ := state.DecideRequests(listRequests(batch), getClock())
			return events
		})
		switch _, isRefused := errors.AsType[*ledger.Refusal](err); {
		case isRefused && len(batch) > 1:
			refusedCount = len(batch)
			continue
		case isRefused:
			observeRefusal(fmt.Errorf("the ledger refuses the request for AS%d: %w", batch[0].ASN, err))
		case err != nil:
			return err
		}
		queued = queued[len(batch):]
	}
	return nil
}
