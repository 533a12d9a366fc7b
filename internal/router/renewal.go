package router

import (
	"context"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
)

// sendRenewal uses every connection that the configuration allows: those to the Pathseal caches, and those to the CAs.
func (r *router) sendRenewal(ctx context.Context, request identity.RenewalRequest) (api.RenewalAnswer, error) {
	sends := r.viewClient.ListRenewalPaths()
	if addresses := r.caDialer.ListAddresses(); len(addresses) > 0 {
		sends = append(sends, renewal.SendToServers(r.daemon.Credentials, addresses))
	}
	return renewal.Combine(sends...)(ctx, request)
}
