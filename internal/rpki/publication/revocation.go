package publication

import (
	"context"
	"net/http"

	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/revocation"
)

// RevokeKey has a replica admit an emergency's revocation record, which needs neither a lease nor a leader. After an error the
// key may be revoked all the same, and repeating the call is safe. Status 501 means that some replica is not upgraded yet.
func (c *Client) RevokeKey(ctx context.Context, request revocation.Request) (revocation.Receipt, error) {
	return failover.Call(ctx, c.replicas, 0, func(ctx context.Context, attempt failover.Attempt) (revocation.Receipt, error) {
		receipt, err := exchangeJSON[revocation.Receipt](ctx, c, attempt, http.MethodPost, revocation.PathRequest, request)
		if httpapi.GetStatus(err) == http.StatusBadRequest {
			err = failover.MarkFinal(err)
		}
		return receipt, err
	})
}
