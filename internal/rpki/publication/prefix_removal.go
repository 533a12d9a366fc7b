package publication

import (
	"context"
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
)

// ListPreparedRemovals returns, to the trust anchor, the response of api.PathPrefixRemovals.
func (c *Client) ListPreparedRemovals(ctx context.Context) ([]string, error) {
	return callJSON[[]string](ctx, c, http.MethodGet, api.PathPrefixRemovals, nil)
}
