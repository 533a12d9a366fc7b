package publication

import (
	"context"
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// WatchRenewalRequests returns a channel that is signalled when the grant of a lease says that requests wait.
func (c *Client) WatchRenewalRequests() <-chan struct{} { return c.renewalRequests }

// ListRenewalRequests returns requests that wait for the caller at one replica.
func (c *Client) ListRenewalRequests(ctx context.Context) ([]identity.RenewalRequest, error) {
	return callJSON[[]identity.RenewalRequest](ctx, c, http.MethodGet, api.PathTLSRenewalQueue, nil)
}

// PutRenewalAnswers leaves the answers at one replica. Each holder asks all of them.
func (c *Client) PutRenewalAnswers(ctx context.Context, answers []api.RenewalAnswer) error {
	_, err := callJSON[struct{}](ctx, c, http.MethodPut, api.PathTLSRenewalQueue, answers)
	return err
}
