package repo

import (
	"net/http"
	"strconv"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// registerAnchorRoutes adds the reads with which the trust anchor and its commands complete what their host knows.
func (s *writeServer) registerAnchorRoutes(mux *httpapi.Mux) {
	httpapi.HandleQuery(mux, "GET "+api.PathMemberObjects+"{asn}", httpapi.AllowFederation(identity.RoleCA), s.readMemberObjects)
	httpapi.HandleQuery(mux, "GET "+api.PathFederationClients, httpapi.AllowFederation(identity.RoleOperator),
		func(*http.Request) ([]identity.FederationClient, error) {
			return s.replica.process.Credentials.ListFederationClients(), nil
		})
}

func (s *writeServer) readMemberObjects(request *http.Request) (map[string][]byte, error) {
	asn, err := strconv.ParseUint(request.PathValue("asn"), 10, 32)
	if err != nil {
		return nil, httpapi.Errorf(http.StatusBadRequest, "%.100q is not an ASN", request.PathValue("asn"))
	}
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return nil, err
	}
	return view.state.getPublisher(uint32(asn)).Objects, nil
}
