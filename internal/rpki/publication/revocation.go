package publication

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"

	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

// SignRevocation returns request as the replicas take it from the holder of credentials.
func SignRevocation(credentials *identity.Credentials, request revocation.Request) (signed revocation.SignedRequest, err error) {
	if signed.Content, err = json.Marshal(request); err == nil {
		signed.Signature.Value, signed.Signature.Chain, err = credentials.Sign(signed.GetSignedBytes())
	}
	return signed, err
}

// RevokeKey has a replica admit an emergency's revocation record, which needs neither a lease nor a leader. After an error the
// key may be revoked all the same, and repeating the call is safe. Status 501 means that some replica is not upgraded yet.
func (c *Client) RevokeKey(ctx context.Context, request revocation.Request) (revocation.Receipt, error) {
	signed, err := SignRevocation(c.credentials, request)
	if err != nil {
		return revocation.Receipt{}, err
	}
	// A repetition must not wait behind the handshakes of all other clients, which overload causes. The first attempt may have a connection.
	prioritized := newClient(c.credentials, c.replicas, c.clock)
	prioritized.http.RequestPriority()
	defer prioritized.Close()
	var attemptCount atomic.Int32
	return failover.Call(ctx, c.replicas, 0, func(ctx context.Context, attempt failover.Attempt) (revocation.Receipt, error) {
		client := c
		if attemptCount.Add(1) > 1 {
			client = prioritized
		}
		receipt, err := exchangeJSON[revocation.Receipt](ctx, client, attempt, http.MethodPost, revocation.PathRequest, signed)
		if httpapi.GetStatus(err) == http.StatusBadRequest {
			err = failover.MarkFinal(err)
		}
		return receipt, err
	})
}
