package repo

import (
	"fmt"
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// checkMemberRevocation refuses the credentials that a member had at its revocation in the ledger. The TLS root revokes them only
// once its key store signs.
func (r *replica) checkMemberRevocation(request *http.Request) error {
	current, asn := r.view.Load().state, httpapi.GetCaller(request).ASN
	if request.URL.Path == api.PathPublication && current.getPublisher(asn).Membership == membershipRevoked {
		return nil // The handler refuses every change, with the error code of RFC 8181.
	}
	if identity.HasAuthorityIssuedBefore(request.TLS.PeerCertificates, current.Ledger.GetMemberRevocationTime(asn)) {
		return fmt.Errorf("the federation has revoked AS%d", asn)
	}
	return nil
}
