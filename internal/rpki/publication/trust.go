package publication

import (
	"context"
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
)

// ReadTrust returns the federation's trust material. A revoked member may read it too.
func (c *Client) ReadTrust(ctx context.Context) (api.Trust, error) {
	return callJSON[api.Trust](ctx, c, http.MethodGet, api.PathTrust, nil)
}

// AddTrust merges the trust anchor's successions and TLS update into the repository's.
func (c *Client) AddTrust(ctx context.Context, trust api.Trust) error {
	_, err := callJSON[struct{}](ctx, c, http.MethodPut, api.PathTrust, trust)
	return err
}

// ReadCAKeys returns the state of the caller's own keys.
func (c *Client) ReadCAKeys(ctx context.Context) (api.CAKeys, error) {
	return callJSON[api.CAKeys](ctx, c, http.MethodGet, api.PathCAKeys, nil)
}

// WriteCARollover replaces the caller's rollover record. It requires the lease.
func (c *Client) WriteCARollover(ctx context.Context, record api.CARolloverRecord) error {
	_, err := callJSON[struct{}](ctx, c, http.MethodPut, api.PathCAKeys, record)
	return err
}

// ListMemberRollovers returns, to the trust anchor, the unfinished CA key rollovers of the members.
func (c *Client) ListMemberRollovers(ctx context.Context) ([]api.CARolloverRecord, error) {
	return callJSON[[]api.CARolloverRecord](ctx, c, http.MethodGet, api.PathMemberRollovers, nil)
}
