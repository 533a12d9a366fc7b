package publication

import (
	"context"
	"errors"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// PresenceTimeout is how long a replica waits for the others' api.CAPresence.
const PresenceTimeout = 2 * time.Second

// ErrNoOrders reports a repository that cannot hold the order of a federation-wide emergency.
var ErrNoOrders = errors.New("a federation-wide emergency needs every replica to be upgraded from v0.3.0; see 'pathseal repo status'")

// ReadOrderProgress returns the progress of every member to the federation, and its own to a member.
func (c *Client) ReadOrderProgress(ctx context.Context, query api.OrderQuery) (api.OrderProgress, error) {
	progress, err := callLedger[api.OrderProgress](ctx, c, PresenceTimeout+summaryBuildTime, http.MethodPost, api.PathOrderProgress, query)
	if errors.Is(err, ErrNoLedger) {
		err = ErrNoOrders
	}
	return progress, err
}
