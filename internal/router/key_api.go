package router

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/cachetunnel"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/signer"
	"pathseal.example/pathseal/internal/router/view"
)

func (r *router) registerKeyAPI() {
	mux := r.daemon.Mux
	authorities := httpapi.AllowSameNetwork(identity.RoleCA)
	handleGet(r, api.PathSigningKey, r.getSigningKeyStatus)
	httpapi.HandleJSON(mux, "POST "+api.PathSigningKey, authorities, r.activateKey)
	httpapi.HandleJSON(mux, "POST "+api.PathSigningKeyStop, authorities, r.stopKeys)
	r.cacheTunnel.RegisterRoutes(mux, r.viewClient.NeedsTunnel)
	cachetunnel.RegisterTrustRoute(mux, r.daemon.Credentials)
	httpapi.HandleQuery(mux, "GET "+api.PathKeyUsage, httpapi.AllowRead, r.getKeyUsage)
}

// getSigningKeyStatus lists a delivered key as suspected if it is revoked, so that its CA repeats a revocation
// that the repository has lost.
func (r *router) getSigningKeyStatus() api.SigningKeyStatus {
	ski := r.signing.signer.GetStatus().DeliveredSKI
	if r.viewClient.HasSettledRevocation(model.KeyID{ASN: r.config.ASN, SKI: ski}, view.ReadClocks()) {
		r.signing.signer.RecordSuspectedKeys([]model.SKI{ski})
	}
	status := r.signing.signer.GetStatus()
	status.NeedsCacheTunnel = r.viewClient.NeedsTunnel()
	return status
}

// checkKeyRequest verifies a lease. The signer decides whether it is recent enough.
func (r *router) checkKeyRequest(lease api.Lease) error {
	if !r.config.BGPsec || r.config.SigningKeyFile != "" {
		return httpapi.Errorf(http.StatusConflict, "a delivered key requires bgpsec = true and no signing_key_file")
	}
	if lease.LeaseID == (api.LeaseID{}) {
		return httpapi.Errorf(http.StatusForbidden, "the request has no lease: %s", model.UpgradeAdvice)
	}
	if err := lease.Verify(r.daemon.Credentials); err != nil {
		return httpapi.Errorf(http.StatusForbidden, "%w", err)
	}
	return nil
}

func convertSignerError(err error) error {
	if errors.Is(err, signer.ErrSuperseded) {
		return httpapi.Errorf(http.StatusConflict, "%w", err)
	}
	return err
}

func (r *router) activateKey(request *http.Request, activation api.KeyActivation) (status api.SigningKeyStatus, err error) {
	if err := r.checkKeyRequest(activation.Lease); err != nil {
		return status, err
	}
	key, err := signer.ParseKey(activation.PrivateKey)
	if err != nil {
		return status, httpapi.Errorf(http.StatusBadRequest, "private_key: %v", err)
	}
	if err := r.signing.signer.ActivateKey(activation, key, time.Now()); err != nil {
		return status, convertSignerError(err)
	}
	r.applyKeyChange()
	r.logger.Info("signing key delivered", "ski", key.SKI, "by", httpapi.GetCaller(request))
	return r.getSigningKeyStatus(), nil
}

func (r *router) stopKeys(request *http.Request, stop api.SigningKeyStop) (status api.SigningKeyStatus, err error) {
	if err := r.checkKeyRequest(stop.Lease); err != nil {
		return status, err
	}
	if len(stop.SKIs) > api.MaxStoppedKeyCount {
		return status, httpapi.Errorf(http.StatusBadRequest, "skis has %d entries; the limit is %d", len(stop.SKIs), api.MaxStoppedKeyCount)
	}
	if count := len(stop.SuspectedSKIs); count > api.MaxStoppedKeyCount {
		return status, httpapi.Errorf(http.StatusBadRequest, "suspected_skis has %d entries; the limit is %d",
			count, api.MaxStoppedKeyCount)
	}
	if err := r.signing.signer.StopKeys(stop.Lease, stop.SKIs); err != nil {
		return status, convertSignerError(err)
	}
	r.signing.signer.RecordSuspectedKeys(stop.SuspectedSKIs)
	if len(stop.SKIs) > 0 {
		r.applyKeyChange()
		r.logger.Info("signing keys stopped", "skis", stop.SKIs, "by", httpapi.GetCaller(request))
	}
	return r.signing.signer.GetStatus(), r.signing.signer.SaveChanges()
}

func (r *router) getKeyUsage(request *http.Request) (api.KeyUsage, error) {
	usage := api.KeyUsage{ASNs: []uint32{}}
	if err := usage.SKI.UnmarshalText([]byte(request.URL.Query().Get("ski"))); err != nil {
		return usage, httpapi.Errorf(http.StatusBadRequest, "ski: %w", err)
	}
	for key := range r.views.getSnapshot().keys.All() {
		if key.SKI == usage.SKI {
			usage.ASNs = append(usage.ASNs, key.ASN)
		}
	}
	slices.Sort(usage.ASNs)
	signingKey := r.signing.getState().Key
	usage.Signing = signingKey != nil && signingKey.SKI == usage.SKI
	r.table.Read(func(tx *rib.ReadTx) {
		for _, asn := range usage.ASNs {
			usage.DependentRouteCount += int(tx.GetKeyUsage(model.KeyID{ASN: asn, SKI: usage.SKI}).UsableCount)
		}
	})
	return usage, nil
}
