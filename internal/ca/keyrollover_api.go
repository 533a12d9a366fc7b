package ca

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/succession"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

func (k *keyRollover) registerHandlers() {
	httpapi.HandleQuery(k.Daemon.Mux, "GET "+api.PathCARollover, httpapi.AllowRead, func(*http.Request) (api.CARollover, error) {
		if k.keys.getState().TrustHash == "" {
			return api.CARollover{}, httpapi.Errorf(http.StatusServiceUnavailable, "this CA has not reached the repository since its start")
		}
		return k.getStatus(), nil
	})
	httpapi.HandleJSON(k.Daemon.Mux, "POST "+api.PathCARollover, httpapi.AllowSameNetwork(identity.RoleOperator), k.handleRequest)
}

func (k *keyRollover) handleRequest(request *http.Request, input api.CARolloverRequest) (api.CARollover, error) {
	if seconds := input.StagingSeconds; seconds != nil && (*seconds < 0 || *seconds > maxStagingPeriod.Seconds()) {
		return api.CARollover{}, httpapi.Errorf(http.StatusBadRequest, "the staging period of %g s is not between 0 and %s", *seconds,
			maxStagingPeriod)
	}
	if err := ledger.ValidateReason(input.Reason); err != nil {
		return api.CARollover{}, httpapi.Errorf(http.StatusBadRequest, "%w", err)
	} else if k.anchor != nil && input.Justification != (api.Justification{}) {
		return api.CARollover{}, httpapi.Errorf(http.StatusBadRequest, "only the rollover of a member's CA takes a reason and a suspicion")
	}
	ctx, cancel := context.WithTimeout(request.Context(), AcknowledgementTimeout)
	defer cancel()
	defer notify.Send(k.changed)
	if err := k.keys.refreshIssuers(ctx); err != nil {
		return api.CARollover{}, httpapi.Errorf(http.StatusServiceUnavailable, "nothing was changed: %v", err)
	}
	if err := k.Publisher.CheckClock(); err != nil {
		return api.CARollover{}, httpapi.Errorf(http.StatusPreconditionFailed, "nothing was changed: %v", err)
	}
	k.writeMutex.Lock()
	defer k.writeMutex.Unlock()
	state := k.keys.getState()
	if len(state.certified) == 0 { // As after a recovery. The state then hides any rollover, the requested one too.
		return api.CARollover{}, httpapi.Errorf(http.StatusServiceUnavailable,
			"nothing was changed: the trust anchor publishes no certificate for this CA")
	}
	record, err := k.applyRequest(state, input, httpapi.GetCaller(request))
	if err != nil {
		return api.CARollover{}, err
	}
	if record.CARollover != state.Rollover.CARollover {
		if err := k.writeRecord(ctx, record); err != nil {
			return api.CARollover{}, httpapi.Errorf(http.StatusServiceUnavailable, "the repository has not acknowledged the request: %v",
				err)
		}
	}
	status := k.getStatus()
	if input.Justification != (api.Justification{}) { // A replica on v0.4.0 acknowledges the record and drops these fields.
		if stored, err := k.Repository.ReadCAKeys(ctx); err == nil {
			status.Reason, status.SuspectedAt = stored.Rollover.Reason, stored.Rollover.SuspectedAt
		}
	}
	return status, nil
}

// applyRequest returns the record that follows from input.
func (k *keyRollover) applyRequest(state keyState, input api.CARolloverRequest, actor identity.Identity) (api.CARolloverRecord, error) {
	record := state.Rollover
	if input.Finish {
		machine := state.newMachine(k.Settings)
		if err := machine.Finish(time.Now().UTC()); err != nil {
			return record, httpapi.Errorf(http.StatusBadRequest, "%w", err)
		}
		record.CARollover = machine.CARollover
		return record, nil
	}
	var err error
	if state.succession == nil {
		record, err = k.createRecord(actor)
		record.Version = max(state.Rollover.Version, k.computeInitialVersion())
	}
	if input.StagingSeconds != nil {
		record.StagingSeconds = *input.StagingSeconds
	}
	record.Reason = cmp.Or(record.Reason, input.Reason)
	record.SuspectedAt = clock.SelectEarliestSet(record.SuspectedAt, clock.NormalizeTime(input.SuspectedAt))
	return record, err
}

// createRecord derives the next key and returns the first record of its rollover.
func (k *keyRollover) createRecord(actor identity.Identity) (record api.CARolloverRecord, err error) {
	issuer := *k.Publisher.GetIssuer()
	now := time.Now().UTC()
	template := issuer.Certificate.GetCATemplate()
	if k.anchor != nil {
		template.Validity = publisher.ComputeValidity(now, TrustAnchorLifetime)
		// If a restore has lost this rollover, its repetition returns to the key that the validators' locator names.
		template.KeyLabel = rpki.DeriveKeyLabel(issuer.Certificate)
	} else {
		template.KeyLabel = rpki.NewKeyLabel(issuer.Certificate)
		// The trust anchor copies the resources, which can be megabytes, from its own certificate.
		template.Resources = rpki.NewResources([]uint32{k.Settings.ASN}, nil)
		issuer.Certificate, err = rpki.IssueTrustAnchor(issuer.Key, template)
		if err != nil {
			return record, err
		}
	}
	key, err := DeriveKey(k.Settings.KeyFile.String(), template.KeyLabel, nil)
	if err != nil {
		return record, err
	}
	statement, err := issuer.IssueSuccession(key, template)
	if err != nil {
		return record, err
	}
	newSKI, err := rpki.ComputeSKI(key.Public())
	record.Succession = api.Succession(statement)
	record.CARollover = succession.Start(k.Settings.ASN, issuer.Certificate.SKI, newSKI, actor.String(), now)
	k.keys.addKey(newSKI, key)
	return record, err
}
