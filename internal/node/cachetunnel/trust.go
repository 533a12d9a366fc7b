package cachetunnel

import (
	"context"
	"net/http"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// A router gets the federation's TLS revocations from a Pathseal cache. If its CA can open no tunnel to one, the CA sends them itself.

// pathTrust takes a message whose Data is a trust update.
const pathTrust = "/v1/cache-tunnel/trust"

// RegisterTrustRoute lets the CAs of the router's network send trust updates to credentials, which verify them.
func RegisterTrustRoute(mux *httpapi.Mux, credentials *identity.Credentials) {
	httpapi.HandleQuery(mux, "POST "+pathTrust, httpapi.AllowSameNetwork(identity.RoleCA), func(request *http.Request) (message, error) {
		var input message
		if err := httpapi.ReadJSON(request, 2*identity.MaxTrustUpdateBytes, &input); err != nil {
			return message{}, err
		} else if err := credentials.ApplyTrustUpdate(input.Data); err != nil {
			return message{}, httpapi.Errorf(http.StatusBadRequest, "%w", err)
		}
		return message{}, nil
	})
}

// SendTrustUpdate returns once the router has applied update.
func SendTrustUpdate(ctx context.Context, send SendFunc, update []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return send(ctx, http.MethodPost, pathTrust, message{Data: update}, nil)
}
