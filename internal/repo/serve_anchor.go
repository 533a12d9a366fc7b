package repo

import (
	"net/http"
	"strconv"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// registerAnchorRoutes adds the reads with which the trust anchor and its commands complete what their host knows.
func (s *writeServer) registerAnchorRoutes(mux *httpapi.Mux) {
	httpapi.HandleQuery(mux, "GET "+api.PathMemberObjects+"{asn}", httpapi.AllowFederation(identity.RoleCA), s.readMemberObjects)
	httpapi.HandleQuery(mux, "GET "+api.PathMemberEnrolments+"{asn}", httpapi.AllowFederation(identity.RoleOperator), s.listMemberEnrolments)
	httpapi.HandleQuery(mux, "GET "+api.PathFederationClients, httpapi.AllowFederation(identity.RoleOperator),
		func(*http.Request) ([]identity.CertificateRecord, error) {
			return s.replica.process.Credentials.ListFederationClients(), nil
		})
}

// readMember returns the confirmed state, and the ASN in the request's path.
func (s *writeServer) readMember(request *http.Request) (*state, uint32, error) {
	asn, err := strconv.ParseUint(request.PathValue("asn"), 10, 32)
	if err != nil {
		return nil, 0, httpapi.Errorf(http.StatusBadRequest, "%.100q is not an ASN", request.PathValue("asn"))
	}
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return nil, 0, err
	}
	return view.state, uint32(asn), nil
}

func (s *writeServer) readMemberObjects(request *http.Request) (map[string][]byte, error) {
	current, asn, err := s.readMember(request)
	if err != nil {
		return nil, err
	}
	return current.getPublisher(asn).Objects, nil
}

func (s *writeServer) listMemberEnrolments(request *http.Request) ([]model.SKI, error) {
	current, asn, err := s.readMember(request)
	if err != nil {
		return nil, err
	}
	issuers, err := s.validator.getIssuers(current)
	enrolments := []model.SKI{}
	for _, certificate := range issuers[asn] {
		enrolments = append(enrolments, certificate.GetEnrolmentSKI())
	}
	return enrolments, err
}
