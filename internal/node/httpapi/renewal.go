package httpapi

import (
	"net/http"

	"pathseal.example/pathseal/internal/node/identity"
)

// ReadRenewalRequest returns the verified body of a request for api.PathTLSRenewal, and makes its signer the actor.
func ReadRenewalRequest(
	request *http.Request, credentials *identity.Credentials,
) (renewal identity.RenewalRequest, applicant identity.Applicant, err error) {
	if err := ReadJSON(request, identity.MaxRenewalBytes, &renewal); err != nil {
		return renewal, applicant, err
	}
	if applicant, err = credentials.VerifyRenewalRequest(renewal); err != nil {
		return renewal, applicant, Errorf(http.StatusForbidden, "%w", err)
	}
	SetActor(request, applicant.String())
	return renewal, applicant, nil
}
