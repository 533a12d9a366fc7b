package publication

import (
	"context"
	"fmt"
	"net/http"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// ReadMemberObjects returns to the trust anchor, by URI, the objects of a member, which may be revoked.
func (c *Client) ReadMemberObjects(ctx context.Context, asn uint32) (map[string][]byte, error) {
	return callJSON[map[string][]byte](ctx, c, http.MethodGet, fmt.Sprintf("%s%d", api.PathMemberObjects, asn), nil)
}

// ListMemberEnrolments returns the enrolment of each certificate that the trust anchor publishes for member asn.
func (c *Client) ListMemberEnrolments(ctx context.Context, asn uint32) ([]model.SKI, error) {
	return callJSON[[]model.SKI](ctx, c, http.MethodGet, fmt.Sprintf("%s%d", api.PathMemberEnrolments, asn), nil)
}
