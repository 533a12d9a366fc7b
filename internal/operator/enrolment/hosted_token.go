package enrolment

import (
	"context"
	"fmt"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// CreateToken asks the CA of hosted member asn, at the active process, for a token.
func (h *Hosts) CreateToken(ctx context.Context, asn uint32, request api.JoinTokenRequest) (token api.JoinToken, err error) {
	client := httpapi.NewClient(h.credentials, identity.AcceptRole(asn, identity.RoleCA))
	defer client.Close()
	client.GetTransport().TLSClientConfig.ServerName = identity.FormatServerName(asn)
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if err := client.Post(ctx, h.Addresses[0]+api.PathJoinTokens, request, &token); err != nil {
		return token, fmt.Errorf("AS%d is hosted, but has no token; run 'pathseal token create %s NAME --server AS%d@%s': %w",
			asn, request.Role, asn, h.Addresses[0], err)
	}
	return token, nil
}
