package repo

import (
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// registerRenewalRoutes lets a node and its CA, which may have no connection to each other, exchange a renewal through this replica.
func (s *writeServer) registerRenewalRoutes(mux *httpapi.Mux) {
	anyCA := httpapi.AllowAnyNetwork(identity.RoleCA)
	httpapi.HandleQuery(mux, "POST "+api.PathTLSRenewal, httpapi.AllowPublic, func(request *http.Request) (api.RenewalAnswer, error) {
		renewal, applicant, err := httpapi.ReadRenewalRequest(request, s.replica.process.Credentials)
		if err != nil {
			return api.RenewalAnswer{}, err
		}
		if chainPEM := (peerChains{s.replica.process}).findRenewal(applicant); chainPEM != nil {
			return api.RenewalAnswer{ChainPEM: chainPEM}, nil
		}
		return s.renewals.Submit(renewal, applicant)
	})
	httpapi.HandleQuery(mux, "GET "+api.PathTLSRenewalQueue, anyCA, func(request *http.Request) ([]identity.RenewalRequest, error) {
		return s.renewals.ListPending(httpapi.GetCaller(request).ASN), nil
	})
	httpapi.HandleJSON(mux, "PUT "+api.PathTLSRenewalQueue, anyCA, func(request *http.Request, answers []api.RenewalAnswer) (struct{}, error) {
		s.renewals.StoreAnswers(httpapi.GetCaller(request).ASN, answers)
		return struct{}{}, nil
	})
}
